package chaos

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/checker"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// clusters bounds how many "go test" plays at once, since a storm must serve enough to be judged
// (journal/bugs/bug-tests-on-a-crowded-machine.md). cmd/seam-test gives each storm cores of its own.
var clusters = make(chan struct{}, min(3, max(1, runtime.GOMAXPROCS(0)/2)))

func takeTurn(t *testing.T) {
	t.Parallel()
	clusters <- struct{}{}
	t.Cleanup(func() { <-clusters })
}

// play runs a script, and keeps its folder if it fails.
func play(t *testing.T, seed uint64, rate int, script Script) {
	takeTurn(t)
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

func TestProgressWhileFaultsLast(t *testing.T) {
	playStorm(t, 3, 500, 4, 0, "lasting-cut", "lasting-delay", "lasting-firewall", "kill", "pause")
}

func TestStormOfSlowNodes(t *testing.T) {
	playStorm(t, 4, 500, 3, 0, "late", "stutter", "kill")
}

func TestStormOfMistakes(t *testing.T) {
	playStorm(t, 3, 500, 3, 0, "clone", "swap-folders", "foreign-folder", "reuse-address", "new-cluster-at-old-address", "init-again")
}

// TestLostWritesAreCaught does what no promise covers: it puts every node back
// to an old copy, and reboots them all.
func TestLostWritesAreCaught(t *testing.T) {
	takeTurn(t)
	script := Script{nodes: 3, play: func(r *run) error {
		nodes := r.cluster.Nodes()
		backups := make([]string, len(nodes))
		r.kill(nodes...)
		err := inParallel(len(nodes), 1, func(i int) (err error) {
			backups[i], err = nodes[i].Copy()
			return err
		})
		err = errors.Join(err, r.start(nodes...), r.writeAll(10))
		r.kill(nodes...)
		return errors.Join(err, r.reboot(nodes...), inParallel(len(nodes), 1, func(i int) error { return nodes[i].Restore(backups[i]) }))
	}}
	verdict, err := Run(t.Context(), Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Log: t.Output()}, script)
	if err != nil {
		t.Fatal(err)
	}
	lost := map[string]bool{}
	for _, v := range verdict.Violations {
		if v.Check == checker.Durable {
			lost[v.Key] = true
		}
	}
	if len(lost) != 10 {
		t.Errorf("%d of 10 lost writes were reported", len(lost))
	}
}

func TestWatchingAClusterThatOthersBreak(t *testing.T) {
	takeTurn(t)
	secrets := t.TempDir()
	if err := certs.Generate(secrets, nil); err != nil {
		t.Fatal(err)
	}
	c := localtest.Start(t, local.Config{Nodes: 3, Certs: secrets, Settings: StormSettings})
	var metrics []string
	for _, n := range c.Nodes() {
		metrics = append(metrics, n.HTTP)
	}
	// The run is too short to be held to a storm's demands.
	script := Watch(c.Endpoints(), metrics, 3*time.Second)
	script.demands = checker.Demands{Successes: map[string]int{"go put": 1, "etcd put": 1}, Counters: map[string]int64{splits: 1}}
	time.AfterFunc(time.Second, c.Node(0).Pause)
	time.AfterFunc(2*time.Second, c.Node(0).Resume)
	cfg := Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Certs: secrets, Rate: 500, Log: t.Output()}
	if verdict, err := Run(t.Context(), cfg, script); err != nil || !verdict.OK() {
		t.Fatalf("failed (error: %v)", err)
	}
}

func TestScenarios(t *testing.T) { playSuite(t, Quick) }

func playSuite(t *testing.T, suite Suite) {
	t.Parallel()
	for _, s := range Scenarios {
		if s.Suite != suite {
			continue
		}
		t.Run(s.Name, func(t *testing.T) {
			if suite == Quick && !canPartition() {
				t.Skip("the proxies cannot tell nodes apart on this system")
			}
			play(t, 1, 500, s.Script(suite != Quick))
		})
	}
}
