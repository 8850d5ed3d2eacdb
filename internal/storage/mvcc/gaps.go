package mvcc

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

const (
	// minGap is how many dead entries a scan must step over for their span to be remembered.
	minGap  = 48
	maxGaps = 1024
	// gapLasts is how many calls of Tidy a gap outlasts when no scan uses it.
	gapLasts = 600
)

// gaps remembers the spans in which scans have found only deleted keys, so that
// a scan of a queue need not step over all that was ever trimmed.
//
// One scan cannot know what was written behind its back, so it only has the span
// watched: from then on, every commit cuts the span short at its keys. A later scan
// that finds it dead again has seen all the earlier commits, and makes it proven.
//
// The bounds are stored keys. It is all in memory, and may be forgotten at any time.
type gaps struct {
	mu sync.Mutex
	// list is replaced, never changed. Its watched spans are in order, and apart.
	list  atomic.Pointer[[]*gap]
	ticks atomic.Int64
}

// A gap is immutable.
type gap struct {
	start, watched []byte
	// proofs rise in both their ends and their times.
	proofs []gapProof
	// used is the tick at which a scan last began in it. A gap has the same one for
	// as long as it is watched without a break, and so is known by it.
	used *atomic.Int64
}

// gapProof says that no key before end has a value at or after a timestamp.
type gapProof struct {
	end   []byte
	since int64
}

func (gs *gaps) load() []*gap {
	if list := gs.list.Load(); list != nil {
		return *list
	}
	return nil
}

// firstGapAfter returns the position of the first gap that is watched beyond a key.
func firstGapAfter(list []*gap, key []byte) int {
	return sort.Search(len(list), func(i int) bool { return bytes.Compare(key, list[i].watched) < 0 })
}

// at returns the gap that a key is in, or nil.
func (gs *gaps) at(key []byte) *gap { return gapAt(gs.load(), key) }

func gapAt(list []*gap, key []byte) *gap {
	if i := firstGapAfter(list, key); i < len(list) && bytes.Compare(list[i].start, key) <= 0 {
		return list[i]
	}
	return nil
}

// skip returns where a scan at a timestamp may go on from a key in the gap, which may be
// nil. known reports whether the gap is then proven all the way from its start.
func (g *gap) skip(key []byte, at int64) (to []byte, known bool) {
	if g == nil {
		return key, false
	}
	to = g.start
	for _, p := range g.proofs {
		if p.since <= at {
			to = p.end
		}
	}
	if bytes.Compare(to, key) < 0 {
		return key, false
	}
	return to, true
}

func lesser(a, b []byte) []byte {
	if bytes.Compare(a, b) < 0 {
		return a
	}
	return b
}

// learn takes the word of a scan that all is dead from start to end, at and after a
// timestamp. seen is the gap that start was in before the scan's data was pinned.
func (gs *gaps) learn(seen *gap, start, end []byte, at int64) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	present := gs.at(start)
	_, known := seen.skip(start, at)
	switch _, taken := present.skip(start, never); {
	case known && present != nil && present.used == seen.used:
		next := *present
		next.prove(lesser(end, seen.watched), at)
		if bytes.Compare(end, next.watched) > 0 {
			next.watched = end
		}
		gs.replace(next.start, next.watched, &next)
	case !taken:
		gs.replace(start, end, &gap{start: start, watched: end, used: gs.stamp()})
	}
}

func (gs *gaps) stamp() *atomic.Int64 {
	used := new(atomic.Int64)
	used.Store(gs.ticks.Load())
	return used
}

// prove keeps fewer proofs the older they are. A scan in the past then steps over
// no more than was deleted in about twice its age.
func (g *gap) prove(end []byte, at int64) {
	if n := len(g.proofs); n > 0 && (bytes.Compare(end, g.proofs[n-1].end) <= 0 || at < g.proofs[n-1].since) {
		return
	}
	var kept []gapProof
	for i, p := range g.proofs {
		if len(kept) == 0 || i+1 == len(g.proofs) || g.proofs[i+1].since-kept[len(kept)-1].since > at-g.proofs[i+1].since {
			kept = append(kept, p)
		}
	}
	g.proofs = append(kept, gapProof{end, at})
}

// replace cuts every gap that overlaps a span short at the span's start, and puts
// one in the span unless that is nil. The caller holds mu.
func (gs *gaps) replace(start, end []byte, with *gap) {
	old := gs.load()
	i := firstGapAfter(old, start)
	list := slices.Clone(old[:i])
	for ; i < len(old) && bytes.Compare(old[i].start, end) < 0; i++ {
		if g := old[i]; bytes.Compare(g.start, start) < 0 {
			cut := &gap{start: g.start, watched: start, used: gs.stamp()}
			for _, p := range g.proofs {
				cut.proofs = append(cut.proofs, gapProof{lesser(p.end, start), p.since})
			}
			list = append(list, cut)
		}
	}
	if with != nil && len(list)+len(old[i:]) < maxGaps {
		list = append(list, with)
	}
	gs.list.Store(new(append(list, old[i:]...)))
}

// written is told of a version that is committed, before any read can ask for its timestamp.
func (gs *gaps) written(stored []byte, kindAt int) {
	if gs.at(stored) != nil {
		gs.forget(append(stored[:kindAt:kindAt], kindFirst), append(stored[:kindAt:kindAt], kindLast))
	}
}

func (gs *gaps) forget(start, end []byte) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	gs.replace(start, end, nil)
}

// tidy drops the gaps that are of no more use, since each commit looks through them.
func (gs *gaps) tidy() {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	now := gs.ticks.Add(1)
	gs.list.Store(new(slices.DeleteFunc(slices.Clone(gs.load()), func(g *gap) bool { return g.used.Load() < now-gapLasts })))
}
