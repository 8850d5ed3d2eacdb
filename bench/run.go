package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const nodeCount = 3

// scrapeEvery is no shorter because a scrape of 8,000 ranges takes a node 40 ms of a core.
const scrapeEvery = 5 * time.Second

// run is one measurement, on a cluster of its own.
type run struct {
	*options
	system   system
	program  string // the seam that drives, which is also the one that serves
	security string // the flag of Seam's commands
	seed     string // of a ledger that is kept
	nodes    []*node
	counters *counters
	result   *result
}

// measure fills in a result, and returns what voids it.
func (o *options) measure(ctx context.Context, name string, res *result) (void error) {
	if err := os.MkdirAll(o.data, 0o755); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(o.data, name+"-")
	if err != nil {
		return err
	}
	syncCounterDir, err := os.MkdirTemp("/dev/shm", "seam-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(syncCounterDir)

	r, err := o.newRun(ctx, res, dir, syncCounterDir)
	if err != nil {
		return err
	}
	defer func() {
		for _, n := range r.nodes {
			n.end(syscall.SIGKILL)
			res.peakRSS, res.disk = max(res.peakRSS, n.peakRSS), max(res.disk, n.diskUsed())
			if void = errors.Join(n.crashes, void); o.keep {
				void = errors.Join(void, os.Rename(n.dir, filepath.Join(o.data, n.name)))
			}
			void = errors.Join(void, os.RemoveAll(n.dir))
		}
		switch {
		case o.out != "":
			kept := filepath.Join(o.out, name)
			void = errors.Join(void, os.RemoveAll(kept), os.CopyFS(kept, os.DirFS(dir)), os.RemoveAll(dir))
		case void != nil:
			log.Println("the logs are in", dir)
		default:
			void = os.RemoveAll(dir)
		}
	}()
	kept := false
	for _, n := range r.nodes {
		kept = o.keep && os.Rename(filepath.Join(o.data, n.name), n.dir) == nil
		n.args = r.system.command(n, r.nodes)
		if err := n.start(); err != nil {
			return err
		}
	}
	if !kept {
		err = r.system.form(ctx, r.nodes)
	}
	for i := 0; kept && i < len(r.nodes) && err == nil; i++ {
		err = r.system.undrain(ctx, r.nodes[i])
	}
	if err == nil && o.keep {
		r.seed, err = keptSeed(filepath.Join(o.data, "seed"))
	}
	if err != nil {
		return err
	}
	if err := r.drive(ctx, filepath.Join(dir, "report.json")); err != nil {
		return err
	}
	began := time.Now()
	defer func() { log.Printf("   the replicas were compared in %.0fs", time.Since(began).Seconds()) }()
	return r.conclude(ctx)
}

func (o *options) newRun(ctx context.Context, res *result, dir, syncCounterDir string) (r *run, err error) {
	r = &run{options: o, result: res, program: o.program, security: "--insecure"}
	var secure *tls.Config
	if res.system == "seam-tls" {
		certs := filepath.Join(syncCounterDir, "certs") // which is not kept with the logs
		if secure, err = makeCerts(ctx, r.program, certs); err != nil {
			return nil, err
		}
		r.security = "--certs=" + certs
	}
	addrs := freeAddrs(cmp.Or(o.port, 10_000+rand.IntN(9000)), 2*nodeCount)
	for i, cpus := range o.nodeCPUs {
		name := fmt.Sprint("node", i+1)
		r.nodes = append(r.nodes, &node{name: name, dir: filepath.Join(dir, name), cpus: cpus, addr: addrs[2*i], otherAddr: addrs[2*i+1], tls: secure})
	}
	if res.system == "etcd" {
		r.system, r.counters = etcd{filepath.Join(o.bin, "etcd")}, newCounters(nil)
		return r, nil
	}
	if res.system == "baseline" {
		r.program = o.baseline
	}
	r.system, r.counters = seam{r.program, syncCounterDir, r.security, slices.Concat(seamSettings, o.settings)}, newCounters(r.nodes)
	return r, nil
}

// freeAddrs should start below the ephemeral ports, one of which an outgoing connection
// might take while a node is down.
func freeAddrs(port, n int) (addrs []string) {
	for ; len(addrs) < n; port++ {
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			addrs = append(addrs, l.Addr().String())
			l.Close()
		}
	}
	return addrs
}

func (r *run) driverCommand() []string {
	api := "native"
	if strings.HasSuffix(r.result.system, "etcd") {
		api = "etcd"
	}
	args := []string{
		r.program, "bench", "ledger", "--json", r.security, "--endpoints", endpoints(r.nodes), "--api", api,
		"--accounts", strconv.Itoa(r.accounts), "--ranges", strconv.Itoa(r.ranges), "--rate", strconv.Itoa(r.result.rate),
		"--duration", r.duration.String(), fmt.Sprint("--archive=", r.archive && r.result.system != "seam-calm"), "--ask-merge-after", "0",
		"--period", "1s",
	}
	if r.hotRate > 0 { // an older driver lacks the flag
		args = append(args, "--hot-rate", strconv.Itoa(r.hotRate))
	}
	if r.keep {
		args = append(args, "--reuse", "--seed", r.seed)
	}
	return append(args, r.driverFlags...)
}

// keptSeed draws a seed, unless a file has one.
func keptSeed(file string) (string, error) {
	if seed, err := os.ReadFile(file); err == nil {
		return string(seed), nil
	}
	seed := fmt.Sprint(rand.Uint32())
	return seed, os.WriteFile(file, []byte(seed), 0o644)
}

// drive runs the driver to its end, and follows its phases by their progress lines.
func (r *run) drive(ctx context.Context, reportFile string) error {
	var report bytes.Buffer
	cmd := pinned(r.driverCPUs, r.driverCommand())
	cmd.Stdout = &report
	progress, err := cmd.StderrPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })()

	var (
		traffic             sync.WaitGroup
		began               bool
		last                string
		faultErr, backupErr error
	)
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		last = lines.Text()
		log.Println("  ", last)
		if strings.HasPrefix(last, "running") && !began {
			began = true
			traffic.Go(func() { r.meter(ctx, cmd.Process.Pid) })
			if r.profile != "" {
				for _, n := range r.nodes {
					traffic.Go(func() { r.takeProfiles(ctx, n) })
				}
			}
			if r.cold {
				traffic.Go(func() { r.evict(ctx) })
			}
			if r.backupDir != "" {
				traffic.Go(func() { backupErr = r.backUp(ctx) })
			}
			traffic.Go(func() { faultErr = r.disturb(ctx) })
		}
	}
	traffic.Wait()
	err = cmd.Wait()
	parseErr := json.Unmarshal(report.Bytes(), &r.result.report)
	if err != nil {
		err, parseErr = fmt.Errorf("the driver (%w): %s", err, last), nil
	}
	return errors.Join(err, parseErr, faultErr, backupErr, os.WriteFile(reportFile, report.Bytes(), 0o644))
}

// meter measures the CPU time of the traffic alone, and samples the metrics.
func (r *run) meter(ctx context.Context, driver int) {
	spent := func() (servers time.Duration) {
		for _, n := range r.nodes {
			servers += n.cpuTime()
		}
		return servers
	}
	serversBefore, driverBefore := spent(), cpuTime(driver)
	ctx, cancel := context.WithTimeout(ctx, r.duration)
	defer cancel()
	for alive, began := true, time.Now(); alive; alive = sleep(ctx, scrapeEvery) {
		_ = r.counters.scrape(ctx) // a node may be away
		r.result.moments = append(r.result.moments, r.counters.moment(time.Since(began)))
	}
	r.result.serverCPU, r.result.driverCPU = spent()-serversBefore, cpuTime(driver)-driverBefore
	_ = r.counters.scrape(context.WithoutCancel(ctx))
	r.result.allocated = r.counters.grown[allocatedMetric]
}

// evict leaves the nodes with no cache of their tables but their own, as on machines with no memory to spare.
func (r *run) evict(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.duration)
	defer cancel()
	for alive := true; alive; alive = sleep(ctx, time.Second) {
		for _, n := range r.nodes {
			n.forgetTables()
		}
	}
}

// takeProfiles saves what a node does during the traffic. A node that is restarted meanwhile has none.
func (r *run) takeProfiles(ctx context.Context, n *node) {
	seconds := max(1, int(r.duration.Seconds())-2)
	ctx, cancel := context.WithTimeout(ctx, r.duration+fetchTime)
	defer cancel()
	var both sync.WaitGroup
	for name, page := range map[string]string{"cpu": "profile", "allocs": "allocs"} {
		both.Go(func() {
			data, err := fetch(ctx, n.tls, n.otherAddr, fmt.Sprintf("/debug/pprof/%s?seconds=%d", page, seconds), "")
			if err == nil {
				err = errors.Join(os.MkdirAll(r.profile, 0o755), os.WriteFile(filepath.Join(r.profile, n.name+"."+name), data, 0o644))
			}
			if err != nil {
				log.Printf("   no %s profile of %s: %v", name, n.name, err)
			}
		})
	}
	both.Wait()
}

// disturb takes one node after another away, while there is time to bring it back.
func (r *run) disturb(ctx context.Context) error {
	start := time.Now()
	for i := 0; len(r.faults) > 0; i++ {
		due := max(r.faultEvery/3+time.Duration(i)*r.faultEvery, time.Since(start))
		if due+r.faultFor >= r.duration || !sleep(ctx, due-time.Since(start)) {
			break
		}
		n, kind := r.nodes[i%nodeCount], r.faults[i%len(r.faults)]
		log.Printf("   %s %s at %v", kind, n.name, due.Round(time.Second))
		if !announced(kind) {
			r.result.losses = append(r.result.losses, due)
		}
		if err := r.fault(ctx, n, kind); err != nil {
			return fmt.Errorf("%s of %s: %w", kind, n.name, err)
		}
	}
	return nil
}

// announced reports whether a node hands off its leaders before a kind of fault.
func announced(kind string) bool { return kind == "pause" || kind == "restart" }

func (r *run) fault(ctx context.Context, n *node, kind string) error {
	if announced(kind) {
		if err := r.system.drain(ctx, n, r.nodes); err != nil {
			return err
		}
	}
	if kind == "pause" || kind == "freeze" {
		n.signal(syscall.SIGSTOP)
		sleep(ctx, r.faultFor)
		n.signal(syscall.SIGCONT)
		return r.system.undrain(ctx, n)
	}
	_ = r.counters.scrape(ctx) // at worst, a few seconds of its counts are lost
	if announced(kind) {
		n.end(syscall.SIGTERM)
	} else {
		n.end(syscall.SIGKILL)
	}
	if kind == "wipe" {
		if err := os.RemoveAll(n.dir); err != nil {
			return err
		}
	}
	r.counters.restarted(n)
	sleep(ctx, r.faultFor)
	began := time.Now()
	if err := n.start(); err != nil {
		return err
	}
	err := r.system.undrain(ctx, n)
	took := time.Since(began)
	log.Printf("   %s is ready, %v after its start", n.name, took.Round(time.Millisecond))
	r.result.restart = max(r.result.restart, took)
	return err
}

// conclude checks the cluster once it has caught up, and takes the last counts.
func (r *run) conclude(ctx context.Context) error {
	c, res := r.counters, r.result
	err := errors.Join(r.system.check(ctx, r.nodes), eventually(ctx, func() error {
		if err := c.scrape(ctx); err != nil || c.staged() == 0 {
			return err
		}
		return errors.New("snapshots are still staged")
	}))
	res.subsumed, res.snapshots, res.byFollowers = c.grown[subsumedMetric], c.grown[snapshotsMetric], c.grown[followerMetric]
	res.peakStaged, res.staged = c.peakStaged, c.staged()
	return err
}
