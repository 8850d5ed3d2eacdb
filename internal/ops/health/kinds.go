package health

import (
	"iter"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// A kind is the ranges that have the same voters, leader and policy. They are few, however many the ranges.
// While those voters tell of no trouble, whatever is true of one such range is true of all.
type kind struct {
	first *seampb.Route
	count uint32
	// sound is set once one has been judged, and nothing was found.
	sound bool
}

type kindKey struct {
	voters        [placement.MostReplicas]uint64
	leader        uint64
	wanted, asked int
}

// A kindedRoute is a route and its kind.
type kindedRoute struct {
	*seampb.Route
	kind *kind
}

// sortOut gives a range a kind of its own if its members are changing.
func sortOut(routes iter.Seq[*seampb.Route], asked Asked) (all []kindedRoute, kinds []*kind) {
	byKey := map[kindKey]*kind{}
	for route := range routes {
		d := route.Range
		key, plain := kindKey{leader: route.Leader, wanted: d.Wanted(), asked: asked(d.Span())}, len(d.Members) <= placement.MostReplicas
		for i := 0; plain && i < len(d.Members); i++ {
			m := d.Members[i]
			key.voters[i], plain = m.Store, m.VotedBefore() && m.VotesAfter()
		}
		k := byKey[key]
		if k == nil || !plain {
			k = &kind{first: route}
			if kinds = append(kinds, k); plain {
				byKey[key] = k
			}
		}
		k.count++
		all = append(all, kindedRoute{route, k})
	}
	return all, kinds
}

// untroubled reports whether none of a range's stores names any range.
func (j *judge) untroubled(route *seampb.Route) bool {
	for _, m := range route.Range.Members {
		if len(j.node(m.Store).Troubles) > 0 {
			return false
		}
	}
	return route.Leader == 0 || route.Range.OnStore(route.Leader) != nil
}
