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

// From its 32nd second on, this seed cuts other links every second or so, for 12 s.
func TestStatusTellsOfLinksThatFailInTurn(t *testing.T) {
	playStorm(t, 677514185, 2000, 5, 45*time.Second, "tangle")
}

// It is "seam-chaos replay --salvage": one record of every answer is judged across the loss of two disks, a salvage and a restore.
func TestReplayAcrossASalvage(t *testing.T) {
	script, err := Replay(ReplayPlan{Nodes: 3, Duration: 20 * time.Second, Faults: []string{"kill", "pause", "partition"}, LargestValue: 20000, Salvage: true})
	if err != nil {
		t.Fatal(err)
	}
	play(t, 1, 100, script)
}
