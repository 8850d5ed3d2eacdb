package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestBusyFollowerAppliesLateUnlessSomebodyWaits(t *testing.T) {
	for name, c := range map[string]struct {
		request func(follower *steppedStore, written int64) *seampb.Request
		within  time.Duration
	}{
		"nobody": {nil, lateBy + lateSlack},
		"a read": {func(_ *steppedStore, written int64) *seampb.Request {
			return &seampb.Request{Read: &seampb.Read{Mode: seampb.Read_AT, Key: []byte("key"), Timestamp: written}}
		}, 5 * time.Millisecond},
		"a transfer": {func(follower *steppedStore, _ int64) *seampb.Request {
			return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Store: follower.ID()}}
		}, 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newStepped(t)
			leader, follower := cluster.servingStore(), cluster.stores[2]
			if follower == leader {
				follower = cluster.stores[1]
			}
			for _, w := range follower.workers {
				w.scheduler.late.always = true
			}
			cluster.run(2 * lateBy)
			var written int64
			leader.Submit([]*seampb.Request{cluster.plainPut("key", "v")}, responder(func(r *seampb.Response) { written = r.Timestamp }))
			r := follower.index.holder([]byte("key"))
			if !cluster.runUntil(time.Second, func() bool { return r.Late }) {
				t.Fatal("it did not put the write off")
			}
			if c.request != nil {
				request, to := c.request(follower, written), follower
				if request.RangeOp != nil {
					to = leader
				}
				to.Submit([]*seampb.Request{request}, responder(func(*seampb.Response) {}))
			}
			if !cluster.runUntil(c.within, func() bool { return r.View().Closed() >= written }) {
				t.Errorf("it had not applied the write after %v", c.within)
			}
		})
	}
}
