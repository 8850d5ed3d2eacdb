//go:build system

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

const recoveryLanes = 40

// Two nodes of five die under transactions, with their coordinators, some seconds after a third was cut off.
// Every acknowledged write must then be there, unless "seam range recover" showed its key with an earlier time.
func TestRecoveryLosesOnlyWhatItShows(t *testing.T) {
	if !canPartition() {
		t.Skip("the proxies cannot tell nodes apart on this system")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	r := &run{cfg: Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Log: t.Output(), Rate: 100}, ctx: t.Context(), prefix: "k/"}
	r.log, r.playing = t.Output(), t.Context()
	defer r.close()
	check(r.connect(Script{nodes: 5, settings: []string{neverMerge}}))
	r.began = time.Now()
	c := r.goClients[0]
	for lane := range recoveryLanes {
		check(c.Split(r.ctx, fmt.Appendf(nil, "k/%02d/", lane)))
	}
	var trio []*local.Node
	check(await(r.ctx, settleLimit, func(ctx context.Context) (err error) {
		if trio, err = r.entangledNodes(ctx); err != nil {
			return err
		}
		return r.whole(ctx)
	}))
	victims, lagging := trio[:2], trio[2:]

	stop := r.putInThrees(victims)
	time.Sleep(2 * time.Second)
	r.isolate(lagging[0])
	time.Sleep(4 * time.Second)
	// The victims' last words reach only each other.
	r.setLinks(link{cut: true}, func(from, to int) bool { return across(lagging)(from, to) || across(victims)(from, to) })
	time.Sleep(100 * time.Millisecond)
	r.kill(victims...)
	acknowledged := stop()
	r.network.sever()
	r.network.set(nil)

	type span struct {
		Start, End string
		Until      int64 `json:"until,string"`
	}
	var shown struct{ Spans []span }
	time.Sleep(3 * time.Second)
	check(await(r.ctx, settleLimit, func(ctx context.Context) error {
		return r.seam(ctx, &shown, "range", "recover", "--yes", victims[0].Addr, victims[1].Addr)
	}))
	missing := acknowledged
	check(await(r.ctx, settleLimit, func(ctx context.Context) error {
		page, err := c.Scan(ctx, []byte("k/"), nil)
		for _, item := range page.Items {
			delete(missing, string(item.Key))
		}
		return err
	}))
	for key, at := range missing {
		if !slices.ContainsFunc(shown.Spans, func(s span) bool { return s.Start <= key && (s.End == "" || key < s.End) && s.Until < at }) {
			t.Errorf("%s was acknowledged at %d, and is lost", key, at)
		}
	}
	check(r.awaitWhole())
	if left, err := c.Holds(r.ctx, nil, nil); len(left) != 0 {
		t.Errorf("%d holds are left: %v", len(left), err)
	}
	check(r.cluster.Crashes())
}

// entangledNodes returns three that share several ranges, while several others have only one of them.
func (r *run) entangledNodes(ctx context.Context) ([]*local.Node, error) {
	ranges, err := r.goClients[0].Ranges(ctx, []byte("k/"), nil)
	for _, rg := range ranges {
		var on []*local.Node
		for _, replica := range rg.Replicas {
			on = append(on, r.cluster.Node(slices.Index(r.endpoints, replica.Addr)))
		}
		shared := map[int]int{}
		for _, other := range ranges {
			shared[len(slices.DeleteFunc(slices.Clone(other.Replicas), func(p client.Replica) bool {
				return !slices.ContainsFunc(on, func(n *local.Node) bool { return n.Addr == p.Addr })
			}))]++
		}
		if len(on) == 3 && shared[3] >= 5 && shared[1] >= 5 {
			return on, nil
		}
	}
	return nil, errors.Join(err, errors.New("the ranges have not spread"))
}

// putInThrees has some nodes coordinate transactions that each put new keys in three ranges.
// stop returns the keys that were acknowledged, with their timestamps.
func (r *run) putInThrees(via []*local.Node) (stop func() map[string]int64) {
	var (
		mu           sync.Mutex
		wg           sync.WaitGroup
		acknowledged = map[string]int64{}
	)
	ctx, cancel := context.WithCancel(r.ctx)
	for caller := range 64 {
		kv := r.etcd[via[caller%len(via)].Index].kv
		wg.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				var puts []clientv3.Op
				for _, lane := range rand.Perm(recoveryLanes)[:3] {
					puts = append(puts, clientv3.OpPut(fmt.Sprintf("k/%02d/%02d-%06d", lane, caller, n), "x"))
				}
				resp, err := kv.Txn(ctx).Then(puts...).Commit()
				if err != nil {
					sleep(ctx, 50*time.Millisecond)
					continue
				}
				mu.Lock()
				for _, put := range puts {
					acknowledged[string(put.KeyBytes())] = resp.Header.Revision
				}
				mu.Unlock()
			}
		})
	}
	return func() map[string]int64 {
		cancel()
		wg.Wait()
		return acknowledged
	}
}
