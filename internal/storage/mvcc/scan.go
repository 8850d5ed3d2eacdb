package mvcc

import (
	"bytes"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// A scan tries to leap over what a span delete hides once it has passed so many dead keys in a row.
	leapEvery = 16
	// A gap that follows a live key must be this many times minGap, as a scan may find any number of those.
	laterGapFactor = 4
)

// Scan calls fn, in order, for the keys that had a value at a timestamp, until
// it returns false. The item and its bytes are valid only during the call.
func (v *View) Scan(at int64, fn func(item *seampb.Item) (more bool)) error {
	item, more := new(seampb.Item), true
	s := scanner{View: v, cursor: v.cursor(), at: at}
	err := s.eachKey(s.beginGap(v.lower, minGap), at, func(key []byte, version Version) bool {
		live := v.tombstones.visible(key, version, at).Live()
		if !live && !s.newer {
			if s.dead++; s.dead%leapEvery == 0 {
				s.leap = v.hiddenUntil(key, at)
			}
			return true
		}
		if s.gapIsLong() {
			s.learnGap(appendKey(nil, key, kindFirst))
		}
		if live {
			item.Key, item.Value = key, version.Value
			item.Modified, item.Created, item.Version = version.Timestamp, version.Created, version.Count
			more = fn(item)
		}
		if more {
			s.leap = s.beginGap(s.afterKey(), laterGapFactor*minGap)
		}
		return more
	})
	if err == nil && more && s.gapIsLong() {
		s.learnGap(v.upper)
	}
	return err
}

// A scanner is always in a gap, which is mostly empty: the dead keys since the last that was not.
type scanner struct {
	*View
	cursor
	at int64

	// The gap begins at start, in one that was known when the view was pinned, or in none.
	start []byte
	seen  *gap
	// dead counts its keys, and it is worth remembering once the view has taken longAt steps.
	dead, longAt int
}

// beginGap returns how far it is known to reach.
func (s *scanner) beginGap(start []byte, long int) []byte {
	s.start, s.seen, s.dead, s.longAt = append(s.start[:0], start...), gapAt(s.gaps, start), 0, s.steps()+long
	if s.seen != nil {
		s.seen.used.Store(s.e.gaps.ticks.Load())
	}
	end, _ := s.seen.skip(s.start, s.at)
	return end
}

func (s *scanner) gapIsLong() bool { return s.steps() >= s.longAt && !s.uncommitted }

func (s *scanner) learnGap(end []byte) { s.e.gaps.learn(s.seen, bytes.Clone(s.start), end, s.at) }

// hiddenUntil returns a stored key before which, from the iterator on, all is hidden by the span delete that
// covers a key. It is nil if there is none. The tables' indexes tell where they have nothing later.
func (v *View) hiddenUntil(key []byte, at int64) []byte {
	t := v.tombstones.latestOver(key, at)
	if t == nil || v.merge == nil || !v.it.Valid() {
		return nil
	}
	_, end := storedSpan(*t.cover[0].first)
	for i := range v.it.layers {
		if next := v.it.layers[i].key; next != nil {
			end = lesser(end, next)
		}
	}
	return v.merge.OlderUntil(lesser(end, v.upper), t.newest)
}
