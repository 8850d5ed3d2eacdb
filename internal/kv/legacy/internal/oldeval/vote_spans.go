package oldeval

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/legacy/internal/oldpb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A spanPoll is how far the checks of one span have got.
type spanPoll struct {
	leg *oldpb.Leg
	// standing are those that have held of every key so far.
	standing []*oldpb.LegCheck
	occupied bool
}

// readsSpan reports whether a leg is a span whose vote depends on its keys.
func readsSpan(l *oldpb.Leg) bool {
	return l.IsSpan() && (len(l.Checks) > 0 || l.Report == oldpb.Leg_WHOLE)
}

// lists reports whether the span's keys are still being added to the vote.
func (p *spanPoll) lists(found *oldpb.Outcome) bool {
	return p.leg.Report == oldpb.Leg_WHOLE && !found.SawTooMuch
}

// done reports whether the span's other keys could make no difference.
func (p *spanPoll) done(found *oldpb.Outcome) bool { return len(p.standing) == 0 && !p.lists(found) }

// pollSpans tries the checks of the legs that are spans, and lists those that report. The range
// waits meanwhile, so it reads each key once, however many of them have it.
func (a *attempt) pollSpans(ballots []ballot, found *oldpb.Outcome) error {
	var polls []*spanPoll
	var cuts [][]byte
	for _, b := range ballots {
		if l := b.leg; readsSpan(l) {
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
		within := slices.DeleteFunc(slices.Clone(polls), func(p *spanPoll) bool { return p.done(found) || !p.leg.Overlaps(piece) })
		if len(within) == 0 {
			continue
		}
		if err := a.b.Scan(piece, a.s.Tombstones, func(key []byte, v mvcc.Version) (more bool) {
			size := mvcc.GarbageSize(key, v.Value)
			for _, p := range within {
				if p.done(found) {
					continue
				}
				a.s.Handled += size
				if p.try(v, found); p.lists(found) {
					item := itemOf(v)
					item.Key = bytes.Clone(key)
					a.sight(found, &oldpb.Sighting{Leg: p.leg.Index, Item: item})
				}
				more = more || !p.done(found)
			}
			return more
		}); err != nil {
			return err
		}
	}
	return nil
}

// try applies the checks to one live key.
func (p *spanPoll) try(v mvcc.Version, found *oldpb.Outcome) {
	if !p.occupied {
		p.occupied, found.Occupied = true, append(found.Occupied, p.leg.Index)
	}
	for i := len(p.standing) - 1; i >= 0; i-- {
		if c := p.standing[i]; !holdsOf(c.Condition, v) {
			found.Fail(c.Id.CloneVT())
			p.standing = slices.Delete(p.standing, i, i+1)
		}
	}
}
