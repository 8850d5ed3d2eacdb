package node

import (
	"errors"
	"fmt"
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
// has caught up. A new store may stand for one that was lost, at any address, so it waits until every range is whole.
//
// A range is not asked again once it has confirmed. Or one node's death would make all the others unready.

const (
	firstCatchUpPause = 20 * time.Millisecond
	maxCatchUpPause   = 500 * time.Millisecond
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
	var asked []keys.Span
	for _, span := range spans {
		pending = append(pending, in.n.directory.Gaps(span)...)
		for _, route := range in.n.directory.Span(span, 0) {
			if part := route.Range.Span().Intersect(span); route.Range.OnStore(in.id) != nil && !filling || filling && informed {
				asked = append(asked, part)
			} else if !informed {
				pending = append(pending, part)
			}
		}
	}
	if len(pending) > 0 && (filling || !informed) {
		why = errors.New("the node has not heard where the ranges are")
	}
	tiling, err := ranges.Confirm(in.ctx, asked...)
	if err != nil {
		return spans, fmt.Errorf("%w: %v", errUnconfirmed, err)
	}
	cluster := in.cluster()
	stores, stopped := cluster.MostVoters(), in.stoppedRanges(cluster)
	outnumbered := missesHalfTheVoters(in.n.directory.Span(keys.Span{}, 0), func(store uint64) bool { return isLive(cluster, store) })
	var voters []uint64
	for _, part := range asked {
		if err = inquiry.HasCaughtUp(in.id, part, tiling); err == nil && filling {
			err = inquiry.IsWhole(part, stores, tiling)
		}
		if err != nil {
			pending = append(pending, part)
		} else if filling {
			voters = append(voters, tiling.Voters(part)...)
		}
		if silent := len(tiling.Gaps(part)) > 0; err != nil && (filling || !stopped(part.Start, silent)) {
			why = err
		} else if silent && outnumbered { // the range may well be going on without it
			why = errOutnumbered
		}
	}
	if slices.Sort(voters); len(voters) > 0 { // a leader takes a moment to miss the store that this one replaces
		if err := ranges.AllAnswer(in.ctx, slices.Compact(voters)); err != nil {
			return spans, fmt.Errorf("the node's store is new, and %w", err)
		}
	}
	return pending, why
}

// stoppedRanges returns a test for the ranges in which the store cannot catch up, since its replica has halted or
// they are silent for want of other stores. They do not keep the node from the clients of its other ranges.
func (in *instance) stoppedRanges(cluster *placement.Cluster) func(key []byte, silent bool) bool {
	own := keys.NewMap[*seampb.ReplicaInfo]()
	for _, r := range in.store.Replicas() {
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
func missesHalfTheVoters(routes []*seampb.Route, live func(store uint64) bool) bool {
	var voters []uint64
	for _, route := range routes {
		voters = append(voters, route.Range.Voters()...)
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
