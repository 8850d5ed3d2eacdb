package sim

import "time"

// These faults, like Slow, leave a node alive and answering, but slower than the others.

// SlowDisk adds about so much to each of a node's syncs and other background tasks.
func (c *Cluster) SlowDisk(n *Node, by time.Duration) (mend func()) {
	n.slowDisk = Delay{Usual: by}
	return func() { n.slowDisk = Delay{} }
}

// Starve has a node share its processors. A third of the time, whatever it is to do waits for up to so long.
func (c *Cluster) Starve(n *Node, longest time.Duration) (mend func()) {
	n.starved = Delay{Usual: longest / 4, Odds: 1.0 / 3, Worst: longest}
	return func() { n.starved = Delay{} }
}

// turn returns how long a node waits for a processor.
func (n *Node) turn() time.Duration {
	if !n.c.chance(n.starved.Odds) {
		return 0
	}
	return n.c.between(n.starved.Usual, n.starved.Worst)
}

// Stutter pauses a node for two fifths of each period.
func (c *Cluster) Stutter(n *Node, period time.Duration) (mend func()) {
	stutter := new(int)
	n.stutter = stutter
	var stop func()
	stop = func() {
		if n.stutter == stutter {
			c.After(period*2/5, n.Pause().Release)
			c.After(period, stop)
		}
	}
	stop()
	return func() { n.stutter = nil }
}

func (s *storm) starve(n *Node) func() {
	return s.c.Starve(n, s.c.between(4*time.Millisecond, 200*time.Millisecond))
}

func (s *storm) stutter(n *Node) func() {
	return s.c.Stutter(n, s.c.between(20*time.Millisecond, time.Second))
}
