package store

import (
	"testing"
	"time"
)

type stoppedClock struct{ Runtime }

func (stoppedClock) Mono() time.Duration { return time.Second }

// The simulator has one thread, so it cannot tell whether a step is exclusive (R14).
func TestNoRoundBeginsDuringAnExclusiveStep(t *testing.T) {
	s := &Store{runtime: stoppedClock{}}
	_ = s.runExclusively([]func() error{func() error {
		if s.world.TryRLock() {
			s.world.RUnlock()
			t.Error("a worker could begin a round")
		}
		return nil
	}})
}

// A replica that missed many splits gets an answer for each, and an attempt to remove it looks at them all.
func TestRequestsToCollectAReplicaShareOneExclusiveStep(t *testing.T) {
	s := bootstrapStepped(t).stores[0]
	w, r := s.workerOf(1), s.index.get(1)
	for range 2 {
		for range 100 {
			w.Collect(r)
		}
		steps := w.exclusive
		if w.exclusive = nil; len(steps) != 1 {
			t.Fatalf("%d steps, want 1", len(steps))
		}
		if err := s.runExclusively(steps); err != nil {
			t.Fatal(err)
		}
	}
}
