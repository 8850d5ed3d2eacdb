package locks

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/steps"
)

// modelKeys is more than one word of a release's marks has room for.
const modelKeys = 400

func key(i int) []byte { return []byte{byte(i >> 8), byte(i)} }

func session(home int) Session {
	return AppendSession(nil, &seampb.Session{Nonce: 1, Opened: 2, Home: key(home)})
}

// An owner is what the model knows of a key. The zero one has no lock.
type owner struct {
	home  int
	grant int64
}

type model [modelKeys]owner

func (m *model) check(t *testing.T, table *Table) {
	t.Helper()
	const closed = 1 << 40
	resolved := int64(closed)
	for i, want := range m {
		r := table.Earliest(steps.Extent{Key: key(i)})
		if (r != nil) != (want.grant != 0) || r != nil && (r.Number != want.grant || !r.Of(session(want.home))) {
			t.Fatalf("key %d has the record %+v, and not that of %+v", i, r, want)
		} else if r != nil {
			resolved = min(resolved, want.grant)
		}
	}
	if got := table.Resolved(closed); got != resolved || table.Locked() != (resolved != closed) {
		t.Fatalf("resolved to %d, and not %d; locked: %v", got, resolved, table.Locked())
	}
}

// take gives an owner some of the free keys, singly and in spans.
func (m *model) take(rng *rand.Rand, o owner) (list []byte) {
	for i := 0; i < modelKeys; i++ {
		if m[i].grant != 0 || rng.IntN(2) == 0 {
			continue
		}
		e := steps.Extent{Key: key(i)}
		for m[i] = o; i+1 < modelKeys && m[i+1].grant == 0 && rng.IntN(3) == 0; i++ {
			m[i+1], e.End = o, key(i+2)
		}
		list = steps.AppendLock(list, steps.Lock{Extent: e})
	}
	return list
}

func TestTableAgreesWithAListOfKeys(t *testing.T) {
	for seed := range uint64(3) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var table *Table
		var m model
		var granted [][]byte
		for grant := int64(1); grant <= 30; grant++ {
			old, oldModel := table, m
			o := owner{int(grant % 2), grant}
			list := m.take(rng, o)
			table, granted = table.Grant(session(o.home), grant, list, 0), append(granted, list)

			cut := rng.IntN(modelKeys)
			left, leftModel := table.Clip(keys.Span{End: key(cut)}), m
			clear(leftModel[cut:])
			leftModel.check(t, left)
			table = left.Join(table.Clip(keys.Span{Start: key(cut)}))

			// The parts may be late copies, or another session's. Each comes twice.
			by := owner{rng.IntN(2), 1 + rng.Int64N(grant)}
			var parts []byte
			var want, applied [modelKeys]int
			for l := range steps.Locks(granted[by.grant-1]) {
				if rng.IntN(4) == 0 {
					continue
				}
				parts = steps.AppendPart(parts, steps.Part{Extent: l.Extent, Grant: by.grant})
				for i := range m {
					if m[i] == by && l.Meets(steps.Extent{Key: key(i)}) {
						m[i], want[i] = owner{}, 1
					}
				}
			}
			table, _ = table.Release(session(by.home), bytes.Repeat(parts, 2), func(_ steps.Part, held steps.Lock) error {
				for i := range applied {
					if held.Meets(steps.Extent{Key: key(i)}) {
						applied[i]++
					}
				}
				return nil
			})
			if applied != want {
				t.Fatalf("seed %d: parts applied to %v, and not %v", seed, applied, want)
			}
			saved, rest, err := Decode(table.Encode(nil), 0)
			if err != nil || len(rest) > 0 || saved.Digest() != table.Digest() {
				t.Fatalf("seed %d: the table was not decoded as it was: %v", seed, err)
			}
			m.check(t, table)
			m.check(t, saved)
			oldModel.check(t, old)
		}
	}
}

func TestSessionGoesWithItsHome(t *testing.T) {
	table := NewTable(New(Open, session(5), 0, nil, nil, 0), New(Batch, session(5), 1, nil, nil, 0))
	left, right := table.Clip(keys.Span{End: key(5)}), table.Clip(keys.Span{Start: key(5)})
	if left != nil || right.Digest() != table.Digest() || right.Locked() {
		t.Fatalf("the halves have %d and %d records", len(left.Records()), len(right.Records()))
	}
}

func TestLargeGrantTakesSeveralRecords(t *testing.T) {
	var list, parts []byte
	for i := range 1000 {
		list = steps.AppendLock(list, steps.Lock{Extent: steps.Extent{Key: bytes.Repeat(key(i), 300)}})
	}
	table, count := NewTable().Grant(session(0), 7, list, 0), 0
	for _, r := range table.Records() {
		parts, count = append(parts, r.Bare()...), count+r.Len()
	}
	if left, _ := table.Release(session(0), parts, nil); len(table.Records()) != 3 || count != 1000 || left != nil {
		t.Fatalf("%d records had %d locks, and %d are left", len(table.Records()), count, len(left.Records()))
	}
}

// FuzzSteps gives a table whatever lists the checks let through. What a replica then saves, it must be able to load.
func FuzzSteps(f *testing.F) {
	var list, parts []byte
	for _, e := range []steps.Extent{{Key: key(1)}, {Key: key(2), End: key(9)}, {Key: key(9), End: []byte{}}} {
		list, parts = steps.AppendLock(list, steps.Lock{Extent: e}), steps.AppendPart(parts, steps.Part{Extent: e, Grant: 7})
	}
	f.Add(list, parts, key(5))
	f.Add(list, NewTable().Grant(session(0), 7, list, 0).Encode(nil), key(1))
	f.Fuzz(func(t *testing.T, list, parts, cut []byte) {
		if damaged, _, err := Decode(parts, 0); err == nil {
			damaged.Clip(keys.Span{End: cut}).Resolved(0)
		}
		if steps.Check(&seampb.SessionStep{Locks: list, Parts: parts}) != nil || !(steps.Extent{Key: cut}).Valid() {
			return
		}
		s := session(0)
		whole := NewTable().Grant(s, 7, list, 0)
		table, _ := whole.Clip(keys.Span{End: cut}).Join(whole.Clip(keys.Span{Start: cut})).Release(s, parts, nil)
		table, _, err := Decode(table.Encode(nil), 0)
		for _, r := range whole.Records() {
			table, _ = table.Release(s, r.Bare(), nil)
		}
		if err != nil || table != nil {
			t.Fatalf("%d records outlast the release of every lock: %v", len(table.Records()), err)
		}
	})
}
