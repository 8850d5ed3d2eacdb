package eval

import (
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/steps"
)

// keysAhead has the lookups of a step's keys wait for memory together, a group at a time. It is only a hint.
type keysAhead struct {
	// One of these is what is left of the step's list.
	parts, locks []byte
	// fetched counts the keys that have yet to have their turn.
	fetched int
}

// next comes before each key's turn.
func (k *keysAhead) next(b *mvcc.Batch) {
	if k.fetched--; k.fetched > 0 {
		return
	}
	var group mvcc.Lookahead
	for k.fetched = 0; !group.Full() && len(k.parts) > 0; k.fetched++ {
		var p steps.Part
		p, k.parts = steps.FirstPart(k.parts)
		group.AddWrite(p.Key)
	}
	for ; !group.Full() && len(k.locks) > 0; k.fetched++ {
		var l steps.Lock
		l, k.locks = steps.FirstLock(k.locks)
		if group.Add(l.Key, steps.MaxTimestamp); l.Flags&steps.WantsRecord != 0 {
			b.PrefetchRecord(l.Key, TransactionRecordID)
		}
	}
	b.Prefetch(&group)
}
