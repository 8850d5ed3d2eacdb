// Seam-mutants takes out each guard of the rules in turn, and requires the tests
// that are named for it to fail. Run it at the root of a tree that is not being edited.
//
//	seam-mutants                                        # all of them
//	seam-mutants -only '^R8 '                           # those of one rule
//	seam-mutants -only floor -search internal/testing/sim       # find the tests that catch them
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/testing/mutants"
)

var (
	root  = flag.String("tree", ".", "the root of the source")
	cache = flag.String("cache", "", "a folder for a build cache that no mutant adds to (default: Go's own, which grows by about 50 MB for each)")
	only  = flag.String("only", "", "a regular expression for the mutants' rules and names")
	// -search finds the tests that catch a mutant. It is off by default, as a named test costs little more than
	// compiling: 128 took 3 minutes on 12 cores (journal/decisions/mutants.md). Give it for a new mutant. No search was timed.
	search   = flag.String("search", "", "run all the tests of these packages, separated by commas, and list those that fail")
	parallel = flag.Int("parallel", min(runtime.GOMAXPROCS(0), 12), "how many cores to use")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "seam-mutants:", err)
		os.Exit(1)
	}
}

func run() error {
	pattern, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	table, err := mutants.Load(*root)
	if err != nil {
		return err
	}
	table = slices.DeleteFunc(table, func(m *mutants.Mutant) bool { return !pattern.MatchString(m.String()) })
	if len(table) == 0 {
		return fmt.Errorf("no mutant matches %q", *only)
	}
	tree := mutants.Tree{Root: *root, Cache: *cache}
	checks, remove, err := mutants.Control(tree, table, max(*parallel, 1))
	if remove != nil {
		defer remove()
	}
	if err != nil {
		return err
	}
	if *search != "" {
		each(table, func(m *mutants.Mutant) ([]mutants.Failure, error) {
			return m.Search(tree, strings.Split(*search, ","))
		})
		return nil
	}
	caught, bad := each(table, func(m *mutants.Mutant) ([]mutants.Failure, error) { return m.Check(tree) })
	var control errgroup.Group
	control.SetLimit(max(*parallel, 1))
	for _, check := range checks {
		control.Go(check)
	}
	if err := control.Wait(); err != nil {
		return err
	}
	fmt.Printf("%d mutants: %d caught, %d spare guards\n", len(table), caught, len(table)-caught-len(bad))
	if len(bad) > 0 {
		return fmt.Errorf("these need attention: %s", strings.Join(bad, ", "))
	}
	return nil
}

// each tries the mutants side by side, and reports on each as it ends.
func each(table []*mutants.Mutant, try func(*mutants.Mutant) ([]mutants.Failure, error)) (caught int, bad []string) {
	var (
		mu sync.Mutex
		wg sync.WaitGroup
	)
	slots := make(chan struct{}, max(*parallel, 1))
	for _, m := range table {
		slots <- struct{}{}
		wg.Go(func() {
			failures, err := try(m)
			<-slots
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil:
				bad = append(bad, m.String())
				fmt.Printf("ERROR   %v: %v\n", m, err)
			case len(failures) > 0:
				caught++
				fmt.Printf("caught  %v\n", m)
			case *search != "":
				fmt.Printf("missed  %v\n", m)
			default:
				fmt.Printf("spare   %v: %s\n", m, m.Spare)
			}
			for _, f := range failures {
				fmt.Printf("          %s: %.130s\n", f.Name, f.Message)
			}
		})
	}
	wg.Wait()
	return caught, bad
}
