package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

const (
	// statusLag is how long the nodes' account of the cluster may differ from what a client finds.
	statusLag    = 8 * time.Second
	probeEvery   = 500 * time.Millisecond
	probeTimeout = 2 * time.Second
)

// truth compares what the nodes say of the ranges with what a client can do. No node may
// go on saying that all is well while the client cannot read. Nor may they all go on
// saying otherwise while it can, though one that is cut off may believe the worst.
type truth struct {
	mu sync.Mutex
	// These are when each node's false comfort began, and everyone's false alarm.
	comfort map[string]time.Time
	alarm   time.Time
	err     error
}

// claims are whether each node that answered said that some range is unavailable. mostLive is the
// most nodes that any of them counts as live. If each misses two that answered, the cluster is in
// parts which only the client can join, and every node is cut off from some range's majority.
func (t *truth) compare(now time.Time, served bool, claims map[string]bool, mostLive int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	comfort, alarmed := map[string]time.Time{}, served && len(claims) > 0 && mostLive > len(claims)-2
	for node, unavailable := range claims {
		if alarmed = alarmed && unavailable; served || unavailable {
			continue
		}
		if comfort[node] = t.comfort[node]; comfort[node].IsZero() {
			comfort[node] = now
		} else if now.Sub(comfort[node]) > statusLag && t.err == nil {
			t.err = fmt.Errorf("for %v up to %v, %s said that every range could serve, and a client could not read", statusLag, now.Format(time.TimeOnly), node)
		}
	}
	switch t.comfort = comfort; {
	case !alarmed:
		t.alarm = time.Time{}
	case t.alarm.IsZero():
		t.alarm = now
	case now.Sub(t.alarm) > statusLag && t.err == nil:
		t.err = fmt.Errorf("for %v up to %v, every node said that ranges were unavailable, and a client read them all", statusLag, now.Format(time.TimeOnly))
	}
}

// checkStatus runs until the script ends. What it returns gives the first untruth so far.
func (r *run) checkStatus() (verdict func() error) {
	t := new(truth)
	r.repeat(probeEvery, func() {
		ctx, cancel := context.WithTimeout(r.playing, probeTimeout)
		defer cancel()
		var (
			mu       sync.Mutex
			wg       sync.WaitGroup
			claims   = map[string]bool{}
			mostLive int
			untold   bool
		)
		for _, m := range r.meters[:min(len(r.meters), atOnce)] {
			wg.Go(func() {
				// A node with no store, or in no cluster, knows of no ranges and claims nothing.
				if now, err := local.Metrics(ctx, m.web, m.url); err == nil && now["seam_cluster_ranges"]+now[unavailableRanges] > 0 {
					mu.Lock()
					defer mu.Unlock()
					claims[m.url] = now[unavailableRanges] > 0
					live, told := now[`seam_cluster_nodes{state="live"}`]
					mostLive, untold = max(mostLive, int(live)), untold || !told
				}
			})
		}
		_, _, err := r.goClients[0].Count(ctx, []byte(r.prefix), []byte(r.prefix+"~"), client.Snapshot())
		wg.Wait()
		if !r.cfg.Partitioned || untold { // then nothing is excused
			mostLive = len(claims)
		}
		t.compare(time.Now(), err == nil || errors.Is(err, client.ErrOverloaded), claims, mostLive)
	})
	return func() error {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.err
	}
}

// swampedScript has scans crowd each other out. A storm's check takes a refusal for service, so
// here no probe may go on being refused as overload unless status names a node that refuses.
func swampedScript() Script {
	const keys, size = 200, 100 << 10
	return Script{nodes: 3, direct: true, settings: []string{neverMerge, "node.memory=128MiB"}, play: func(r *run) error {
		if err := r.fill(keys, size, new(atomic.Int64)); err != nil {
			return err
		}
		scan := func(ctx context.Context, i int) error {
			return failure(r.etcd[i%len(r.etcd)].kv.Get(ctx, r.bulkKey(0), clientv3.WithRange(r.bulkKey(keys)), clientv3.WithLimit(20)))
		}
		t, refusals, admissions := new(truth), 0, 0
		ctx, stop := context.WithCancel(r.ctx)
		go func() { r.flood(throng{callers: 3000, call: scan}, 4*statusLag); stop() }()
		for sleep(ctx, probeEvery) == nil {
			probe, cancel := context.WithTimeout(r.ctx, probeTimeout)
			refused := status.Code(scan(probe, 0)) == codes.ResourceExhausted
			cancel()
			admitted := refused && r.admitsOverload()
			if refused {
				refusals++
			}
			if admitted {
				admissions++
			}
			t.compare(time.Now(), !refused, map[string]bool{"seam status": admitted}, 1)
		}
		r.measure("%d probes were refused as overload, and status said so after %d", refusals, admissions)
		return errors.Join(t.err, expect(admissions > 0, "status never told of overload"))
	}}
}

func (r *run) admitsOverload() bool {
	type node struct{ Overloaded bool }
	var said struct{ Nodes []node }
	return r.seam(r.ctx, &said, "status") == nil && slices.Contains(said.Nodes, node{true})
}
