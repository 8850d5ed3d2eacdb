// Package localtest gives tests a local cluster of the real binary.
package localtest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
)

// scratch holds the binary while Main runs.
var scratch string

// Main is the TestMain of a package that uses this one.
func Main(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "seam-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	m.Run()
}

// Build is [Binary] for examples, which have no test to fail.
var Build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("SEAM_TEST_PROGRAM"); path != "" { // cmd/seam-test has built it for all the tests of a suite
		return path, nil
	}
	path := filepath.Join(scratch, "seam")
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	out, err := exec.Command("go", "build", "-pgo=off", fmt.Sprint("-race=", race), "-o", path, "github.com/seamkv/seam/cmd/seam").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building seam: %w\n%s", err, out)
	}
	return path, nil
})

// Binary returns the seam program. It is built once, with the race detector if
// the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	if scratch == "" {
		t.Fatal("TestMain must call localtest.Main")
	}
	path, err := Build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start returns a formed cluster that ends with the test. The test fails if a
// node crashes or has a data race, and a failed test shows the nodes' logs.
func Start(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	return run(t, cfg, local.Start)
}

// Launch is like Start, but leaves `seam init` to the test.
func Launch(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	return run(t, cfg, local.Launch)
}

func run(t testing.TB, cfg local.Config, start func(context.Context, local.Config) (*local.Cluster, error)) *local.Cluster {
	t.Helper()
	cfg.Binary, cfg.Dir = cmp.Or(cfg.Binary, Binary(t)), t.TempDir()
	t.Cleanup(func() { reviewLogs(t, cfg.Dir) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
		if err := c.Crashes(); err != nil {
			t.Error(err)
		}
	})
	return c
}

func reviewLogs(t testing.TB, dir string) {
	const shown = 60
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range paths {
		data, _ := os.ReadFile(path)
		lines := strings.Split(string(data), "\n")
		from := slices.IndexFunc(lines, func(line string) bool {
			return line == "WARNING: DATA RACE" || strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:")
		})
		if from >= 0 {
			t.Fail()
		} else {
			from = max(0, len(lines)-shown)
		}
		if t.Failed() {
			t.Logf("%s:\n%s", filepath.Base(path), strings.Join(lines[from:min(len(lines), from+shown)], "\n"))
		}
	}
}
