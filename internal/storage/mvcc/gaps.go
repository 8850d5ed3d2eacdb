package mvcc

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// minGap is how many dead entries a scan must step over for their span to be remembered.
	minGap = 48
	// maxGapBytes bounds all the gaps, each of which takes gapBytes beside its first key.
	maxGapBytes, gapBytes = 4 << 20, 96
	// maxAdjacent is how many gaps of different ages a scan leaves side by side.
	maxAdjacent = 64
	// To part a gap costs a commit about as much as so many steps cost a scan.
	stepsPerCut, maxCuts = 16, 8192
	// gapLasts is how many calls of Tidy a gap outlasts when no scan uses it.
	gapLasts = 600
)

// gaps remembers the spans in which scans have found only dead keys, so that later scans need not step over those.
//
// One scan cannot know what was written behind its back, so it only has the span watched: from then on, every commit
// cuts its keys out of the span. A later scan that finds it dead again has seen all the earlier commits, and makes it proven.
//
// The bounds are stored keys. It is all in memory, and may be forgotten at any time.
type gaps struct {
	mu      sync.Mutex
	present atomic.Pointer[gapMap]
	ticks   atomic.Int64
}

// A gapMap is immutable. Where there is no gap it has nil.
type gapMap struct {
	*keys.Map[*gap]
	version, bytes int
}

// A gap is immutable.
type gap struct {
	// watched is the first version of the map that had it.
	watched int
	// None of its keys has a value at or after since, which is never until that is proven. Some have had none since oldest.
	since, oldest int64
	*gapUse
}

// A gapUse is shared by the gaps that one scan has passed in a row.
type gapUse struct {
	// tick is when a scan last met one.
	tick atomic.Int64
	// They save about so many steps, which pays for the cuts since they were learned. Both are under gaps.mu.
	steps, cuts int
}

var noGaps = &gapMap{Map: keys.NewMap[*gap]()}

func (gs *gaps) load() *gapMap {
	if m := gs.present.Load(); m != nil {
		return m
	}
	return noGaps
}

func (g *gap) holdsAt(at int64) bool { return g != nil && g.since != never && g.since <= at }

// skip returns where a scan at a timestamp may go on from a stored key. It need not ask again before next.
func (m *gapMap) skip(span keys.Span, at, tick int64) (to, next []byte) {
	to = span.Start
	for p := range m.Overlapping(span) {
		if p.Value != nil {
			p.Value.tick.Store(tick)
		}
		if !p.Value.holdsAt(at) {
			return to, p.Intersect(span).End
		}
		to = p.End
	}
	return span.End, span.End
}

// skipBack returns the stored key from which all is known to be dead up to the end of a span.
func (m *gapMap) skipBack(span keys.Span, at int64) []byte {
	for !span.Empty() {
		p := m.Before(span.End)
		if !p.Value.holdsAt(at) {
			return span.End
		}
		span.End = p.Start
	}
	return span.Start
}

func lesser(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return a
	}
	return b
}

func greater(a, b []byte) []byte {
	if bytes.Compare(a, b) > 0 {
		return a
	}
	return b
}

// learn takes the word of a scan that a span is dead at and after a timestamp, which took it so many steps to find.
// seen is the map from before the scan's data was pinned.
func (gs *gaps) learn(seen *gapMap, span keys.Span, at int64, steps int) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	m, use := gs.load(), &gapUse{steps: steps}
	use.tick.Store(gs.ticks.Load())
	var pieces []keys.Piece[*gap]
	for p := range m.Overlapping(span) {
		g := &gap{watched: m.version + 1, since: never, oldest: never, gapUse: use}
		if old := p.Value; old != nil {
			g.watched, g.since, g.oldest, use.steps = old.watched, old.since, old.oldest, max(use.steps, old.steps+steps)
		}
		if g.since == never && g.watched <= seen.version {
			g.since, g.oldest = at, at
		}
		pieces = append(pieces, keys.Piece[*gap]{Span: p.Intersect(span), Value: g})
	}
	for tolerance := 1.0; tolerance == 1 || len(pieces) > maxAdjacent && tolerance < never; tolerance *= 4 {
		pieces = joinGaps(pieces, at, tolerance)
	}
	if next := m.with(span, pieces); next.bytes <= max(maxGapBytes, m.bytes) {
		gs.present.Store(next)
	}
}

// joinGaps joins proven neighbors whose ages differ by no more than tolerance times the younger's.
// With 1, a scan in the past steps over no more than was deleted in about twice its age.
func joinGaps(pieces []keys.Piece[*gap], now int64, tolerance float64) []keys.Piece[*gap] {
	joined := pieces[:1]
	for _, p := range pieces[1:] {
		last := &joined[len(joined)-1]
		since, oldest := max(last.Value.since, p.Value.since), min(last.Value.oldest, p.Value.oldest)
		if since != never && float64(since-oldest) <= tolerance*float64(now-since) {
			last.End, last.Value.since, last.Value.oldest = p.End, since, oldest
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}

// with returns a map in which a span has other pieces.
func (m *gapMap) with(span keys.Span, pieces []keys.Piece[*gap]) *gapMap {
	next := &gapMap{version: m.version + 1, bytes: m.bytes}
	var all []keys.Piece[*gap]
	var last keys.Piece[*gap]
	for last = range m.Overlapping(span) {
		if next.bytes -= gapBytes + len(last.Start); bytes.Compare(last.Start, span.Start) < 0 {
			all = append(all, keys.Piece[*gap]{Span: keys.Span{Start: last.Start, End: span.Start}, Value: last.Value})
		}
	}
	all = appendPieces(all, pieces...)
	if keys.CompareEnds(span.End, last.End) < 0 {
		last.Start = span.End
		all = appendPieces(all, last)
	}
	for _, p := range all {
		next.bytes += gapBytes + len(p.Start)
	}
	next.Map = m.With(span, all)
	return next
}

// appendPieces makes one piece of neighbors that are alike.
func appendPieces(to []keys.Piece[*gap], pieces ...keys.Piece[*gap]) []keys.Piece[*gap] {
	for _, p := range pieces {
		if last := len(to) - 1; last >= 0 && to[last].Value == p.Value {
			to[last].End = p.End
		} else {
			to = append(to, p)
		}
	}
	return to
}

// written is told of a version that is committed, before any read can ask for its timestamp.
func (gs *gaps) written(stored []byte, kindAt int) {
	if m := gs.load(); m.bytes == 0 || m.At(stored) == nil {
		return
	}
	cut := keys.Span{Start: append(stored[:kindAt:kindAt], kindFirst), End: append(stored[:kindAt:kindAt], kindLast)}
	gs.mu.Lock()
	defer gs.mu.Unlock()
	m := gs.load()
	if p := m.Before(cut.End); p.Value != nil {
		// A gap that is not worth parting again loses all that follows the key, so the cuts soon end.
		if p.Value.cuts++; p.Value.cuts > min(p.Value.steps/stepsPerCut, maxCuts) || m.bytes > maxGapBytes {
			cut.End = p.End
		}
	}
	gs.present.Store(m.with(cut, []keys.Piece[*gap]{{Span: cut}}))
}

func (gs *gaps) forget(start, end []byte) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if span := (keys.Span{Start: start, End: end}); !span.Empty() {
		gs.present.Store(gs.load().with(span, []keys.Piece[*gap]{{Span: span}}))
	}
}

// tidy drops the gaps that are of no more use, since each commit looks through them.
func (gs *gaps) tidy() {
	now := gs.ticks.Add(1)
	if now%(gapLasts/10) != 0 {
		return
	}
	gs.mu.Lock()
	defer gs.mu.Unlock()
	var kept []keys.Piece[*gap]
	for p := range gs.load().Overlapping(keys.Span{}) {
		if p.Value != nil && p.Value.tick.Load() < now-gapLasts {
			p.Value = nil
		}
		kept = append(kept, p)
	}
	gs.present.Store(gs.load().with(keys.Span{}, kept))
}
