package pointread

import (
	"math"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// planWidths says how many columns of its filter each table is to have in memory, in the order of levels.
//
// A new key is looked for in one table of each level, so each level's mistakes cost the same,
// while a column for a large level takes far more memory. The fewest reads are wasted if a
// level of twice the size has one column fewer (Dayan, Athanassoulis and Idreos, 2017).
func planWidths(levels [][]pebble.SSTableInfo, open map[string]*tableFile, budget int64, memTable uint64) []int {
	// A table that is not open yet is taken to be like those that are.
	size, fixed, column := 1e6, 2e3, 1e3
	for _, file := range open {
		size, fixed, column = size+float64(file.size), fixed+float64(file.fixedBytes()), column+float64(file.columnBytes())
	}
	type need struct{ handicap, column float64 }
	var needs []need
	room := float64(budget) * 15 / 16 // as that may be wrong
	for level, infos := range levels {
		var levelBytes float64
		for _, info := range infos {
			levelBytes += float64(info.Size)
		}
		if level == 0 {
			levelBytes = min(levelBytes, float64(memTable)) // each flush is a level of its own
		}
		for _, info := range infos {
			// A fraction that is fixed for each table lets a level's width change a few tables at a time.
			n, part := need{handicap: math.Log2(levelBytes) + float64(info.BackingSSTNum%16)/16}, float64(info.Size)/size
			if file := open[fileName(info)]; file != nil {
				n.column, room = float64(file.columnBytes()), room-float64(file.fixedBytes())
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
			widths[i] = min(max(int(float64(sixteenths)/16-n.handicap), 0), maxWidth)
			taken += float64(widths[i]) * n.column
		}
		return taken <= room
	}
	fits(sort.Search((64+maxWidth)*16, func(sixteenths int) bool { return !fits(sixteenths + 1) }))
	return widths
}
