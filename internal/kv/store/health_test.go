package store

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/replica"
)

func TestLongFetchIsHungOnlyOnceItsReadsStop(t *testing.T) {
	c := newStepped(t)
	s, disk := c.stores[0], vfs.NewMem()
	table, err := s.reads.Wrap(disk).OpenReadWrite("table", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	s.callFetches.submit(fetch{then: func() {}, read: func() error {
		for range 20 {
			_, _ = table.ReadAt(nil, 0)
			if c.runUntil(500*time.Millisecond, s.Hung) {
				t.Error("a store whose reads take half a second each is taken for hung")
				return nil
			}
		}
		if !c.runUntil(engineStall+time.Second, s.Hung) {
			t.Error("a fetch that gets nowhere goes unnoticed")
		}
		return nil
	}})
	c.runTasks()
}

// A store returns to large entries in many ranges, and is so short of CPU that each range's turn takes two seconds.
func TestStoreThatCatchesUpSlowlyIsNotHung(t *testing.T) {
	t.Parallel()
	const ranges, turn = 24, 2 * time.Second
	c := newStepped(t, func(s *settings.Settings) { s.NodeMemory, s.LogMaxBytes = 64<<20, 64<<20 })
	for i := range ranges {
		if !c.runUntil(time.Minute, func() bool { return c.ask(split(fmt.Sprint("k", i))) }) {
			t.Fatal("a split failed")
		}
	}
	c.run(time.Second)
	slow := c.stores[2]
	slow.paused = true
	c.run(5 * time.Second)
	for i := range ranges {
		for _, s := range c.stores[:2] {
			s.Submit([]*seampb.Request{c.plainPut(fmt.Sprint("k", i), "v")}, responder(func(*seampb.Response) {}))
		}
	}
	c.run(time.Second)

	applied, turns, hung := map[*replica.Replica]uint64{}, map[time.Duration]int{}, false
	for _, r := range slow.index.all() {
		applied[r] = r.Raft().Applied().Index
	}
	slow.paused, slow.onClock = false, func() {
		for r, index := range applied {
			if applied[r] = r.Raft().Applied().Index; applied[r] > index {
				turns[slow.workerOf(r.RangeID()).now]++
				c.now += turn
				slow.control.now = c.now
				slow.control.health()
				hung = hung || slow.Hung()
			}
		}
	}
	c.run(ranges*turn + 5*time.Second)
	slow.onClock = nil
	if most := slices.Max(slices.Collect(maps.Values(turns))); hung || most > 2 {
		t.Errorf("a round had %d such turns, and taken for hung is %v", most, hung)
	}
}

func TestWorkerIsHungOnlyOnceItsStepsStop(t *testing.T) {
	c := newStepped(t)
	s := c.stores[0]
	w := s.workers[0]
	step := func(takes time.Duration, hung bool) {
		w.exclusively(func() error {
			c.now += takes
			s.control.now = c.now
			if s.control.health(); s.Hung() != hung {
				t.Errorf("in a step of %v, hung is %v", takes, s.Hung())
			}
			return nil
		})
	}
	for range 20 {
		step(time.Second, false)
	}
	step(2*engineStall, true)
	w.run()
}
