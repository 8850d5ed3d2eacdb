package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// A program is the compiled tests of one package in one suite. That of a command has only the suite.
type program struct {
	suite *suite
	// folder is relative to the repository's top.
	folder, path string
	// seam is the product, compiled as the tests were.
	seam  string
	tests []string
}

// name is what rules and recorded times call one of its tests.
func (p *program) name(test string) string {
	return strings.TrimSpace(p.suite.name + " " + p.folder + " " + test)
}

// A goPackage is what "go list" says of one.
type goPackage struct {
	Dir, ImportPath           string
	TestGoFiles, XTestGoFiles []string
}

func (p goPackage) testFiles() []string { return slices.Concat(p.TestGoFiles, p.XTestGoFiles) }

// compile returns the programs of all the suites, which it puts in scratch.
func (r *runner) compile(ctx context.Context, scratch string) ([]*program, error) {
	const coresOfOneBuild = 10
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(max(1, len(r.cores)/coresOfOneBuild))
	programs := make([][]*program, len(r.suites))
	for i, s := range r.suites {
		g.Go(func() (err error) {
			began := time.Now()
			if s.before != "" {
				_, err = output(ctx, ".", "sh", "-c", s.before)
			}
			if err == nil && s.command != "" {
				programs[i] = []*program{{suite: &s}}
			} else if err == nil && s.module != "" {
				programs[i], err = r.compileSuite(ctx, &s, filepath.Join(scratch, s.name))
			}
			if err == nil {
				fmt.Fprintf(r.out, "== %s was ready in %.0fs\n", s.name, time.Since(began).Seconds())
			}
			return err
		})
	}
	err := g.Wait()
	return slices.Concat(programs...), err
}

func (r *runner) compileSuite(ctx context.Context, s *suite, into string) (programs []*program, err error) {
	// With the compiler's profile, every package would be compiled twice.
	flags := append([]string{"-pgo=off"}, s.flags...)
	var untagged map[string]goPackage
	if s.tag != "" {
		if untagged, err = listPackages(ctx, s.module, flags); err != nil {
			return nil, err
		}
		flags = append(flags, "-tags="+s.tag)
	}
	packages, err := listPackages(ctx, s.module, flags)
	if err != nil {
		return nil, err
	}
	// Go names a program after its package, so packages of one name go in different batches.
	batches, namesakes := map[string][]string{}, map[string]int{}
	for folder, p := range packages {
		if slices.Equal(p.testFiles(), untagged[folder].testFiles()) || !r.in.MatchString(folder) || !s.hasFolder(folder) {
			continue
		}
		name := path.Base(p.ImportPath) + ".test"
		namesakes[name]++
		batch := filepath.Join(into, strconv.Itoa(namesakes[name]))
		batches[batch] = append(batches[batch], p.ImportPath)
		programs = append(programs, &program{suite: s, folder: folder, path: filepath.Join(batch, name)})
	}
	for batch, paths := range batches {
		if _, err := output(ctx, s.module, "go", slices.Concat([]string{"test", "-c", "-vet=off", "-ldflags=-s", "-o", batch + "/"}, flags, paths)...); err != nil {
			return nil, err
		}
	}
	var seam string
	if _, ok := packages["cmd/seam"]; ok && len(programs) > 0 {
		seam = filepath.Join(into, "seam")
		if _, err := output(ctx, s.module, "go", slices.Concat([]string{"build", "-o", seam}, flags, []string{"./cmd/seam"})...); err != nil {
			return nil, err
		}
	}
	// A program that has the race detector sleeps for a second as it ends.
	var g errgroup.Group
	g.SetLimit(8 * coresOfASlot)
	for _, p := range programs {
		p.seam = seam
		g.Go(func() (err error) {
			p.tests, err = p.list(ctx, untagged[p.folder])
			return err
		})
	}
	return programs, g.Wait()
}

// listPackages returns those of a module, by their folders.
func listPackages(ctx context.Context, module string, flags []string) (map[string]goPackage, error) {
	top, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	out, err := output(ctx, module, "go", slices.Concat([]string{"list", "-json=Dir,ImportPath,TestGoFiles,XTestGoFiles"}, flags, []string{"./..."})...)
	packages := map[string]goPackage{}
	for list := json.NewDecoder(bytes.NewReader(out)); err == nil && list.More(); {
		var p goPackage
		var folder string
		if err = list.Decode(&p); err == nil {
			folder, err = filepath.Rel(top, p.Dir)
			packages[folder] = p
		}
	}
	return packages, err
}

// list returns the program's tests, examples and fuzz tests, but for those that another suite runs.
func (p *program) list(ctx context.Context, other goPackage) ([]string, error) {
	var source []byte
	for _, name := range other.testFiles() {
		text, err := os.ReadFile(filepath.Join(other.Dir, name))
		if err != nil {
			return nil, err
		}
		source = append(source, text...)
	}
	out, err := output(ctx, p.folder, p.path, "-test.list=^(Test|Example|Fuzz)")
	return slices.DeleteFunc(strings.Fields(string(out)), func(test string) bool {
		return bytes.Contains(source, []byte("\nfunc "+test+"(")) || p.suite.tests != nil && !p.suite.tests.MatchString(test)
	}), err
}

// output returns what a command prints. If it fails, so does the error.
func output(ctx context.Context, dir, name string, args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Stderr, cmd.WaitDelay = dir, &complaints, time.Minute
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%.120s: %w\n%s%s", cmd, err, out, &complaints)
	}
	return out, nil
}
