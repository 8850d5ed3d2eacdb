package health

import (
	"iter"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// An ailment is what one replica of a range says of it.
type ailment struct {
	// store is theLeader if only a leader could say it.
	store uint64
	kind  seampb.Trouble_Kind
	other uint64
}

const theLeader = 0

func fromLeader(kind seampb.Trouble_Kind) bool {
	switch kind {
	case seampb.Trouble_BEHIND, seampb.Trouble_STALLED, seampb.Trouble_FROZEN, seampb.Trouble_FULL,
		seampb.Trouble_DISPUTED, seampb.Trouble_REFUSING, seampb.Trouble_IN_DOUBT, seampb.Trouble_WITHHOLDING:
		return true
	}
	return false
}

type ailments []ailment

// others returns, in order, the other stores of one kind of ailment.
func (all ailments) others(store uint64, kind seampb.Trouble_Kind) (stores []uint64) {
	for _, a := range all {
		if a.store == store && a.kind == kind {
			stores = append(stores, a.other)
		}
	}
	slices.Sort(stores)
	return stores
}

func (all ailments) has(store uint64, kind seampb.Trouble_Kind) bool {
	return len(all.others(store, kind)) > 0
}

// A report is a trouble, and the store that has it.
type report struct {
	*seampb.Trouble
	store uint64
}

func reportsByRange(nodes []*Node) map[uint64][]report {
	named := map[uint64][]report{}
	for _, n := range nodes {
		for _, t := range n.Troubles {
			for _, id := range t.Ranges {
				named[id] = append(named[id], report{t, n.Store})
			}
		}
	}
	return named
}

func (r report) ailment() ailment {
	if fromLeader(r.Kind) {
		return ailment{theLeader, r.Kind, r.Other}
	}
	return ailment{r.store, r.Kind, r.Other}
}

// holds reports whether a range has not moved on since the report. Its route may be the older of the two.
// A leader that is not live is still believed: its followers may be unable to replace it.
func (r report) holds(route *seampb.Route) bool {
	leads := r.store == route.Leader || r.Term > 0 && r.Term >= route.Term
	switch {
	case route.Range.OnStore(r.store) == nil:
		return false
	case r.Kind == seampb.Trouble_STALLED, r.Kind == seampb.Trouble_REFUSING:
		return leads && r.Term >= route.Term
	}
	return leads || !fromLeader(r.Kind)
}

// A crowd is the ranges of one set of voters that have an ailment, and that no store has named for it.
type crowd struct {
	ailment
	// Their IDs are all above after. left is how many have yet to be judged.
	after uint64
	left  uint32
}

// crowdsOf believes a count for as long as it believes the range that stands for it.
func crowdsOf(delegates []delegate, named map[uint64][]report) map[voterSet][]*crowd {
	crowds, counted := map[voterSet][]*crowd{}, map[*seampb.Trouble]bool{}
	for _, d := range delegates {
		for _, r := range named[d.id] {
			if r.Alike == 0 || counted[r.Trouble] || !r.holds(d.Route) {
				continue
			}
			voters := votersOf(d.Range)
			i := slices.IndexFunc(crowds[voters], func(c *crowd) bool { return c.ailment == r.ailment() })
			if i < 0 {
				i, crowds[voters] = len(crowds[voters]), append(crowds[voters], &crowd{ailment: r.ailment(), after: d.id})
			}
			c := crowds[voters][i]
			c.left += r.Alike
			counted[r.Trouble] = true
		}
	}
	return crowds
}

// A portion is so many ranges that are judged as one.
type portion struct {
	*seampb.Route
	ranges   uint32
	ailments ailments
	// example is the ID of one of them, or 0 if none is known.
	example uint64
}

// apportion deals the ailments out to some delegates, which are in order of ID. Nobody knows which ranges are in a crowd,
// so it takes the worst case: all the ailments of one set of voters meet in the same ranges, and first in the named ones.
// So a range that cannot serve because two replicas ail is not hidden by a count.
func apportion(delegates []delegate, named map[uint64][]report) iter.Seq[portion] {
	crowds := crowdsOf(delegates, named)
	isNamed := func(d delegate) bool { return named[d.id] != nil }
	unnamed := slices.DeleteFunc(slices.Clone(delegates), isNamed)
	delegates = append(slices.DeleteFunc(delegates, func(d delegate) bool { return !isNamed(d) }), unnamed...)
	return func(yield func(portion) bool) {
		for _, d := range delegates {
			var own ailments
			for _, r := range named[d.id] {
				if r.holds(d.Route) {
					own = append(own, r.ailment())
				}
			}
			for left := d.ranges; left > 0; {
				p := portion{d.Route, left, slices.Clip(own), d.id}
				var among []*crowd
				for _, c := range crowds[votersOf(d.Range)] {
					if c.left > 0 && (d.ranges > 1 || d.id > c.after) && !slices.Contains(own, c.ailment) {
						among, p.ailments, p.ranges = append(among, c), append(p.ailments, c.ailment), min(p.ranges, c.left)
					}
				}
				for _, c := range among {
					c.left -= p.ranges
				}
				if len(among) > 0 && !isNamed(d) || left < d.ranges {
					p.example = 0
				}
				left -= p.ranges
				if !yield(p) {
					return
				}
			}
		}
	}
}
