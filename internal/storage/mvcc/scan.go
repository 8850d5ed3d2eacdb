package mvcc

import (
	"bytes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// A scan tries to leap over what a span delete hides once it has passed so many dead keys in a row.
	leapEvery = 16
	// A gap that follows a live key must be this many times minGap, as a scan may find any number of those.
	laterGapFactor = 4
	// stepsPerSeek is what it costs to skip a gap.
	stepsPerSeek = 32
	// A turn is about 0.2 ms of a scan, in bytes of values. A key costs as much as keyWork of those.
	turnWork, keyWork = 256 << 10, 512
)

// Scan calls fn, in order, for the keys that had a value at a timestamp, until
// it returns false. The item and its bytes are valid only during the call.
func (v *View) Scan(at int64, fn func(item *seampb.Item) (more bool)) error {
	item := new(seampb.Item)
	return v.eachLive(v.cursor(), at, func(key []byte, version Version) bool { return fn(version.lend(key, item)) })
}

// Count returns how many keys had a value at a timestamp. It reads no value file.
func (v *View) Count(at int64) (count uint64, _ error) {
	err := v.eachLive(cursor{it: v.it, outlines: true}, at, func([]byte, Version) bool {
		count++
		return true
	})
	return count, err
}

// eachLive is the cursor's eachKey for the keys that had a value. The iterator is on the version during each call.
func (v *View) eachLive(c cursor, at int64, fn func(key []byte, version Version) (more bool)) error {
	s, more := scanner{View: v, cursor: c, at: at}, true
	s.beginRun(v.lower, minGap)
	err := s.eachKey(s.skip(v.lower), at, func(key []byte, version Version) bool {
		live := v.tombstones.visible(key, version, at).Live()
		if live || s.newer {
			if s.runIsLong() {
				s.learnRun(appendKey(nil, key, kindFirst))
			}
			s.beginRun(s.afterKey(), laterGapFactor*minGap)
		} else if s.dead++; s.dead%leapEvery == 0 {
			s.leap = v.hiddenUntil(key, at)
		}
		if live {
			more = fn(key, version)
		}
		s.leap = greater(s.leap, s.skip(s.afterKey()))
		v.noteWork(len(version.Value))
		return more
	})
	if err == nil && more && s.runIsLong() {
		s.learnRun(v.upper)
	}
	return err
}

// OnTurn has scans call fn after each turn's work. It may wait.
func (v *View) OnTurn(fn func()) { v.onTurn = fn }

// noteWork follows a key of a scan.
func (v *View) noteWork(valueBytes int) {
	if v.worked += keyWork + valueBytes; v.worked >= turnWork && v.onTurn != nil {
		v.worked = 0
		v.onTurn()
	}
}

// A scanner is always in a run, which is mostly empty: the dead keys since the last that was not.
type scanner struct {
	*View
	cursor
	at int64
	// No gap helps before nextGap.
	nextGap []byte

	// The run begins at start, and has so many dead keys.
	start []byte
	dead  int
	// It has cost the view's steps beyond began, and is worth remembering if those are long.
	began, long int
}

func (s *scanner) beginRun(start []byte, long int) {
	s.start, s.dead, s.began, s.long = append(s.start[:0], start...), 0, s.Steps(), long
}

func (s *scanner) runIsLong() bool { return s.Steps()-s.began >= s.long && !s.uncommitted }

func (s *scanner) learnRun(end []byte) {
	if span := (keys.Span{Start: s.start, End: end}); !span.Empty() {
		s.e.gaps.learn(s.gaps, span, s.at, s.Steps()-s.began)
	}
}

// skip returns how far all is known to be dead from a stored key on.
func (s *scanner) skip(from []byte) (to []byte) {
	if bytes.Compare(from, s.nextGap) < 0 {
		return from
	}
	if to, s.nextGap = s.gaps.skip(keys.Span{Start: from, End: s.upper}, s.at, s.e.gaps.ticks.Load()); !bytes.Equal(to, from) {
		s.began -= stepsPerSeek
	}
	return to
}

// hiddenUntil returns a stored key before which, from the iterator on, all is hidden by the span delete that
// covers a key. It is nil if there is none. The tables' indexes tell where they have nothing later.
func (v *View) hiddenUntil(key []byte, at int64) []byte {
	t := v.tombstones.latestOver(key, at)
	if t == nil || v.merge == nil || !v.it.Valid() {
		return nil
	}
	_, end := storedSpan(*t.cover[0].first)
	for i := range v.it.layers {
		if next := v.it.layers[i].Key; next != nil {
			end = lesser(end, next)
		}
	}
	return v.merge.OlderUntil(lesser(end, v.upper), t.newest)
}
