package farewell

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/cluster/placement"
)

type counter struct{ incarnation, syncs, stop uint64 }

func (c *counter) Store(incarnation, syncs uint64) { *c = counter{incarnation, syncs, 0} }

func (c *counter) Stop() uint64 { return c.stop }

func (c *counter) SetStop(name uint64) { c.stop = name }

func (c *counter) Load() (incarnation, syncs uint64) { return c.incarnation, c.syncs }

func threeKeepers() *Farewell {
	return &Farewell{Store: 9, Incarnation: 7, Syncs: 5, Tokens: []*Token{{Keeper: 1}, {Keeper: 2}, {Keeper: 3}}}
}

func TestAStopLeavesOneProof(t *testing.T) {
	disk, c, f := vfs.NewMem(), &counter{7, 5, 0}, threeKeepers()
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
		if *c != (counter{0, 5, f.Incarnation}) {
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

func TestHalfOfTheTokensSufficeOnlyBesideTheCounterOfTheirStop(t *testing.T) {
	f := threeKeepers()
	f.Tokens = append(f.Tokens, &Token{Keeper: 4})
	c, name := NewClaim(f, 41), f.Incarnation
	for _, token := range f.Tokens[:2] {
		if c.Beside(&counter{0, 5, name}); c.Proof() != nil {
			t.Fatal("fewer than half suffice")
		}
		c.Hear(token, &TakeResponse{Keeper: token.Keeper, GrantedTo: 41})
	}
	for beside, want := range map[Counter]bool{
		&counter{0, 5, name}: true, &counter{0, 6, name}: false, &counter{7, 5, name}: false, &counter{}: false, nil: false,
		&counter{0, 5, 0}: false, // a start was killed as it changed the incarnation
		&counter{0, 5, 8}: false, // an older image stopped at the same count
	} {
		if c.Beside(beside); (c.Proof() != nil) != want || c.ProofAnywhere() != nil {
			t.Errorf("beside %v the proof is %v", beside, c.Proof())
		}
	}
}

// Every order of a full stop is played, with each zone or machine lost in turn, and no reboot.
func TestAFullStopOutlastsAZoneOrAMachine(t *testing.T) {
	for name, layout := range map[string]func(id uint64) placement.Store{
		"zones": func(id uint64) placement.Store {
			return placement.Store{ID: id, Zone: fmt.Sprint(id % 3), Machine: fmt.Sprint(id)}
		},
		"machines": func(id uint64) placement.Store { return placement.Store{ID: id, Machine: fmt.Sprint(id % 3)} },
	} {
		for _, size := range []uint64{6, 7, 9, 12} {
			for seed := range uint64(600) {
				var stores []placement.Store
				var fellows []uint64
				for id := range size {
					if stores = append(stores, layout(id+1)); seed >= 300 {
						fellows = append(fellows, id+1)
					}
				}
				order, left := rand.New(rand.NewPCG(seed, size)).Perm(len(stores)), map[int][]*Token{}
				for _, i := range order {
					stores[i].Draining = true
					c, drawn := placement.NewCluster(stores), []*Token(nil)
					candidates := Candidates(c, stores[i].ID)
					for _, id := range candidates[:min(len(candidates), 2*Keepers)] {
						if !stores[id-1].Draining && !Enough(drawn, c, stores[i].ID) {
							drawn = append(drawn, &Token{Keeper: id})
						}
					}
					left[i], stores[i].Status = Choose(drawn, c, stores[i].ID, fellows), placement.Silent
				}
				if len(left[order[0]]) == 0 {
					t.Fatalf("the first of %d in %s leaves no farewell", size, name)
				}
				for lost := range uint64(3) {
					for i, tokens := range left {
						back := slices.DeleteFunc(slices.Clone(tokens), func(t *Token) bool { return t.Keeper%3 == lost })
						if stores[i].ID%3 != lost && 2*len(back) < len(tokens) {
							t.Fatalf("of %d in %s that stop in the order %v, store %d depends on %d: %v", size, name, order, stores[i].ID, lost, tokens)
						}
					}
				}
			}
		}
	}
}

func TestTwoKeepersAreTakenOnlyIfTheyAreApartAndAFellowHasStopped(t *testing.T) {
	for _, test := range []struct {
		zones   string
		fellows []uint64
		want    int
	}{{"abca", []uint64{2, 4}, 2}, {"aaab", []uint64{2, 4}, 2}, {"abbc", []uint64{2, 4}, 0}, {"abca", []uint64{2, 3}, 0}} {
		var stores []placement.Store
		for i, zone := range test.zones {
			stores = append(stores, placement.Store{ID: uint64(i + 1), Zone: string(zone), Machine: fmt.Sprint(i)})
		}
		stores[3].Draining, stores[3].Status = true, placement.Silent
		if got := Choose([]*Token{{Keeper: 2}, {Keeper: 3}}, placement.NewCluster(stores), 1, test.fellows); len(got) != test.want {
			t.Errorf("%+v: it takes %v", test, got)
		}
	}
}
