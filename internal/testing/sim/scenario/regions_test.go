package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

// threeRegions has six nodes and 13 ranges under steady writes. C and F are far from the others.
func threeRegions(t *testing.T) (s *Script, far []*sim.Node) {
	t.Parallel()
	config := Config()
	config.Nodes, config.Zones, config.Still, config.Policies = 6, 3, false, true
	config.RoundTrips = [3]time.Duration{2 * time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond}
	config.Settings.NodeDeadAfter, config.Settings.FirstReplicas = 5*time.Second, 5
	s = start(t, config)
	for letter := 'b'; letter <= 'x'; letter += 2 {
		do(t, s, fmt.Sprintf("split %c", letter))
	}
	s.RunFor(time.Minute)
	var write func()
	turn := 0
	write = func() {
		turn += 37
		s.Do(&seampb.Request{Write: &seampb.Write{Key: []byte(config.Keys[turn%len(config.Keys)]), Mutation: &seampb.Mutation{}}}, time.Second, nil)
		s.After(20*time.Millisecond, write)
	}
	write()
	s.RunFor(10 * time.Second)
	return s, []*sim.Node{s.Nodes[2], s.Nodes[5]}
}

func TestDistantRegionLeadsOnlyIfAskedAndWell(t *testing.T) {
	s, far := threeRegions(t)
	expect := func(when string, want int) {
		t.Helper()
		if !s.RunUntil(time.Minute, func() bool { return leaders(far) == want }) {
			t.Fatalf("%s, the distant region leads %d ranges, not %d", when, leaders(far), want)
		}
		for range 50 {
			if s.RunFor(200 * time.Millisecond); leaders(far) != want {
				t.Fatalf("%s, the distant region led %d ranges, and then %d", when, want, leaders(far))
			}
		}
	}
	expect("with no policy", 0)
	do(t, s, "policy - - 0 zone2")
	expect("once it is asked to", 13)
	mends := []func(){s.Slow(far[0], 50*time.Millisecond), s.Slow(far[1], 50*time.Millisecond)}
	expect("once its network is slow", 0)
	mends[0]()
	mends[1]()
	expect("once that is mended", 13)
}

func TestRegionThatIsAwayIsNotCopied(t *testing.T) {
	s, _ := threeRegions(t)
	copies := func() (n uint64) {
		for _, node := range s.Nodes {
			n += node.Store().Stats().SnapshotsApplied + node.Store().Stats().DroppedEarly
		}
		return n
	}
	before := copies()
	do(t, s, "partition away A,D B,C,E,F", "run 40s")
	if n := copies() - before; n > 0 {
		t.Errorf("%d replicas were copied or dropped while the region had been away for 40 s", n)
	}
	do(t, s, "run 40s")
	if n := copies() - before; n < 12 { // the first range had two to spare
		t.Errorf("only %d replicas were copied once it had been away for twelve times node.dead-after", n)
	}
}
