// Seam-sim runs the simulator on many seeds, or prints the story of one.
//
//	seam-sim -seeds 1000                  # seeds 1 to 1000
//	seam-sim -first 1000000000            # seeds in which one disk damages its files
//	seam-sim -seed 17                     # faults and the stores' logs
//	seam-sim -seed 17 -range 4 -since 9s  # and the messages of one range
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/testing/sim"
)

var (
	first    = flag.Uint64("first", 1, "the first seed")
	seeds    = flag.Int("seeds", 200, "how many seeds to run")
	parallel = flag.Int("parallel", runtime.GOMAXPROCS(0), "how many to run at once")
	failures = flag.Int("failures", 10, "stop after this many have failed")
	twice    = flag.Bool("twice", false, "run each seed again, and require the same trace")
	traces   = flag.Bool("traces", false, "print the hash of each seed's trace, to compare two builds")

	seed     = flag.Uint64("seed", 0, "run only this seed, and print its log")
	rangeIDs = flag.String("range", "", "with -seed: print the messages of these ranges, such as 4,7")
	messages = flag.String("messages", "", "with -seed: print the messages and answers that match this regular expression")
	since    = flag.Duration("since", 0, "with -seed: print from this virtual time")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(200) // a run makes much garbage, and holds up to 500 MB
	run := batch
	if *seed != 0 {
		run = replay
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "seam-sim:", err)
		os.Exit(1)
	}
}

func replay() (err error) {
	out := bufio.NewWriter(os.Stdout)
	defer out.Flush()
	log := sim.Log{To: out, Since: *since}
	var patterns []string
	if *rangeIDs != "" {
		patterns = append(patterns, `\br(`+strings.ReplaceAll(*rangeIDs, ",", "|")+`)\b|snapshot`)
	}
	if *messages != "" {
		patterns = append(patterns, *messages)
	}
	if len(patterns) > 0 {
		if log.Messages, err = regexp.Compile(strings.Join(patterns, "|")); err != nil {
			return err
		}
	}
	result := sim.Run(*seed, log)
	fmt.Fprintf(out, "%vtrace %016x\n", result.Counts, result.Hash)
	if result.Err != nil {
		return errors.New("the seed failed")
	}
	return nil
}

func batch() error {
	var total sim.Counts
	began, done, failed := time.Now(), 0, 0
	sim.RunAll(sim.Seeds(*first, *seeds), *parallel, *twice, func(r sim.Result) bool {
		total.Add(r.Counts)
		if *traces {
			fmt.Printf("trace %d %016x\n", r.Seed, r.Hash)
		}
		if done++; done%10_000 == 0 {
			fmt.Printf("%d seeds in %v\n", done, time.Since(began).Round(time.Second))
		}
		if r.Err != nil {
			failed++
			summary, _, _ := strings.Cut(r.Err.Error(), "\n")
			fmt.Printf("seed %d failed %s\n", r.Seed, summary)
		}
		return failed < *failures
	})
	fmt.Printf("%d seeds in %v\n%v", done, time.Since(began).Round(time.Second), total)
	if failed > 0 {
		return fmt.Errorf("%d seeds failed; see why with -seed", failed)
	}
	return total.Thorough()
}
