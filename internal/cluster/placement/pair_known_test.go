//go:build knownbugs

package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestRangeThatIsHeldAtThreeIsSpread(t *testing.T) {
	if knownbug.Shows(t, "held-at-three") {
		return
	}
	c, r := NewCluster(parseStores("a1 b2 b3 c3")), parseRange("1 2 3")
	r.Replicas, r.Settled = MostReplicas, true
	if steps, err := converge(c, &r, rand.New(rand.NewPCG(1, 1))); err != nil || len(steps) == 0 {
		t.Errorf("it takes the steps %v (error %v), and keeps two of its three voters in one zone", steps, err)
	}
}
