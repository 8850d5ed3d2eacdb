package chaos

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/client"
	ledger "github.com/seamkv/seam/internal/workload"
)

const overloadMemory = 512 << 20

var overloadSettings = []string{neverMerge, fmt.Sprintf("node.memory=%dMiB", overloadMemory>>20)}

// watchMemory returns a function that tells the most that a node has taken since its last call.
func (r *run) watchMemory() func() int64 {
	var resident atomic.Int64
	r.repeat(time.Second/4, func() {
		resident.Store(max(resident.Load(), int64(slices.Max(r.metrics(r.cluster.Nodes(), "process_resident_memory_bytes")))))
	})
	return func() int64 { return resident.Swap(0) }
}

// starved plays a script while some busy loops share the nodes' core.
func starved(script Script, loops int) Script {
	play := script.play
	script.play = func(r *run) error {
		for range loops {
			// It ends with its parent, however that ends.
			cmd := exec.CommandContext(r.playing, "sh", "-c", "while kill -0 $PPID; do :; done")
			cramp(cmd)
			if err := cmd.Start(); err != nil {
				return err
			}
			r.background.Go(func() { _ = cmd.Wait() })
		}
		return play(r)
	}
	return script
}

// overloadDrill finds the peak with closed loops, and then offers three times that,
// whatever becomes of it. The nodes share one core, so that a driver on the same
// machine can outrun them. A request is useful only if it is answered within a second.
// The crowd is milder: a closed loop of many patient callers.
func overloadDrill(viaEtcd, crowd bool) Script {
	return Script{nodes: 3, direct: true, cramped: true, settings: overloadSettings, play: func(r *run) error {
		if r.ledgerViaEtcd = viaEtcd; viaEtcd {
			// etcd's client has a goroutine for each call. Collecting often among so many
			// stacks would put the driver behind. The ballast is never touched.
			defer runtime.KeepAlive(make([]byte, 2<<30))
		}
		nodes, cfg := r.cluster.Nodes(), r.ledgerOf(24)
		cfg.Accounts, cfg.Rate, cfg.Duration = 50_000, 0, 10*time.Second
		peak := new(ledger.Report)
		for _, cfg.Concurrency = range []int{1024, 4096} {
			report, err := r.runLedger(cfg)
			if err != nil {
				return err
			}
			if report.OpsPerSecond > peak.OpsPerSecond {
				peak = report
			}
		}
		resident := r.watchMemory()
		doubts := r.growth(nodes, failovers)
		cfg.Rate, cfg.Duration, cfg.Timeout = 3*peak.OpsPerSecond, 20*time.Second, time.Second
		offered := fmt.Sprintf("%.0f ops/s offered", cfg.Rate)
		if crowd {
			cfg.Rate, cfg.Concurrency, cfg.Timeout, offered = 0, 8192, 10*time.Second, "8,192 callers"
		}
		flood, err := r.runLedger(cfg)
		if err != nil {
			return err
		}
		most := resident()
		writes := func(rep *ledger.Report) float64 { return float64(rep.Write.Count-rep.Write.Errors) / rep.Seconds }
		// Cheap reads can keep the total up while writes starve.
		share, writeShare := flood.OpsPerSecond/peak.OpsPerSecond, writes(flood)/writes(peak)
		r.measure("with %s, %.0f%% of the peak was served, and %.0f%% of its writes; a node took %d MiB at most; %d failovers; the driver's lag had p99 %.0f ms",
			offered, 100*share, 100*writeShare, most>>20, doubts(), flood.SendLag.P99)
		return errors.Join(expect(min(share, writeShare) >= 0.7, "useful throughput fell below 70%% of the peak"),
			expect(most <= overloadMemory, "a node exceeded node.memory"), expect(doubts() == 0, "Raft was starved"),
			expect(flood.SendLag.P99 < 250, "the driver could not offer that much"))
	}}
}

func (r *run) runLedger(cfg ledger.Config) (*ledger.Report, error) {
	t, err := r.startLedger(cfg)
	if err != nil {
		return nil, err
	}
	err = t.wait()
	return t.report, err
}

// A throng is many callers that repeat one call. Each counts i up from its own number.
type throng struct {
	name    string
	callers int
	call    func(ctx context.Context, i int) error
}

// These keys are outside the history, which would not hold their values.
const largeKeys, largeEnd = 128, "large0"

func largeKey(i int) string { return fmt.Sprintf("large/%03d", i%largeKeys) }

func nativeThrongs(r *run, value []byte) []throng {
	via := func(i int) *client.Client { return r.goClients[i%len(r.goClients)].Client }
	return []throng{
		{"puts", 2048, func(ctx context.Context, i int) error { return failure(via(i).Put(ctx, []byte(largeKey(i)), value)) }},
		{"gets", 2048, func(ctx context.Context, i int) error { return failure(via(i).Get(ctx, []byte(largeKey(i)))) }},
		{"scans", 128, func(ctx context.Context, i int) error {
			return failure(via(i).Scan(ctx, []byte(largeKey(i)), []byte(largeEnd), client.Limit(16)))
		}},
	}
}

func etcdThrongs(r *run, value []byte) []throng {
	via, text := func(i int) clientv3.KV { return r.etcd[i%len(r.etcd)].kv }, string(value)
	return []throng{
		{"puts", 1024, func(ctx context.Context, i int) error { return failure(via(i).Put(ctx, largeKey(i), text)) }},
		{"gets", 2048, func(ctx context.Context, i int) error { return failure(via(i).Get(ctx, largeKey(i))) }},
		{"ranges", 128, func(ctx context.Context, i int) error {
			return failure(via(i).Get(ctx, largeKey(i), clientv3.WithRange(largeEnd), clientv3.WithLimit(16)))
		}},
	}
}

// largeDrill has far more callers of large values than node.memory has room for.
// Any call may be refused, but some of each kind must be served.
func largeDrill(throngs func(*run, []byte) []throng) Script {
	return Script{nodes: 3, direct: true, settings: overloadSettings, play: func(r *run) (err error) {
		value, resident := make([]byte, 1<<20), r.watchMemory()
		for i, random := 0, r.random(0); i < len(value); i++ {
			value[i] = byte(random.Uint32())
		}
		for _, t := range throngs(r, value) {
			served, failed := r.flood(t, 8*time.Second)
			most := resident()
			r.measure("%d callers of %s: %d served, %d failed; a node took %d MiB at most", t.callers, t.name, served, failed, most>>20)
			err = errors.Join(err, expect(served > 0, "no %s were served", t.name), expect(most <= overloadMemory, "%s made a node exceed node.memory", t.name))
		}
		return err
	}}
}

func failure[T any](_ T, err error) error { return err }

// flood lets a throng call for a time. A caller pauses after a failure.
func (r *run) flood(t throng, d time.Duration) (served, failed int64) {
	ctx, cancel := context.WithTimeout(r.ctx, d)
	defer cancel()
	var wg sync.WaitGroup
	for i := range t.callers {
		wg.Go(func() {
			for ; ctx.Err() == nil; i++ {
				if t.call(ctx, i) == nil {
					atomic.AddInt64(&served, 1)
				} else if sleep(ctx, 100*time.Millisecond) == nil {
					atomic.AddInt64(&failed, 1)
				}
			}
		})
	}
	wg.Wait()
	return served, failed
}
