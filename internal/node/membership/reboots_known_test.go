//go:build knownbugs

package membership

import (
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestStoreIsHeardHoweverOftenItHasRebooted(t *testing.T) {
	if knownbug.Shows(t, "many-reboots") {
		return
	}
	hosts := newHosts(t, 2)
	peer, old := hosts[0], hosts[1]
	peer.start()
	old.start()
	for _, reboots := range []uint64{25_000, 40_000} {
		line := new(Tenure)
		for i := range reboots {
			line.Ended = append(line.Ended, &Ended{Incarnation: rand.Uint64() | 1<<63, Syncs: 1e9 + i})
		}
		old.mu.Lock()
		old.protocol.tenure = line
		old.mu.Unlock()
		if _, err := peer.reach(t.Context(), old.store, old.addr); err != nil {
			t.Errorf("after %d reboots: %v", reboots, err)
		}
	}
}
