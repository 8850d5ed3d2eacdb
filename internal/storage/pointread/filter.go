package pointread

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/prefetch"
)

// A table's filter is a homogeneous Ribbon filter (Dillinger and Walzer, 2021). A key picks
// some of 64 neighboring slots, and the filter gives every slot a bit such that the picked
// bits of each stored key have even parity. Another key's have it by chance, half the time.
//
// That is one column, which takes 9 bits for 8 keys. A table stores maxWidth independent
// columns, and memory holds as many of them as there is room for. So a filter that is too
// large is made narrower, which a Bloom filter cannot be, and each column halves its mistakes.
const (
	maxWidth   = 12
	groupSlots = 64
)

// filter has width words for each group of slots.
type filter struct {
	words  []uint64
	width  int
	starts uint64 // the slots at which a key's may begin
}

// filterHash is stored, in effect, so it is the same in every process.
func filterHash(prefix []byte) uint64 { return xxhash.Sum64(prefix) }

// pickSlots returns a key's first slot, and a bit for each of those that it picks.
func pickSlots(hash, starts uint64) (start, picked uint64) {
	start, _ = bits.Mul64(hash, starts)
	return start, hash*0x9e3779b97f4a7c15 | 1
}

func (f *filter) mayHave(hash uint64) bool {
	start, picked := pickSlots(hash, f.starts)
	words := f.words[int(start/groupSlots)*f.width:][:2*f.width]
	low, high := picked<<(start%groupSlots), picked>>(groupSlots-start%groupSlots)
	for i := range f.width {
		if bits.OnesCount64(words[i]&low^words[f.width+i]&high)&1 != 0 {
			return false
		}
	}
	return true
}

// prefetch fetches the first few columns that mayHave will look at, which nearly always settle it.
func (f *filter) prefetch(hash uint64) {
	start, _ := pickSlots(hash, f.starts)
	prefetch.Whole(f.words[int(start/groupSlots)*f.width:][:f.width+min(f.width, 3)])
}

func storedGroups(stored []byte) int { return len(stored) / (8 * maxWidth) }

// narrowFilter keeps as many columns of a stored filter as fill words.
func narrowFilter(stored []byte, words []uint64) filter {
	groups := storedGroups(stored)
	f := filter{words, len(words) / groups, uint64(groups-1) * groupSlots}
	for group := range groups {
		for i := range f.width {
			words[group*f.width+i] = binary.LittleEndian.Uint64(stored[8*(group*maxWidth+i):])
		}
	}
	return f
}

// filterPolicy has Pebble write the filters.
type filterPolicy struct{}

func (filterPolicy) Name() string { return "seam.ribbon.v1" }

// MayContain is not called: Pebble would load a whole filter for one key. It is told
// which tables to skip by Tables.Having instead.
func (filterPolicy) MayContain(pebble.FilterType, []byte, []byte) bool { return true }

func (filterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter { return new(filterWriter) }

type filterWriter struct{ *filterScratch }

type filterScratch struct{ hashes, rows []uint64 }

// filterScratches has one for a flush and one for a compaction. Each is half as large as a table, and a sync.Pool would keep one for every processor.
var filterScratches = make(chan *filterScratch, 2)

func (w *filterWriter) AddKey(prefix []byte) {
	if w.filterScratch == nil {
		select {
		case w.filterScratch = <-filterScratches:
		default:
			w.filterScratch = new(filterScratch)
		}
	}
	if hash, n := filterHash(prefix), len(w.hashes); n == 0 || hash != w.hashes[n-1] {
		w.hashes = append(w.hashes, hash)
	}
}

// Finish is called only after a key was added.
func (w *filterWriter) Finish(dst []byte) []byte {
	groups := len(w.hashes)*9/8/groupSlots + 2
	w.rows = append(w.rows[:0], make([]uint64, groups*groupSlots)...)
	eliminate(w.rows, w.hashes)
	dst = slices.Grow(dst, groups*maxWidth*8)
	substitute(w.rows, dst[len(dst):][:groups*maxWidth*8])
	w.hashes = w.hashes[:0]
	select {
	case filterScratches <- w.filterScratch:
	default:
	}
	w.filterScratch = nil
	return dst[:len(dst)+groups*maxWidth*8]
}

// eliminate is Gaussian elimination, which leaves at most one equation that begins at each
// slot. It cannot fail, since an equation that the others imply is simply dropped.
func eliminate(rows, hashes []uint64) {
	for _, hash := range hashes {
		slot, picked := pickSlots(hash, uint64(len(rows)-groupSlots))
		for picked != 0 && rows[slot] != 0 {
			picked ^= rows[slot]
			skip := uint64(bits.TrailingZeros64(picked))
			slot, picked = slot+skip, picked>>skip
		}
		if picked != 0 {
			rows[slot] = picked
		}
	}
}

// substitute solves the equations from the last slot back. A slot without one gets arbitrary bits.
func substitute(rows []uint64, stored []byte) {
	var columns [maxWidth]uint64
	for slot, row := range slices.Backward(rows) {
		var free uint64
		if row == 0 {
			free = uint64(slot+1) * 0x9e3779b97f4a7c15
			free = (free ^ free>>29) * 0xbf58476d1ce4e5b9 >> (64 - maxWidth)
		}
		for i := range columns {
			later := columns[i] << 1
			columns[i] = later | (uint64(bits.OnesCount64(later&row))^free)&1
			free >>= 1
		}
		if slot%groupSlots == 0 {
			for i, word := range columns {
				binary.LittleEndian.PutUint64(stored[8*(slot/groupSlots*maxWidth+i):], word)
			}
		}
	}
}
