// Package feed puts a span's changes in the order of their timestamps, in bounded memory (R43).
//
// A feed goes in rounds. Each reads the whole span's history from the checkpoint to one later timestamp,
// and gives nothing out until it has all of that. The ranges keep nothing for it, so splits, merges,
// snapshots and elections mean no more to a round than to a scan.
//
// History comes by key, so a round cannot know how much it has asked for. One that runs out of room
// ends earlier instead: it drops its latest changes, and asks for no more of those.
//
// Where keys are written in random order, even a short round passes over the whole backlog. So once the ranges say that a round
// has passed over far more than it found, the next is made long enough to be worth that. It spills to a file, and later rounds read that.
package feed

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// Grain divides the checkpoints that a feed chooses, so that they are as seampb.Round makes them. It is about a millisecond.
	Grain = 1_024_000
	// firstReach is about a second.
	firstReach = 1 << 30
	// itemBytes is about what an item takes beside its key and its value.
	itemBytes = 160
	// A round that spills aims at a change for every aimedSteps. It follows one that took sparseSteps for each that memory held, or for leastChanges.
	aimedSteps, sparseSteps, leastChanges = 2, 8, 1024
	// To ask a range costs about as much as rangeSteps.
	rangeSteps = 128
)

// Change is a version of a key. Previous is nil unless it was asked for, and the key had a value.
type Change struct {
	Item, Previous *seampb.Item
	// Place is as in seampb.Changes.
	Place uint32
	// modified is the item's, at hand for sorting.
	modified int64
}

func (c Change) size() int64 {
	size := itemBytes + len(c.Item.Key) + len(c.Item.Value)
	if c.Previous != nil {
		size += itemBytes + len(c.Previous.Value)
	}
	return int64(size)
}

func (c Change) clone() Change {
	return Change{c.Item.CloneVT(), c.Previous.CloneVT(), c.Place, c.modified}
}

// Cursor is how far a feed has got.
type Cursor struct {
	// Fleeting is as in seampb.ChangesQuery. A key can then have several changes at a timestamp, which come in one round.
	Fleeting bool
	// Scratch, if it is set, opens a file for a round to spill to. The cursor must then be closed.
	Scratch func() (File, error)

	span     keys.Span
	previous bool
	// It has given out all changes through since. Unless next is nil, so it has those at since+1 of the keys before that.
	since int64
	next  []byte
	// reach is the longest period that the next round asks for.
	reach int64
	// far is not 0 if the next round should spill. It then takes the place of reach, and quota is how many changes are too many.
	far, quota int64
	// ahead, unless it is nil, has the changes that come next.
	ahead *spill
}

// After returns the cursor of a feed that begins after a timestamp, which must be positive.
func After(timestamp int64, span keys.Span, previous bool) *Cursor {
	return &Cursor{span: span, previous: previous, since: timestamp, reach: firstReach}
}

// Through is the time through which all changes have been given out.
func (c *Cursor) Through() int64 { return c.since }

// Whole reports whether no later change has been given out, so that Through is a checkpoint.
func (c *Cursor) Whole() bool { return c.next == nil }

// Close lets go of what has been read ahead. The cursor can still be used.
func (c *Cursor) Close() {
	if c.ahead != nil {
		c.ahead.file.Close()
		c.ahead = nil
	}
}

// A Round gathers the changes that follow a cursor. One that is abandoned has changed nothing.
type Round struct {
	// Span must be tiled by the pieces that are read, and those that are known to be idle in its Period.
	Span keys.Span
	// Behind is set if it will not reach the time that it was given.
	Behind bool
	// Loaded is set if it has its changes already, and needs no reads.
	Loaded bool

	cursor *Cursor
	// It wants the changes through this time. Unless stop is nil, it wants those at that time only of the keys before it.
	through int64
	stop    []byte
	fits    func(bytes int64) bool
	changes []Change
	size    int64
	// shortened is set once it has dropped changes. Those that it keeps must then not keep their pages alive.
	shortened bool
	// spill, unless it is nil, takes what does not fit. halved is set once that has had too much.
	spill  *spill
	halved bool
	// latest is the time that it was given, and steps is the ranges' work.
	latest, steps int64
	// besides is the memory of what the cursor has read ahead.
	besides int64
}

// Begin starts a round that goes no further than latest. fits reports whether it may hold so many bytes in all.
func (c *Cursor) Begin(latest int64, fits func(bytes int64) bool) *Round {
	r := &Round{Span: c.span, cursor: c, through: max(latest, c.since), latest: latest, fits: fits, besides: c.ahead.memory()}
	switch {
	case c.next != nil:
		r.Span.Start, r.through = c.next, c.since+1
	case c.ahead != nil:
		r.Loaded, r.through = true, min(r.through, c.ahead.reach(c.since))
		if !fits(c.ahead.memory()*3/2) || c.ahead.load(r) != nil {
			c.Close()
			c.far = 0 // so that the feed gets on, though every spill should be lost
			return c.Begin(latest, fits)
		}
	default:
		reach := c.reach
		if c.far > reach && r.through > c.since && r.openSpill() {
			reach = c.far
		}
		if r.through-c.since > reach {
			r.through = (c.since + reach) / Grain * Grain
		}
	}
	r.Behind = r.through < latest
	return r
}

func (r *Round) openSpill() bool {
	if r.cursor.Scratch == nil {
		return false
	}
	file, err := r.cursor.Scratch()
	if err == nil {
		r.spill = &spill{file: file, through: r.through}
	}
	return err == nil
}

// Abandon frees a round's file, unless it has ended. It may go on taking pages, but must not end afterwards.
func (r *Round) Abandon() {
	if r.spill != nil {
		r.spill.file.Close()
		r.spill = nil
	}
}

// Period is the times whose changes it wants, of any key: those after since, and through the other.
func (r *Round) Period() (since, through int64) { return r.cursor.since, r.through }

// Read returns the first read of a piece of the span, or nil if the piece is not needed.
func (r *Round) Read(piece keys.Span) *seampb.Read {
	return r.bound(&seampb.Read{
		Key: piece.Start, End: piece.End, Shape: seampb.Read_CHANGES, Mode: seampb.Read_AT, Confirmed: true,
		Changes: &seampb.ChangesQuery{Since: r.cursor.since, Previous: r.cursor.previous, Fleeting: r.cursor.Fleeting},
	})
}

func (r *Round) bound(read *seampb.Read) *seampb.Read {
	if read == nil {
		return nil
	}
	if read.Timestamp = r.throughFor(read.Key); r.shortened && read.Timestamp == r.cursor.since {
		return nil
	}
	return read
}

// throughFor is the latest change that is wanted of a key. It never rises, with time or with the key.
func (r *Round) throughFor(key []byte) int64 {
	if r.stop != nil && bytes.Compare(key, r.stop) >= 0 {
		return r.through - 1
	}
	return r.through
}

// Take keeps a read's page, and returns the read that follows it in its piece, or nil.
func (r *Round) Take(read *seampb.Read, page *seampb.Changes) *seampb.Read {
	for i, item := range page.Versions {
		if item.Modified > r.throughFor(item.Key) {
			continue
		}
		change := Change{Item: item, modified: item.Modified}
		if i < len(page.Previous) && !page.Previous[i].Deleted() {
			change.Previous = page.Previous[i]
		}
		if i < len(page.Places) {
			change.Place = page.Places[i]
		}
		if r.shortened {
			change = change.clone()
		}
		r.add(change)
	}
	if r.steps += int64(page.Steps); !page.More || page.RangeEnds {
		r.steps += rangeSteps
	}
	r.fit()
	return r.bound(read.NextPage(page))
}

func (r *Round) add(c Change) { r.changes, r.size = append(r.changes, c), r.size+c.size() }

func (r *Round) fit() {
	for r.divisible() && !r.fits(r.Size()) {
		if r.spill != nil {
			r.spillRun()
		} else {
			r.shorten()
		}
	}
}

// spillRun moves the changes to the file. If that fails, the round ends where it began.
func (r *Round) spillRun() {
	r.sort()
	s := r.spill
	if s.write(r.changes, r.size) != nil {
		s.through = r.cursor.since
	} else if s.exceeds(r.cursor.quota) {
		s.halve()
		r.halved = true
	}
	clear(r.changes)
	r.changes, r.size, r.through = r.changes[:0], 0, min(r.through, s.through)
	if r.through == r.cursor.since {
		r.shortened = true
		r.Abandon()
	}
}

func (r *Round) divisible() bool {
	return slices.ContainsFunc(r.changes, func(c Change) bool { return compare(c, r.changes[0]) != 0 })
}

// Size is what it holds. That fits, unless it is of one key and timestamp.
func (r *Round) Size() int64 { return r.size + r.spill.memory() + r.besides }

// shorten keeps the earlier half at most, and at least one change. It ends between two timestamps unless the first alone is too large.
func (r *Round) shorten() {
	r.sort()
	keep := 1
	for size := r.changes[0].size(); size+r.changes[keep].size() <= r.size/2; keep++ {
		size += r.changes[keep].size()
	}
	for keep > 0 && compare(r.changes[keep-1], r.changes[keep]) == 0 {
		keep--
	}
	for compare(r.changes[0], r.changes[keep]) == 0 {
		keep++
	}
	if dropped := r.changes[keep].Item; dropped.Modified == r.changes[0].Item.Modified {
		r.through, r.stop = dropped.Modified, bytes.Clone(dropped.Key)
	} else {
		keep = slices.IndexFunc(r.changes, func(c Change) bool { return c.Item.Modified == dropped.Modified })
		r.through, r.stop = r.changes[keep-1].Item.Modified, nil
	}
	r.changes, r.size = slices.Delete(r.changes, keep, len(r.changes)), 0
	for i, change := range r.changes {
		if r.size += change.size(); !r.shortened && !r.Loaded {
			r.changes[i] = change.clone()
		}
	}
	r.shortened = true
}

func (r *Round) sort() { slices.SortFunc(r.changes, compare) }

func compare(a, b Change) int {
	if a.modified != b.modified {
		return cmp.Compare(a.modified, b.modified)
	}
	return bytes.Compare(a.Item.Key, b.Item.Key)
}

// End follows the last page of every piece, and moves the cursor. The changes are by timestamp and then by key.
// The checkpoint is 0 if the next round has more of the last timestamp. A round that has spilled has no changes, and leaves the checkpoint as it was.
func (r *Round) End() (changes []Change, checkpoint int64) {
	c := r.cursor
	if r.spill != nil && r.spill.all.changes > 0 && len(r.changes) > 0 {
		r.spillRun()
	}
	if s := r.spill; s != nil && s.all.changes > 0 {
		r.plan(s.changes(), s.largest.changes)
		s.through = r.through
		s.sort()
		c.ahead, r.spill = s, nil
		return nil, c.since
	}
	r.Abandon()
	if c.next == nil && !r.Loaded {
		r.plan(int64(len(r.changes)), int64(len(r.changes)))
		switch {
		case r.through == c.since: // a spill that has failed says nothing of what fits in memory
		case r.shortened:
			c.reach = max(r.through-c.since, c.reach/2, Grain)
		case r.Behind:
			c.reach = min(2*c.reach, r.latest-c.since)
		}
	}
	r.sort()
	checkpoint = r.through
	if c.since, c.next = r.through, r.stop; r.stop != nil {
		c.since, checkpoint = c.since-1, 0
	}
	if s := c.ahead; s != nil && c.since >= s.through {
		c.Close()
	} else if s != nil {
		s.forget(func(k chunk) bool { return k.last <= c.since })
	}
	return r.changes, checkpoint
}

// plan decides whether the next round that reads the ranges should spill, from how many changes this one has found, and
// how many of them memory held at once. It aims at a share of the backlog, so the steps for a change do not grow with that.
func (r *Round) plan(found, held int64) {
	c, length := r.cursor, r.through-r.cursor.since
	c.far, c.quota = 0, 2*r.steps/aimedSteps
	if length > 0 && r.through < r.latest && r.steps > sparseSteps*max(held, leastChanges) {
		worthwhile := float64(length) * float64(r.steps) / float64(aimedSteps*max(found, 1))
		if r.halved {
			worthwhile = min(worthwhile, float64(length))
		}
		c.far = int64(min(worthwhile, float64(max((r.latest-r.through)/aimedSteps, 2*length))))
	}
}
