package salvage

import (
	"cmp"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A candidate is a replica that a range's data might be taken from.
type candidate struct {
	*Replica
	on *Survivor
	// known is the last of its entries that any replica knows to be committed.
	known uint64
	// wrong is set if a consistency check has gone against its data (R22).
	wrong bool
	// inexact is set if its log needs keys that its store cannot read.
	inexact bool
	// borrowed counts the entries that its store must be brought.
	borrowed uint64
	verdict
}

const whyInexact = "its last writes were applied without some keys that cannot be read"

type verdict struct {
	support Support
	reason  string
}

// limit lowers a verdict to another.
func (v *verdict) limit(to verdict) {
	if to.support < v.support {
		*v = to
	}
}

// at returns the stage that an entry leaves the range in, or the first if it is older than that.
func (r *Replica) at(index uint64) *Stage {
	later, _ := slices.BinarySearchFunc(r.Stages, index+1, func(s *Stage, index uint64) int { return cmp.Compare(s.Index, index) })
	return r.Stages[max(later-1, 0)]
}

func (r *Replica) position(index uint64) *wire.Position {
	return &wire.Position{Index: index, Term: r.at(index).Term}
}

// holds reports whether the replica has an entry, or has applied past it.
func (r *Replica) holds(p *wire.Position) bool {
	return p.Index < r.Stages[0].Index || p.Index <= r.Usable && r.at(p.Index).Term == p.Term
}

func (r *Replica) final() *wire.RangeState { return r.Stages[len(r.Stages)-1].State }

// compareLogs orders logs by their last entries, as an election does.
func compareLogs(a, b *wire.Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// judge says whether a candidate has all that its range ever committed. The rivals are all the range's replicas.
func (p *planner) judge(c *candidate, rivals []*candidate) verdict {
	// A voter agrees if it would vote for the candidate. One that never had its replica has promised nothing,
	// but one that has removed it may have helped to commit anything, and so may a store that cannot open.
	agrees := func(m *seampb.Member) bool {
		s := p.stores[m.Store]
		return s != nil && s.Broken == "" && s.Removed[c.final().Range.Id] < m.Replica && !p.forgot(s, c.records(m)) &&
			!slices.ContainsFunc(rivals, func(r *candidate) bool { return r.on == s && compareLogs(r.Last, c.position(c.Usable)) > 0 })
	}
	inFull := func(m *seampb.Member) bool {
		return agrees(m) && slices.Equal(c.records(m), []uint64{p.stores[m.Store].Incarnation})
	}
	switch state := c.final(); {
	case state.Restoration.Loading():
		return verdict{Support_MINORITY, "it was being restored, and may lack any key"}
	case c.wrong:
		return verdict{Support_MINORITY, "its best replica has failed a consistency check"}
	case p.superseded(state.Range):
		return verdict{Support_MINORITY, "its best replica has missed a split, a merge or a move"}
	case !c.hasMajority(agrees):
		return verdict{Support_MINORITY, "most of its voters are missing, damaged, or on old copies of their disks"}
	case c.on.Broken != "":
		return verdict{Support_MINORITY, "its best replica is on a store that cannot open"}
	case c.inexact:
		return verdict{Support_MINORITY, whyInexact}
	case p.outdated:
		return verdict{Support_UNRECORDED, "old copies of disks were taken for sound"}
	case p.contested(state):
		return verdict{Support_UNRECORDED, "its replicas differ, and nothing shows which is right"}
	case !c.hasMajority(inFull):
		return verdict{Support_UNRECORDED, "its majority needs a node that has rebooted: nothing is missing, unless that disk is an old copy"}
	}
	return verdict{support: Support_SOUND}
}

// complete returns the time up to which the keys that a candidate has applied have every write. A replica can vouch for that only if it has
// right data, and is merely behind. One that has gone on from an old copy lacks writes from before its newest.
func (p *planner) complete(c *candidate) int64 {
	if parent := p.replicaOn(c.on, c.Recipe.GetParent()); parent != nil && p.complete(parent) == 0 {
		return 0
	}
	state := c.final()
	missed := func(m *seampb.Member) bool {
		return slices.ContainsFunc(p.replicas[state.Range.Id], func(r *candidate) bool {
			return r.on.Store == m.Store && r.final().Range.Generation <= state.Range.Generation
		})
	}
	// Only old copies make a majority that has missed a change, unless that is a merge for which they froze.
	forked := state.Frozen == nil && p.superseded(state.Range) && state.Range.HasMajority(missed)
	loading := c.Stages[0].State.Restoration.Loading() || state.Restoration.Loading()
	if p.outdated || forked || loading || c.wrong || p.contested(state) {
		return 0
	}
	return c.Complete
}

// contested reports whether a range's replicas are known to differ, with no verdict. A replica's word counts until a repair raises the generation.
func (p *planner) contested(state *wire.RangeState) bool {
	knows := func(r *candidate) bool { return r.Differs && r.final().Range.Generation == state.Range.Generation }
	return state.Disputed || len(state.Differing) > 0 || len(state.Diverged) == 0 && slices.ContainsFunc(p.replicas[state.Range.Id], knows)
}

// records returns a member's committed incarnation, which may be 0, and any that are logged in its place.
func (c *candidate) records(m *seampb.Member) (incarnations []uint64) {
	for _, s := range c.fromKnown() {
		incarnations = append(incarnations, s.State.IncarnationOf(m.Replica))
	}
	return slices.Compact(incarnations)
}

// fromKnown returns the last stage that is known to be committed, and those after it.
func (c *candidate) fromKnown() []*Stage { return c.Stages[slices.Index(c.Stages, c.at(c.known)):] }

// hasMajority asks every set of voters that may have committed an entry which the candidate lacks (R20).
func (c *candidate) hasMajority(counts func(*seampb.Member) bool) bool {
	return !slices.ContainsFunc(c.fromKnown(), func(s *Stage) bool { return !s.State.Range.HasMajority(counts) })
}

// forgot reports whether a disk is known to lack some of what a recorded incarnation had (R19).
func (p *planner) forgot(s *Survivor, records []uint64) bool {
	return slices.ContainsFunc(records, func(recorded uint64) bool {
		if recorded == 0 || recorded == s.Incarnation {
			return false
		}
		i := slices.IndexFunc(s.Past, func(r *wire.Reach) bool { return r.Incarnation == recorded })
		return i < 0 || s.Past[i].Syncs <= s.RewoundAt || s.Past[i].Syncs < p.reached[process{s.Store, recorded}]
	})
}

// superseded reports whether a later descriptor of any of a range's keys is known to be committed (R6).
func (p *planner) superseded(d *seampb.Descriptor) bool {
	return slices.ContainsFunc(p.known.Span(d.Span(), 0), func(r *seampb.Route) bool { return r.Range.Generation > d.Generation })
}
