package chaos

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
	"github.com/seamkv/seam/internal/testing/threads"
	"github.com/seamkv/seam/internal/testing/threads/delay"
)

// An aim is where a storm delays threads, how many times a second on each node, and for how
// long at most. Delays that are spread over the whole core seldom fall in any one window.
type aim struct {
	// sites each name a package, a file or a function, as in "admission/read.go:Read".
	sites     []string
	perSecond float64
	longest   time.Duration
}

var (
	gateAim   = aim{[]string{"admission/read.go:Read", "admission/fetch.go:get", "store/scan.go:runScan"}, 30, 300 * time.Millisecond}
	engineAim = aim{[]string{"mvcc/get.go:committed", "mvcc/get.go:version", "mvcc/get.go:seekBuffers", "mvcc/iterator.go:iterate", "mvcc/receipts.go:ingest", "mvcc/behind.go:retire", "pointread/tables.go:Seek"}, 50, 50 * time.Millisecond}
	// These few run seldom, so they can be held for long.
	clearingAim = aim{[]string{"replica/destroy.go:destroy", "replica/destroy.go:clearData", "mvcc/install.go:Install",
		"pointread/cache.go:Void"}, 10, 300 * time.Millisecond}
	lifecycleAim = aim{[]string{"store/install.go", "store/reshape.go", "store/index.go", "mvcc/install.go", "mvcc/import.go", "staging",
		"replica/install.go", "replica/destroy.go", "replica/merge.go", "replica/split.go", "replica/reshape.go"}, 30, 50 * time.Millisecond}
	fetchAim        = aim{[]string{"store/fetch.go:runFetch", "mvcc/get.go:committed", "mvcc/get.go:version"}, 50, 50 * time.Millisecond}
	longFetchAim    = aim{[]string{"store/fetch.go:runFetch"}, 30, 300 * time.Millisecond}
	replicationAim  = aim{[]string{"raftgroup", "raftlog", "readindex", "store/worker.go", "store/apply.go", "store/schedule.go", "store/logwrite.go", "store/sync.go"}, 100, 20 * time.Millisecond}
	transactionsAim = aim{[]string{"locks", "eval/exchange.go", "eval/session.go", "admission/lockwait.go", "admission/claims.go", "admission/steps.go", "apply/lockrecords.go",
		"coordinator/session.go", "lifecycle/gate.go"}, 100, 50 * time.Millisecond}
)

// sitePattern matches the names of the sites in any of some packages, files and functions.
func sitePattern(sites ...string) string { return "^(" + strings.Join(sites, "|") + ")[/:]" }

const delayLog, delayStop = "delays.log", "delays.stop"

// env gives the aim to the nodes of a run that has the given folder.
func (a aim) env(dir string) string { return a.envWithMemTables(dir, 0) }

func (a aim) envWithMemTables(dir string, bytes int64) string {
	plan, _ := json.Marshal(delay.Plan{ // it always encodes
		Sites: sitePattern(a.sites...), PerSecond: a.perSecond, Longest: a.longest, MemTableBytes: bytes,
		Log: filepath.Join(dir, delayLog), Stop: filepath.Join(dir, delayStop),
	})
	return delay.Variable + "=" + string(plan)
}

// stopDelays ends the delays of threads, which are a fault too, and end with the others.
func (r *run) stopDelays() error {
	return os.WriteFile(filepath.Join(r.cfg.Dir, delayStop), nil, 0o644)
}

// threadsScript is a short storm, with more races to lose than most, on nodes that hold their threads.
func threadsScript(a aim) Script { return threadsFor(a, 20*time.Second, (*run).stopDelays) }

// crampedEngineScript has three times the delays, on memtables an eighth the size. It goes on for three
// times as long to get as much done, and must recover while threads are still delayed.
func crampedEngineScript() Script {
	a := aim{engineAim.sites, 3 * engineAim.perSecond, engineAim.longest}
	script := threadsFor(a, time.Minute, func(*run) error { return nil })
	script.env = func(dir string) string { return a.envWithMemTables(dir, 128<<10) }
	return script
}

func threadsFor(a aim, duration time.Duration, afterFaults func(*run) error) Script {
	const seconds = 20
	demands := workloadDemands(seconds)
	demands.Counters = map[string]int64{splits: seconds, merges: seconds, snapshots: 1, followerReads: 10 * seconds}
	return Script{nodes: 4, direct: true, settings: StormSettings, demands: demands, build: buildDelayed, env: a.env, play: func(r *run) error {
		r.startWorkload()
		r.startReshaping()
		r.startCrowd()
		stopDraining := r.startDraining()
		err := r.dealNamed([]string{"kill", "pause"}, duration)
		if err := errors.Join(err, afterFaults(r), stopDraining()); err != nil {
			return err
		}
		log, err := os.ReadFile(filepath.Join(r.cfg.Dir, delayLog))
		delays := bytes.Count(log, []byte("\n"))
		r.note("threads were delayed %d times", delays)
		if err == nil && delays < seconds {
			err = errors.New("too few threads were delayed")
		}
		return err
	}}
}

// buildDelayed builds seam with the hooks. It needs Go, and a working folder within this module.
func buildDelayed(ctx context.Context, dir string) (string, error) {
	module, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	copies, err := os.MkdirTemp("", "seam-threads")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(copies)
	overlay, _, err := threads.Overlay(filepath.Dir(strings.TrimSpace(string(module))), copies)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "seam")
	return program, command(ctx, "go", "build", "-overlay", overlay, "-o", program, "github.com/seamkv/seam/cmd/seam")
}

// startCrowd adds clients that all use one account in each lane, so that a thread that is
// held over a key is likely to be overtaken by another. Each reads back what it writes.
func (r *run) startCrowd() {
	const clients = 24
	for i := range clients {
		w := &worker{r.workload, r.random(uint64(500 + i)), 500 + i, r.anyAPI(i)}
		r.repeat(clients*time.Second/time.Duration(r.cfg.Rate), func() {
			get := checker.Op{Kind: checker.Get, Key: w.laneKey(w.IntN(lanes), "account", int64(w.now()/time.Second)%accountsInLane)}
			if w.IntN(4) > 0 {
				w.send(w.someTime(get))
			} else if put := w.send(checker.Op{Kind: checker.Put, Key: get.Key, Value: w.newLabel(w.IntN(2000))}); put.Outcome == checker.OK {
				w.send(get)
				get.At, get.Local = put.TS, true
				w.send(get)
			}
		})
	}
}

// startDraining drains one node after another, so that replicas are removed under their readers.
// A command may fail while nodes do. The function that it returns ends every drain.
func (r *run) startDraining() (stop func() error) {
	ctx, cancel := context.WithCancel(r.playing)
	nodes, done := r.cluster.Nodes(), make(chan struct{})
	go func() {
		defer close(done)
		for i := 0; ctx.Err() == nil; i++ {
			for _, flags := range [][]string{nil, {"--cancel"}} {
				turn, end := context.WithTimeout(ctx, 1500*time.Millisecond)
				if r.seam(turn, nil, append([]string{"node", "drain", nodes[i%len(nodes)].Addr}, flags...)...) != nil || flags == nil {
					<-turn.Done()
				}
				end()
			}
		}
	}()
	return func() (err error) {
		cancel()
		<-done
		for _, n := range nodes {
			err = errors.Join(err, r.seam(r.ctx, nil, "node", "drain", "--cancel", n.Addr))
		}
		return err
	}
}
