package replica

import "github.com/seamkv/seam/internal/wire"

// roster is the members of a layout, kept inside the replica. Every message needs
// them, and among thousands of ranges the descriptor's pointers are five cache misses.
type roster struct {
	of      *wire.Layout
	members []rosterEntry
	room    [4]rosterEntry
}

type rosterEntry struct{ replica, store uint64 }

// memberStore returns the store of a replica that the descriptor lists, or 0.
func (r *Replica) memberStore(replica uint64) uint64 {
	t := &r.roster
	if t.of != r.layout {
		t.of, t.members = r.layout, t.room[:0]
		for _, m := range r.desc().GetMembers() {
			t.members = append(t.members, rosterEntry{m.Replica, m.Store})
		}
	}
	for _, m := range t.members {
		if m.replica == replica {
			return m.store
		}
	}
	return 0
}
