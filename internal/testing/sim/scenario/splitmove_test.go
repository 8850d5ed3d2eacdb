package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

// withLearners returns the ranges that have one, as their leaders know them.
func withLearners(s *Script) (ranges []*seampb.Descriptor) {
	for _, n := range s.Nodes {
		for _, info := range n.Store().Replicas() {
			if d := info.Route.GetRange(); info.Route.GetLeader() == n.ID() && slices.ContainsFunc(d.Members, (*seampb.Member).GetLearner) {
				ranges = append(ranges, d)
			}
		}
	}
	return ranges
}

// movingSlowly has several ranges on their way to D, whose snapshots neither end nor fail. A caller has asked each of those to split.
func movingSlowly(t *testing.T, why ...string) (s *Script, splits []*sim.Call) {
	t.Parallel()
	config := Config()
	config.Still = false
	s = start(t, config)
	for letter := 'b'; letter <= 'z'; letter++ {
		do(t, s, fmt.Sprintf("split %c", letter))
	}
	do(t, s, "fill a - 100", "run 1m", "join", "stall slow D snapshot")
	if do(t, s, why...); !s.RunUntil(time.Minute, func() bool { return len(withLearners(s)) >= 3 }) {
		t.Fatal("too few ranges are moving")
	}
	for _, d := range withLearners(s) {
		key := append([]byte(max(string(d.Start), "a")), '5')
		splits = append(splits, s.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: key}}, time.Hour, nil))
	}
	return s, splits
}

func TestSplitByHandDoesNotWaitForAMoveForBalance(t *testing.T) {
	s, splits := movingSlowly(t)
	s.RunFor(8 * time.Second)
	for _, split := range splits {
		if split.Response == nil || split.Response.Error != nil {
			t.Errorf("the split at %s has %v", split.Request.RangeOp.Key, split.Response)
		}
	}
	if do(t, s, "release slow"); !s.RunUntil(5*time.Minute, func() bool { return s.Nodes[3].Store().Stats().Replicas >= 15 }) {
		t.Errorf("D has got only %d replicas", s.Nodes[3].Store().Stats().Replicas)
	}
	do(t, s, "heal")
}

func TestSplitByHandCutsNoRepairShort(t *testing.T) {
	s, _ := movingSlowly(t, "leave C")
	before := withLearners(s)
	s.RunFor(8 * time.Second)
	for _, d := range before {
		if !slices.ContainsFunc(withLearners(s), func(now *seampb.Descriptor) bool { return now.EqualVT(d) }) {
			t.Errorf("%s has lost its learner", sim.Bounds(d))
		}
	}
	do(t, s, "heal")
}
