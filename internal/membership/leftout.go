package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only folders of earlier versions need this file. Those could rebuild a range in place. Each such recovery added
// an ID to the lineage of the stores that took part, and a lineage no longer changes.
//
// Nodes of different lineages exchange nothing but greetings. A store that meets a later lineage was left out. It
// cannot tell for sure whether that recovery was the real one or a stray copy's, so it stops, and its data stays.

// fenceFile keeps a folder from starting, until an operator deletes it.
const fenceFile = "FENCED"

// ErrLeftBehind is why a node stops, and will not start again.
var ErrLeftBehind = errors.New("an earlier version of Seam recovered its cluster without it. Nothing was moved or deleted. " +
	"To rejoin, start this node with an empty folder. If it was a stray copy that was recovered, stop that, and delete the file " + fenceFile)

// Recovered reports whether an earlier version recovered the cluster in place, and so may have given up writes.
func (m *Membership) Recovered() bool { return len(m.identity.Load().GetLineage()) > 0 }

// leftOutBy reports whether a peer has been through the recoveries of this process, and more.
func (s *Protocol) leftOutBy(p Peer) bool {
	ours, theirs := s.identity.GetLineage(), p.Credentials.GetLineage()
	return s.sharesHistory(p) && len(theirs) > len(ours) && slices.Equal(theirs[:len(ours)], ours)
}

// checkLeftOut stops the store if a peer is of a later lineage, unless that peer is shown to come from a copy.
func (m *Membership) checkLeftOut(p Peer) {
	m.mu.Lock()
	leftOut := m.protocol.leftOutBy(p) && m.protocol.fenced == nil && !m.protocol.record(p.Store).gone() && p.Store != m.self.store
	m.mu.Unlock()
	// The lineage itself says that this store has ended, even if no mark does.
	if !leftOut || m.examine(p, &Record{Store: m.self.store, Mark: &Mark{Kind: Mark_GONE}}) != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.protocol.fenced != nil || m.ctx.Err() != nil {
		return
	}
	if err := writeFile(m.cfg.FS, m.cfg.Dir, fenceFile, &Identity{Lineage: p.Credentials.Lineage}); err != nil {
		m.cfg.Logger.Error("cannot fence the data folder: do not start it again", "err", err)
	}
	m.protocol.fenced = fmt.Errorf("%w (the recovered node is %s)", ErrLeftBehind, p.Addr)
	m.noteMembership()
}

// checkFence fails if a folder was left out of a recovery.
func checkFence(disk vfs.FS, dir string) error {
	_, err := disk.Stat(disk.PathJoin(dir, fenceFile))
	if err == nil {
		return ErrLeftBehind
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
