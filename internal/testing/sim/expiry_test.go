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
	if t.Log(total); total.Stores[dueSinceAStart] == 0 && !t.Failed() {
		t.Error("no node went by the marks from before its start")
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
