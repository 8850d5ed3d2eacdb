package system

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A key's timestamp cannot say how old it is, since the clock that gave it may have been any way behind. A mark can: "this span
// was read at that timestamp at least so long ago", so no write that was sent since has one as early (R72).
// That stays true for ever. So marks may be saved and learned by anyone, late, twice or never, and what is lost costs only time.
// A mark serves only the expiry under which it was made, so that keys count as written when one is set, whatever their span had before.

// AgesKey is their record, which every node polls for.
const AgesKey = "ages"

const (
	// A span has up to mostMarks in the life of a key, and all spans together about allMarks.
	mostMarks, allMarks = 32, 4 * MaxExpiries
	leastSpacing        = time.Second
	// saveEvery is the most ageing, besides peers.Overrun, that a restart of every node can lose.
	saveEvery = 5 * time.Second
)

// Marks is what one store knows of the ages of keys. Each call takes the store's peers.Table.Witnessed,
// which must be read after the copy came, or after the span was read. The zero value knows nothing.
type Marks struct {
	of     *Copy
	tracks []*track
	// saveAt is when the record is next due, and latest is the last reading.
	saveAt, latest time.Duration
}

// A track has the marks of one policy, oldest first. Each is later than the one before, both in timestamp and in birth.
type track struct {
	*seampb.Policy
	spacing time.Duration
	marks   []mark
}

type mark struct {
	closed int64
	// From any reading of the time witnessed, it has been at least as long since it was made as since born.
	born time.Duration
}

// markOf allows for what the store's monotonic clock may go on to gain, which would otherwise add up from one store to the next.
func markOf(closed int64, age, witnessed time.Duration) mark {
	return mark{closed, witnessed + peers.Overrun - age}
}

// Learn takes the policies and the marks of a fresh copy.
func (m *Marks) Learn(c *Copy, witnessed time.Duration) {
	// A restore brings keys with old timestamps, of which earlier marks know nothing. A store that is opened again counts from 0.
	if m.of == nil || m.of.Restored != c.Restored || witnessed < m.latest {
		*m = Marks{saveAt: witnessed + peers.Overrun + leastSpacing} // any sooner, it would lower the saved ages
	}
	if m.latest = witnessed; m.of == c {
		return
	}
	old, policies := m.tracks, c.Policies.expiring()
	if c.Standby.Closed() { // its keys go on arriving with another cluster's timestamps
		policies = nil
	}
	var saved []*track
	for _, s := range c.Ages.GetSpans() {
		t := &track{Policy: &seampb.Policy{Start: s.Start, End: s.End, ExpiryId: s.ExpiryId}}
		for _, k := range s.Marks {
			t.marks = append(t.marks, markOf(k.Closed, time.Duration(k.Age), witnessed))
		}
		if c.Ages.Restored == c.Restored {
			saved = append(saved, t)
		}
	}
	m.of, m.tracks = c, nil
	for _, p := range policies {
		t := &track{Policy: p, spacing: max(time.Duration(p.ExpireAfter)/time.Duration(min(max(allMarks/len(policies), 1), mostMarks)), leastSpacing)}
		t.marks = append(marksFor(p, old), marksFor(p, saved)...)
		t.tidy(witnessed)
		m.tracks = append(m.tracks, t)
	}
}

// marksFor returns what some tracks, which are in key order, all say of a policy's keys. They must have every one of those.
// One must be of the policy's own expiry, so that no mark is older than that.
func marksFor(p *seampb.Policy, tracks []*track) (marks []mark) {
	tracks = slices.DeleteFunc(slices.Clone(tracks), func(t *track) bool { return !t.Span().Overlaps(p.Span()) })
	if !slices.ContainsFunc(tracks, func(t *track) bool { return t.ExpiryId == p.ExpiryId }) || !tile(tracks, p.Span()) {
		return nil
	}
	for _, t := range tracks {
		for _, k := range t.marks {
			for _, other := range tracks {
				k.closed = min(k.closed, other.closedBy(k.born))
			}
			if k.closed != 0 {
				marks = append(marks, k)
			}
		}
	}
	return marks
}

// tile reports whether some tracks leave out no key of a span. There is at least one.
func tile(tracks []*track, span keys.Span) bool {
	all := tracks[0].Span()
	for _, t := range tracks[1:] {
		if bytes.Equal(t.Start, all.End) {
			all.End = t.End
		}
	}
	return all.Covers(span)
}

// closedBy returns the timestamp of the latest mark that was born by some time, or 0.
func (t *track) closedBy(born time.Duration) (closed int64) {
	for _, k := range t.marks {
		if k.born <= born {
			closed = max(closed, k.closed)
		}
	}
	return closed
}

// hasAged reports whether the saved marks show that a policy's expiry has stood for its whole time.
func (c *Copy) hasAged(p *seampb.Policy) bool {
	return c.Ages.GetRestored() == c.Restored && slices.ContainsFunc(c.Ages.GetSpans(), func(s *seampb.Ages_Span) bool {
		return s.ExpiryId == p.ExpiryId && len(s.Marks) > 0 && s.Marks[0].Age >= p.ExpireAfter
	})
}

// tidy leaves out each mark that says no more than another, that is too near the last, or that a later one has joined in being due.
func (t *track) tidy(witnessed time.Duration) {
	slices.SortFunc(t.marks, func(a, b mark) int { return cmp.Or(cmp.Compare(a.born, b.born), cmp.Compare(b.closed, a.closed)) })
	var kept []mark
	for _, k := range t.marks {
		switch last := len(kept) - 1; {
		case last >= 0 && k.closed <= kept[last].closed:
		case t.due(k, witnessed):
			kept = append(kept[:0], k)
		case last < 0 || k.born-kept[last].born >= t.spacing/2:
			kept = append(kept, k)
		}
	}
	t.marks = kept
}

func (t *track) due(k mark, witnessed time.Duration) bool {
	return witnessed-k.born >= time.Duration(t.ExpireAfter)
}

// Outlived returns a timestamp such that a version of a key which is no later has outlived its policy, or 0.
func (m *Marks) Outlived(key []byte, witnessed time.Duration) (closed int64) {
	if i := slices.IndexFunc(m.tracks, func(t *track) bool { return t.Span().Contains(key) }); i >= 0 {
		for _, k := range m.tracks[i].marks {
			if m.tracks[i].due(k, witnessed) {
				closed = k.closed
			}
		}
	}
	return closed
}

// Wanted returns the spans that need a new mark.
func (m *Marks) Wanted(witnessed time.Duration) (spans []keys.Span) {
	for _, t := range m.tracks {
		if len(t.marks) == 0 || witnessed+peers.Overrun-t.marks[len(t.marks)-1].born >= t.spacing {
			spans = append(spans, t.Span())
		}
	}
	return spans
}

// Add notes that every range of a span has answered a read at a timestamp.
func (m *Marks) Add(span keys.Span, closed int64, witnessed time.Duration) {
	for _, t := range m.tracks {
		if span.Covers(t.Span()) {
			t.marks = append(t.marks, markOf(closed, 0, witnessed))
			t.tidy(witnessed)
		}
	}
}

// Save returns the update that records the marks, or nil if none is due. It need not succeed.
func (m *Marks) Save(witnessed time.Duration) *seampb.SystemUpdate {
	if witnessed < m.saveAt || len(m.tracks) == 0 && m.of.Records.Get(AgesKey) == nil {
		return nil
	}
	ages, every := &seampb.Ages{Restored: m.of.Restored && len(m.tracks) > 0}, saveEvery
	for _, t := range m.tracks {
		saved := &seampb.Ages_Span{Start: t.Start, End: t.End, ExpiryId: t.ExpiryId}
		for _, k := range t.marks {
			saved.Marks = append(saved.Marks, &seampb.Ages_Mark{Closed: k.closed, Age: int64(max(witnessed-k.born, 0))})
		}
		ages.Spans, every = append(ages.Spans, saved), min(every, t.spacing)
	}
	m.saveAt = witnessed + every
	return &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{{Key: AgesKey, Value: wire.Encode(ages)}}}
}
