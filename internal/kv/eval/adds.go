package eval

import (
	"encoding/binary"
	"slices"

	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/txn/cell"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Several sessions may hold add locks on one counter (R60). Each is told only how much it may take (R61). Their adds
// come in any order, and become versions in the order of their timestamps (R62), each with the grant of its lock (R63).

// holders sums up the other sessions' add locks on a key.
type holders struct {
	count        int
	taken, floor int64
}

func (h *holders) add(e steps.Escrow) {
	h.count, h.taken, h.floor = h.count+1, h.taken+max(e.Allowance, 0), max(h.floor, e.Floor)
}

func totalOf(v mvcc.Version) (total int64, isCounter bool) {
	c := cell.Cell{Value: v.Value, Version: v.Count}
	counter := c.Counter()
	return counter.Total, c.Live() && counter.Valid()
}

// allow grants an add lock some of what the counter can spare above every holder's floor, if the others take all that they may.
// Where no allowance would do, and nobody else holds the key, the lock becomes an exclusive one.
func (k *locker) allow(l *steps.Lock) (_ steps.Grant, fresh bool) {
	present, err := k.b.Present(l.Key, k.s.Tombstones)
	k.err = err
	total, usable := totalOf(present)
	room, deferred := steps.Roomy-max(total, -total), false
	usable = usable && -steps.Roomy <= total && total <= steps.Roomy
	if k.others.count > 0 {
		k.piles.On(l.Key, k.hash, func(run []steps.DeferredAdd) {
			for i := 0; i < len(run) && usable; i++ {
				total, room = total+run[i].Delta, room-max(run[i].Delta, -run[i].Delta)
				usable, deferred = room >= 0, true
			}
		})
	}
	spare := total - k.others.taken - max(k.others.floor, l.Floor)
	switch {
	case k.others.count == 0 && (!usable || spare < l.Need):
		l.Flags, l.Escrow = l.Flags&^steps.Adds, steps.Escrow{}
		return steps.Grant{Timestamp: k.grant}, true
	case !usable || k.others.count >= steps.MostHolders || deferred && k.piles.Full():
		return steps.Grant{Status: steps.Busy}, false
	case k.others.count > 0:
		l.Flags |= steps.Joined
	}
	const shares = 16 // of what it does not need, most is left for those who come later
	l.Escrow = steps.Escrow{Allowance: min(l.Allowance, spare, l.Need+max(spare-l.Need, 0)/shares), Floor: l.Floor, Sequencer: l.Sequencer}
	return steps.Grant{Timestamp: k.grant, Adds: true, Escrow: l.Escrow}, true
}

// A folder takes the parts of one step's add locks. It goes by the table as it was before the step.
type folder struct {
	*attempt
	// rivals are the other sessions' records of locks.
	rivals []*locks.Record
	piles  locks.Piles
	begun  bool

	folds         []locks.Fold
	deferred, due []steps.DeferredAdd
}

// take defers a part's adds, and makes versions of all those on its key beneath which no other lock can write.
func (f *folder) take(session locks.Session, p *steps.Part) error {
	if !f.begun {
		f.begun, f.piles = true, f.s.Locks.Piles(nil)
		for r := range f.s.Locks.Each(locks.Held) {
			if !r.Of(session) {
				f.rivals = append(f.rivals, r)
			}
		}
	}
	hash, horizon := locks.Hash(p.Key), int64(steps.MaxTimestamp)
	for _, r := range f.rivals {
		if r.Number < horizon && r.MayHave(hash) {
			if _, meets := r.First(p.Extent); meets {
				horizon = r.Number
			}
		}
	}
	f.due = f.due[:0]
	f.piles.On(p.Key, hash, func(run []steps.DeferredAdd) {
		for i := 0; i < len(run) && run[i].Timestamp <= horizon; i++ {
			f.due = append(f.due, run[i])
		}
	})
	waited := len(f.due) > 0
	for c := range p.Each() {
		switch add := (steps.DeferredAdd{Key: p.Key, Timestamp: c.Timestamp, Grant: p.Grant, Delta: c.Delta, Writes: c.Writes}); {
		case c.Kind != steps.Add: // no coordinator sends one
		case c.Timestamp <= horizon:
			f.due = append(f.due, add)
		default:
			f.deferred = append(f.deferred, add)
		}
	}
	if waited {
		f.folds = append(f.folds, locks.Fold{Key: p.Key, Through: horizon})
		slices.SortFunc(f.due, locks.ByTime)
	}
	return f.fold(p.Key, f.due)
}

// fold makes one version for each timestamp of some adds, which are in order.
func (a *attempt) fold(key []byte, adds []steps.DeferredAdd) error {
	if len(adds) == 0 {
		return nil
	}
	present, err := a.b.Present(key, a.s.Tombstones)
	total, _ := totalOf(present)
	var digits [20]byte
	for len(adds) > 0 && err == nil {
		first, writes := adds[0], int64(0)
		if invariant.Thorough {
			invariant.Check(first.Timestamp > present.Timestamp, "an add becomes a version beneath another (R62)")
		}
		for ; len(adds) > 0 && adds[0].Timestamp == first.Timestamp; adds = adds[1:] {
			if total, writes = total+adds[0].Delta, writes+adds[0].Writes; adds[0].Grant != first.Grant {
				a.s.putRecord(a.b, mvcc.Record{Key: key, ID: receiptID(first.Timestamp, adds[0].Grant), Timestamp: first.Timestamp, Data: receipt})
			}
		}
		a.nonce = uint64(first.Grant)
		var next [20]byte
		value := cell.Counter{Total: total}.Append(next[:0])
		err = a.put(key, present, value, writes, first.Timestamp)
		present.Timestamp, present.Count, present.Value = first.Timestamp, present.Count+writes, append(digits[:0], value...)
	}
	return err
}

// A version that adds have made has the grant of the first as its nonce. Any other's is in a record, which lasts as long as the history.
var receipt = []byte{1}

func receiptID(timestamp, grant int64) (id mvcc.RecordID) {
	binary.BigEndian.PutUint64(id.ID[:], uint64(grant))
	binary.BigEndian.PutUint64(id.ID[8:], uint64(timestamp))
	return id
}

// HasAdd reports whether the add with a timestamp has applied, under the lock with a grant. Another session's at that timestamp does not pass for it (R63).
func (s *State) HasAdd(b *mvcc.Batch, key []byte, timestamp, grant int64) (has bool, err error) {
	s.Locks.Piles(nil).On(key, locks.Hash(key), func(run []steps.DeferredAdd) {
		_, found := slices.BinarySearchFunc(run, steps.DeferredAdd{Timestamp: timestamp, Grant: grant}, locks.ByTime)
		has = has || found
	})
	if has {
		return true, nil
	}
	v, err := b.Get(key, timestamp, s.Tombstones)
	if err != nil || !v.Live() || v.Timestamp != timestamp {
		return false, err
	} else if v.Nonce == uint64(grant) {
		return true, nil
	}
	_, has, err = b.Record(key, receiptID(timestamp, grant), timestamp-1)
	return has, err
}
