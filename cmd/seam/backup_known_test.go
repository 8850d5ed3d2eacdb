//go:build knownbugs

package main

import (
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestPruneSparesARestoreThatCanWriteNothing(t *testing.T) {
	t.Parallel()
	if !knownbug.Shows(t, "prune-beside-a-read-only-restore") {
		restoreBesideAPrune(t, 3)
	}
}
