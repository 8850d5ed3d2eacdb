package chaos

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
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
// Through the etcd API it is milder: a closed loop of many patient callers.
func overloadDrill(viaEtcd bool) Script {
	return Script{nodes: 3, direct: true, cramped: true, settings: overloadSettings, play: func(r *run) error {
		r.ledgerViaEtcd = viaEtcd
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
		if viaEtcd {
			// That driver has a caller for each request, and so many at most.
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

// largeDrill has far more callers of large values than node.memory has room for.
// Any call may be refused, but some of each kind must be served.
func largeDrill() Script {
	const keys, callers, each = 128, 2048, 8 * time.Second
	return Script{nodes: 3, direct: true, settings: overloadSettings, play: func(r *run) (err error) {
		value, resident := make([]byte, 1<<20), r.watchMemory()
		for i, random := 0, r.random(0); i < len(value); i++ {
			value[i] = byte(random.Uint32())
		}
		// These keys are outside the history, which would not hold their values.
		key := func(i int) string { return fmt.Sprintf("large/%03d", i%keys) }
		native := func(i int) *client.Client { return r.goClients[i%len(r.goClients)].Client }
		etcd := func(i int) clientv3.KV { return r.etcd[i%len(r.etcd)].kv }
		text := string(value)
		for _, kind := range []struct {
			name    string
			callers int
			call    func(ctx context.Context, i int) error
		}{
			{"puts", callers, func(ctx context.Context, i int) error { return failure(native(i).Put(ctx, []byte(key(i)), value)) }},
			{"gets", callers, func(ctx context.Context, i int) error { return failure(native(i).Get(ctx, []byte(key(i)))) }},
			{"scans", callers / 16, func(ctx context.Context, i int) error {
				return failure(native(i).Scan(ctx, []byte(key(i)), []byte("large0"), client.Limit(16)))
			}},
			{"etcd puts", callers / 2, func(ctx context.Context, i int) error { return failure(etcd(i).Put(ctx, key(i), text)) }},
			{"etcd gets", callers, func(ctx context.Context, i int) error { return failure(etcd(i).Get(ctx, key(i))) }},
			{"etcd ranges", callers / 16, func(ctx context.Context, i int) error {
				return failure(etcd(i).Get(ctx, key(i), clientv3.WithRange("large0"), clientv3.WithLimit(16)))
			}},
		} {
			served, failed := r.flood(kind.callers, each, kind.call)
			most := resident()
			r.measure("%d callers of %s: %d served, %d failed; a node took %d MiB at most", kind.callers, kind.name, served, failed, most>>20)
			err = errors.Join(err, expect(served > 0, "no %s were served", kind.name), expect(most <= overloadMemory, "%s made a node exceed node.memory", kind.name))
		}
		return err
	}}
}

func failure[T any](_ T, err error) error { return err }

// flood has each caller repeat a call for a time, with a pause after a failure.
func (r *run) flood(callers int, d time.Duration, call func(ctx context.Context, i int) error) (served, failed int64) {
	ctx, cancel := context.WithTimeout(r.ctx, d)
	defer cancel()
	var wg sync.WaitGroup
	for i := range callers {
		wg.Go(func() {
			for ; ctx.Err() == nil; i++ {
				if call(ctx, i) == nil {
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
