//go:build system

package chaos

import (
	"fmt"
	"testing"
	"time"
)

func TestLongStorms(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			playStorm(t, uint64(nodes), 1500, nodes, 3*time.Minute, FaultNames()...)
		})
	}
}

func TestLongScenarios(t *testing.T) { playSuite(t, System) }

func TestStormWithABadDisk(t *testing.T) {
	playStorm(t, 4, 800, 3, 90*time.Second, damageName, damageName, damageName, "kill", "pause", "partition")
}
