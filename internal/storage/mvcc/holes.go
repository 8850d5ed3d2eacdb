package mvcc

import (
	"bytes"
	"maps"
	"math/big"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/keys"
)

// A Loss is the latest version of a key that the tables have, and whose value file does not.
type Loss struct {
	Key       []byte
	Timestamp int64
	// Newest is set if its key has no later one.
	Newest bool
}

// Holes returns the parts of a span whose tables cannot be read, and the lost values among the rest, both in order.
// All else can be read. It stops at any error that is not damage.
func (e *Engine) Holes(span keys.Span, isDamage func(error) bool) (holes []keys.Span, losses []Loss, err error) {
	add := func(hole keys.Span) {
		if last := len(holes) - 1; last < 0 || bytes.Compare(holes[last].End, hole.Start) < 0 {
			holes = append(holes, hole)
		} else if keys.CompareEnds(holes[last].End, hole.End) < 0 {
			holes[last].End = hole.End
		}
	}
	lostValue := func(l Loss, err error) bool {
		if isDamage(err) && (len(losses) == 0 || !bytes.Equal(losses[len(losses)-1].Key, l.Key)) { // a key's first stands for the rest
			losses = append(losses, l)
		}
		return isDamage(err)
	}
	read := func(from []byte, all bool) (last []byte, damaged bool) {
		values := lostValue
		if !all {
			values = nil
		}
		last, failure := e.readFrom(keys.Span{Start: from, End: span.End}, values)
		if failure != nil && !isDamage(failure) {
			err = failure
		}
		return last, failure != nil && err == nil
	}
	for from := span.Start; ; {
		last, damaged := read(from, true)
		if damaged { // Pebble's readers share the opening of a table, which may have failed before RebuildPages
			last, damaged = read(last, true)
		}
		if !damaged {
			return holes, losses, err
		}
		from = firstAfter(last, func(key []byte) bool {
			_, damaged := read(key, false)
			return !damaged
		})
		if from == nil || !span.Contains(from) {
			add(keys.Span{Start: last, End: span.End})
			return holes, losses, err
		}
		add(keys.Span{Start: last, End: from})
	}
}

// GoRound has a batch that will never be committed take what it cannot read of a hole for absent.
func (b *Batch) GoRound(hole keys.Span) { b.holes = append(b.holes, hole) }

// GoRoundLosses has such a batch take a key of the span for absent, once it has needed a value of it that is lost.
func (b *Batch) GoRoundLosses(span keys.Span) {
	b.lossy = append(b.lossy, span)
	if b.missed == nil {
		b.missed = map[string]bool{}
	}
}

// Exactly returns a key's version of a timestamp, or the zero Version. Unlike Get, it reads no other, which may be lost.
func (b *Batch) Exactly(key []byte, timestamp int64) (found Version, _ error) {
	err := b.eachVersion(key, timestamp-1, timestamp, func(v Version) bool {
		found = v
		found.Value = bytes.Clone(v.Value)
		return false
	})
	return found, err
}

// Missed returns those keys, in order. What the batch has made of them means nothing.
func (b *Batch) Missed() []string { return slices.Sorted(maps.Keys(b.missed)) }

// goesRound reports whether an error in reading a key's versions is to be passed over, and notes the key if a loss is why.
func (b *Batch) goesRound(key []byte, err error) bool {
	if pebble.IsCorruptionError(err) && slices.ContainsFunc(b.lossy, func(span keys.Span) bool { return span.Contains(key) }) {
		b.missed[string(key)] = true
		return true
	}
	return b.inHole(key)
}

func (b *Batch) inHole(key []byte) bool {
	return slices.ContainsFunc(b.holes, func(hole keys.Span) bool { return hole.Contains(key) })
}

// readFrom reads what the tables have of a span's first key. If lostValue is not nil it reads all of every key, and goes on
// past a bad value file if that says so. It returns the last key that it came to, or else the span's start.
func (e *Engine) readFrom(span keys.Span, lostValue func(Loss, error) bool) (last []byte, _ error) {
	if span.Empty() {
		return span.Start, nil
	}
	v, err := e.Pin(span, Tombstones{})
	if err != nil {
		return span.Start, err
	}
	defer v.Close()
	var owner []byte
	var newest bool
	last = span.Start
	for ok := v.it.First(); ok; ok = v.it.Next() {
		entry, err := parseEntry(v.it.Key())
		if err != nil {
			return last, err
		}
		if !bytes.Equal(entry.owner, owner) {
			newest = true
			if owner != nil && lostValue == nil {
				break
			}
			owner, last = append(owner[:0], entry.owner...), appendUserKey(nil, entry.owner)
		}
		if _, err := v.it.inPlace(); err != nil {
			return last, err
		} else if lostValue == nil {
			continue
		}
		if _, err := v.it.ValueAndErr(); err != nil && !lostValue(Loss{last, timestampOf(v.it.Key()), newest}, err) {
			return last, err
		}
		v.it.err, newest = nil, newest && !isVersion(v.it.Key())
	}
	return last, v.it.Error()
}

// firstAfter returns a good key that is close above a bad one, or nil. It takes ever longer steps, so as not to leap over good keys, and then bisects.
func firstAfter(bad []byte, good func([]byte) bool) []byte {
	const finer = 32 // how many bytes of the keys are bisected
	for size := len(bad); size >= 0; size-- {
		above := keys.Prefix(bad[:size]).End
		if size == 0 {
			above = bytes.Repeat([]byte{0xff}, finer)
		}
		if bytes.Compare(above, bad) <= 0 || !good(above) {
			continue
		}
		shared := max(min(size, len(above))-1, 0)
		width := min(finer, keys.MaxKeySize-shared)
		number := func(key []byte) *big.Int {
			digits := make([]byte, width)
			copy(digits, key[shared:])
			return new(big.Int).SetBytes(digits)
		}
		for low, high := number(bad), number(above); ; {
			middle := new(big.Int).Add(low, high)
			if middle.Rsh(middle, 1).Cmp(low) == 0 {
				return above
			}
			key := append(bytes.Clone(bad[:shared]), bytes.TrimRight(middle.FillBytes(make([]byte, width)), "\x00")...)
			if good(key) {
				high, above = middle, key
			} else {
				low = middle
			}
		}
	}
	return nil
}

// Hides reports whether a span delete has come after a key's version.
func (t Tombstones) Hides(key []byte, timestamp int64) bool {
	return !t.visible(key, Version{Timestamp: timestamp, Count: 1}, never).Live()
}
