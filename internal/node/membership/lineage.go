package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A recovery rebuilds ranges that outrank all others, and it may be run on a stray copy of a folder.
// So it begins a lineage, and nodes of different lineages exchange nothing but greetings. A store
// enters a lineage only if the operator's command has invited it, or if it is new, has no replica to bring,
// and is led there by a process that it knew before, which no copy can be.
//
// A store that meets a later lineage, and was not invited, was left behind. It cannot tell for sure
// whether that recovery was the real one, so it stops, and its data stays where it is.

const (
	// fenceFile keeps a folder from starting, until an operator deletes it.
	fenceFile = "FENCED"
	// maxRecoveries keeps a lineage short enough for a hello.
	maxRecoveries = 256
)

var (
	// ErrLeftBehind is why a node stops, and will not start again.
	ErrLeftBehind = errors.New(`its cluster has gone on without it, by "seam range recover". Nothing was moved or deleted. ` +
		"To rejoin, start this node with an empty folder. If it was a stray copy that was recovered, stop that, and delete the file " + fenceFile)
	// ErrNewLineage asks for the store to be opened again, in the lineage that is now on disk.
	ErrNewLineage = errors.New("a recovery has begun a new lineage")
)

// beyond returns the recoveries that a peer has been through since those of this process.
func (s *Protocol) beyond(p Peer) []uint64 {
	ours, theirs := s.identity.GetLineage(), p.Credentials.GetLineage()
	if !s.sharesHistory(p) || len(theirs) < len(ours) || !slices.Equal(theirs[:len(ours)], ours) {
		return nil
	}
	return theirs[len(ours):]
}

// Lineage lists the recoveries that the process's cluster has been through.
func (m *Membership) Lineage() []uint64 { return m.identity.Load().GetLineage() }

// Invite durably lets the store take part in a recovery that is to follow its present lineage.
func (m *Membership) Invite(recovery uint64) error {
	if err := m.save(); err != nil { // the store is about to restart, and must still know the lost ones
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	id := m.protocol.identity.CloneVT()
	switch {
	case m.protocol.fenced != nil:
		return m.protocol.fenced
	case len(id.Lineage) >= maxRecoveries:
		return fmt.Errorf("a cluster can be recovered only %d times", maxRecoveries)
	case slices.Contains(id.Invitations, recovery):
		return nil
	}
	id.Invitations = append(id.Invitations, recovery)
	err := m.folder().Bind(id)
	if err == nil {
		m.protocol.identity = id
	}
	return err
}

// Follow durably moves the store to the lineage of a recovery that it was invited to. This process
// takes no further part, so that all which a process says and hears belongs to one lineage.
func (m *Membership) Follow(recovery uint64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	id := m.protocol.identity.CloneVT()
	if m.protocol.fenced != nil {
		return m.protocol.fenced
	} else if !slices.Contains(id.Invitations, recovery) {
		return errors.New("the store was not invited to this recovery")
	}
	id.Lineage, id.Invitations = append(id.Lineage, recovery), nil
	if err := m.folder().Bind(id); err != nil {
		return err
	}
	m.protocol.fenced = ErrNewLineage
	m.noteMembership()
	return nil
}

// checkLineage acts on a peer of a later lineage. A store that was invited follows it, which finishes
// what an interrupted command began. Any other stops, unless the peer is shown to come from a copy (superseded.go).
// But a new one may have joined too late to be invited, and follows a process that it has worked with.
func (m *Membership) checkLineage(p Peer) {
	m.mu.Lock()
	later := m.protocol.beyond(p)
	invited := len(later) == 1 && slices.Contains(m.protocol.identity.Invitations, later[0])
	known := len(later) == 1 && m.protocol.Knows(p)
	ignored := !m.protocol.recoveredApart(p) || m.protocol.fenced != nil || m.protocol.record(p.Store).gone() || p.Store == m.self.store
	m.mu.Unlock()
	if invited {
		m.Follow(later[0]) // or at the next greeting
		return
	} else if ignored {
		return
	}
	// The lineage itself says that this store has ended, even before any mark does.
	if len(later) == 0 || m.examine(p, &Record{Store: m.self.store, Mark: &Mark{Kind: Mark_GONE}}) != nil {
		m.noteOtherSide(p)
		return
	}
	if known && m.cfg.Saved.Store() != m.self.store && len(m.cfg.Store.Replicas()) == 0 {
		if m.Invite(later[0]) == nil {
			m.Follow(later[0])
		}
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

// checkFence fails if a folder was left behind by a recovery.
func checkFence(disk vfs.FS, dir string) error {
	_, err := disk.Stat(disk.PathJoin(dir, fenceFile))
	if err == nil {
		return ErrLeftBehind
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
