package replay

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
)

const (
	accounts = 16
	// Callers write so many entries. A span that begins among them may end at one of the spare ones.
	entries      = 400
	spareEntries = 200
)

func plainEntries() (keys []string) {
	for i := range entries + spareEntries {
		keys = append(keys, fmt.Sprintf("%s%03d", EntryPrefix, i))
	}
	return keys
}

func oddEntries(rng *rand.Rand) []string {
	parts := []string{"\x00", "\xff", "\x00", "\xff", "\x01", "\xfe", "a", strings.Repeat("\x00", 8)}
	keys := map[string]bool{}
	for len(keys) < entries+spareEntries {
		key := EntryPrefix
		for range rng.IntN(7) {
			key += parts[rng.IntN(len(parts))]
		}
		if rng.IntN(40) == 0 {
			key += strings.Repeat(parts[rng.IntN(2)], client.MaxKeySize-len(key)-rng.IntN(2))
		}
		keys[key] = true
	}
	return slices.Sorted(maps.Keys(keys))
}

func (c caller) entry(i int) []byte { return []byte(c.entries[i]) }

// account favors the first ones.
func (c caller) account() []byte {
	return fmt.Appendf(nil, accountFormat, min(c.IntN(accounts), c.IntN(accounts+8)))
}

func (c caller) anyKey() []byte {
	switch {
	case c.focus != nil:
		return c.focus.txn.Then[c.IntN(len(c.focus.txn.Then))].Key
	case c.IntN(3) == 0:
		return c.account()
	}
	return c.entry(c.IntN(entries))
}

// anySpan covers no receipt, so that none is ever deleted.
func (c caller) anySpan() (start, end []byte) {
	if c.focus != nil {
		if start, end = c.anyKey(), c.anyKey(); string(start) > string(end) {
			start, end = end, start
		}
		if strings.HasPrefix(string(end), receiptPrefix) || len(end) == client.MaxKeySize {
			return []byte(accountPrefix), []byte(accountsEnd)
		}
		return start, append(slices.Clip(end), 0)
	}
	switch from := c.IntN(entries); c.IntN(12) {
	case 0:
		return []byte(accountPrefix), []byte(accountsEnd)
	case 1:
		return c.account(), c.entry(c.IntN(40))
	case 2, 3:
		return c.entry(from), c.entry(from + 1 + c.IntN(150))
	default:
		return c.entry(from), c.entry(from + 1 + c.IntN(20))
	}
}

// valueFor returns a counter for an account. Any other value is empty, or has never been written.
func (c caller) valueFor(key []byte) []byte {
	if strings.HasPrefix(string(key), accountPrefix) {
		return strconv.AppendInt(nil, c.Int64N(300), 10)
	}
	size := c.IntN(300)
	if c.IntN(60) == 0 {
		size = c.IntN(1 + c.IntN(c.cfg().LargestValue))
	} else if c.IntN(30) == 0 {
		return nil
	}
	return fmt.Appendf(nil, "v%d%s", c.serial.Add(1), strings.Repeat(padding, size))
}

// condition returns one that has a fair chance to hold.
func (c caller) condition(key []byte, onSpan bool) *seampb.Condition {
	c.mu.Lock()
	seen := c.lastSeen[string(key)]
	c.mu.Unlock()
	less := func(target seampb.Condition_Target, number int64) *seampb.Condition {
		return &seampb.Condition{Target: target, Relation: seampb.Condition_LESS, Number: number}
	}
	ago := c.client().Now() - int64(c.upTo(3*time.Second))
	switch n := c.IntN(8); {
	case n == 0:
		return client.VersionIs(0)
	case n == 1:
		return less(seampb.Condition_VERSION, 1+c.Int64N(8))
	case n == 2:
		return less(seampb.Condition_CREATED, ago)
	case n == 3 || onSpan && n < 6:
		return less(seampb.Condition_MODIFIED, ago+int64(2*time.Second))
	case n == 4:
		return client.ModifiedAt(seen.modified)
	case n == 5:
		return client.VersionIs(seen.version)
	}
	return &seampb.Condition{Target: seampb.Condition_VALUE, Relation: seampb.Condition_Relation(c.IntN(4)), Value: []byte(cmp.Or(seen.value, "v5"))}
}

func (c caller) step(adds bool) *seampb.Step {
	s := &seampb.Step{Kind: seampb.Step_READ, Key: c.anyKey(), WantValue: c.IntN(2) == 0}
	switch n := c.IntN(40); {
	case n < 14 && adds:
		s.Kind, s.Key, s.Delta, s.WantValue = seampb.Step_ADD, c.account(), c.Int64N(200)-100, c.IntN(6) == 0
		if c.IntN(3) > 0 {
			s.Floor = new(int64(0))
		}
	case n < 28:
		s.Kind, s.Value = seampb.Step_PUT, c.valueFor(s.Key)
	case n < 31:
		s.Kind = seampb.Step_DELETE
	case n < 32:
		s.Kind = seampb.Step_DELETE
		s.Key, s.End = c.anySpan()
	case n < 35:
		s.Key, s.End = c.anySpan()
	}
	return s
}

// branch returns up to n steps, which write no key twice.
func (c caller) branch(n int, adds bool) (steps []*seampb.Step) {
	for range n {
		s := c.step(adds)
		writesToo := func(t *seampb.Step) bool {
			return t.Kind != seampb.Step_READ && spanOf(s.Key, s.End).overlaps(spanOf(t.Key, t.End))
		}
		if s.Kind == seampb.Step_READ || !slices.ContainsFunc(steps, writesToo) {
			steps = append(steps, s)
		}
	}
	return steps
}

func (c caller) transaction(adds bool) *seampb.Txn {
	t := new(seampb.Txn)
	switch n := c.IntN(20); {
	case n < 8 && adds: // a transfer
		from, to, amount := c.account(), c.account(), 1+c.Int64N(120)
		t.Then = []*seampb.Step{{Kind: seampb.Step_ADD, Key: from, Delta: -amount, Floor: new(int64(0))}}
		if string(from) != string(to) {
			t.Then = append(t.Then, &seampb.Step{Kind: seampb.Step_ADD, Key: to, Delta: amount})
		}
		return t
	case n == 19: // enough keys for a span delete to leave a tombstone
		const keys = 50
		from := c.IntN(entries - keys)
		for i := range keys {
			t.Then = append(t.Then, &seampb.Step{Kind: seampb.Step_PUT, Key: c.entry(from + i), Value: c.valueFor(nil)})
		}
		return t
	}
	for range c.IntN(3) {
		check := &seampb.Check{Key: c.anyKey()}
		if c.IntN(4) == 0 {
			check.Key, check.End = c.anySpan()
		}
		check.Condition = c.condition(check.Key, check.End != nil)
		t.Checks = append(t.Checks, check)
	}
	t.Then = c.branch(1+c.IntN(5), adds)
	if len(t.Checks) > 0 {
		t.Otherwise = c.branch(c.IntN(3), adds)
	}
	return t
}

// giveName spells a request ID like a receipt, or like a key among those that are archived.
func (c caller) giveName(o *op) {
	o.name = fmt.Sprintf("%.100s/%d", c.entry(c.IntN(entries)), o.id)
	if c.IntN(2) == 0 {
		o.name = fmt.Sprint(receiptPrefix, o.id)
	}
	if o.public {
		o.name = strings.ToValidUTF8(o.name, "?")
	}
	if c.IntN(3) == 0 {
		o.date, o.how = c.client().Now(), o.how+" dated"
	} else {
		o.how += " named"
	}
}

// giveReceipt has each branch of a transaction put a key that nothing else writes.
func (c caller) giveReceipt(o *op) {
	o.receipt = fmt.Sprintf("%s%02d/%d", receiptPrefix, c.IntN(20), o.id)
	put := &seampb.Step{Kind: seampb.Step_PUT, Key: []byte(o.receipt), Value: []byte("1")}
	o.txn.Then = append(o.txn.Then, put)
	if len(o.txn.Checks) > 0 {
		o.txn.Otherwise = append(o.txn.Otherwise, put)
	}
}

// someTime returns the timestamp of a recent write or the one before it, and that write. Or it
// returns any timestamp from a little before the kept history to a little after the present.
func (c caller) someTime() (ts int64, of *op) {
	if of := cmp.Or(c.pin, c.focus); of != nil {
		return of.ts, of
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.done); n > 0 && c.IntN(4) > 0 {
		if o := c.done[n-1-c.IntN(min(n, 1<<c.IntN(13)))]; o.kind != read && o.ret != 0 {
			return o.ts - c.Int64N(2), o
		}
	}
	return c.client().Now() + int64(100*time.Millisecond-c.upTo(1+c.upTo(HistoryKeep*3/2))), nil
}
