//go:build system

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

const recoveryLanes = 40

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// mayLose reports whether a write is in a span that was rebuilt, and later than the time that was shown.
func mayLose(shown []shownSpan, key string, at int64) bool {
	return slices.ContainsFunc(shown, func(s shownSpan) bool {
		return s.Rebuilt && s.Start <= key && (s.End == "" || key < s.End) && s.Until < at
	})
}

// recoverUnder has two nodes of five die under a load, some seconds after a third was cut off, and recovers.
func recoverUnder(t *testing.T, load func(r *run, victims []*local.Node) (killed func())) (*run, []shownSpan) {
	if !canPartition() {
		t.Skip("the proxies cannot tell nodes apart on this system")
	}
	r := &run{cfg: Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Log: t.Output(), Rate: 100}, ctx: t.Context(), prefix: "k/"}
	r.log, r.playing = t.Output(), t.Context()
	t.Cleanup(r.close)
	succeed(t, r.connect(Script{nodes: 5, settings: []string{neverMerge}}))
	r.began = time.Now()
	c := r.goClients[0]
	for lane := range recoveryLanes {
		succeed(t, c.Split(r.ctx, fmt.Appendf(nil, "k/%02d/", lane)))
	}
	var trio []*local.Node
	succeed(t, await(r.ctx, settleLimit, func(ctx context.Context) (err error) {
		if trio, err = r.entangledNodes(ctx); err != nil {
			return err
		}
		return r.whole(ctx)
	}))
	victims, lagging := trio[:2], trio[2:]

	killed := load(r, victims)
	time.Sleep(2 * time.Second)
	r.isolate(lagging[0])
	time.Sleep(4 * time.Second)
	// The victims' last words reach only each other.
	r.setLinks(link{cut: true}, func(from, to int) bool { return across(lagging)(from, to) || across(victims)(from, to) })
	time.Sleep(100 * time.Millisecond)
	r.kill(victims...)
	killed()
	r.network.sever()
	r.network.set(nil)

	time.Sleep(3 * time.Second)
	shown, err := r.recoverRanges(victims[0].Addr, victims[1].Addr)
	succeed(t, err)
	return r, shown
}

// written returns the time of each key that the loads have put.
func (r *run) written(t *testing.T) map[string]int64 {
	times := map[string]int64{}
	succeed(t, await(r.ctx, settleLimit, func(ctx context.Context) error {
		page, err := r.goClients[0].Scan(ctx, []byte("k/"), nil)
		for _, item := range page.Items {
			times[string(item.Key)] = item.Modified
		}
		return err
	}))
	return times
}

// The coordinators die too. Every acknowledged write must be there, unless "seam range recover" rebuilt its key, and showed an earlier time.
func TestRecoveryLosesOnlyWhatItShows(t *testing.T) {
	var acknowledged map[string]int64
	r, shown := recoverUnder(t, func(r *run, victims []*local.Node) func() {
		stop := r.putInThrees(victims)
		return func() { acknowledged = stop() }
	})
	written := r.written(t)
	for key, at := range acknowledged {
		if written[key] == 0 && !mayLose(shown, key, at) {
			t.Errorf("%s was acknowledged at %d, and is lost", key, at)
		}
	}
	succeed(t, r.awaitWhole())
	if left, err := r.goClients[0].Holds(r.ctx, nil, nil); len(left) != 0 {
		t.Errorf("%d holds are left: %v", len(left), err)
	}
	succeed(t, r.cluster.Crashes())
}

// The coordinators live through the recovery, and then repeat every transfer. None that the survivor missed may be said to be done, nor any apply twice.
func TestTransferThatARecoveryDividedIsNotConfirmed(t *testing.T) {
	type transfer struct {
		*client.Txn
		receipts []string
		at       int64 // if it was acknowledged
	}
	var (
		wg   sync.WaitGroup
		stop atomic.Bool
		made [32][]*transfer
	)
	commit := func(r *run, x *transfer) (client.TxnResult, error) {
		ctx, cancel := context.WithTimeout(r.ctx, settleLimit)
		defer cancel()
		return r.goClients[0].Commit(ctx, x.Txn, client.RequestID(x.receipts[0]))
	}
	r, shown := recoverUnder(t, func(r *run, _ []*local.Node) func() {
		for caller := range made {
			wg.Go(func() {
				for n := 0; !stop.Load() && sleep(r.ctx, 10*time.Millisecond) == nil; n++ {
					x := &transfer{Txn: new(client.Txn)}
					for i, lane := range rand.Perm(recoveryLanes)[:3] {
						x.receipts = append(x.receipts, fmt.Sprintf("k/%02d/%02d-%06d", lane, caller, n))
						x.Put([]byte(x.receipts[i]), nil).Add(fmt.Appendf(nil, "k/%02d/account", lane), int64(i-1))
					}
					result, _ := commit(r, x)
					x.at, made[caller] = result.Timestamp, append(made[caller], x)
				}
			})
		}
		return func() { stop.Store(true) }
	})
	wg.Wait()
	written := r.written(t)
	for _, transfers := range made {
		wg.Go(func() {
			for _, x := range transfers {
				lost := slices.DeleteFunc(slices.Clone(x.receipts), func(key string) bool { return written[key] != 0 })
				if x.at != 0 && slices.ContainsFunc(lost, func(key string) bool { return !mayLose(shown, key, x.at) }) {
					t.Errorf("%v was acknowledged at %d, and %v is lost", x.receipts, x.at, lost)
				}
				switch result, err := commit(r, x); {
				case result.Replayed && len(lost) > 0:
					t.Errorf("a repeat of %v is said to be done, and %v is lost", x.receipts, lost)
				case err != nil && x.at != 0 && !slices.ContainsFunc(x.receipts, func(key string) bool { return mayLose(shown, key, x.at) }):
					t.Errorf("a repeat of %v, which the recovery left alone: %v", x.receipts, err)
				}
			}
		})
	}
	wg.Wait()
	for key, at := range r.written(t) {
		if first := written[key]; first != 0 && first != at && !strings.HasSuffix(key, "/account") {
			t.Errorf("%s was put at %d, and by a repeat at %d", key, first, at)
		}
	}
	succeed(t, r.cluster.Crashes())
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

// The survivor has missed the last write, and its clock is an hour behind. No timestamp may read two values.
func TestRecoveryRefusesTheLostPastWhateverTheClock(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	program, err := buildWithSkew(ctx, t.TempDir())
	succeed(t, err)
	cluster, err := local.Start(ctx, local.Config{Binary: program, Dir: t.TempDir(), Nodes: 3, Prepare: func(n *local.Node, cmd *exec.Cmd) {
		cmd.Env = append(cmd.Environ(), skewVariable+"="+skewFile(n))
	}})
	succeed(t, err)
	defer cluster.Close()
	key, lost, survivor := []byte("k"), cluster.Nodes()[:2], cluster.Node(2)
	before, err := dialGo(cluster.Endpoints(), nil)
	succeed(t, err, cluster.WaitReplicated(ctx), setSkew(survivor, -time.Hour))
	defer before.Close()
	_, err = before.Put(ctx, key, []byte("old"))
	succeed(t, err)
	time.Sleep(time.Second)

	survivor.Kill()
	time.Sleep(20 * time.Second)
	acknowledged, err := before.Put(ctx, key, []byte("acknowledged"))
	succeed(t, err)
	lost[0].Kill()
	lost[1].Kill()
	succeed(t, survivor.Start(ctx))
	time.Sleep(2 * time.Second)
	_, err = cluster.Run(ctx, "range", "recover", "--yes", "--endpoints", survivor.Addr, lost[0].Addr, lost[1].Addr)
	succeed(t, err)

	after, err := dialGo([]string{survivor.Addr}, nil)
	succeed(t, err)
	defer after.Close()
	next, err := after.Put(ctx, key, []byte("later"))
	succeed(t, err)
	if next.Timestamp <= acknowledged.Timestamp {
		t.Errorf("the key's next version is %v before the one that was acknowledged", time.Duration(acknowledged.Timestamp-next.Timestamp))
	}
	if got, err := after.Get(ctx, key, client.At(acknowledged.Timestamp)); !errors.Is(err, client.ErrTooOld) {
		t.Errorf("at the time of the write that is lost, the key is %q: %v", got.Value, err)
	}
}
