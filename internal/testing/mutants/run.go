package mutants

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Failure is a test that failed, and the start of what it said.
type Failure struct {
	Test
	Message string
}

// A Tree is the source that mutants are made from.
type Tree struct {
	Root string
	// Cache, if set, is a build cache in the temporary folder's file system. Each mutant then
	// builds in a linked copy that goes with it, since their packages come to about 50 MB each.
	Cache string
}

// Check returns the failures of the mutant's tests, and an error if any passes.
func (m *Mutant) Check(tree Tree) (failures []Failure, err error) {
	b, err := m.build(tree)
	if err != nil {
		return nil, err
	}
	defer b.remove()
	if len(m.Tests) == 0 {
		if _, err = b.compile(filepath.Dir(m.edits[0].path)); err == nil && m.Spare == "" {
			err = errors.New("it names no test")
		}
	}
	for _, t := range m.Tests {
		failed, runErr := b.run(t)
		if runErr == nil && len(failed) == 0 {
			runErr = fmt.Errorf("it survived %s", t.Name)
		} else if runErr == nil {
			failures = append(failures, Failure{t, failed[0].Message})
		}
		err = errors.Join(err, runErr)
	}
	return failures, err
}

// Search returns all the tests of some packages that the mutant fails.
func (m *Mutant) Search(tree Tree, packages []string) (failures []Failure, err error) {
	b, err := m.build(tree)
	if err != nil {
		return nil, err
	}
	defer b.remove()
	for _, folder := range packages {
		failed, err := b.run(Test{Package: folder})
		if err != nil {
			return nil, err
		}
		failures = append(failures, failed...)
	}
	return failures, nil
}

// Control compiles the table's tests for the tree as it is, which fills its cache. It returns a check for each,
// which requires it to pass. Otherwise its failures would show nothing.
func Control(tree Tree, table []*Mutant, parallel int) (checks []func() error, remove func(), err error) {
	b, err := new(Mutant).build(Tree{Root: tree.Root})
	if err != nil {
		return nil, nil, err
	}
	b.cache = tree.Cache
	var compiling errgroup.Group
	compiling.SetLimit(parallel)
	seen := make(map[Test]bool)
	for _, m := range table {
		for _, t := range m.Tests {
			if all := (Test{Package: t.Package}); !seen[all] {
				first := len(seen) == 0 // which builds what most of the others share
				seen[all] = true
				compiling.Go(func() error { _, err := b.compile(t.Package); return err })
				if first {
					_ = compiling.Wait()
				}
			}
			if !seen[t] {
				seen[t], checks = true, append(checks, func() error { return b.pass(t) })
			}
		}
	}
	return checks, b.remove, compiling.Wait()
}

func (b build) pass(t Test) error {
	failed, err := b.run(t)
	if len(failed) > 0 {
		return fmt.Errorf("%s fails with every guard in: %s", t.Name, failed[0].Message)
	}
	return err
}

// A build is a folder with a mutant's files, and the test programs made from them.
type build struct{ tree, dir, cache string }

func (b build) overlay() string { return filepath.Join(b.dir, "overlay.json") }
func (b build) remove()         { _ = os.RemoveAll(b.dir) }

func (m *Mutant) build(tree Tree) (build, error) {
	files, err := m.apply(tree.Root)
	if err != nil {
		return build{}, err
	}
	root, err := filepath.Abs(tree.Root) // the overlay is also used from other folders
	if err != nil {
		return build{}, err
	}
	dir, err := os.MkdirTemp("", "seam-mutant")
	if err != nil {
		return build{}, err
	}
	b, replace := build{tree: root, dir: dir}, make(map[string]string)
	for path, text := range files {
		replace[filepath.Join(root, path)] = b.file(path)
		err = errors.Join(err, os.WriteFile(b.file(path), []byte(text), 0o600))
	}
	if tree.Cache != "" {
		b.cache = filepath.Join(dir, "cache")
		err = errors.Join(err, exec.Command("cp", "-al", tree.Cache, b.cache).Run())
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	if err = errors.Join(err, os.WriteFile(b.overlay(), overlay, 0o600)); err != nil {
		b.remove()
	}
	return b, err
}

func (b build) file(path string) string {
	return filepath.Join(b.dir, strings.ReplaceAll(path, "/", "-"))
}

func (b build) compile(folder string) (program string, err error) {
	program = b.file(folder + ".test")
	if _, err := os.Stat(program); err == nil {
		return program, nil
	}
	out, err := b.command(b.tree, "go", "test", "-c", "-vet=off", "-ldflags=-s", "-o", program, "./"+folder)
	if err != nil {
		return "", fmt.Errorf("it does not compile: %w\n%s", err, out)
	}
	return program, nil
}

var (
	failedTest = regexp.MustCompile(`--- FAIL: (\S+) .*\n`)
	// gists pick the most telling line of a failure: a crash, a check of the
	// simulator, or whatever the test said first.
	crash = regexp.MustCompile(`(?m)^((?:panic|fatal error): .*)`)
	gists = []*regexp.Regexp{
		crash,
		regexp.MustCompile(`at [\d.hm]+s: (.*)`),
		regexp.MustCompile(`\.go:\d+:\s*(.*)`),
	}
)

func gist(output string) string {
	if strings.Contains(output, "expected:\n") {
		return "the transcript differs"
	}
	for _, pattern := range gists {
		if match := pattern.FindStringSubmatch(output); match != nil {
			return match[1]
		}
	}
	return ""
}

// run runs a test, or with no name all of a package's. A test that hangs or is
// missing is an error, not a catch.
func (b build) run(t Test) (failures []Failure, err error) {
	program, err := b.compile(t.Package)
	if err != nil {
		return nil, err
	}
	args := []string{"-test.timeout=10m"}
	if t.Name != "" {
		args = append(args, "-test.failfast", "-test.run=^"+strings.ReplaceAll(t.Name, "/", "$/^")+"$")
	}
	out, err := b.command(filepath.Join(b.tree, t.Package), program, args...)
	if strings.Contains(out, "no tests to run") || strings.Contains(out, "test timed out") {
		return nil, fmt.Errorf("%s %s: %.200s", t.Package, t.Name, out)
	}
	reports := failedTest.Split(out, -1)[1:]
	for i, match := range failedTest.FindAllStringSubmatch(out, -1) {
		if message := gist(reports[i]); message != "" { // otherwise only its subtests failed
			failures = append(failures, Failure{Test{t.Package, match[1]}, message})
		}
	}
	switch {
	case err == nil || len(failures) > 0:
		return failures, nil
	case crash.MatchString(out):
		return []Failure{{t, gist(out)}}, nil
	}
	return nil, fmt.Errorf("%s %s: %w: %.200s", t.Package, t.Name, err, out)
}

// command runs a program on one core, since mutants run side by side. The flags also reach a test that
// builds seam for itself. With -trimpath, copies of the tree share the build cache.
func (b build) command(dir, name string, args ...string) (string, error) {
	cmd := exec.Command(name, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", "GOFLAGS="+os.Getenv("GOFLAGS")+" -trimpath -overlay="+b.overlay())
	if b.cache != "" {
		cmd.Env = append(cmd.Env, "GOCACHE="+b.cache)
	}
	out, err := cmd.CombinedOutput()
	return string(out), err
}
