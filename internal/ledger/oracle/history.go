package oracle

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// history is what answers have shown of one key. Versions may be missing from
// it until their writes have ended.
type history struct {
	key Key
	// In timestamp order, with each one's through below the next one's ts. The
	// first has been audited. Its ts is 0 if it was made from a key at rest,
	// and then it is known by its value.
	versions []version
	inline   [2]version
	open     int     // writes in flight
	doubts   []Write // puts of unknown outcome that no version has claimed
	slack    int64   // the sum of adds of unknown outcome that are unaccounted for
}

type version struct {
	ts, value int64
	through   int64         // it was still the newest version at this timestamp
	learned   time.Duration // when an answer first showed it

	// From the write that was acknowledged as making it, if any.
	acked         bool
	expect, added int64
}

func (h *history) newest() *version { return &h.versions[len(h.versions)-1] }

// search returns where the version with a timestamp is, or would go.
func (h *history) search(ts int64) (int, bool) {
	// A hot key has thousands, and most answers are about the last few.
	for i := len(h.versions); i > max(0, len(h.versions)-4); i-- {
		if last := h.versions[i-1].ts; last == ts {
			return i - 1, true
		} else if last < ts {
			return i, false
		}
	}
	return slices.BinarySearchFunc(h.versions, ts, func(v version, ts int64) int { return cmp.Compare(v.ts, ts) })
}

// learn records that the key took a value at ts, and returns the version's index.
func (h *history) learn(value, ts int64, now func() time.Duration) (int, error) {
	i, found := h.search(ts)
	switch {
	case found && h.versions[i].value != value:
		return 0, fmt.Errorf("the version from %d holds both %d and %d", ts, h.versions[i].value, value)
	case found:
		return i, nil
	case i == 0:
		return 0, fmt.Errorf("value %d from %d turned up, although the version from %d had long replaced it", value, ts, h.versions[0].ts)
	case h.versions[i-1].through >= ts:
		before := h.versions[i-1]
		return 0, fmt.Errorf("value %d was written at %d, but a read at %d still saw %d", value, ts, before.through, before.value)
	}
	h.versions = slices.Insert(h.versions, i, version{ts: ts, value: value, through: ts, learned: now()})
	return i, nil
}

func (h *history) saw(r Read, seen Seen, now func() time.Duration) (err error) {
	i := 0
	if first := h.versions[0]; first.ts != 0 || first.value != seen.Value {
		if _, found := h.search(seen.Modified); !found && h.open == 0 && !h.inDoubt() {
			return fmt.Errorf("read value %d from %d, which is lost history or no write's doing; the newest is %d from %d",
				seen.Value, seen.Modified, h.newest().value, h.newest().ts)
		}
		if i, err = h.learn(seen.Value, seen.Modified, now); err != nil {
			return err
		}
	}
	through := seen.Modified
	if r.exact {
		through = r.asOf
	}
	if i+1 < len(h.versions) {
		if next := h.versions[i+1]; next.ts <= max(r.asOf, through) {
			return fmt.Errorf("a read that had to cover %d saw value %d from %d, and missed %d from %d",
				r.asOf, seen.Value, seen.Modified, next.value, next.ts)
		}
	}
	h.versions[i].through = max(h.versions[i].through, through)
	return nil
}

func (h *history) applied(w Write, ts int64, now func() time.Duration) error {
	i, err := h.learn(w.Value, ts, now)
	if err != nil {
		return err
	}
	v := &h.versions[i]
	v.acked, v.expect, v.added = true, w.Expect, v.added+w.Delta
	if ts <= w.after {
		return fmt.Errorf("a write committed at %d, although %d had been shown before it was sent", ts, w.after)
	}
	return nil
}

func (h *history) inDoubt() bool { return len(h.doubts) > 0 || h.slack > 0 }

// settled reports whether every request that could show an earlier version than
// v, or that could have made v, has ended.
func (v *version) settled(ended time.Duration, oldest int64) bool {
	return v.ts == 0 || v.learned <= ended && v.ts <= oldest
}

func (h *history) atRest(ended time.Duration, oldest int64) bool {
	return len(h.versions) == 1 && h.open == 0 && !h.inDoubt() && h.versions[0].settled(ended, oldest)
}

// settle audits the versions up to the last settled one, and drops those before
// it. It returns the first wrong that it finds.
func (h *history) settle(ended time.Duration, oldest int64) (wrong error) {
	last := len(h.versions) - 1
	for last > 0 && !h.versions[last].settled(ended, oldest) {
		last--
	}
	for i := 1; i <= last; i++ {
		if err := h.audit(&h.versions[i-1], &h.versions[i]); wrong == nil {
			wrong = err
		}
	}
	h.versions = slices.Delete(h.versions, 0, last)
	return wrong
}

// audit requires a reason for the step from one version to the next: an
// acknowledged write, or writes of unknown outcome, each of which is good once.
func (h *history) audit(before, v *version) error {
	expect := v.expect
	switch {
	case v.added > 0:
		return h.spendSlack(before, v, 0)
	case !v.acked && h.slack > 0:
		return h.spendSlack(before, v, 1)
	case !v.acked:
		i := slices.IndexFunc(h.doubts, func(w Write) bool { return w.Value == v.value && w.after < v.ts })
		if i < 0 {
			return fmt.Errorf("value %d from %d was read, but no write accounts for it", v.value, v.ts)
		}
		expect = h.doubts[i].Expect
		h.doubts = slices.Delete(h.doubts, i, i+1)
	}
	if expect != Anything && expect != before.value {
		return fmt.Errorf("a write that required value %d was applied at %d, over %d", expect, v.ts, before.value)
	}
	return nil
}

// spendSlack charges a counter's growth beyond its acknowledged adds, which
// must be no less than least, to the adds of unknown outcome.
func (h *history) spendSlack(before, v *version, least int64) error {
	extra := v.value - v.added - before.value
	if extra < least || extra > h.slack {
		return fmt.Errorf("a counter went from %d to %d at %d, with %d added and %d in doubt",
			before.value, v.value, v.ts, v.added, h.slack)
	}
	h.slack -= extra
	return nil
}
