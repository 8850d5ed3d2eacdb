package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/ops/admin"
)

// The node compares what its store has from an earlier release (store/inherit.go) by plain reads, since
// its peers may still run that release. Meanwhile it says that it drains, so that no range waits for it.

const (
	comparisonsAtOnce = 4
	compareEvery      = 100 * time.Millisecond
	// A comparison that has shown a difference is repeated after differenceRests.
	differenceRests = 2 * time.Second
	// Once none has ended for comparePatience, those that are left no longer keep the node from leading its other ranges.
	comparePatience = 20 * time.Second
)

// comparing reports whether the node is getting on with that.
func (in *instance) comparing() bool {
	at := in.comparedAt.Load()
	return at != nil && time.Since(*at) < comparePatience
}

// uncompared reports whether a range that could serve has yet to be compared. It would stop if this node had to lead it.
func (in *instance) uncompared() bool {
	if in.comparedAt.Load() == nil {
		return false
	}
	cluster := in.cluster()
	return in.comparing() || !in.store.WithholdsOnlyStopped(func(m *seampb.Member) bool { return isLive(cluster, m.Store) })
}

// compareInherited returns once every replica has been compared, or has gone.
func (in *instance) compareInherited() {
	nodes := in.n.operator(in.n.addr).Within(in.members().ClusterID())
	defer nodes.Close()
	var differed sync.Map // when, by range
	slots := make(chan struct{}, comparisonsAtOnce)
	for none := 0; none < 2; none++ { // one look may miss the new half of a split
		var wg sync.WaitGroup
		for _, route := range in.store.Uncompared() {
			none = -1
			at, again := differed.Load(route.Range.Id)
			if again && time.Since(at.(time.Time)) < differenceRests {
				continue
			}
			slots <- struct{}{}
			wg.Go(func() {
				defer func() { <-slots }()
				if same, other := in.compare(nodes, route); same {
					in.store.Compared(route.Range.Span())
					in.comparedAt.Store(new(time.Now()))
				} else if other != 0 {
					if !again || route.Leader == in.id { // an earlier release's leader cannot be told
						in.reportDifference(nodes, route, other)
					}
					differed.Store(route.Range.Id, time.Now())
				}
			})
		}
		if wg.Wait(); !sleep.For(in.ctx, compareEvery) {
			return
		}
	}
	in.comparedAt.Store(nil)
	if err := in.store.ComparedAll(in.n.cfg.FS, in.n.path(storeFolder)); err != nil {
		in.n.cfg.Logger.Warn("the store will be compared with its peers again at its next start", "err", err)
	}
}

// compare reports whether another voter holds the same as a replica, or else one that does not, if any has answered.
func (in *instance) compare(nodes *admin.Client, route *seampb.Route) (same bool, differs uint64) {
	d := route.Range
	others := slices.DeleteFunc(d.Voters(), func(store uint64) bool { return store == in.id })
	if len(others) == 0 {
		return true, 0
	} else if route.Leader == 0 {
		return false, 0
	}
	own, err := nodes.ReadPatiently(in.ctx, in.n.addr, &seampb.Read{Key: d.Start, End: d.End, Mode: seampb.Read_RECENT, Shape: seampb.Read_BOUNDS, Describe: true})
	if err != nil || !own.Replica.Route.Range.Span().Covers(d.Span()) {
		return false, 0
	}
	for _, store := range others {
		if addr := in.liveAddr(store); addr == "" {
			continue
		} else if err := nodes.Match(in.ctx, in.n.addr, addr, own.Replica); err == nil {
			return true, 0
		} else if errors.Is(err, admin.ErrDiffers) {
			differs = store
		} else {
			in.n.cfg.Logger.Debug("a replica could not be compared with a peer's", "range", d.Id, "peer", store, "err", err)
		}
	}
	return false, differs
}

// reportDifference has the range find out which replica is wrong (R22).
func (in *instance) reportDifference(nodes *admin.Client, route *seampb.Route, other uint64) {
	ctx, cancel := context.WithTimeout(in.ctx, differenceRests)
	defer cancel()
	leader, follower := in.liveAddr(route.Leader), in.id
	if route.Leader == in.id {
		leader, follower = in.n.addr, other
	}
	err := nodes.CheckRange(ctx, leader, route.Range.Start, follower)
	in.n.cfg.Logger.Error("a replica that an earlier release has left differs from a peer's, and answers nothing", "range", route.Range.Id, "peer", other, "told", err == nil)
}

// liveAddr returns "" unless a store is live.
func (in *instance) liveAddr(store uint64) string {
	for _, m := range in.members().View().Members {
		if m.Store == store && m.Status == placement.Live {
			return m.Facts.GetAddr()
		}
	}
	return ""
}
