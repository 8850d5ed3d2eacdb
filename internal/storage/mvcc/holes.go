package mvcc

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
)

// Holes returns the parts of a span that cannot be read, in order. All that is stored under every other key can be.
// It stops at any error that is not damage.
func (e *Engine) Holes(span keys.Span, isDamage func(error) bool) (holes []keys.Span, err error) {
	read := func(from []byte, all bool) (last []byte, damaged bool) {
		last, failure := e.readFrom(keys.Span{Start: from, End: span.End}, all)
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
			return holes, err
		}
		from = firstAfter(last, func(key []byte) bool {
			_, damaged := read(key, false)
			return !damaged
		})
		if from == nil || !span.Contains(from) {
			return append(holes, keys.Span{Start: last, End: span.End}), err
		}
		holes = append(holes, keys.Span{Start: last, End: from})
	}
}

// GoRound has a batch that will never be committed take what it cannot read of a hole for absent.
func (b *Batch) GoRound(hole keys.Span) { b.holes = append(b.holes, hole) }

func (b *Batch) inHole(key []byte) bool {
	return slices.ContainsFunc(b.holes, func(hole keys.Span) bool { return hole.Contains(key) })
}

// readFrom reads the entries of a span's first key, or of all. It returns the last key that it came to, or else the span's start.
func (e *Engine) readFrom(span keys.Span, all bool) (last []byte, _ error) {
	if span.Empty() {
		return span.Start, nil
	}
	v, err := e.Pin(span, Tombstones{})
	if err != nil {
		return span.Start, err
	}
	defer v.Close()
	var owner []byte
	last = span.Start
	for ok := v.it.First(); ok; ok = v.it.Next() {
		entry, err := parseEntry(v.it.Key())
		if err != nil {
			return last, err
		}
		if !bytes.Equal(entry.owner, owner) {
			if owner != nil && !all {
				break
			}
			owner, last = append(owner[:0], entry.owner...), appendUserKey(nil, entry.owner)
		}
		if _, err := v.it.ValueAndErr(); err != nil {
			return last, err
		}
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
