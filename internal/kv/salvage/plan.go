package salvage

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Span returns the source's keys.
func (s *Source) Span() keys.Span { return keys.Span{Start: s.Start, End: s.End} }

// Doubtful reports whether the source may lack an acknowledged write.
func (s *Source) Doubtful() bool { return s.Support != Support_SOUND }

// allOffers returns what every readable replica could give, the best last. The unreadable replicas still count as voters.
func allOffers(survivors []*Survivor, unreadable map[replicaID]bool) (offers []offer) {
	p := newPlanner(survivors, unreadable)
	for _, id := range slices.Sorted(maps.Keys(p.replicas)) {
		p.elect(id)
	}
	for _, id := range slices.Sorted(maps.Keys(p.replicas)) {
		for _, c := range p.replicas[id] {
			if p.readable(c) {
				offers = append(offers, p.offersOf(c)...)
			}
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return slices.Compare(a.merit, b.merit) })
	return offers
}

// lenders returns the sources whose values can be trusted, the best first.
func lenders(survivors []*Survivor, unreadable []*Source) (sources []*Source) {
	for _, o := range slices.Backward(allOffers(catchUp(survivors, unreadable), nil)) {
		if !o.wrong {
			sources = append(sources, o.Source)
		}
	}
	return sources
}

// bestOffers returns the best source of each key.
func bestOffers(survivors []*Survivor, unreadable map[replicaID]bool) *keys.Map[*Source] {
	best := keys.NewMap[*Source]().Assign(keys.Span{}, &Source{Reason: "no replica of it is left"})
	for _, o := range allOffers(survivors, unreadable) {
		best = best.Assign(o.Span(), o.Source)
	}
	return best
}

type planner struct {
	stores     map[uint64]*Survivor
	unreadable map[replicaID]bool
	outdated   bool
	reached    reaches
	// known has the newest committed descriptors.
	known *directory.Table
	// These are by range.
	replicas map[uint64][]*candidate
	elected  map[uint64]*candidate
	// holders has, for each store, the replica whose applied data has each key (R7).
	holders map[uint64]*keys.Map[*candidate]
	// work is the bytes that each store is to export.
	work map[uint64]int64
}

func newPlanner(survivors []*Survivor, unreadable map[replicaID]bool) *planner {
	p := &planner{
		stores: map[uint64]*Survivor{}, unreadable: unreadable, reached: pool(survivors), known: directory.New(),
		replicas: map[uint64][]*candidate{}, elected: map[uint64]*candidate{}, work: map[uint64]int64{},
		holders: map[uint64]*keys.Map[*candidate]{},
	}
	for _, s := range survivors {
		p.stores[s.Store] = s
	}
	p.outdated = p.reached.outdated(survivors)
	for _, store := range slices.Sorted(maps.Keys(p.stores)) {
		s := p.stores[store]
		for _, d := range s.Known {
			p.known.Learn(&seampb.Route{Range: d})
		}
		p.holders[store] = keys.NewMap[*candidate]()
		for _, r := range s.Replicas {
			d, c := r.at(r.Committed).State.Range, &candidate{Replica: r, on: s}
			p.known.Learn(&seampb.Route{Range: d})
			p.replicas[d.Id] = append(p.replicas[d.Id], c)
			if r.Recipe.GetParent() == 0 {
				p.holders[store] = p.holders[store].Assign(r.Stages[0].State.Range.Span(), c)
			}
		}
	}
	return p
}

func (p *planner) readable(c *candidate) bool {
	return !p.unreadable[replicaID{c.on.Store, c.final().Range.Id}]
}

// elect chooses a range's best replica. Among equals it spreads the work over the stores.
func (p *planner) elect(rangeID uint64) {
	rivals := p.replicas[rangeID]
	for _, c := range rivals {
		for _, r := range rivals {
			if c.holds(r.position(r.Committed)) {
				c.known = max(c.known, r.Committed)
			}
		}
		recipes := p.recipes(c, c.Usable)
		c.wrong, c.inexact, c.borrowed = p.failedCheck(c), !exact(recipes), lentEntries(recipes)
		c.verdict = p.judge(c, rivals)
	}
	rivals = slices.DeleteFunc(slices.Clone(rivals), func(c *candidate) bool { return !p.readable(c) })
	if len(rivals) == 0 {
		return
	}
	best := slices.MaxFunc(rivals, func(a, b *candidate) int {
		return cmp.Or(
			cmp.Compare(a.support, b.support), cmp.Compare(bit(!a.wrong), bit(!b.wrong)),
			compareLogs(a.position(a.known), b.position(b.known)), compareLogs(a.position(a.Usable), b.position(b.Usable)),
			cmp.Compare(bit(!a.inexact), bit(!b.inexact)), cmp.Compare(b.borrowed, a.borrowed), cmp.Compare(bit(a.on.Broken == ""), bit(b.on.Broken == "")),
			cmp.Compare(bit(!a.on.Damaged), bit(!b.on.Damaged)), cmp.Compare(p.work[b.on.Store], p.work[a.on.Store]))
	})
	p.elected[rangeID] = best
	p.work[best.on.Store] += best.LiveBytes + 1
}

// failedCheck reports whether the latest log has a verdict against a candidate, or against the replica that it would be split from.
func (p *planner) failedCheck(c *candidate) bool {
	end := func(c *candidate) *wire.Position {
		return slices.MaxFunc([]*wire.Position{c.Last, c.position(c.Usable)}, compareLogs)
	}
	latest := slices.MaxFunc(p.replicas[c.final().Range.Id], func(a, b *candidate) int {
		return cmp.Or(compareLogs(end(a), end(b)), cmp.Compare(a.Usable, b.Usable))
	}).final()
	parent := p.replicaOn(c.on, c.Recipe.GetParent())
	return slices.Contains(latest.Diverged, c.Id) || latest.Tainted == c.Id || slices.Contains(latest.AlsoTainted, c.Id) || parent != nil && p.failedCheck(parent)
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// An offer is a source for all the keys of one range, as one replica has it. Where offers overlap, the greatest merit wins.
// Among equal logs, both halves of a logged split come from one replica, so that a cut of its tail reaches both.
type offer struct {
	*Source
	wrong bool
	merit []uint64
}

// offersOf returns a replica's range as its tail leaves it, and each right half that the tail splits off.
func (p *planner) offersOf(c *candidate) (offers []offer) {
	id, through := c.final().Range.Id, c.Usable
	// Generations order the replicas of a key only if they are committed (R6).
	generation := c.at(c.known).State.Range.Generation
	add := func(d *seampb.Descriptor, through uint64, elected bool, v verdict) {
		if !elected {
			v = verdict{Support_MINORITY, "its best replica has missed a split, a merge or a move"}
		}
		recipes, committed := p.recipes(c, through), c.known
		if !exact(recipes) { // what its tail does is no more certain than a deposed leader's
			v.limit(verdict{Support_MINORITY, whyInexact})
			committed = c.Stages[0].Index - bit(c.Recipe.GetParent() != 0)
		}
		source := &Source{
			Start: d.Start, End: d.End, Support: v.support, Reason: v.reason, Store: c.on.Store, Range: id,
			Through: through, Committed: committed, Recipes: recipes, Following: rangestate.State{RangeState: c.at(through).State}.Following(),
		}
		p.measure(source, c)
		offers = append(offers, offer{
			source, c.wrong,
			[]uint64{uint64(v.support), bit(!c.wrong), min(generation, d.Generation), bit(elected), d.Generation, bit(d.Id == id), c.at(through).Term, through},
		})
	}
	for i, s := range c.Stages[1:] {
		before := c.Stages[i].State
		if merge := before.Merge; keys.CompareEnds(s.State.Range.End, before.Range.End) > 0 {
			if p.thawed(merge.Attempt) {
				through = s.Index - 1
				break
			}
			generation = max(generation, merge.Attempt.Generation)
		} else if len(s.State.Splits) > len(before.Splits) {
			v, needed := p.judgeRightHalf(rangestate.State{RangeState: s.State}, c)
			add(s.State.Splits[len(before.Splits)].Right, s.Index-1, needed, v)
		}
	}
	v := c.verdict
	if frozen := c.final().Frozen; frozen != nil {
		v.limit(p.judgeFreeze(frozen.Attempt))
	}
	add(c.at(through).State.Range, through, p.elected[id] == c && through == c.Usable, v)
	return offers
}

// measure fills in all that a source says of its data. A replica knows only of the keys that it has applied, and a merge in
// its tail brings in another's, which may be locked from earlier (R28), or in doubt. So each figure is the worst of all its keys' holders.
func (p *planner) measure(s *Source, c *candidate) {
	givers := []*candidate{c}
	for held := range p.holders[c.on.Store].Overlapping(s.Span()) {
		if held.Value != nil && !slices.Contains(givers, held.Value) {
			givers = append(givers, held.Value)
		}
	}
	s.Complete = math.MaxInt64
	for _, giver := range givers {
		s.Complete, s.LiveBytes = min(s.Complete, p.complete(giver)), s.LiveBytes+giver.LiveBytes
		if giver.InDoubt {
			s.InDoubt, s.Intact = true, leastIntact(s, giver.Intact)
		}
	}
}

// thawed reports whether a merge's right range is known to have gone on, so that no Commit of it is committed (R10).
func (p *planner) thawed(a *wire.Attempt) bool {
	right := p.elected[a.Right]
	return right != nil && right.at(right.known).State.Range.Generation > a.Generation
}

// judgeFreeze says whether a frozen range still has its keys. Only the left range's log can tell (R10).
func (p *planner) judgeFreeze(a *wire.Attempt) verdict {
	if left := p.elected[a.Left]; left != nil && left.final().GetMerge().GetAttempt().EqualVT(a) {
		return left.verdict
	}
	return verdict{Support_MINORITY, "its best replica may have missed a merge"}
}

// judgeRightHalf is for a right half that a store has only as an entry in the left half's tail. That is needed
// if the elected left half has the split open (R12), and no store has a replica of the right half that can be read.
func (p *planner) judgeRightHalf(split rangestate.State, of *candidate) (_ verdict, needed bool) {
	right := split.RightHalf()
	left := p.elected[right.Parent]
	same := func(open *wire.OpenSplit) bool { return open.At.EqualVT(split.Splits[len(split.Splits)-1].At) } // it may have settled since
	if p.elected[right.Range.Id] != nil || !slices.ContainsFunc(left.final().Splits, same) {
		return verdict{}, false
	}
	origin := rangestate.Origin
	c := &candidate{on: of.on, wrong: of.wrong, known: origin.Index, Replica: &Replica{
		Stages: []*Stage{{Index: origin.Index, Term: origin.Term, State: right.RangeState}}, Usable: origin.Index,
	}}
	v := p.judge(c, p.replicas[right.Range.Id])
	v.limit(left.verdict)
	return v, true
}
