package chaos

import (
	"os"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// play runs a script, and keeps its folder if it fails.
func play(t *testing.T, seed uint64, rate int, script Script) {
	t.Parallel()
	dir, err := os.MkdirTemp("", "seam-chaos-")
	if err != nil {
		t.Fatal(err)
	}
	verdict, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Dir: dir, Seed: seed, Rate: rate, Log: t.Output()}, script)
	if err != nil || !verdict.OK() {
		t.Fatalf("failed (error: %v); the report, history and logs are in %s", err, dir)
	}
	os.RemoveAll(dir)
}

func playStorm(t *testing.T, seed uint64, rate, nodes int, duration time.Duration, faults ...string) {
	if !canPartition() {
		t.Skip("the proxies cannot tell nodes apart on this system")
	}
	script, err := Storm(nodes, duration, faults)
	if err != nil {
		t.Fatal(err)
	}
	play(t, seed, rate, script)
}

func TestStormOfThreeNodes(t *testing.T) {
	playStorm(t, 1, 800, 3, 0, "kill", "kill-majority", "pause", "partition", "restore", "overload")
}

func TestStormOfFiveNodes(t *testing.T) {
	playStorm(t, 2, 800, 5, 0, "flap", "reboot-all", "mute", "deafen", "loss", "wipe")
}

func TestScenarios(t *testing.T) {
	t.Parallel()
	for _, s := range Scenarios {
		t.Run(s.Name, func(t *testing.T) {
			if !canPartition() {
				t.Skip("the proxies cannot tell nodes apart on this system")
			}
			play(t, 1, 500, s.Script(false))
		})
	}
}
