package sim

import (
	"fmt"

	"github.com/seamkv/seam/internal/kv/wire"
)

// termWatch holds Raft's own promise, which is broken well before any caller can tell: a term has one
// leader, in one process, and that has every entry that was committed before.
type termWatch map[uint64]map[uint64]*termRecord // by range, and then by term

type termRecord struct {
	leader    *process
	committed uint64
}

func (w termWatch) sent(from *process, m *wire.Message) error {
	if !fromLeader(m) {
		return nil
	}
	if w[m.Range] == nil {
		w[m.Range] = map[uint64]*termRecord{}
	}
	terms := w[m.Range]
	if terms[m.Term] == nil {
		terms[m.Term] = &termRecord{leader: from}
	}
	own := terms[m.Term]
	if own.leader != from {
		return fmt.Errorf("range %d has two leaders in term %d: %s and %s", m.Range, m.Term, own.leader.node.Name, from.node.Name)
	}
	own.committed = max(own.committed, m.Commit)
	for _, e := range []*wire.Position{{Index: m.Index, Term: m.LogTerm}, {Index: m.Index + 1, Term: m.EntriesTerm}} {
		for term := range e.Term {
			if earlier := terms[term]; earlier != nil && earlier.committed >= e.Index {
				return fmt.Errorf("a leader of range %d made entry %d in term %d, but %d was committed in term %d", m.Range, e.Index, e.Term, earlier.committed, term)
			}
		}
	}
	return nil
}
