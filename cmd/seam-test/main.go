// Command seam-test runs Seam's tests on every core of a machine, without starving those that have deadlines.
//
//	go run ./cmd/seam-test [-in FOLDERS] [-run TESTS] SUITE...
//
// It compiles each suite once, asks the programs which tests they have, and packs those into jobs. The jobs wait in
// one queue for cores of their own. Recorded times decide only the packing and the order, and never what runs.
// suites.go lists the suites, and what their tests need.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

// A runner works in the repository's top folder.
type runner struct {
	suites []suite
	rules  []rule
	// in and run choose folders and tests.
	in, run *regexp.Regexp
	cores   []int
	// limit is how long a job may take.
	limit time.Duration
	out   io.Writer
}

const (
	recordedTimes = ".ci/times.txt"
	// results holds the last run's output, and the times that it measured.
	results = "bin/tests"
)

func main() {
	r := runner{rules: rules, in: new(regexp.Regexp), run: new(regexp.Regexp), limit: 15 * time.Minute, out: os.Stdout}
	flag.TextVar(r.in, "in", regexp.MustCompile(""), "test only the folders that match this `regexp`")
	flag.TextVar(r.run, "run", regexp.MustCompile(""), "run only the tests that match this `regexp`")
	flag.Parse()
	var err error
	if r.suites, err = choose(flag.Args()); err == nil {
		r.cores, err = usableCores()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "seam-test:", err)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if !r.test(ctx) {
		os.Exit(1)
	}
}

// choose returns the suites that have these names, in the order of the list.
func choose(names []string) (chosen []suite, err error) {
	known := []string{"all"}
	for _, s := range suites {
		if known = append(known, s.name); slices.Contains(names, s.name) || slices.Contains(names, "all") {
			chosen = append(chosen, s)
		}
	}
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(known, name) }) {
		return nil, fmt.Errorf("name some of the suites %v", known)
	}
	return chosen, nil
}

// test reports whether every test passed. Its last line of output counts them.
func (r *runner) test(ctx context.Context) bool {
	var total tally
	if err := r.compileAndRun(ctx, &total); err != nil {
		fmt.Fprintln(r.out, "FAIL", err)
		total.failed++
	}
	fmt.Fprintf(r.out, "%d passed, %d failed\n", total.passed, total.failed)
	return total.failed == 0
}

func (r *runner) compileAndRun(ctx context.Context, total *tally) error {
	began := time.Now()
	recorded, err := readTimes(recordedTimes)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "seam-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := errors.Join(os.RemoveAll(results), os.MkdirAll(results, 0o755)); err != nil {
		return err
	}
	programs, err := r.compile(ctx, scratch)
	if err != nil {
		return err
	}
	syscall.Sync() // or the first tests' syncs would wait behind the compiler's files

	jobs := r.plan(programs, recorded)
	if len(jobs) == 0 {
		return errors.New("there is no such test")
	}
	fmt.Fprintf(r.out, "== %d jobs on %d cores, at %.0fs\n", len(jobs), len(r.cores), time.Since(began).Seconds())
	recorded.forgetRemoved(programs)
	var failures []string
	var cpu, held float64
	for o := range dispatch(jobs, r.cores, func(j *job, b berth) outcome { return j.run(ctx, b, r.limit) }) {
		if ctx.Err() != nil {
			continue
		}
		fmt.Fprintf(r.out, "%5.0fs %s\n%s", time.Since(began).Seconds(), o.summary(), o.details)
		total.add(o.tally)
		recorded.learn(o)
		cpu, held = cpu+o.cpu.Seconds(), held+o.slots()*o.took.Seconds()
		if o.failed > 0 {
			failures = append(failures, o.summary())
		}
	}
	fmt.Fprintf(r.out, "== the jobs held slots for %.0fs, and used %.0fs of CPU\n", held, cpu)
	fmt.Fprintf(r.out, "== done in %.0fs, with %d tests skipped; %s has the output and the times\n", time.Since(began).Seconds(), total.skipped, results)
	for _, failure := range failures {
		fmt.Fprintln(r.out, failure)
	}
	return errors.Join(ctx.Err(), recorded.write(filepath.Join(results, "times.txt")))
}
