// Bench runs the main job against Seam and against etcd, on the same cores and
// with the same driver, and compares them. See README.md.
//
// It knows the servers and the driver only by their command lines, so it can
// measure any version of Seam.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

type options struct {
	source, bin, data, out string
	program, baseline      string
	backupDir              string
	profile                string
	port                   int
	brief, keep, cold      bool
	systems, faults        []string
	rates                  []int
	repeats                int
	nodeCPUs               []string
	driverCPUs             string
	accounts, ranges       int
	duration, timeline     time.Duration
	hotRate                int
	archive                bool
	faultEvery, faultFor   time.Duration
	settings, driverFlags  []string
}

func main() {
	log.SetFlags(0)
	o, err := parseFlags()
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = o.compare(ctx)
		stop()
	}
	if err != nil {
		log.Fatal("bench: ", err)
	}
}

func parseFlags() (*options, error) {
	o := new(options)
	nodeCPUs, driverCPUs, err := defaultCPUs()
	if err != nil {
		return nil, err
	}
	// seam-tls, seam-calm and baseline are left out by default, as each is another run. Name them to measure TLS,
	// archival or another version. The first two's figures are at node.Config.CertsDir and ledger.Config.Archive, and
	// the first baseline's are in journal/runs/baseline.md.
	systems := flag.String("systems", "seam,seam-etcd,etcd", "what to run: seam, seam-etcd (Seam through the etcd API), seam-tls, seam-calm (no archival), etcd, baseline")
	rates := flag.String("rates", "20000", "requests a second, one run for each; 0 is a closed loop")
	faults := flag.String("faults", "pause,restart", "what befalls one node after another, in turn: pause or restart (after a drain), kill, freeze or wipe (with no warning), or none")
	flag.IntVar(&o.repeats, "repeats", 1, "how often to go through all the rates and systems")
	flag.IntVar(&o.accounts, "accounts", 1_000_000, "how many accounts to load")
	flag.IntVar(&o.ranges, "ranges", 48, "how many ranges to split them into")
	flag.DurationVar(&o.duration, "duration", time.Minute, "how long each run's traffic lasts")
	// It is off by default, for the reason at ledger.Config.HotRate (journal/runs/measurements.md).
	flag.IntVar(&o.hotRate, "hot-rate", 0, "adds a second to one key, on top of each rate")
	flag.BoolVar(&o.archive, "archive", true, "archive old journal spans")
	flag.DurationVar(&o.faultEvery, "fault-every", 30*time.Second, "the time between faults; the first comes after a third of it")
	flag.DurationVar(&o.faultFor, "fault-for", 5*time.Second, "how long a node is away")
	flag.StringVar(&nodeCPUs, "node-cpus", nodeCPUs, "the three nodes' CPUs, as taskset lists with slashes between")
	flag.StringVar(&o.driverCPUs, "driver-cpus", driverCPUs, "the driver's CPUs")
	flag.Func("set", "a `NAME=VALUE` setting for Seam's nodes; may be repeated", func(s string) error {
		o.settings = append(o.settings, s)
		return nil
	})
	flag.StringVar(&o.data, "data", "../bin/bench/data", "the folder for the nodes' data, which must be on a real disk")
	flag.StringVar(&o.out, "out", "", "a folder for results.csv, latency.svg and each run's report and logs")
	flag.StringVar(&o.bin, "bin", "../bin/bench", "the folder for the programs that are built")
	flag.StringVar(&o.source, "source", "..", "Seam's source")
	flag.StringVar(&o.program, "program", "", "a seam program to run, in place of one built from --source")
	flag.StringVar(&o.profile, "profile", "", "a folder for each node's profiles of CPU and allocations during the traffic")
	// It is off by default, as the main job has no backup. Give it to measure what one costs (journal/decisions/backups.md).
	flag.StringVar(&o.backupDir, "backup", "", "a folder in which a backup follows the traffic")
	flag.IntVar(&o.port, "port", 0, "the first port to try for the nodes (default random)")
	flag.BoolVar(&o.brief, "brief", false, "end with a short line for each run")
	// It is off by default, so that no run depends on another. Give it to load a large ledger only once, which saves
	// over four minutes a run at full size (journal/runs/whole-job.md).
	flag.BoolVar(&o.keep, "keep", false, "leave Seam's folders in --data, and go on with any that are there; needs --port")
	// It is off by default, as the main job has the machine's memory. Give it to measure data beyond the caches (journal/runs/whole-job.md).
	flag.BoolVar(&o.cold, "cold", false, "keep the tables out of the kernel's cache during the traffic")
	flag.DurationVar(&o.timeline, "timeline", 0, "also show what the nodes did in each stretch of this length, such as 10s")
	flag.StringVar(&o.baseline, "baseline", "", "the seam program of another version, for the system \"baseline\"")
	flag.Usage = func() {
		log.Println("usage: go -C bench run . [FLAGS] [-- FLAGS FOR seam bench ledger]")
		flag.PrintDefaults()
	}
	flag.Parse()

	o.systems, o.nodeCPUs, o.driverFlags = strings.Split(*systems, ","), strings.Split(nodeCPUs, "/"), flag.Args()
	if *faults != "none" {
		o.faults = strings.Split(*faults, ",")
	}
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.Atoi(text)
		if err != nil {
			return nil, fmt.Errorf("%q is not a rate", text)
		}
		o.rates = append(o.rates, rate)
	}
	if o.bin, err = filepath.Abs(o.bin); err != nil {
		return nil, err
	}
	return o, o.validate()
}

func (o *options) validate() error {
	for _, s := range o.systems {
		if !slices.Contains([]string{"seam", "seam-etcd", "seam-tls", "seam-calm", "etcd", "baseline"}, s) {
			return fmt.Errorf("unknown system %q", s)
		}
	}
	for _, f := range o.faults {
		if !slices.Contains([]string{"pause", "restart", "kill", "freeze", "wipe"}, f) {
			return fmt.Errorf("unknown fault %q", f)
		}
	}
	switch {
	case len(o.nodeCPUs) != nodeCount:
		return errors.New("--node-cpus needs three lists, such as 0-3/4-7/8-11")
	case slices.Contains(o.systems, "baseline") != (o.baseline != ""):
		return errors.New("--baseline and the system \"baseline\" go together")
	case o.keep && (o.port == 0 || len(o.systems) > 1):
		return errors.New("--keep needs --port, and one system")
	case o.faultEvery <= o.faultFor:
		return errors.New("--fault-every must be longer than --fault-for")
	}
	return nil
}

// compare alternates the systems, so that a change in the machine touches them alike.
func (o *options) compare(ctx context.Context) error {
	if err := o.build(ctx); err != nil {
		return err
	}
	log.Printf("nodes on CPUs %s, the driver on %s", strings.Join(o.nodeCPUs, " / "), o.driverCPUs)
	var results []*result
	for i := 0; i < o.repeats*len(o.rates)*len(o.systems) && ctx.Err() == nil; i++ {
		res := &result{system: o.systems[i%len(o.systems)], rate: o.rates[i/len(o.systems)%len(o.rates)]}
		name := fmt.Sprintf("%02d-%s-%d", i+1, res.system, res.rate)
		log.Println("==", name)
		res.void = o.measure(ctx, name, res)
		log.Println(res)
		results = append(results, res)
	}
	var err error
	if o.out != "" {
		err = errors.Join(writeCSV(filepath.Join(o.out, "results.csv"), results), writePlot(filepath.Join(o.out, "latency.svg"), results))
	}
	fmt.Println("\nLatencies are p50/p99/p99.9/max in ms.")
	for _, res := range results {
		if o.timeline > 0 {
			fmt.Println(res.timeline(o.timeline))
		}
		if o.brief {
			fmt.Println(res.brief())
		} else {
			fmt.Println(res)
		}
		if res.void != nil && err == nil {
			err = errors.New("some runs are void")
		}
	}
	return err
}

func (o *options) build(ctx context.Context) error {
	var targets [][3]string
	if o.program == "" {
		o.program = filepath.Join(o.bin, "seam")
		targets = append(targets, [3]string{o.source, "./cmd/seam", "seam"})
	}
	if slices.Contains(o.systems, "etcd") {
		targets = append(targets, [3]string{filepath.Join(o.source, "bench"), "go.etcd.io/etcd/server/v3", "etcd"})
	}
	for _, t := range targets {
		dir, pkg, name := t[0], t[1], t[2]
		log.Println("building", name)
		cmd := exec.CommandContext(ctx, "go", "-C", dir, "build", "-buildvcs=false", "-o", filepath.Join(o.bin, name), pkg)
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("building %s: %w\n%s", name, err, out)
		}
	}
	return nil
}
