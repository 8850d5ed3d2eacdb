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
