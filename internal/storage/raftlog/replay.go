package raftlog

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
)

// replay rebuilds ranges from records. The stream's beginning has been freed
// and old entries copied to its end, so a range's entries come in any order,
// and only the whole of them must make a log.
type replay struct {
	ranges map[uint64]*history
	start  uint64
	stamp  Stamp
	// marked is set if the last frame was written beside a file of marks.
	marked bool
	// announced is set if it says that the next may have a copy and no mark.
	announced bool
	// forgetting, if it is set, is called before a reset or a drop takes a range's entries.
	forgetting func(id uint64)
}

// history is what the records so far say about one range.
type history struct {
	state
	// statePosition is where the latest state record is, or 0 if none was seen.
	statePosition uint64
	entries       []written
}

// written is one copy of an entry.
type written struct {
	entryID
	slot
	moved bool
}

func newReplay() *replay { return &replay{ranges: map[uint64]*history{}} }

// apply takes in one frame's records, which begin at position.
func (p *replay) apply(records []byte, position uint64) error {
	d := decoder{rest: records}
	end := position + uint64(len(records))
	for p.marked, p.announced = false, false; len(d.rest) > 0; {
		at := end - uint64(len(d.rest))
		switch kind := d.uvarint(); kind {
		case kindState, kindReset:
			id := d.uvarint()
			if kind == kindReset {
				p.forget(id)
			}
			h := p.history(id)
			h.state, h.statePosition = d.state(), at
		case kindCommit:
			h := p.history(d.uvarint())
			h.meta.Commit = d.uvarint()
		case kindAppend, kindMove:
			p.history(d.uvarint()).add(&d, end, kind == kindMove)
		case kindDrop:
			p.forget(d.uvarint())
		case kindStart:
			p.start = d.uvarint()
		case kindStamp:
			p.stamp = Stamp{d.uvarint(), d.uvarint()}
		case kindFiller:
			p.announced = bytes.HasPrefix(d.rest, copiedFiller[1:])
			p.marked, d.rest = p.announced || bytes.HasPrefix(d.rest, markedFiller[1:]), nil
		default:
			d.bad = true
		}
		if d.bad {
			return corrupt("the record at position %d is malformed", at)
		}
	}
	return nil
}

func (p *replay) forget(id uint64) {
	if p.forgetting != nil {
		p.forgetting(id)
	}
	delete(p.ranges, id)
}

func (p *replay) history(id uint64) *history {
	h := p.ranges[id]
	if h == nil {
		h = &history{}
		p.ranges[id] = h
	}
	return h
}

// add reads a run of entries from a frame that ends at the given position.
func (h *history) add(d *decoder, end uint64, moved bool) {
	id := entryID{index: d.uvarint(), term: d.uvarint()}
	for n := d.uvarint(); n > 0 && !d.bad; n-- {
		before := d.rest
		d.bytes()
		s := newSlot(end-uint64(len(before)), before[:len(before)-len(d.rest)])
		h.entries = append(h.entries, written{entryID: id, slot: s, moved: moved})
		id.index++
	}
}

// survivors returns, in order, the latest copy of each entry after the base
// that no later append has replaced.
func (h *history) survivors() []written {
	keep := len(h.entries)
	replacedFrom := uint64(math.MaxUint64)
	for _, w := range slices.Backward(h.entries) {
		if w.index > h.base.index && w.index < replacedFrom {
			keep--
			h.entries[keep] = w
		}
		if !w.moved {
			replacedFrom = min(replacedFrom, w.index)
		}
	}
	live := h.entries[keep:]
	slices.SortFunc(live, func(a, b written) int {
		return cmp.Or(cmp.Compare(a.index, b.index), cmp.Compare(b.position, a.position))
	})
	return slices.CompactFunc(live, func(a, b written) bool { return a.index == b.index })
}

// install gives the log its ranges.
func (p *replay) install(l *Log) error {
	l.recovered = p.stamp
	for _, id := range slices.Sorted(maps.Keys(p.ranges)) {
		h := p.ranges[id]
		if h.statePosition == 0 {
			return corrupt("range %d has no state record", id)
		}
		r := newRange(l, id)
		r.restart(h.base)
		r.phase, r.meta, r.floor = stored, h.meta, h.statePosition
		live := h.survivors()
		r.slots.buf = make([]slot, 0, len(live))
		cost := r.stateCost()
		for _, w := range live {
			if w.index != r.LastIndex()+1 {
				return corrupt("range %d lacks entry %d", id, r.LastIndex()+1)
			}
			r.push(w.term, w.slot)
			r.floor = min(r.floor, w.position)
			cost += w.cost()
		}
		l.live.Add(cost)
		l.ranges[id] = r
		delete(p.ranges, id)
	}
	return nil
}
