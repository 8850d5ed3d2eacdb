package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// In a run with Config.WrongClock, one node's wall clock is wrong by up to years, either
// way: it jumps, and it is set anew at each start. Its monotonic clock leaps, and either may run at the wrong rate.
// The others are right. Callers are
// wrong too, about the time and about where they got it, and request IDs expire.
const (
	year = 8760 * time.Hour
	// aheadAtMost is how far ahead of the true time that may leave a range.
	aheadAtMost = time.Duration(seampb.ClockMargin) + 2*time.Second
)

// wrongClock is what such a run remembers.
type wrongClock struct {
	node *Node
	// mayBeAlone is set if the node may have had a range to itself. Nothing can then
	// tell that its clock is wrong, so ranges may be left in the future.
	mayBeAlone bool
	// rnd draws the faults of its monotonic clock.
	rnd *rand.Rand
}

// withWrongClock changes a random configuration.
func withWrongClock(config Config) Config {
	c := &Cluster{rnd: rand.New(rand.NewPCG(config.Seed, 2))}
	config.WrongClock = true
	config.Settings.RequestKeep = pick(c, time.Second, 3*time.Second, 8*time.Second)
	config.Settings.RequestMaxBytes = 1 << 10
	return config
}

func (c *Cluster) wrongBy() time.Duration {
	return pick[time.Duration](c, 1, -1) * pick(c, c.between(2*time.Second, time.Hour), c.between(year, 10*year))
}

// chooseWrongClock runs before the cluster is founded.
func (c *Cluster) chooseWrongClock() {
	c.clock = wrongClock{node: pick(c, c.Nodes...), mayBeAlone: len(c.Nodes) < placement.Replication}
	if founder := c.Nodes[0]; c.chance(0.2) {
		c.clock = wrongClock{node: founder, mayBeAlone: true}
		founder.Crash(Kill)
		founder.Skew = c.wrongBy()
		founder.Start()
	}
	c.clock.rnd = rand.New(rand.NewPCG(c.config.Seed, 3))
}

// TrueTime is what a right wall clock shows.
func (c *Cluster) TrueTime() int64 { return epoch + int64(c.now) }

// Leap moves a running node's monotonic clock forwards.
func (n *Node) Leap(by time.Duration) {
	n.process.leapt += by
	n.c.Logf("%s: its monotonic clock leaps by %v", n.Name, by)
}

// rates are by how many hundredths a node's clocks have run too fast, since some time.
type rates struct {
	wall, mono int
	since      time.Duration
}

func gained(rate int, in time.Duration) time.Duration { return in * time.Duration(rate) / 100 }

// SetRates has a node's clocks run too fast by so many hundredths, or too slowly. They keep what they have gained.
func (n *Node) SetRates(wall, mono int) {
	now := n.c.now
	n.Skew += gained(n.rates.wall, now-n.rates.since)
	if p := n.process; p != nil {
		p.leapt += gained(n.rates.mono, now-max(n.rates.since, p.born))
	}
	n.rates = rates{wall, mono, now}
}

// mistuneClock gives the wrong clock wrong rates for half of the storms, if there are clocks enough to outvote it.
func (c *Cluster) mistuneClock() {
	if rnd := c.clock.rnd; c.config.Nodes >= placement.Replication && rnd.IntN(2) == 0 {
		rate := []int{-50, -8, 8, 25, 100, 200}[rnd.IntN(6)]
		both := [][2]int{{rate, rate}, {rate, rate}, {rate, 0}, {0, rate}}[rnd.IntN(4)]
		c.clock.node.SetRates(both[0], both[1])
		c.Logf("%s: its wall clock gains %d%%, and its monotonic clock %d%%", c.clock.node.Name, both[0], both[1])
	}
}

// resetClock is for a node that is about to start.
func (s *storm) resetClock(n *Node) {
	if n == s.c.clock.node && n.process == nil {
		n.Skew = pick(s.c, 0, s.c.wrongBy(), s.c.wrongBy())
		s.c.Logf("%s: its clock is off by %v", n.Name, n.Skew)
	}
}

// restartWrong has the wrong clock come back, often beside only one other.
func (s *storm) restartWrong(n *Node) func() {
	wrong, kind := s.c.clock.node, s.anyCrash()
	for _, other := range s.c.running() {
		if other == wrong || other != n && s.c.chance(0.5) {
			other.Crash(kind)
			s.after(s.c.between(time.Millisecond, 300*time.Millisecond), func() { s.restart(other) })
		}
	}
	if n == wrong || n.process == nil {
		return func() {}
	}
	return s.crash(n)
}

// checkTime runs all the time, on each store.
func (c *Cluster) checkTime(info *seampb.ReplicaInfo) error {
	if ahead := time.Duration(info.Closed-epoch) - c.now; c.config.WrongClock && !c.clock.mayBeAlone && ahead > aheadAtMost {
		return fmt.Errorf("range %d is %v ahead of the true time", info.Route.Range.Id, ahead)
	}
	return nil
}

// requireOneTime has every range read at the latest timestamp of any, as a scan does.
func (c *Cluster) requireOneTime() {
	var latest int64
	for _, d := range c.Ranges() {
		latest = max(latest, c.require(&seampb.Request{Read: &seampb.Read{Key: d.Start, Shape: seampb.Read_BOUNDS}}).GetTimestamp())
	}
	for _, d := range c.Ranges() {
		read := &seampb.Read{Key: d.Start, Shape: seampb.Read_BOUNDS, Mode: seampb.Read_AT, Timestamp: latest, Confirmed: true}
		if e := c.Do(&seampb.Request{Read: read}, progressLimit, nil).Wait().Error; e != nil && e.Code != seampb.Error_TOO_OLD {
			c.Failf("%s cannot be read at another range's time: %s", Describe(d), e.Message)
		}
	}
}

// pushTime is a caller that claims to have been given a timestamp in the future.
func (w *workload) pushTime() {
	c := w.c
	ahead := pick(c, c.between(100*time.Millisecond, 5*time.Second), c.between(time.Minute, 23*time.Hour), year)
	read := &seampb.Read{Key: w.keyAt(w.position()), Mode: seampb.Read_AT, Timestamp: c.Clock() + int64(ahead), Confirmed: true}
	c.Do(&seampb.Request{Read: read}, w.drawTimeout(), nil)
}

// repeatLater sends a named write that was acknowledged once more, about when its ID expires.
func (w *workload) repeatLater(done *Call) {
	w.c.After(w.c.between(w.c.config.Settings.RequestKeep/4, 3*w.c.config.Settings.RequestKeep), func() {
		if !w.stopped {
			w.c.clients.active++
			again := &Call{Request: done.Request, c: w.c, began: done.began, write: done.write, attempts: 1, repeats: true}
			again.retry.Unanswered(again.Request)
			again.attempt()
		}
	})
}

// judgeRepeat holds a range to request.keep.
func (call *Call) judgeRepeat(e *seampb.Error) error {
	forgotten := e.GoodBirth != 0 || e.Code == seampb.Error_FORGOTTEN || e.Code == seampb.Error_SPILL
	if age := call.c.now - call.began; call.repeats && forgotten && age < call.c.config.Settings.RequestKeep {
		return fmt.Errorf("the request ID was forgotten after %v", age)
	}
	return nil
}
