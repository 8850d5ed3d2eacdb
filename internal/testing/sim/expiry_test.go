//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
)

func TestStormsWithExpiry(t *testing.T) {
	t.Parallel()
	total := runSeeds(t, slices.Collect(Seeds(FirstExpirySeed, 8)), false)
	if t.Log(total); total.Stores[versionsDue] == 0 && !t.Failed() {
		t.Error("no version was due")
	}
}

// R72. A node that stays up is nearly always the first to call a version due, so a storm seldom judges the saved marks. Here none stays up.
func TestMarksFromBeforeABlackoutAreTrueAndServe(t *testing.T) {
	t.Parallel()
	const life, month = 40 * time.Second, 720 * time.Hour
	for seed := range uint64(12) {
		c := New(Config{Seed: seed + 1, Nodes: 3, Workers: 1, Zones: 3, Settings: settings.Default(), Keys: []string{"a"}, Expiry: true})
		c.ages = ageWatch{storm: new(workload), puts: map[string][]*stamped{}, verdicts: map[string][]verdict{}}
		writeFor := func(d time.Duration) {
			for end := c.now + d; c.now < end && c.Err() == nil; c.RunFor(c.between(100*time.Millisecond, 500*time.Millisecond)) {
				c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_PUT}))
			}
		}
		c.RunFor(5 * time.Second)
		c.setExpiry(keys.Span{}, life)
		writeFor(life / 4)
		early := len(c.ages.puts["a"])
		writeFor(life / 2)
		for _, n := range c.Nodes {
			n.Crash([]Crash{Kill, PowerLoss}[seed%2])
		}
		c.RunFor(c.between(time.Millisecond, time.Second))
		wrong := c.Nodes[seed/2%3]
		wrong.Skew = []time.Duration{0, month, -month}[seed/4]
		wrong.SetRates(0, pick(c, 0, -50, 25, 200))
		for _, n := range c.Nodes {
			n.Start()
		}
		writeFor(life + life/4) // until the new marks are due too
		counts := c.Close()
		if c.Err() != nil {
			t.Fatalf("seed %d: %v", seed, c.Err())
		}
		if due := int(counts.Stores[dueSinceAStart]); early == 0 || due < early {
			t.Errorf("seed %d: %d versions had lived half of their life before the blackout, and %d were due by the marks from before it", seed, early, due)
		}
	}
}

// The manual allows five seconds and a seventh of the life, of which a tenth is between the sweeper's passes.
func TestOneWrongClockDelaysNoExpiry(t *testing.T) {
	t.Parallel()
	const life, month = 2 * time.Minute, 720 * time.Hour
	const latest = life + 5*time.Second + life/7 - life/10
	for _, skew := range []time.Duration{month, -month} {
		for wrong := range 3 {
			c := New(Config{Seed: 1, Nodes: 3, Workers: 1, Zones: 3, Settings: settings.Default(), Keys: []string{"a"}, Expiry: true})
			c.ages = ageWatch{storm: new(workload), puts: map[string][]*stamped{}, verdicts: map[string][]verdict{}}
			c.Nodes[wrong].Skew = skew
			c.Nodes[wrong].Crash(Kill)
			c.Nodes[wrong].Start()
			c.RunFor(5 * time.Second)
			c.setExpiry(keys.Span{}, life)
			c.RunFor(10 * time.Second)
			sent := c.now
			c.require(&seampb.Request{Write: &seampb.Write{Key: []byte("a"), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT}}})
			put := c.ages.puts["a"][0]
			c.RunFor(sent + latest - c.now)
			for _, n := range c.Nodes { // any of them may lead the key's range, and needs both the marks and the wall clocks
				marked := slices.ContainsFunc(c.ages.verdicts["a"], func(v verdict) bool { return v.node == n.Name && v.closed >= put.timestamp })
				if walls, sure := n.Store().WallTime(); !marked || !sure || time.Duration(walls-put.timestamp) < life {
					t.Errorf("with node %d off by %v, %s has the key marked: %v, and %v old, and is sure: %v", wrong, skew, n.Name, marked, time.Duration(walls-put.timestamp), sure)
				}
			}
			if c.Close(); c.Err() != nil {
				t.Fatal(c.Err())
			}
		}
	}
}

// The only machine has no other to outvote its clock, whether that is set while it runs or while it is off.
func TestClockOfTheOnlyMachineHastensNoExpiry(t *testing.T) {
	t.Parallel()
	const life, month = 40 * time.Second, 720 * time.Hour
	for seed, skew := range []time.Duration{life, month, life, month} {
		c := New(Config{Seed: uint64(seed + 1), Nodes: 1, Workers: 1, Zones: 1, Settings: settings.Default(), Keys: []string{"a"}, Expiry: true})
		c.ages = ageWatch{storm: new(workload), puts: map[string][]*stamped{}, verdicts: map[string][]verdict{}}
		c.RunFor(5 * time.Second)
		c.setExpiry(keys.Span{}, life)
		c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_PUT}))
		c.RunFor(life / 4)
		only := c.Nodes[0]
		if only.Skew = skew; seed >= 2 {
			only.Crash(PowerLoss)
			only.Start()
		}
		c.RunFor(life + life/4)
		if due := c.Close().Stores[versionsDue]; c.Err() != nil || due != 1 {
			t.Errorf("case %d: %d versions were due: %v", seed, due, c.Err())
		}
	}
}
