package eval

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A spanPoll is how far the checks of one span have got.
type spanPoll struct {
	leg *seampb.Leg
	// standing are those that have held of every key so far.
	standing []*seampb.LegCheck
	occupied bool
}

// pollSpans tries the checks of the legs that are spans. The range waits meanwhile, so
// it reads each key once, however many of them have it.
func (a *attempt) pollSpans(ballots []ballot, found *seampb.Outcome) error {
	var polls []*spanPoll
	var cuts [][]byte
	for _, b := range ballots {
		if l := b.leg; l.IsSpan() && len(l.Checks) > 0 {
			polls, cuts = append(polls, &spanPoll{leg: l, standing: slices.Clone(l.Checks)}), append(cuts, l.Key, l.End)
		}
	}
	slices.SortFunc(cuts, bytes.Compare)
	cuts = slices.CompactFunc(cuts, bytes.Equal)
	for i, start := range cuts {
		piece := keys.Span{Start: start}
		if i+1 < len(cuts) {
			piece.End = cuts[i+1]
		}
		within := slices.DeleteFunc(slices.Clone(polls), func(p *spanPoll) bool { return len(p.standing) == 0 || !p.leg.Overlaps(piece) })
		if len(within) == 0 {
			continue
		}
		if err := a.b.Scan(piece, a.s.Tombstones, func(key []byte, v mvcc.Version) (more bool) {
			size := mvcc.GarbageSize(key, v.Value)
			for _, p := range within {
				if len(p.standing) > 0 {
					a.s.Handled += size
					more = p.try(v, found) || more
				}
			}
			return more
		}); err != nil {
			return err
		}
	}
	return nil
}

// try takes one live key, and reports whether any check still stands.
func (p *spanPoll) try(v mvcc.Version, found *seampb.Outcome) bool {
	if !p.occupied {
		p.occupied, found.Occupied = true, append(found.Occupied, p.leg.Index)
	}
	for i := len(p.standing) - 1; i >= 0; i-- {
		if c := p.standing[i]; !holdsOf(c.Condition, v) {
			found.Fail(c.Id.CloneVT())
			p.standing = slices.Delete(p.standing, i, i+1)
		}
	}
	return len(p.standing) > 0
}
