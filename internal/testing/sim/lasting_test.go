//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// An ordinary run heals its storm, and settles, before a fault that lasts. Here one begins in the middle of a
// change, with whatever the storm has left half done. No disk forgets, so every range has a majority, and must serve.
type stormEnding struct {
	name string
	// reboots allows the storm power cuts, which the ending must then wait out (R19).
	reboots bool
	begin   func(c *Cluster, o *lastingFault) (deletes bool)
}

var stormEndings = []stormEnding{
	{"away", false, func(c *Cluster, o *lastingFault) bool {
		rest := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == o.a })
		task := pick(c, store.TaskLog, store.TaskSync, store.TaskSnapshot).String()
		switch how := c.rnd.IntN(6); how {
		case 0:
			o.a.Crash(Kill)
		case 1:
			o.a.Pause()
		case 2:
			o.a.Hold(func(w Work) bool { return w.Task != "" })
		case 3:
			c.Logf("%s: %s hangs", o.a.Name, task)
			o.a.Hold(func(w Work) bool { return w.Task == task })
		default:
			if c.Partition([]*Node{o.a}, rest); how == 4 {
				c.Partition(rest, []*Node{o.a})
			}
		}
		return false
	}},
	{"lasting", false, func(c *Cluster, o *lastingFault) bool {
		kind := pick(c, lastingFaults[:len(lastingFaults)-1]...) // the last reboots
		c.Logf("%s, %s, %s: %s", o.a.Name, o.b.Name, o.c.Name, kind.name)
		kind.begin(c, o)
		return true
	}},
	{"slow", false, func(c *Cluster, o *lastingFault) bool {
		o.a.Crash(Kill)
		sync := c.between(200*time.Millisecond, 800*time.Millisecond)
		c.Logf("every other disk takes %v", sync)
		for _, n := range c.Nodes {
			if n.process != nil {
				c.SlowDisk(n, sync)
			}
		}
		return false
	}},
	{"ready", true, func(c *Cluster, o *lastingFault) bool {
		// A node reboots, may be killed again, and at the first moment that all are ready another dies.
		// One whose store has failed is not ready: its power may yet be cut for a disk error of the storm's.
		ready := func() bool {
			return !slices.ContainsFunc(c.Nodes, func(n *Node) bool {
				return n.Store() == nil || n.process.failure.Load() != nil || n.Store().Unrecorded() != 0
			})
		}
		if c.chance(0.7) {
			c.RunUntil(progressLimit, ready)
			o.b.Crash(PowerLoss)
			c.RunFor(c.between(10*time.Millisecond, 2*time.Second))
			o.b.Start()
		}
		if c.chance(0.5) {
			c.RunUntil(c.between(10*time.Millisecond, time.Second), ready)
			o.b.Crash(Kill)
			o.b.Start()
		}
		if !c.RunUntil(progressLimit, ready) {
			c.Failf("not every node becomes ready\n%s", c.Status())
		}
		c.Logf("all are ready\n%s", c.Status())
		o.a.Crash(Kill)
		for _, n := range c.running() {
			if c.chance(0.5) {
				n.Crash(Kill)
				n.Start()
			}
		}
		return false
	}},
}

// stormUntilAChange runs a storm in which no disk forgets, and stops it in the middle of a change.
// It returns the nodes, beginning with one that has a part in the change.
func stormUntilAChange(c *Cluster, reboots bool) []*Node {
	s := newStorm(c, map[*identity]*disk.Disk{})
	s.faults = append(slices.DeleteFunc(s.faults, func(f fault) bool {
		return slices.Contains([]string{"rollback", "rewind", "wipe", "death", "removal", "impatient operator", "leave", "join"}, f.name)
	}), fault{"crash", 1, (*storm).crash}, fault{"deaf to some ranges", 1, (*storm).deaf})
	if s.crashes = []Crash{Kill, LoseWrites}; reboots && c.chance(0.5) {
		s.crashes = append(s.crashes, PowerLoss)
	}
	if c.chance(0.5) {
		s.keepMoving()
	}
	w := newWorkload(c)
	w.start()
	c.spy = s.aim
	s.after(s.gap, s.blow)
	c.RunFor(c.between(3*time.Second, 14*time.Second))

	nodes := slices.Clone(c.Nodes)
	c.rnd.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	changing := false
	c.spy = func(p Packet) {
		if !changing && eventful(p.Batch) && c.chance(0.2) {
			i := slices.Index(nodes, pick(c, p.From, p.From, p.To))
			changing, nodes[0], nodes[i] = true, nodes[i], nodes[0]
		}
	}
	c.RunUntil(2*time.Second, func() bool { return changing })
	c.RunFor(c.between(100*time.Microsecond, 8*time.Millisecond))
	c.spy, s.over, w.stopped = nil, true, true
	c.endFaults()
	return nodes
}

// Every range with a majority serves, whatever a storm had left half done when the fault that lasts began.
func TestLastingFaultsStraightAfterAStorm(t *testing.T) {
	t.Parallel()
	endingOf := func(seed uint64) stormEnding { return stormEndings[seed%uint64(len(stormEndings))] }
	eachSeed(t, 16, func(config *Config) {
		if config.Transactions = config.Seed%5 == 0; endingOf(config.Seed).name == "slow" {
			config.Settings.HistoryKeep = 20 * time.Second // a current read needs a commit to take less than half of this
		}
	}, func(c *Cluster) {
		end := endingOf(c.config.Seed)
		nodes := stormUntilAChange(c, end.reboots)
		c.Logf("%s: the ending is %q", nodes[0].Name, end.name)
		change := &seampb.Mutation{}
		if end.begin(c, &lastingFault{a: nodes[0], b: nodes[1], c: nodes[2]}) {
			change.Kind = seampb.Mutation_DELETE
		}
		c.RunFor(10 * time.Second)
		c.Logf("demanding progress")
		for i := 0; i < len(c.config.Keys) && c.err == nil; i += 1 + len(c.config.Keys)/25 {
			c.require(&seampb.Request{Write: &seampb.Write{Key: []byte(c.config.Keys[i]), Mutation: change}})
		}
		c.Verify()
	})
}
