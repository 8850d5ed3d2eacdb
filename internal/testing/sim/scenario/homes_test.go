package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

// payFees has a coordinator whose home is at "x" add to the key "a", in the first range, until stop is called.
func payFees(t *testing.T, addLocks bool) (s *Script, stop func()) {
	config := Config()
	config.Nodes, config.Zones, config.Policies, config.Settings.FirstReplicas = 6, 3, true, 5
	config.Settings.RangeMergeAfter, config.Settings.RangeMinBytes = 2*time.Second, 0
	s = start(t, config)
	do(t, s, "split w", "run 5s", "settle", "put a 0")
	co, stopped := s.NewCoordinator("X"), false
	co.Home, co.Shares = []byte("x"), addLocks
	var pay func(*seampb.Response)
	pay = func(*seampb.Response) {
		s.After(50*time.Millisecond, func() {
			if !stopped {
				co.Transact(&seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_ADD, Key: []byte("a"), Delta: 1}}}, time.Minute, pay)
			}
		})
	}
	pay(nil)
	s.RunFor(20 * time.Second)
	return s, func() { stopped = true }
}

func homeVoters(s *Script) []uint64 {
	ranges := s.Ranges()
	return ranges[len(ranges)-1].Voters()
}

func TestBusyHomeOutlastsAnyTwoMachines(t *testing.T) {
	t.Parallel()
	s, _ := payFees(t, true)
	voters := homeVoters(s)
	if len(voters) != 5 {
		t.Fatalf("the home has not grown:\n%s", s.Status())
	}
	s.HoldSteps(sim.KeepStep, func(text string) bool { return strings.HasPrefix(text, "X commit") })
	s.RunFor(100 * time.Millisecond)
	for _, n := range s.Nodes {
		if slices.Contains(voters[:2], n.Store().ID()) {
			n.Crash(sim.PowerLoss)
		}
	}
	if got := do(t, s, "run 10s", "put a 1", "get a"); got != "a=1\n" {
		t.Errorf("the fee account gives %s%s", got, s.Status())
	}
}

func TestOnlyAHomeWithAddLocksHasFiveReplicasAndOnlyWhileItIsBusy(t *testing.T) {
	t.Parallel()
	if s, _ := payFees(t, false); len(homeVoters(s)) != 3 {
		t.Errorf("with exclusive locks:\n%s", s.Status())
	}
	s, stop := payFees(t, true)
	for _, n := range s.Nodes {
		if slices.Contains(homeVoters(s), n.Store().ID()) {
			generation := s.Ranges()[1].Generation
			if do(t, s, "transfer x "+n.Name, "run 3s"); s.Ranges()[1].Generation != generation {
				t.Fatalf("a new leader changed it:\n%s", s.Status())
			}
		}
	}
	stop()
	if s.RunFor(10 * time.Second); len(homeVoters(s)) != 5 {
		t.Errorf("in a short lull:\n%s", s.Status())
	}
	if s.RunFor(20 * time.Second); len(homeVoters(s)) != 3 {
		t.Errorf("long afterwards:\n%s", s.Status())
	}
}
