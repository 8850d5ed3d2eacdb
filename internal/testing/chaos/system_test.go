//go:build system

package chaos

import (
	"fmt"
	"slices"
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

// TestDrills plays a few that need no privileges, and no core to themselves.
func TestDrills(t *testing.T) {
	t.Parallel()
	quick := []string{"rebuild", "scattered-one-down", "rolling", "corrupt"}
	for _, d := range Drills {
		if slices.Contains(quick, d.Name) {
			t.Run(d.Name, func(t *testing.T) { play(t, 1, 500, d.Script(true)) })
		}
	}
}

func TestStormWithABadDisk(t *testing.T) {
	playStorm(t, 4, 800, 3, 90*time.Second, damageName, damageName, damageName, "kill", "pause", "partition")
}
