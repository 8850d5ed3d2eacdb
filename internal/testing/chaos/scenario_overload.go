package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/seamkv/seam/client"
	ledger "github.com/seamkv/seam/internal/ledger"
)

const (
	overloadMemory = 512 << 20
	floodTime      = 20 * time.Second
	usefulShare    = 0.7
)

// The peak is the better of closed loops of these sizes.
var peakCallers = [...]int{1024, 4096}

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
		if err := r.spin(r.playing, loops); err != nil {
			return err
		}
		return play(r)
	}
	return script
}

// A core of the driver can offer driverRate requests a second when most of them wait and fail. It was seen to lag at 55,000.
const driverRate = 30_000

// withinReach first adds busy loops to the nodes' core, until the driver's cores can offer three times what they serve.
// It then keeps the driver off that core, since a thread that waits there holds up all its others.
func withinReach(script Script) Script {
	const step, most = 4, 32
	play := script.play
	script.play = func(r *run) error {
		cfg, loops := r.closedLedger(), 0
		for cfg.Concurrency, cfg.Duration = slices.Max(peakCallers[:]), 3*time.Second; loops < most; loops += step {
			if report, err := r.runLedger(cfg); err != nil {
				return err
			} else if 3*report.OpsPerSecond <= driverRate*float64(runtime.NumCPU()-1) {
				break
			} else if err := r.spin(r.playing, step); err != nil {
				return err
			}
		}
		r.measure("%d busy loops share the nodes' core", loops)
		free, err := shunCramped()
		if err != nil {
			return err
		}
		defer free()
		return play(r)
	}
	return script
}

// overloadScript finds the peak with closed loops, and then offers three times that,
// whatever becomes of it. The nodes share one core, so that a driver on the same
// machine can outrun them. A request is useful only if it is answered within a second.
func overloadScript(viaEtcd bool) Script {
	return crampedScript(viaEtcd, func(r *run, cfg ledger.Config) error {
		var peak throughput
		for _, cfg.Concurrency = range peakCallers {
			report, err := r.runLedger(cfg)
			if err != nil {
				return err
			}
			if report.OpsPerSecond > peak.ops {
				peak = meanOf(report)
			}
		}
		resident := r.watchMemory()
		doubts := r.growth(r.cluster.Nodes(), failovers)
		cfg.Rate, cfg.Duration, cfg.Timeout = 3*peak.ops, floodTime, time.Second
		flood, err := r.runLedger(cfg)
		if err != nil {
			return err
		}
		return errors.Join(r.judgeFlood(fmt.Sprintf("%.0f ops/s offered", cfg.Rate), meanOf(flood).over(peak), resident(), int(doubts())),
			r.keptUp(flood))
	})
}

// crowdScript is milder: a closed loop of many patient callers. A virtual core can lose
// nearly half of its speed for many seconds, so crowds alternate with measurements of
// the peak, which come first and last, and each is judged by those beside it.
func crowdScript() Script {
	const rounds = 3
	return crampedScript(true, func(r *run, cfg ledger.Config) (failed error) {
		crowd := cfg
		crowd.Concurrency, crowd.Duration, crowd.Timeout = 8192, floodTime, 10*time.Second
		var crowds []*ledger.Report
		var peaks [len(peakCallers)][]*ledger.Report
		resident, most, doubts := r.watchMemory(), int64(0), 0
		for {
			for i := range peaks {
				cfg.Concurrency = peakCallers[i]
				report, err := r.runLedger(cfg)
				if err != nil {
					return err
				}
				peaks[i] = append(peaks[i], report)
			}
			if len(crowds) == rounds {
				break
			}
			doubted := r.growth(r.cluster.Nodes(), failovers)
			report, err := r.runLedger(crowd)
			if err != nil {
				return err
			}
			crowds, most, doubts = append(crowds, report), max(most, resident()), doubts+int(doubted())
		}
		var peak throughput
		for _, reports := range peaks {
			if mean := meanOf(reports...); mean.ops > peak.ops {
				peak = mean
			}
		}
		for i, report := range crowds { // the others must not hide a collapse, which no slow core explains
			failed = errors.Join(failed, r.keptUp(report),
				expect(meanOf(report).over(peak).least() >= usefulShare/2, "throughput collapsed in crowd %d", i+1))
		}
		return errors.Join(failed, r.judgeEachCrowd(crowds, peaks[:]), r.judgeFlood("8,192 callers", meanOf(crowds...).over(peak), most, doubts))
	})
}

// judgeEachCrowd excuses a later crowd if the peak next to it was slow too. The first
// has no such excuse, or harm that outlasted it would lower its bar.
func (r *run) judgeEachCrowd(crowds []*ledger.Report, peaks [][]*ledger.Report) (failed error) {
	share := func(crowd *ledger.Report, round int) float64 {
		best := slices.MaxFunc(peaks, func(a, b []*ledger.Report) int { return cmp.Compare(a[round].OpsPerSecond, b[round].OpsPerSecond) })
		return meanOf(crowd).over(meanOf(best[round])).least()
	}
	for i, crowd := range crowds {
		before, after := share(crowd, i), share(crowd, i+1)
		r.measure("crowd %d had %.0f%% of the peak before it, and %.0f%% of the one after", i+1, 100*before, 100*after)
		failed = errors.Join(failed, expect(max(before, after) >= usefulShare, "crowd %d fell below 70%% of the peak", i+1))
	}
	return errors.Join(failed, expect(share(crowds[0], 0) >= usefulShare, "the first crowd fell below 70%% of the first peak"))
}

// crampedScript gives play a closed loop of the ledger, with which to find the peak.
func crampedScript(viaEtcd bool, play func(*run, ledger.Config) error) Script {
	return Script{nodes: 3, direct: true, cramped: true, settings: overloadSettings, play: func(r *run) error {
		if r.ledgerViaEtcd = viaEtcd; viaEtcd {
			// etcd's client has a goroutine for each call. Collecting often among so many
			// stacks would put the driver behind. The ballast is never touched.
			defer runtime.KeepAlive(make([]byte, 2<<30))
		}
		return play(r, r.closedLedger())
	}}
}

func (r *run) closedLedger() ledger.Config {
	cfg := r.ledgerOf(24)
	cfg.Accounts, cfg.Rate, cfg.Duration = 50_000, 0, 10*time.Second
	return cfg
}

// A throughput has the writes apart, since cheap reads can keep the total up while they starve.
type throughput struct{ ops, writes float64 }

func meanOf(reports ...*ledger.Report) (mean throughput) {
	for _, rep := range reports {
		mean.ops += rep.OpsPerSecond / float64(len(reports))
		mean.writes += float64(rep.Write.Count-rep.Write.Errors) / rep.Seconds / float64(len(reports))
	}
	return mean
}

func (t throughput) over(peak throughput) throughput {
	return throughput{t.ops / peak.ops, t.writes / peak.writes}
}

func (t throughput) least() float64 { return min(t.ops, t.writes) }

func (r *run) judgeFlood(offered string, share throughput, resident int64, failovers int) error {
	r.measure("with %s, %.0f%% of the peak was served, and %.0f%% of its writes; a node took %d MiB at most; %d failovers",
		offered, 100*share.ops, 100*share.writes, resident>>20, failovers)
	return errors.Join(expect(share.least() >= usefulShare, "useful throughput fell below 70%% of the peak"),
		expect(resident <= overloadMemory, "a node exceeded node.memory"), expect(failovers == 0, "Raft was starved"))
}

func (r *run) keptUp(flood *ledger.Report) error {
	r.measure("the driver's lag had p99 %.0f ms", flood.SendLag.P99)
	return expect(flood.SendLag.P99 < 250, "the driver could not offer that much")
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

// largeScript has far more callers of large values than node.memory has room for.
// Any call may be refused, but some of each kind must be served.
func largeScript(throngs func(*run, []byte) []throng) Script {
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
