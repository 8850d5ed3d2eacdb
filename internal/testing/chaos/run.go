// Package chaos tests a cluster of real processes from outside. It records what
// clients send and get back while a script breaks things, and hands the record
// to package checker. It uses only what users have: the Go client, the public API, the etcd
// API, the command line and the metrics.
package chaos

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/checker"
)

// HistoryFile is the name of the history in a run's folder.
const HistoryFile = "history.jsonl"

// SearchLimit is how long the search for one key's linearization may take.
const SearchLimit = 2 * time.Minute

// Config is what every kind of run needs.
type Config struct {
	// Binary is the seam program.
	Binary string
	// Dir receives the history and the report, and a local cluster's data and logs.
	Dir string
	// Certs is a folder made by `seam certs`. The default is --insecure.
	Certs string
	// Encrypt has every backup and salvage encrypted.
	Encrypt bool
	// Seed fixes the faults and the clients' choices, though not their timing.
	Seed uint64
	// Rate is the most operations a second that the workload sends.
	Rate int
	// Partitioned says that whoever runs the nodes may cut their links, while the clients reach them all.
	Partitioned bool
	// Settings override those that the script gives its nodes.
	Settings []string
	// Log receives the progress, the measurements and the verdict.
	Log io.Writer
}

// Script is something to do to a cluster while its clients are recorded.
type Script struct {
	// A script starts a local cluster of so many nodes, unless it has endpoints.
	nodes     int
	settings  []string
	endpoints []string
	metrics   []string
	// zones and machines, unless 0, are how many of each the nodes take turns at.
	zones, machines int
	// cramped nodes all share one core.
	cramped bool
	// direct nodes have no proxies, and so no faults of the network.
	direct bool
	// secure nodes have certificates of the run's own, whatever the Config says.
	secure bool
	// build, if set, makes the program that the nodes run, in the given folder.
	build func(ctx context.Context, dir string) (binary string, err error)
	// env, if set, returns one more NAME=VALUE for the nodes' environment, given the same folder.
	env func(dir string) string
	// prepare, if set, changes a node's command before each of its starts.
	prepare func(*local.Node, *exec.Cmd)

	demands checker.Demands
	play    func(r *run) error
}

// run is one playing of a script.
type run struct {
	// sealing is nil unless cfg.Encrypt is set.
	sealing *sealing
	recorder
	cfg Config
	ctx context.Context
	// prefix begins every key, so that each is absent at the start.
	prefix string

	cluster *local.Cluster // nil, as network is, if the nodes are elsewhere
	network *network

	secure, asNode *tls.Config
	endpoints      []string
	goClients      []*goAPI
	etcd           []*etcdAPI // one for each endpoint
	meters         []*meter
	workload       *workload
	ledgerViaEtcd  bool
	// spreads is set if the nodes always take add locks, so that the coordinators that die do too.
	spreads bool
	// brief is set if the workload may get to only one round of span deletes.
	brief bool
	// lost are the stores whose disks the script has destroyed, and not yet declared gone.
	lost []string
	// findings, if the script sets it, gives those of a judge of its own, once the cluster has been examined.
	findings func() []checker.Finding

	// What repeat has started goes on while the script is playing.
	playing    context.Context
	background sync.WaitGroup
	// cleanups run once the nodes are dead.
	cleanups []func()
}

// Run plays a script, saves the history and judges it. An error means that
// there is no verdict.
func Run(ctx context.Context, cfg Config, script Script) (*checker.Verdict, error) {
	if err := os.MkdirAll(cfg.Dir, 0o755); err != nil {
		return nil, err
	}
	report, err := os.OpenFile(filepath.Join(cfg.Dir, "report.txt"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("each run needs a new folder: %w", err)
	}
	defer report.Close()
	cfg.Log = io.MultiWriter(cfg.Log, report)
	history, err := record(ctx, cfg, script)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(writeFile(filepath.Join(cfg.Dir, HistoryFile), history.Write), ctx.Err()); err != nil {
		return nil, err
	}
	verdict := checker.Judge(history, SearchLimit)
	verdict.Print(cfg.Log)
	return verdict, nil
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func record(ctx context.Context, cfg Config, script Script) (*checker.History, error) {
	r := &run{cfg: cfg, ctx: ctx, endpoints: script.endpoints, prefix: fmt.Sprintf("chaos-%06x/", rand.N(1<<24))}
	r.log = cfg.Log
	defer r.close()
	if cfg.Encrypt {
		var err error
		if r.sealing, err = newSealing(cfg.Dir); err != nil {
			return nil, err
		}
	}
	if err := r.connect(script); err != nil {
		return nil, err
	}
	r.began = time.Now()
	var finish context.CancelFunc
	r.playing, finish = context.WithCancel(ctx)
	for _, m := range r.meters {
		r.repeat(max(250, 10*time.Duration(len(r.meters)))*time.Millisecond, func() { m.sample(r.playing) })
	}
	unmet := script.play(r)
	if unmet != nil {
		r.note("the script stops: %v", unmet)
	}
	if len(r.goClients) == 0 { // a successor could not be founded
		finish()
		return nil, unmet
	}
	if r.cluster != nil {
		unmet = errors.Join(unmet, r.heal())
	}
	finish()
	r.background.Wait()

	after := r.examine(ctx)
	if r.network != nil {
		unmet = errors.Join(unmet, r.network.keptUp())
	}
	if unmet != nil {
		after.Unmet = unmet.Error()
	}
	if r.cluster != nil {
		after.Counters[harmedPackets] = r.network.harmed.Load()
		if err := r.cluster.Crashes(); err != nil {
			after.Exits = []string{err.Error()}
		}
	}
	for _, m := range r.meters {
		if m.halted {
			after.Exits = append(after.Exits, m.url+" had a replica halt at an entry that it could not apply")
		}
	}
	if r.findings != nil {
		after.Findings = r.findings()
	}
	n := after.Counters
	r.note("%d operations; %d splits, %d merges, %d snapshots, %d subsumptions, %d follower reads; %d ranges and %d staged bytes remain",
		len(r.ops), n[splits], n[merges], n[snapshots], n[subsumptions], n[followerReads], len(after.Ranges), after.StagedBytes)
	script.demands.Recovery = recoveryLimit
	return &checker.History{Began: r.began, Demands: script.demands, Ops: r.ops, Faults: r.faults, Aftermath: after}, nil
}

// connect starts the script's cluster if it is a local one, and makes the clients.
func (r *run) connect(script Script) (err error) {
	if script.secure {
		r.cfg.Certs = filepath.Join(r.cfg.Dir, "certs")
		if err := certs.Generate(r.cfg.Certs, nil); err != nil {
			return err
		}
	}
	if script.nodes > 0 {
		if err := r.launch(script); err != nil {
			return fmt.Errorf("starting the cluster: %w", err)
		}
		for _, n := range r.cluster.Nodes() {
			script.metrics = append(script.metrics, n.HTTP)
		}
	}
	if r.cfg.Certs != "" {
		if r.asNode, err = certs.ClientTLS(r.cfg.Certs, certs.Node); err == nil {
			r.secure, err = certs.ClientTLS(r.cfg.Certs, certs.Admin)
		}
		if err != nil {
			return err
		}
	}
	web := &http.Transport{TLSClientConfig: r.secure.Clone(), IdleConnTimeout: time.Second}
	for _, addr := range script.metrics {
		r.meters = append(r.meters, &meter{web: web, url: r.scheme() + addr})
	}
	if err := inParallel(len(r.meters), 64, func(i int) error { return r.meters[i].sample(r.ctx) }); err != nil {
		return err
	}
	for _, addr := range r.endpoints {
		via, err := dialEtcd(addr, r.secure)
		if err != nil {
			return err
		}
		r.etcd = append(r.etcd, via)
	}
	// Several clients, so that a request ID is retried by one that did not make it.
	for range 3 {
		via, err := dialGo(r.endpoints, r.secure)
		if err != nil {
			return err
		}
		r.goClients = append(r.goClients, via)
	}
	return nil
}

func (r *run) scheme() string {
	if r.secure == nil {
		return "http://"
	}
	return "https://"
}

func (r *run) launch(script Script) (err error) {
	r.network = newNetwork()
	settings := override(script.settings, r.cfg.Settings)
	r.spreads = slices.Contains(settings, alwaysSpread)
	cfg := local.Config{
		Binary:   r.cfg.Binary,
		Dir:      filepath.Join(r.cfg.Dir, "cluster"),
		Nodes:    script.nodes,
		Zones:    script.zones,
		Certs:    r.cfg.Certs,
		Settings: settings,
		Prepare: func(n *local.Node, cmd *exec.Cmd) {
			// In a node built with the race detector, a race is then an unexpected exit.
			cmd.Env = append(cmd.Environ(), "GORACE=halt_on_error=1", skewVariable+"="+skewFile(n))
			if script.env != nil {
				cmd.Env = append(cmd.Env, script.env(r.cfg.Dir))
			}
			if script.prepare != nil {
				script.prepare(n, cmd)
			}
			if script.cramped {
				cramp(cmd)
			}
			if script.machines > 0 {
				cmd.Args = append(cmd.Args, "--machine", fmt.Sprint("machine", n.Index%script.machines+1))
			}
		},
		OnCrash: func(n *local.Node, err error) { fmt.Fprintf(r.log, "%v exited by itself; see %s\n", n, n.Log) },
	}
	if !script.direct {
		cfg.Advertise = func(n *local.Node) (string, error) { return r.network.attach(n.Listen, n.PID) }
	}
	if script.build != nil {
		if cfg.Binary, err = script.build(r.ctx, r.cfg.Dir); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(r.ctx, settleLimit)
	defer cancel()
	if r.cluster, err = local.Start(ctx, cfg); err != nil {
		return err
	}
	r.endpoints = r.cluster.Endpoints()
	return nil
}

// override returns settings of the form NAME=VALUE, with the changes made.
func override(settings, changes []string) []string {
	kept := slices.DeleteFunc(slices.Clone(settings), func(s string) bool {
		name, _, _ := strings.Cut(s, "=")
		return slices.ContainsFunc(changes, func(c string) bool { return strings.HasPrefix(c, name+"=") })
	})
	return append(kept, changes...)
}

func (r *run) close() {
	for _, via := range r.goClients {
		via.Close()
	}
	for _, via := range r.etcd {
		via.Close()
	}
	if r.cluster != nil {
		r.cluster.Close()
	}
	if r.network != nil {
		r.network.close()
	}
	for _, cleanup := range slices.Backward(r.cleanups) {
		cleanup()
	}
}

// repeat calls f in the background, at most once in each period, until the script ends.
func (r *run) repeat(period time.Duration, f func()) {
	r.background.Go(func() {
		for wait := rand.N(period + 1); sleep(r.playing, wait) == nil; {
			start := time.Now()
			f()
			wait = period - time.Since(start)
		}
	})
}

// random returns one of the run's independent streams of choices.
func (r *run) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(r.cfg.Seed, stream)) }

// anyAPI spreads callers evenly over the two APIs, and over their clients.
func (r *run) anyAPI(caller int) api {
	if caller%2 == 0 {
		return r.goClients[caller/2%len(r.goClients)]
	}
	return r.etcd[caller/2%len(r.etcd)]
}

// inParallel calls f with each number below n, from so many goroutines, and
// stops at the first error.
func inParallel(n, goroutines int, f func(i int) error) error {
	errs := make([]error, goroutines)
	var wg sync.WaitGroup
	for g := range errs {
		wg.Go(func() {
			for i := g; i < n && errs[g] == nil; i += goroutines {
				errs[g] = f(i)
			}
		})
	}
	wg.Wait()
	return cmp.Or(errs...)
}
