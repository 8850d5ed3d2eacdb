package health

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
)

// A Census sorts a directory's ranges into kinds, and keeps up with its changes. It is for one goroutine at a time.
type Census struct {
	table    *directory.Table
	asked    Asked
	follower directory.Follower
	kinds    map[string]*kind
	gaps     int
	key      []byte
}

// NewCensus returns one that holds for as long as the policies do.
func NewCensus(table *directory.Table, asked Asked) *Census {
	return &Census{table: table, asked: asked, kinds: map[string]*kind{}}
}

// A kind is the ranges that have the same members, leader and policy. They are few, however many the ranges.
// Whatever is true of one such range is true of all, but for those that some store names in a trouble.
type kind struct {
	sample *seampb.Route
	routes map[*seampb.Route]counted
}

// counted has a route's range ID at hand, and the number of its pieces in the directory.
type counted struct {
	id     uint64
	pieces int
}

func (c *Census) count(route *seampb.Route, pieces int) {
	if route == nil {
		c.gaps += pieces
		return
	}
	d := route.Range
	c.key = append(binary.LittleEndian.AppendUint64(c.key[:0], route.Leader), byte(d.Wanted()), byte(c.asked(d.Span())))
	for _, m := range d.Members {
		c.key = append(binary.LittleEndian.AppendUint64(c.key, m.Store), roleOf(m))
	}
	k := c.kinds[string(c.key)]
	if k == nil {
		k = &kind{route, map[*seampb.Route]counted{}}
		c.kinds[string(c.key)] = k
	}
	if pieces += k.routes[route].pieces; pieces != 0 {
		k.routes[route] = counted{d.Id, pieces}
	} else if delete(k.routes, route); len(k.routes) == 0 {
		delete(c.kinds, string(c.key))
	}
}

func roleOf(m *seampb.Member) (role byte) {
	for _, is := range [...]bool{m.Learner, m.Joining, m.Leaving, m.Reserve} {
		if role <<= 1; is {
			role++
		}
	}
	return role
}

// A delegate is judged for so many ranges.
type delegate struct {
	*seampb.Route
	id     uint64
	ranges uint32
}

func byID(a, b delegate) int { return cmp.Compare(a.id, b.id) }

// delegates returns the ranges that are named, and enough of the others to serve as examples. The last of those stands for the rest.
func (k *kind) delegates(named map[uint64][]report) (alone []delegate) {
	first, rest := make([]delegate, 0, examples+1), uint32(0)
	for route, c := range k.routes {
		switch d := (delegate{route, c.id, 1}); {
		case named[c.id] != nil:
			alone = append(alone, d)
		case len(first) == examples && c.id > first[examples-1].id:
			rest++
		default:
			at, _ := slices.BinarySearchFunc(first, d, byID)
			if first = slices.Insert(first, at, d); len(first) > examples {
				first, rest = first[:examples], rest+1
			}
		}
	}
	if rest > 0 {
		first[examples-1].ranges += rest
	}
	return append(alone, first...)
}

// sound reports whether nothing is wrong with any range of a kind. It looks at only one.
func (j *judge) sound(k *kind) bool {
	troubled := func(store uint64) bool { return j.nodes[store] != nil && len(j.nodes[store].Troubles) > 0 }
	if troubled(k.sample.Leader) || slices.ContainsFunc(k.sample.Range.Members, func(m *seampb.Member) bool { return troubled(m.Store) }) {
		return false
	}
	trial := judge{StatusResponse: new(seampb.StatusResponse), nodes: j.nodes, cluster: j.cluster, asked: j.asked, usable: j.usable, shrunk: j.shrunk, findings: map[finding]*seampb.Finding{}}
	trial.judgeRange(k.sample, 0)
	return len(trial.Findings) == 0
}
