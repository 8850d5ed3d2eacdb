package controller

import (
	"testing"
	"time"
)

func TestLearnersArePacedAndRepairGoesFirst(t *testing.T) {
	var p learnerPace
	now, rangeID := time.Second, uint64(0)
	flood := func(stores uint64, repair bool) (admitted int) {
		for range 1000 {
			if rangeID++; p.admit(now, rangeID, 1+rangeID%stores, repair) {
				admitted++
			}
		}
		return admitted
	}
	if moves, repairs := flood(1, false), flood(1, true); moves != 16 || moves+repairs != maxLearnersOnOne {
		t.Errorf("one store was given %d moves and then %d repairs", moves, repairs)
	}
	if moves := flood(10, false); moves != 0 {
		t.Errorf("%d moves went ahead of waiting repairs", moves)
	}
	if flood(10, true); p.note(now, 1, 0) != maxLearners-1 || flood(10, true) != 1 {
		t.Error("a promotion did not make room for exactly one more")
	}
	now += learnerLease
	if moves := flood(10, false); moves != 32 {
		t.Errorf("%d moves after all the leaders were deposed", moves)
	}
}
