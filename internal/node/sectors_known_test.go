//go:build knownbugs && system

package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestTwoStoresWithoutEnginesLeaveRangesTheirMajority(t *testing.T) {
	if knownbug.Shows(t, "two-stores-cannot-open") {
		return
	}
	checkTwoDamagedStarts(t, func(dir string, _ []byte) { must(t, os.RemoveAll(filepath.Join(dir, "store", "state"))) })
}

// The third node has missed the writes. The other two lose their engines, and the same entry of their logs.
func TestSalvageKeepsAWriteThatEveryStoreHasLost(t *testing.T) {
	if knownbug.Shows(t, "salvage-of-damaged-stores") {
		return
	}
	w := newWreck(t)
	w.Stop(2)
	w.write(0, 20, 1, 1<<10)
	for i := range 2 {
		w.Stop(i)
		must(t, os.RemoveAll(filepath.Join(w.Dir(i), "store", "state")))
		loseLogParity(t, w.Dir(i))
		flipLogged(t, w.Dir(i), 19)
	}
	for i := range 3 {
		w.Restart(i)
	}
	if _, lost := w.salvage(0, 1, 2); len(lost) > 0 {
		t.Errorf("it lost %v", lost)
	}
}
