package admission

import (
	"maps"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Only the leader puts writes off, and before it proposes them. So a replica whose data differs
// cannot leave out a write that another has acknowledged. An estimate that is too low costs only time.

// largeValue is the least that is worth allowing for while it is under way.
const largeValue = 1 << 10

// No entry of fewWrites is worth cutting, whatever they examine. Among thousands of ranges nearly all entries are such,
// so their keys are looked up only if a larger round comes while they are under way.
const fewWrites = 2

// largeWrite is the most that the writes under way may leave under a key, as a value or a record.
type largeWrite struct {
	size int
	// index is that of the last of their entries, or 0 until the round has proposed it.
	index uint64
}

// withoutCostly takes out the writes that would have an entry examine more than apply.MaxHandled.
func (q *Queue) withoutCostly(calls []Call) (_, costly []Call) {
	l := q.leading
	if len(l.large) > 0 {
		maps.DeleteFunc(l.large, func(_ string, w largeWrite) bool { return w.index <= q.raft.Applied().Index })
	}
	for _, c := range calls { // an entry's Unlocks come first
		if parts := c.Request.Write.Step.GetParts(); len(parts) >= largeValue {
			for p := range steps.Parts(parts) {
				for change := range p.Each() {
					l.noteLarge(change.Key, len(change.Value))
				}
			}
		}
	}
	if len(calls) <= fewWrites {
		return calls, nil
	}
	bytes, examined := 0, 0
	_ = q.env.Engine.Fetch(func(b *mvcc.Batch) error {
		for _, p := range slices.Backward(q.proposed) {
			if p.Index <= l.examinedThrough {
				break
			}
			for _, w := range p.writes.Writes {
				q.examine(b, w)
			}
		}
		calls = slices.DeleteFunc(calls, func(c Call) bool {
			w := c.Request.Write
			if w.Step != nil {
				return false
			} else if examined > apply.MaxHandled {
				costly = append(costly, c)
				return true
			}
			if bytes, examined = bytes+w.SizeVT(), examined+q.examine(b, w); bytes >= entryBytes {
				bytes, examined = 0, 0
			}
			return false
		})
		return nil
	})
	return calls, costly
}

// examine returns about how much a write will, and notes what it may leave under its key.
func (q *Queue) examine(b *mvcc.Batch, w *seampb.Write) int {
	l, stored := q.leading, eval.Examines(b, &q.machine.Data, w)
	l.noteLarge(w.Key, stored) // its record may have a copy
	most := max(stored, l.large[string(w.Key)].size)
	for m := w.Mutation; m != nil; m = m.Otherwise {
		l.noteLarge(w.Key, len(m.Value))
	}
	return most
}

func (l *leadership) noteLarge(key []byte, size int) {
	if size < largeValue {
		return
	} else if l.large == nil {
		l.large = map[string]largeWrite{}
	}
	l.large[string(key)] = largeWrite{size: max(size, l.large[string(key)].size)}
}

// endRound has the costly writes wait for the last of the round's proposals, which come after so many others.
func (q *Queue) endRound(earlier int, examined bool, costly []Call) {
	if examined {
		q.leading.examinedThrough = q.leading.newestIndex
	}
	for key, w := range q.leading.large {
		if w.index == 0 {
			q.leading.large[key] = largeWrite{w.size, q.leading.newestIndex}
		}
	}
	if len(q.proposed) > earlier {
		p := q.proposed[len(q.proposed)-1]
		p.calls = append(p.calls, costly...)
		return
	}
	for _, c := range costly {
		q.refuse(c, seampb.Error_OVERLOADED, "the log cannot take the write now")
	}
}
