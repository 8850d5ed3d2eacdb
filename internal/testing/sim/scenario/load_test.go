package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client/scan"
	"github.com/seamkv/seam/internal/testing/sim"
)

// repeat does something 25 times a second until it is stopped, and counts the failures as the test's.
func repeat(t *testing.T, s *Script, send func(turn int, then func(*seampb.Response))) (stop func()) {
	stopped, turn := false, 0
	var next func()
	next = func() {
		if turn++; !stopped {
			send(turn, func(r *seampb.Response) {
				if r.GetError() != nil {
					t.Error(r.Error)
				}
			})
			s.After(40*time.Millisecond, next)
		}
	}
	next()
	return func() { stopped = true; s.RunFor(time.Second) }
}

func TestRangesMergeThoughScansPassThroughThem(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Still, config.Settings.RangeColdLoad, config.Settings.RangeMergeAfter = false, 10, 2*time.Second
	s := start(t, config)
	stop := repeat(t, s, func(_ int, then func(*seampb.Response)) {
		s.Scan(&scan.Scan{Span: keys.Span{Start: []byte("a1"), End: []byte("z")}, Shape: seampb.Read_SCAN, Mode: seampb.Read_CURRENT}, time.Minute, then)
	})
	s.RunFor(2 * time.Second)
	for letter := 'b'; letter <= 'k'; letter++ {
		do(t, s, fmt.Sprintf("put %c 1", letter), fmt.Sprintf("split %c", letter))
	}
	defer stop()
	if !s.RunUntil(time.Minute, func() bool { return len(s.Ranges()) <= 4 }) {
		t.Errorf("the ranges have not merged:\n%s", s.Status())
	}
}

func TestRangeWithFewLargeRequestsSplitsByLoad(t *testing.T) {
	t.Parallel()
	for size, splits := range map[int]bool{100: false, 32 << 10: true} {
		config := Config()
		config.Still, config.Settings.RangeSplitLoad, config.Settings.RangeColdLoad = false, 100, 10
		config.Settings.NodeMemory, config.Settings.LogMaxBytes = 64<<20, 64<<20
		s := start(t, config)
		do(t, s, fmt.Sprint("fill a c ", size))
		before := len(s.Ranges())
		stop := repeat(t, s, func(turn int, then func(*seampb.Response)) {
			s.Do(&seampb.Request{Read: &seampb.Read{Key: []byte(config.Keys[turn*7%20])}}, time.Minute, then)
		})
		if split := s.RunUntil(20*time.Second, func() bool { return len(s.Ranges()) > before }); split != splits {
			t.Errorf("under reads of %d bytes, it split: %t\n%s", size, split, s.Status())
		}
		stop()
	}
}

func TestNodeThatKeepsStallingGetsNoLeadersUntilItStops(t *testing.T) {
	s := busyCluster(t, 3)
	sick := []*sim.Node{s.Nodes[0]}
	led := leaders(sick)
	for stall := 1; stall <= 5; stall++ {
		if stall > 3 {
			expectAvoided(t, s, time.Second, sick...)
		}
		paused := sick[0].Pause()
		s.RunFor(2 * time.Second)
		paused.Release()
		s.RunFor(9 * time.Second)
	}
	if !s.RunUntil(2*time.Minute, func() bool { return leaders(sick) >= led-2 }) {
		t.Errorf("it led %d ranges, and has got %d back", led, leaders(sick))
	}
}

func TestAvoidedStoresElectAtOnceIfNoOtherCan(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Still = false
	s := start(t, config)
	for _, node := range "ABABAB" {
		if !s.Nodes[node-'A'].Store().Slow() {
			do(t, s, fmt.Sprintf("transfer a %c", node), "run 1s", fmt.Sprintf("pause P %c", node), "run 2s", "release P", "run 3s")
		}
	}
	if !s.Nodes[0].Store().Slow() || !s.Nodes[1].Store().Slow() || ledBy(s.Nodes[2]) != 1 {
		t.Fatalf("A and B are not both avoided, or C does not lead:\n%s", do(t, s, "status"))
	}
	do(t, s, "pause P C")
	s.RunUntil(5*time.Second, func() bool { return len(s.Nodes[0].Store().Missed())+len(s.Nodes[1].Store().Missed()) == 2 })
	do(t, s, "run 100ms")
	if ledBy(s.Nodes[:2]...) != 1 {
		t.Error("each has left the campaign to the other")
	}
}
