package node

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/membership/inquiry"
	"github.com/seamkv/seam/internal/ops/admin"
)

// A node is ready only once the next may be restarted. So after each start its ranges' leaders must confirm that it
// has caught up. A new store may stand for one that was lost, at any address. So it also waits until the ranges
// that lack a live voter are whole again, unless they have lost their majority. It asks no other range.
//
// A range is not asked again once it has confirmed. Or one node's death would make all the others unready.

const (
	firstCatchUpPause = 20 * time.Millisecond
	maxCatchUpPause   = 500 * time.Millisecond
	manyUnrecorded    = 100
)

var (
	errUnconfirmed = errors.New("its ranges have yet to confirm that the node has caught up")
	errOutnumbered = errors.New("the node has restarted, and reaches neither most nodes nor some of its ranges")
	errComparing   = errors.New("the node is comparing the data of an earlier release with its peers'")
	errDamaged     = errors.New("the node's store is damaged, and is about to be replaced")
)

// behind says why the ranges could not yet do without another node, or returns nil.
func (n *Node) behind() error {
	in := n.instance.Load()
	if in == nil || in.ctx.Err() != nil {
		return errUnconfirmed
	} else if in.store.Damaged() {
		return errDamaged
	} else if in.store.Withholds() {
		return errComparing
	} else if why := in.lag.Load(); why != nil {
		return *why
	}
	return errUnconfirmed
}

// watchCatchUp keeps in.lag up to date, until every range has confirmed.
func (in *instance) watchCatchUp() {
	ranges := in.n.operator(in.n.addr)
	defer ranges.Close()
	pending := []keys.Span{{}}
	for pause := firstCatchUpPause; len(pending) > 0 && sleep.For(in.ctx, pause); pause = min(2*pause, maxCatchUpPause) {
		if in.members().ClusterID() == "" {
			pause = firstCatchUpPause
			continue
		} else if in.store.Unrecorded() > manyUnrecorded { // it is unready anyway, and questions would only delay those
			continue
		}
		var why error
		pending, why = in.reviewCatchUp(ranges, pending)
		in.lag.Store(&why)
	}
	if len(pending) == 0 {
		in.members().Filled()
	}
}

// reviewCatchUp returns the parts of some spans that have yet to confirm, and why the node waits for them, if it does.
func (in *instance) reviewCatchUp(ranges *admin.Client, spans []keys.Span) (pending []keys.Span, why error) {
	filling, informed := in.members().Filling(), in.members().Informed() || len(in.cluster().IDs()) == 1
	cluster := in.cluster()
	stores, live := cluster.MostVoters(), func(store uint64) bool { return isLive(cluster, store) }
	var asked []keys.Span
	voters := map[uint64]bool{} // of the ranges that seem whole
	for _, span := range spans {
		pending = append(pending, in.n.directory.Gaps(span)...)
		for _, route := range in.n.directory.Span(span, 0) {
			switch d, part := route.Range, route.Range.Span().Intersect(span); {
			case d.OnStore(in.id) != nil && (informed || !filling), filling && informed && !seemsWhole(d, stores, live):
				asked = append(asked, part)
			case !informed:
				pending = appendSpan(pending, part)
			case filling:
				for _, m := range d.Members {
					voters[m.Store] = true
				}
			}
		}
	}
	if len(pending) > 0 && (filling || !informed) {
		why = errors.New("the node has not heard where the ranges are")
	}
	tiling, err := ranges.ConfirmBy(in.ctx, in.n.directory, in.addrOf, asked...)
	if err != nil {
		return spans, fmt.Errorf("%w: %v", errUnconfirmed, err)
	}
	cluster = in.cluster()
	stopped, outnumbered := in.stoppedRanges(cluster), missesHalfTheVoters(in.n.directory.VoterSets().Sets, live)
	for _, part := range asked {
		if err = inquiry.HasCaughtUp(in.id, part, tiling); err == nil && filling {
			err = inquiry.IsWhole(part, stores, tiling)
		}
		if err != nil {
			pending = append(pending, part)
		} else if filling {
			for _, store := range tiling.Voters(part) {
				voters[store] = true
			}
		}
		if silent := len(tiling.Gaps(part)) > 0; err != nil && (filling && !silent || !stopped(part.Start, silent)) {
			why = err
		} else if silent && outnumbered { // the range may well be going on without it
			why = errOutnumbered
		}
	}
	if len(voters) > 0 { // a leader takes a moment to miss the store that this one replaces
		if err := ranges.AllAnswer(in.ctx, slices.Sorted(maps.Keys(voters))); err != nil {
			return spans, fmt.Errorf("the node's store is new, and %w", err)
		}
	}
	return pending, why
}

// seemsWhole reports whether a range has all the voters that so many stores allow, and nothing but live ones.
func seemsWhole(d *seampb.Descriptor, stores int, live func(store uint64) bool) bool {
	return len(d.Members) >= min(d.Wanted(), stores) && !d.Joint() && !slices.ContainsFunc(d.Members, func(m *seampb.Member) bool { return m.Learner || !live(m.Store) })
}

// appendSpan joins a span to the last of a list, if they meet.
func appendSpan(list []keys.Span, s keys.Span) []keys.Span {
	if last := len(list) - 1; last >= 0 && len(s.Start) > 0 && bytes.Equal(list[last].End, s.Start) {
		list[last].End = s.End
		return list
	}
	return append(list, s)
}

func (in *instance) addrOf(store uint64) string {
	m, _ := in.members().View().Member(store)
	return m.Facts.GetAddr()
}

// stoppedRanges returns a test for the ranges in which the store cannot catch up, since its replica has halted or
// they are silent for want of other stores. They do not keep the node from the clients of its other ranges.
func (in *instance) stoppedRanges(cluster *placement.Cluster) func(key []byte, silent bool) bool {
	own := keys.NewMap[*seampb.ReplicaInfo]()
	for _, r := range in.store.Ailing() {
		if len(r.Route.Range.Members) > 0 && (r.Halted != "" || len(r.WaitingFor) > 0) {
			own = own.Assign(r.Route.Range.Span(), r)
		}
	}
	live := func(m *seampb.Member) bool { return isLive(cluster, m.Store) }
	return func(key []byte, silent bool) bool {
		r, d := own.At(key), in.n.directory.Lookup(key).GetRange()
		return r.GetHalted() != "" || silent && (r != nil || d != nil && !d.HasMajority(live))
	}
}

// missesHalfTheVoters reports whether at least half of the stores that vote in any range are not live.
// The other half is enough for a range to go on.
func missesHalfTheVoters(sets []*seampb.VoterSet, live func(store uint64) bool) bool {
	var voters []uint64
	for _, set := range sets {
		voters = append(voters, set.Stores...)
	}
	slices.Sort(voters)
	voters = slices.Compact(voters)
	all := len(voters)
	return 2*len(slices.DeleteFunc(voters, live)) >= all
}

func isLive(cluster *placement.Cluster, store uint64) bool {
	s, known := cluster.Store(store)
	return known && s.Status == placement.Live
}
