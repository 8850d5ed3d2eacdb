//go:build knownbugs

package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A turn is counted in calls, however large they are.
func TestLargeWritesOfALimitedCallerAreNotAheadOfAnothersPut(t *testing.T) {
	if knownbug.Shows(t, "flood-of-large-writes") { // every time
		return
	}
	guest, honest := twoLimitedCallers(t)
	for range 12 {
		large := put("g", "large")
		large.Write.Mutation.Value = make([]byte, 1<<20)
		guest.s.Submit([]*seampb.Request{large}, guest)
	}
	guest.c.run(time.Microsecond)
	if honest.awaitPut(t); guest.served > 4 {
		t.Errorf("the put waited for %d MiB of the other's", guest.served)
	}
}
