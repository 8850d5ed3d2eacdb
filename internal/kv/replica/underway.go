package replica

import (
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// ListTransactions adds what the replica knows of the attempts that are under way. That includes
// the end of its log: a step that has been answered may be applied nowhere but on a lost store.
// Call it exclusively.
func (r *Replica) ListTransactions(list *seampb.Transactions) error {
	if r.state == Uninitialized || r.state >= Destroyed {
		return nil
	}
	if table := r.data.Holds; table != nil {
		for h := range table.Holds().All() {
			if h.Undecided() {
				list.Holds = append(list.Holds, h.Hold)
			}
		}
		for _, id := range table.DecidedBy(math.MaxInt64) {
			list.Decisions = append(list.Decisions, table.Decision(id))
		}
	}
	if r.state == Installing { // its log is of the state that it is leaving
		return nil
	}
	entries, err := r.raft.Unapplied()
	for _, e := range entries {
		var writes wire.Writes
		if writes.UnmarshalVT(e.Writes) != nil {
			break // no replica can apply it, or what follows
		}
		for _, w := range writes.Writes {
			r.listLogged(list, w)
		}
	}
	return err
}

func (r *Replica) listLogged(list *seampb.Transactions, w *seampb.Write) {
	switch step := w.Txn; {
	case step == nil:
	case step.Kind == seampb.TxnCommand_PREPARE:
		for _, l := range step.Legs {
			list.Holds = append(list.Holds, &seampb.Hold{Nonce: w.Nonce, Born: w.Born, Home: step.Home, Leg: l, Timestamp: r.data.Closed})
		}
	case step.Kind == seampb.TxnCommand_COMMIT && len(step.Held) > 0:
		list.Decisions = append(list.Decisions, &seampb.Decision{Nonce: w.Nonce, Born: w.Born, Home: w.Key, Held: slices.Concat(step.Legs, step.Held)})
	}
}
