package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
)

// splitUp starts a cluster of so many nodes and ranges.
func splitUp(nodes, ranges int, log Log) *Cluster {
	s := settings.Default()
	s.NodeMemory, s.NodeDeadAfter, s.RangeMergeAfter = 8<<20, 3*time.Second, time.Hour
	c := New(Config{Seed: 1, Nodes: nodes, Workers: 1, Zones: 3, Settings: s, Log: log, CheckEvery: time.Second})
	for i := range ranges - 1 {
		c.require(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: fmt.Appendf(nil, "k%04d", i)}})
	}
	return c
}

// A replica that had only just been promoted used to ignore the request to take
// over, and its range paused until the leader gave up.
func TestYoungClusterSpreadsAsItSplitsAndNoTransferFails(t *testing.T) {
	t.Parallel()
	var story strings.Builder
	c := splitUp(12, 80, Log{To: &story})
	defer c.Close()
	for _, n := range c.Nodes {
		if held := len(n.Store().Replicas()); held > 55 {
			t.Errorf("%s holds %d of 80 ranges", n.Name, held)
		}
	}
	c.RunFor(10 * time.Second)
	moves, failed := strings.Count(story.String(), "ENTER_JOINT"), strings.Count(story.String(), "the leadership transfer timed out")
	if c.Err() != nil || moves < 10 || failed > 0 {
		t.Errorf("%d leadership transfers failed in %d moves: %v", failed, moves, c.Err())
	}
}

func TestRepairIsPaced(t *testing.T) {
	t.Parallel()
	c := splitUp(3, 300, Log{})
	defer c.Close()
	lost := c.Nodes[2]
	lost.Crash(Kill)
	c.RunFor(4 * time.Second)
	c.Pace.Task.Usual *= 20
	c.Add()
	most, left := 0, 1
	for deadline := c.now + time.Minute; left > 0 && c.now < deadline; c.RunFor(20 * time.Millisecond) {
		learners := 0
		left = 0
		for _, info := range c.Nodes[0].Store().Replicas() {
			filled := func(m *seampb.Member) bool { return m.Learner && m.Store != lost.ID() } // the lost store is a reserve meanwhile
			if slices.ContainsFunc(info.Route.Range.Members, filled) {
				learners++
			}
			if info.Route.Range.OnStore(lost.ID()) != nil {
				left++
			}
		}
		most = max(most, learners)
	}
	t.Logf("at most %d learners, and done at %v", most, c.now)
	if c.Err() != nil || left > 0 || most > 60 {
		t.Errorf("%d ranges are not repaired, and %d had a learner at once: %v", left, most, c.Err())
	}
}

// A snapshot of a range that has split again gives no replica of its right half. So a voter that
// missed one split of a range that takes appends would never catch up with its end.
func TestVoterCatchesUpWithARangeThatKeepsSplitting(t *testing.T) {
	t.Parallel()
	s := settings.Default()
	s.NodeMemory, s.RangeMaxBytes, s.RangeMinBytes, s.LogMaxEntries = 8<<20, 8<<10, 2<<10, 8
	c := New(Config{Seed: 1, Nodes: 3, Workers: 1, Zones: 3, Settings: s, CheckEvery: time.Second})
	defer c.Close()
	c.every(15*time.Millisecond, func() {
		key := fmt.Appendf(nil, "k%020d", c.now)
		put := &seampb.Write{Key: key, Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: make([]byte, 1000)}}
		c.Do(&seampb.Request{Write: put}, time.Second, func(*seampb.Response) {})
	})
	late := c.Nodes[2]
	late.Crash(Kill)
	c.RunFor(2 * time.Second)
	late.Start()
	holdsTheEnd := func() bool {
		return late.Store() != nil && slices.ContainsFunc(late.Store().Replicas(), func(info *seampb.ReplicaInfo) bool {
			d := info.Route.Range
			return holdsData(info) && len(d.Start) > 0 && len(d.End) == 0
		})
	}
	c.RunFor(3 * time.Second)
	if !c.RunUntil(time.Second, holdsTheEnd) {
		t.Errorf("it has no replica of the last of %d ranges: %v", len(c.Ranges()), c.Err())
	}
}
