package locks

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/seamkv/seam/internal/base/invariant"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

// An add is deferred while an earlier add lock on its key may still write beneath it (R62). Behind a lock whose home is away
// they pile up. So they are kept in records of a fixed size, and a full one is written again only when it loses some.

const (
	addsPerRecord = 256
	// mostDeferred is the number of records at which a key that has deferred adds gets no further add lock.
	mostDeferred = 512
)

// nobody is the session of those records.
var nobody = make(Session, sessionHeader)

func inOrder(a, b steps.DeferredAdd) int {
	if order := bytes.Compare(a.Key, b.Key); order != 0 {
		return order
	}
	return ByTime(a, b)
}

// ByTime orders the adds of one key.
func ByTime(a, b steps.DeferredAdd) int {
	return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Grant, b.Grant))
}

// newDeferred returns the record of some adds that are in order, or nil if there are none.
func newDeferred(adds []steps.DeferredAdd, at time.Duration) *Record {
	if len(adds) == 0 {
		return nil
	}
	const each = 20
	list := steps.AppendDeferred(make([]byte, 0, len(adds)*(each+len(adds[0].Key))), adds)
	return New(Deferred, nobody, int64(len(adds)), list, nil, at)
}

// readAdds reports whether the record's list is what newDeferred makes.
func (r *Record) readAdds() (ok bool) {
	if r.Number < 1 || r.Number > addsPerRecord {
		return false
	}
	r.adds, ok = steps.ReadDeferred(make([]steps.DeferredAdd, 0, r.Number), r.List)
	r.filter = newFilter(r.smallFilter[:], len(r.adds))
	for i := range r.adds {
		if key := r.adds[i].Key; i == 0 || &key[0] != &r.adds[i-1].Key[0] {
			r.filter.add(key)
		}
	}
	return ok && len(r.adds) == int(r.Number)
}

func (r *Record) clipAdds(span keys.Span) *Record {
	return newDeferred(slices.DeleteFunc(slices.Clone(r.adds), func(a steps.DeferredAdd) bool { return !span.Contains(a.Key) }), r.At)
}

// Piles are a table's records of deferred adds.
type Piles []*Record

// Piles appends them to some room.
func (t *Table) Piles(room Piles) Piles {
	for r := range t.Each(Deferred) {
		room = append(room, r)
	}
	return room
}

// Full reports whether there are too many.
func (p Piles) Full() bool { return len(p) >= mostDeferred }

// On calls visit for each run of a key's adds. A run is in order of time, and must not be changed.
func (p Piles) On(key []byte, hash uint64, visit func(run []steps.DeferredAdd)) {
	for _, r := range p {
		if !r.MayHave(hash) {
			continue
		}
		run := r.adds[sort.Search(len(r.adds), func(i int) bool { return bytes.Compare(r.adds[i].Key, key) >= 0 }):]
		if run = run[:sort.Search(len(run), func(i int) bool { return !bytes.Equal(run[i].Key, key) })]; len(run) > 0 {
			visit(run)
		}
	}
}

// A Fold says that a key's deferred adds are versions, up to a timestamp.
type Fold struct {
	Key     []byte
	Through int64
}

// Defer returns the table less the adds that have been folded, and with some more. It may change both lists.
func (t *Table) Defer(folds []Fold, more []steps.DeferredAdd, at time.Duration) *Table {
	if len(folds)+len(more) == 0 {
		return t
	}
	slices.SortFunc(folds, func(a, b Fold) int { return bytes.Compare(a.Key, b.Key) })
	t = t.Without(func(r *Record) bool {
		if r.Kind() != Deferred {
			return false
		}
		before := len(more)
		if more = r.appendUnfolded(more, folds); len(more)-before == addsPerRecord {
			more = more[:before]
			return false
		}
		return true
	})
	slices.SortFunc(more, inOrder)
	if invariant.Thorough {
		checkDeferred(more, folds)
	}
	for adds := range slices.Chunk(more, addsPerRecord) {
		t = t.With(newDeferred(adds, at))
	}
	return t
}

// checkDeferred takes the adds that are to stay, and the folds, both in order.
func checkDeferred(adds []steps.DeferredAdd, folds []Fold) {
	for i, a := range adds {
		invariant.Check(i == 0 || inOrder(adds[i-1], a) < 0, "an add is deferred twice (R62)")
		invariant.Check(a.Timestamp > a.Grant, "a deferred add is dated at or before its lock's grant (R62)")
		at, folded := slices.BinarySearchFunc(folds, a.Key, func(f Fold, key []byte) int { return bytes.Compare(f.Key, key) })
		invariant.Check(!folded || a.Timestamp > folds[at].Through, "an add stays deferred beneath its key's versions (R62)")
	}
}

func (r *Record) appendUnfolded(to []steps.DeferredAdd, folds []Fold) []steps.DeferredAdd {
	for rest := r.adds; len(rest) > 0; rest = rest[1:] {
		for len(folds) > 0 && bytes.Compare(folds[0].Key, rest[0].Key) < 0 {
			folds = folds[1:]
		}
		if len(folds) == 0 {
			return append(to, rest...)
		} else if rest[0].Timestamp > folds[0].Through || !bytes.Equal(folds[0].Key, rest[0].Key) {
			to = append(to, rest[0])
		}
	}
	return to
}
