package sim

import "slices"

// Rehearse shows that the cluster could lose a node now. It copies what is
// durable on the other disks into a cluster of its own, in which that node is
// gone, and requires every range to serve every acknowledged write, or a salvage to keep
// them if a range is stranded. The cluster itself goes on as if nothing had happened.
//
// It must not be used while another node's disk is forgetful or lost. With nil,
// only the stores that are lost already are left out.
func (c *Cluster) Rehearse(without *Node) {
	if c.config.Mistakes {
		return // which nodes have which stores is the very thing in doubt
	}
	name := "the lost store"
	if without != nil {
		name = without.Name
	}
	c.Logf("rehearsing a power loss that %s does not return from", name)
	r := c.copyWithout(without)
	if c.playRehearsal(r, name); r.err == errSalvaged && !c.unproven {
		// Only the rehearsal's own reboots have stranded it. Without them, the same disks must serve.
		rnd := c.rnd
		c.rnd = r.rnd // so that the storm goes on as it would have
		c.Logf("rehearsing it again, with the sync counters kept")
		c.playRehearsal(c.copyAfter([]Crash{LoseWrites}, without), name)
		c.rnd = rnd
	}
}

func (c *Cluster) playRehearsal(r *Cluster, name string) {
	stop := r.salvageOnceStranded()
	r.Verify()
	stop()
	counts := r.Close()
	if c.counts.Rehearsals++; r.err == errSalvaged {
		c.counts.fault("stranded in a rehearsal")
	}
	c.counts.Simulated += counts.Simulated
	c.counts.Events += counts.Events
	c.trace.record(c.now, r.trace.hash.Sum(nil))
	c.Logf("the rehearsal is over")
	if r.Err() != nil {
		c.Failf("in a rehearsal without %s, %w", name, r.err)
	}
}

// copyWithout starts a cluster from what is durable on the disks of all but some nodes.
func (c *Cluster) copyWithout(lost ...*Node) *Cluster {
	return c.copyAfter([]Crash{LoseWrites, PowerLoss}, lost...)
}

// copyAfter does so after one of some kinds of crash.
func (c *Cluster) copyAfter(kinds []Crash, lost ...*Node) *Cluster {
	config := c.config
	config.Seed, config.Pace = c.rnd.Uint64(), Calm
	// Time is not copied, as a process has its own. The wall clocks are.
	r := newCluster(config)
	r.history, r.config.WrongClock = c.doubtBatches(c.history.Fork()), false
	r.trace.Since, r.trace.prefix = r.trace.Since-c.now, "rehearsal "
	kind := pick(c, kinds...)
	r.earlyDrops, r.shownBefore, r.copiedAfterFarewell = slices.Clone(c.earlyDrops), c.shown(), c.counts.Stores[farewellsLeft] > 0
	twins := make(map[*Node]*Node)
	for _, n := range c.Nodes {
		twin := r.addNode(n.disk.Crash(n.loss(kind)))
		twin.Skew, twin.retired = c.now, n.retired || slices.Contains(lost, n)
		if kind != PowerLoss {
			twin.syncCounter, twin.marks = n.syncCounter, n.marks
		}
		twins[n] = twin
	}
	// While every disk has a sync counter, the others must manage without an operator (R19).
	declared := c.unproven || kind == PowerLoss
	for _, s := range c.stores {
		twin := twins[s.node]
		r.adopt(&identity{id: s.id, node: twin, gone: s.gone || twin.retired && declared, facts: s.facts})
	}
	for _, n := range r.Nodes {
		n.Start()
	}
	return r
}
