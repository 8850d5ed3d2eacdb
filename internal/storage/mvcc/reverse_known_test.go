//go:build knownbugs

package mvcc

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestReverseScanForOneKeyHoldsFewValues(t *testing.T) {
	if knownbug.Shows(t, "reverse-scan-memory") {
		return
	}
	const values, size = 64, 512 << 10
	e := openEngine(t, vfs.NewMem())
	putNoise(t, e, values, 1, 1, size)
	check(t, flush(e))
	v := must(e.PinForScan(keys.Span{}, Tombstones{}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	found, _ := lastKeys(t, v, 1, 1)
	runtime.ReadMemStats(&after)
	if taken := (after.TotalAlloc - before.TotalAlloc) / size; len(found) != 1 || taken > values/4 {
		t.Errorf("it took the memory of %d values to find %q", taken, found)
	}
}
