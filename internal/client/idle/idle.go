// Package idle says in which spans some stores' answers have closed a timestamp (R70). It is pure.
//
// Each store has promised that its leaders will write nothing more at or below that timestamp, and that its votes will
// bind the leaders that they elect. It has then described its replicas. A stretch of ranges is settled once a majority of its
// voters describe it alike, and all its leaders are among them. Any later leader then needs the vote of one that has promised.
//
// A range of a settled stretch is idle unless its leader calls it busy. It has no change in the period that
// was asked about, and never will have. Every other range must be read, which logs an entry in it if need be.
package idle

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"
	"sort"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// Question asks a store about the changes to a span after since, and through a later or equal timestamp.
func Question(span keys.Span, since, through int64) *seampb.Read {
	return &seampb.Read{
		Key: span.Start, End: span.End, Shape: seampb.Read_IDLE, Mode: seampb.Read_AT, Timestamp: through, Changes: &seampb.ChangesQuery{Since: since},
	}
}

// A Tally takes the answers to one Question, in any order.
type Tally struct {
	span      keys.Span
	heard     []uint64
	stretches map[name]*stretch
	settled   []*stretch
	// gap is the first key that no settled stretch has, apart from those that are ahead.
	gap   []byte
	ahead byStart
	// Ranges counts those of the stretches that were described, and Longest is the most that one answer had.
	Ranges, Longest int
	Thresholds      Thresholds
}

// Thresholds are the latest of the answers'.
type Thresholds struct{ Request, Call int64 }

// A name is the same in two answers only if they agree about all of a stretch's ranges.
type name struct {
	digest uint64
	ranges uint32
}

type stretch struct {
	keys.Span
	votes       int
	ranges, led uint32
	settled     bool
	busy        []keys.Span
	dated       int64
}

// NewTally returns one that has no answers.
func NewTally(span keys.Span) *Tally {
	return &Tally{span: span, gap: span.Start, stretches: map[name]*stretch{}}
}

// Take counts a store's answer, unless that has one counted already.
func (t *Tally) Take(answer *seampb.Idle) {
	if answer == nil || slices.Contains(t.heard, answer.Store) {
		return
	}
	t.heard = append(t.heard, answer.Store)
	t.Thresholds = Thresholds{max(t.Thresholds.Request, answer.RequestThreshold), max(t.Thresholds.Call, answer.CallThreshold)}
	described := 0
	for _, said := range answer.Stretches {
		described += int(said.Ranges)
		t.Longest = max(t.Longest, described)
		s := t.stretches[name{said.Digest, said.Ranges}]
		if s == nil {
			s = &stretch{Span: keys.Span{Start: said.Start, End: said.End}, ranges: said.Ranges}
			t.stretches[name{said.Digest, said.Ranges}], t.Ranges = s, t.Ranges+int(said.Ranges)
		}
		s.votes, s.led, s.dated = s.votes+1, s.led+said.Led, max(s.dated, said.DatedThreshold)
		for pair := range slices.Chunk(said.Busy, 2) {
			s.busy = append(s.busy, keys.Span{Start: pair[0], End: pair[len(pair)-1]})
		}
		if !s.settled && 2*s.votes > len(said.Voters) && s.led == s.ranges { // a term has one leader, so none is counted twice
			s.settled, t.settled = true, append(t.settled, s)
			heap.Push(&t.ahead, s)
		}
	}
}

// Complete reports whether further answers could add nothing.
func (t *Tally) Complete() bool {
	for len(t.ahead) > 0 && bytes.Compare(t.ahead[0].Start, t.gap) <= 0 {
		if keys.CompareEnds(t.ahead[0].End, t.span.End) >= 0 {
			return true
		} else if s := heap.Pop(&t.ahead).(*stretch); s.Contains(t.gap) {
			t.gap = s.End
		}
	}
	return false
}

// byStart is a heap.
type byStart []*stretch

func (h byStart) Len() int           { return len(h) }
func (h byStart) Less(i, j int) bool { return bytes.Compare(h[i].Start, h[j].Start) < 0 }
func (h byStart) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byStart) Push(s any)        { *h = append(*h, s.(*stretch)) }
func (h *byStart) Pop() (s any) {
	s, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return s
}

// A Run is keys that are all in idle ranges.
type Run struct {
	keys.Span
	// DatedThreshold is as in seampb.Stretch.
	DatedThreshold int64
}

// Runs returns the idle parts of the span, in order. They do not overlap.
func (t *Tally) Runs() (runs Runs) {
	slices.SortFunc(t.settled, func(a, b *stretch) int {
		return cmp.Or(bytes.Compare(a.Start, b.Start), keys.CompareEnds(a.End, b.End))
	})
	for _, s := range t.settled {
		slices.SortFunc(s.busy, func(a, b keys.Span) int { return bytes.Compare(a.Start, b.Start) })
		for _, part := range without(s.Intersect(t.span), s.busy) {
			runs = runs.add(Run{part, s.dated})
		}
	}
	return runs
}

// Runs are in key order.
type Runs []Run

// add leaves out what the last run has, since ranges that have split or merged may be settled both before and after.
func (runs Runs) add(r Run) Runs {
	if len(runs) == 0 {
		return append(runs, r)
	}
	last := &runs[len(runs)-1]
	switch {
	case keys.CompareEnds(r.End, last.End) <= 0:
	case bytes.Compare(r.Start, last.End) > 0:
		return append(runs, r)
	case r.DatedThreshold != last.DatedThreshold:
		r.Start = last.End
		return append(runs, r)
	default:
		last.End = r.End
	}
	return runs
}

// Rest returns the parts of some spans that must be read, in order.
func (runs Runs) Rest(of ...keys.Span) (rest []keys.Span) {
	spans := make([]keys.Span, len(runs))
	for i, r := range runs {
		spans[i] = r.Span
	}
	for _, span := range of {
		first := sort.Search(len(spans), func(i int) bool { return keys.Before(span.Start, spans[i].End) })
		rest = append(rest, without(span, spans[first:])...)
	}
	return rest
}

// Within returns the parts of some spans that need not be read, in order.
func (runs Runs) Within(of ...keys.Span) (parts []keys.Span) {
	for _, span := range of {
		i := sort.Search(len(runs), func(i int) bool { return keys.Before(span.Start, runs[i].End) })
		for ; i < len(runs) && runs[i].Overlaps(span); i++ {
			parts = append(parts, runs[i].Intersect(span))
		}
	}
	return parts
}

// Cover reports whether all of a span is idle.
func (runs Runs) Cover(span keys.Span) bool {
	i := sort.Search(len(runs), func(i int) bool { return keys.Before(span.Start, runs[i].End) })
	for ; i < len(runs) && runs[i].Contains(span.Start); i++ {
		if runs[i].Covers(span) {
			return true
		}
		span.Start = runs[i].End
	}
	return false
}

// without takes some spans, which are in the order of their starts, out of another.
func without(rest keys.Span, spans []keys.Span) (parts []keys.Span) {
	if rest.Empty() {
		return nil
	}
	for _, s := range spans {
		if !s.Overlaps(rest) {
			continue
		} else if bytes.Compare(rest.Start, s.Start) < 0 {
			parts = append(parts, keys.Span{Start: rest.Start, End: s.Start})
		}
		if keys.CompareEnds(s.End, rest.End) >= 0 {
			return parts
		}
		rest.Start = s.End
	}
	return append(parts, rest)
}
