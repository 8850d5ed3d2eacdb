package farewell

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/cluster/placement"
)

type counter struct{ incarnation, syncs uint64 }

func (c *counter) Store(incarnation, syncs uint64) { *c = counter{incarnation, syncs} }

func threeKeepers() *Farewell {
	return &Farewell{Store: 9, Incarnation: 7, Syncs: 5, Tokens: []*Token{{Keeper: 1}, {Keeper: 2}, {Keeper: 3}}}
}

func TestAStopLeavesOneProof(t *testing.T) {
	disk, c, f := vfs.NewMem(), &counter{7, 5}, threeKeepers()
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if *c != (counter{0, 5}) {
			t.Fatalf("the disk is touched while the counter is %v", *c)
		}
		return nil
	}))
	if err := Leave(watched, "", f, c); err != nil || !Load(disk, "").EqualVT(f) {
		t.Fatalf("it left %v (error: %v)", Load(disk, ""), err)
	}
	file, _ := disk.OpenReadWrite(File, vfs.WriteCategoryUnspecified)
	if _, err := file.WriteAt([]byte{8}, 5); err != nil || Load(disk, "") != nil {
		t.Errorf("a damaged farewell is taken (error: %v)", err)
	}
}

func TestClaimCountsEachKeeperOnce(t *testing.T) {
	f := threeKeepers()
	c := NewClaim(f, 41)
	for _, step := range []struct {
		asked           int
		answer          *TakeResponse
		settled, proved bool
	}{
		{0, &TakeResponse{Keeper: 1, GrantedTo: 41}, false, false},
		{0, &TakeResponse{Keeper: 1, GrantedTo: 41}, false, false},
		{1, &TakeResponse{Keeper: 2, GrantedTo: 43}, false, false}, // to another start
		{2, &TakeResponse{Keeper: 4, GrantedTo: 41}, true, false},  // by a store that is no keeper
		{1, &TakeResponse{Keeper: 3, GrantedTo: 41}, true, true},   // by one that has moved
	} {
		if c.Hear(f.Tokens[step.asked], step.answer); c.Settled() != step.settled || (c.Proof() != nil) != step.proved {
			t.Fatalf("after %v, settled is %v and the proof is %v", step.answer, c.Settled(), c.Proof())
		}
	}
}

func TestKeepersAreInDifferentZonesAndOnOtherMachines(t *testing.T) {
	var stores []placement.Store
	for id := range uint64(18) { // two on each machine, and six in each zone
		stores = append(stores, placement.Store{ID: id + 1, Zone: fmt.Sprint(id / 6), Machine: fmt.Sprint(id / 2)})
	}
	c := placement.NewCluster(stores)
	for _, self := range stores {
		var zones []string
		for _, id := range Candidates(c, self.ID)[:Keepers] {
			if zones = append(zones, stores[id-1].Zone); stores[id-1].Machine == self.Machine {
				t.Errorf("store %d has a keeper on its own machine", self.ID)
			}
		}
		if slices.Sort(zones); !slices.Equal(zones, []string{"0", "1", "2"}) {
			t.Errorf("store %d has keepers in zones %v", self.ID, zones)
		}
	}
}
