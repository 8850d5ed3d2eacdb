package pointread

import (
	"math"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// One lookup in this many is counted, at each table whose filter it asks.
	askedSample = 16
	// A table begins as if it had been asked priorAsks times, which was its due. It
	// forgets half of what it has seen whenever its due passes longestDue.
	priorAsks, longestDue = 8, 512
	// A table that has under one part in idleShare of its due keeps idleWidth columns, however much room there is. The cache gets the rest.
	idleShare, idleWidth = 24, 2
)

// demand is how often a table's filter is asked, beside how often it would be if lookups were
// spread evenly over its level's bytes. An old journal that nobody writes to needs hardly any filter.
type demand struct {
	asked atomic.Int64
	due   float64 // for refreshes
}

// update is told how many more times the filter was due to be asked, and returns the ratio.
func (d *demand) update(due float64) float64 {
	if d.due += due; d.due > longestDue {
		d.due /= 2
		d.asked.Add(-d.asked.Load() / 2)
	}
	return (float64(d.asked.Load()) + priorAsks) / (d.due + priorAsks)
}

// planWidths says how many columns of its filter each table is to have in memory, in the order of levels.
//
// A new key is looked for in one table of each level, so each level's mistakes cost the same,
// while a column for a large level takes far more memory. The fewest reads are wasted if a
// level of twice the size has one column fewer (Dayan, Athanassoulis and Idreos, 2017). So does
// a table that is asked half as often.
func (s *Tables) planWidths(levels [][]pebble.SSTableInfo, open map[string]*tableFile) []int {
	lookups := float64(s.sampled.Swap(0))
	// A table that is not open yet is taken to be like those that are.
	size, fixed, column := 1e6, 2e3, 1e3
	for _, file := range open {
		size, fixed, column = size+float64(file.size), fixed+float64(file.fixedBytes()), column+float64(file.columnBytes())
	}
	type need struct {
		handicap, column float64
		widest           int
	}
	var needs []need
	room := float64(s.config.SummaryBytes) * 15 / 16 // as that may be wrong
	for level, infos := range levels {
		var levelBytes float64
		for _, info := range infos {
			levelBytes += float64(info.Size)
		}
		if level == 0 {
			levelBytes = min(levelBytes, float64(s.config.Options.MemTableSize)) // each flush is a level of its own
		}
		for _, info := range infos {
			// A fraction that is fixed for each table lets a level's width change a few tables at a time.
			n, part := need{widest: maxWidth, handicap: math.Log2(levelBytes) + float64(info.BackingSSTNum%16)/16}, float64(info.Size)/size
			if file := open[fileName(info)]; file != nil {
				n.column, room = float64(file.columnBytes()), room-float64(file.fixedBytes())
				share := file.demand.update(lookups * float64(info.Size) / levelBytes)
				if n.handicap -= math.Log2(share); share*idleShare < 1 {
					n.widest = idleWidth
				}
			} else {
				n.column, room = column*part, room-fixed*part
			}
			needs = append(needs, n)
		}
	}
	widths := make([]int, len(needs))
	fits := func(sixteenths int) bool {
		var taken float64
		for i, n := range needs {
			widths[i] = min(max(int(float64(sixteenths)/16-n.handicap), 0), n.widest)
			taken += float64(widths[i]) * n.column
		}
		return taken <= room
	}
	fits(sort.Search((64+maxWidth)*16, func(sixteenths int) bool { return !fits(sixteenths + 1) }))
	return widths
}
