// Package countertest gives tests a place for sync counters.
package countertest

import (
	"os"
	"runtime"
	"testing"
)

// Dir returns an empty folder in memory, which goes when the test ends. Only Linux has sync counters.
func Dir(t testing.TB) string {
	t.Helper()
	if runtime.GOOS != "linux" {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp("/dev/shm", "seam-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}
