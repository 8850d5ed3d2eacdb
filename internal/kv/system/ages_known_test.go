//go:build knownbugs

package system

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestKeysKeepTheirAgesThoughANeighborGetsTheSameExpiry(t *testing.T) {
	if knownbug.Shows(t, "neighbors-reset-ages") {
		return
	}
	m := &marking{t: t}
	_ = m.expire("a", "b", time.Minute)
	m.run(2 * time.Minute)
	m.expect("a", time.Minute, time.Minute+15*time.Second)
	_ = m.expire("b", "c", time.Minute)
	m.run(10 * time.Second)
	m.expect("a", time.Minute, time.Minute+15*time.Second)
}
