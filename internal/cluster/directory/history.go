package directory

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/seamkv/seam/api/seampb"
)

// An entry is a route, when it was learned, and how many pieces it still has.
type entry struct {
	route  *seampb.Route
	seq    uint64
	pieces int32
	part   uint32
}

// history has the routes of a table's index, in the order in which they were learned.
type history struct {
	// entries has no route where one has gone, until those are half of it.
	entries []entry
	// seqs is keyed by address, so that the collector need not look at it. entries keeps each of its routes there.
	seqs map[uintptr]uint64
}

func addressOf(route *seampb.Route) uintptr { return uintptr(unsafe.Pointer(route)) }

func (h *history) len() int { return len(h.seqs) }

func (h *history) add(e entry) {
	if h.seqs == nil {
		h.seqs = map[uintptr]uint64{}
	}
	h.seqs[addressOf(e.route)], h.entries = e.seq, append(h.entries, e)
}

// find returns the entry of one of its routes, which is valid until the history changes. No route has no entry.
func (h *history) find(route *seampb.Route) *entry {
	if route == nil {
		return nil
	} else if last := &h.entries[len(h.entries)-1]; last.route == route {
		return last
	}
	return &h.after(h.seqs[addressOf(route)] - 1)[0]
}

func (h *history) replace(e *entry, route *seampb.Route) {
	delete(h.seqs, addressOf(e.route))
	h.seqs[addressOf(route)], e.route = e.seq, route
}

func (h *history) remove(e *entry) {
	delete(h.seqs, addressOf(e.route))
	if e.route = nil; len(h.entries) > 2*h.len() {
		h.entries = slices.DeleteFunc(h.entries, func(e entry) bool { return e.route == nil })
	}
}

// after returns the entries that are later than a position. Some have no route.
func (h *history) after(seq uint64) []entry {
	from, found := slices.BinarySearchFunc(h.entries, seq, func(e entry, seq uint64) int { return cmp.Compare(e.seq, seq) })
	if found {
		from++
	}
	return h.entries[from:]
}
