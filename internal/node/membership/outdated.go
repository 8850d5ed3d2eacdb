package membership

import (
	"errors"
	"fmt"
	"slices"
)

// Backups that are started together after a reboot look like a power cut, so their ranges go on. A node that
// heard the originals get further keeps them out, and its endings are the proof that they answer with old data.
//
// Disks that were restored one at a time, and caught up, look the same to a node that was away meanwhile. But their own
// side knew them to be old, as it did those that an operator accepted. So the proof is weighed before any of it is heard.

// ErrOutdated is why a node stops, and will not start again.
var ErrOutdated = errors.New("it runs with backups that were started together, and another node has heard their originals get further. " +
	"Nothing was moved or deleted. Each side may have writes that the other lacks. To rejoin the originals, and give up all that " +
	"this side has written since the restore, start this node with an empty folder. To go on from the backups, and give up the originals' later writes, " +
	"stop every node that was not restored with them and empty its folder, and then delete the file " + fenceFile)

// forgot returns t's note of an incarnation in which the line that r knows got further than t's disk, or nil.
// Two lines that part at the same count show nothing: either may be the copy.
func (r *Record) forgot(t *Tenure) *Ended {
	if r.GetTenure() == nil || r.Tenure.accountsFor(t) {
		return nil
	}
	line := syncsOf(r.Tenure.Ended, []*Ended{{Incarnation: r.Facts.GetIncarnation(), Syncs: r.Facts.GetUsage().GetSyncs()}})
	if i := slices.IndexFunc(t.GetEnded(), func(left *Ended) bool { return 0 < left.Syncs && left.Syncs < line[left.Incarnation] }); i >= 0 {
		return t.Ended[i]
	}
	return nil
}

// outdated reports whether a peer's endings show that this process's side began on enough old copies to commit,
// and took them for sound. A range goes on unaided with one disk that is known to be old, and never with two.
func (s *Protocol) outdated(p Peer, endings []*Record) bool {
	if !s.kin(p) || s.record(p.Store).gone() {
		return false
	}
	copies, known := 0, 0
	for _, r := range endings {
		ours := s.record(r.Store)
		left := r.forgot(ours.Tenure)
		switch {
		case left == nil && r.Store == s.self.Store && r.Tenure != nil:
			return false // this disk is not shown to be old, and did not begin among the copies
		case left == nil:
			continue
		case ours.Tenure.Accepted:
			return false
		case noteOf(left.Incarnation, ours.Lost) != nil, left.Syncs <= ours.Tenure.RewoundAt:
			known++
		}
		copies++
	}
	return copies >= forkCopies && known <= 1
}

// checkOutdated stops the node, and fails, if a peer's endings show it to be outdated.
func (m *Membership) checkOutdated(p Peer, endings []*Record) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.protocol.outdated(p, endings) {
		return nil
	}
	m.fenceFolder(nil, fmt.Errorf("%w (the node that heard is %s)", ErrOutdated, p.Addr))
	return ErrOutdated
}

// checkOwnRecord is checkOutdated for a peer that has told only what it knows of this store.
// One that is known already, or whose copy runs on this side, is never vetted, so it is asked for the rest here.
func (m *Membership) checkOwnRecord(p Peer, own *Record) error {
	m.mu.Lock()
	old := m.protocol.kin(p) && own.forgot(m.protocol.tenure) != nil
	m.mu.Unlock()
	if !old {
		return nil
	}
	endings, err := m.askForRecords(p, &Greeting{Vet: true})
	if err != nil {
		return err
	}
	return m.checkOutdated(p, endings)
}
