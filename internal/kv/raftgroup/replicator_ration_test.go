package raftgroup

import (
	"slices"
	"testing"
	"time"
)

func TestFollowerThatNeverCatchesUpIsRationedForOnlyAFifthOfTheTime(t *testing.T) {
	const took = 10 * time.Second
	var (
		r       rationing
		rations []int64
	)
	for i := range time.Duration(16) {
		r.beforeSnapshot(took, took*(i+1), 1600)
		rations = append(rations, r.ration)
	}
	if want := []int64{160, 40, 10, 15: 160}; !slices.Equal(rations, want) {
		t.Errorf("the snapshots' rations were %v, and should be %v", rations, want)
	}
}
