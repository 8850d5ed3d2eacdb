package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

const longestFault = 6 * time.Second

// A storm is a stretch of random faults, which ends in healing.
//
// Most faults hit one victim, so that the others keep merging while it falls
// behind. A storm makes at most one disk forget or vanish, as the promises allow
// no more until the ranges have been repaired.
type storm struct {
	c       *Cluster
	faults  []fault
	crashes []Crash
	// gap is the mean time between faults, and ambushGap between ambushes.
	gap, ambushGap, nextAmbush time.Duration
	// focus is the odds that a fault hits the victim.
	focus  float64
	victim *Node
	over   bool
	// lost is the node whose disk has forgotten or vanished.
	lost    *Node
	wiped   bool
	backups map[*identity]*disk.Disk
	// target is the kind of packet that its kills are aimed at. aiming is shown each batch while one is under way.
	target string
	aiming func(Packet)
}

// newStorm leaves out a random part of the faults: some bugs need a kind of
// fault to be absent, and others need one kind many times over.
func newStorm(c *Cluster, backups map[*identity]*disk.Disk) *storm {
	s := &storm{
		c: c, focus: pick(c, 0.3, 0.9, 1), backups: backups, target: pickTarget(c),
		crashes:   []Crash{Kill, LoseWrites, PowerLoss}[:pick(c, 2, 3, 3)],
		gap:       pick[time.Duration](c, 200, 500, 1200, 3000) * time.Millisecond,
		ambushGap: pick[time.Duration](c, 200, 800, 10_000) * time.Millisecond,
	}
	for share := pick(c, 0.2, 0.5, 1); len(s.faults) == 0; {
		for _, f := range faults {
			if c.chance(share) {
				s.faults = append(s.faults, slices.Repeat([]fault{f}, f.weight)...)
			}
		}
	}
	if c.config.Mistakes {
		s.addMistakes()
	}
	if c.config.RoundTrips[0] > 0 {
		s.faults = append(s.faults, slices.Repeat([]fault{{"lost region", 1, (*storm).loseRegion}}, 1+len(s.faults)/5)...)
	}
	if c.config.Farewells {
		s.addFarewells()
	}
	if c.config.WrongClock {
		c.mistuneClock()
		s.faults = append(s.faults, slices.Repeat([]fault{{"wrong clock at start", 1, (*storm).restartWrong}}, 1+len(s.faults)/5)...)
	}
	return s
}

func (s *storm) after(d time.Duration, fn func()) {
	s.c.After(d, func() {
		if !s.over {
			fn()
		}
	})
}

func (s *storm) members() []*Node {
	return slices.DeleteFunc(slices.Clone(s.c.Nodes), func(n *Node) bool { return n.retired })
}

// blow keeps the faults coming.
func (s *storm) blow() {
	c := s.c
	if s.victim == nil || s.victim.retired || c.chance(0.15) {
		s.victim = pick(c, s.members()...)
	}
	n := s.victim
	if !c.chance(s.focus) {
		n = pick(c, s.members()...)
	}
	if other := pick(c, s.members()...); other.process != nil && other != s.lost && c.chance(0.3) {
		s.backups[other.identity] = other.Backup()
	}
	s.strike(n)
	s.after(c.draw(Delay{Usual: s.gap}), s.blow)
}

// ambush aims a fault or a rehearsal at the few milliseconds in which a change to
// a range, or a snapshot, is known to some stores and not to others. Faults at
// random times seldom land there.
func (s *storm) ambush(p Packet) {
	c := s.c
	s.aimDamage(p)
	s.aimPolicy(p)
	s.aim(p)
	if c.now < s.nextAmbush || !eventful(p.Batch) || !c.chance(0.1) {
		return
	}
	s.nextAmbush = c.now + c.draw(Delay{Usual: s.ambushGap})
	n := pick(c, p.From, p.From, p.To, pick(c, s.members()...))
	s.after(time.Duration(c.rnd.Int64N(int64(pick(c, 2*time.Millisecond, 8*time.Millisecond)))), func() {
		switch {
		case n.retired:
		case c.chance(0.3):
			s.rehearseWithout(n)
		default:
			s.strike(n)
		}
	})
}

func eventful(b *wire.Batch) bool {
	for _, m := range b.Messages {
		for _, e := range m.Entries {
			if change, _ := raftgroup.ChangeIn(e); change != nil {
				return true
			}
		}
	}
	return b.Transfer.GetLast()
}

func (s *storm) strike(n *Node) {
	c := s.c
	f, lasts := pick(c, s.faults...), c.between(50*time.Millisecond, longestFault)
	if end := f.begin(s, n); end != nil {
		c.Logf("%s: %s for %v", n.Name, f.name, lasts.Round(time.Millisecond))
		c.counts.fault(f.name)
		s.after(lasts, func() {
			c.Logf("%s: end of %s", n.Name, f.name)
			end()
		})
	}
}

func (s *storm) rehearse() { s.rehearseWithout(pick(s.c, s.members()...)) }

func (s *storm) rehearseWithout(n *Node) {
	if s.c.young {
		return
	}
	without := cmp.Or(s.lost, n)
	if s.wiped {
		without = nil // the store that it was is the one that is lost
	}
	s.c.Rehearse(without)
}

// end heals the cluster, and takes away the nodes that have left.
func (s *storm) end() {
	s.over, s.c.spy = true, nil
	if s.lost != nil && s.lost.retired {
		s.lost.Retire()
	}
	stop := s.c.salvageOnceStranded()
	s.c.Heal()
	stop()
	for _, n := range s.members() {
		if n.Leaving && s.c.err == nil {
			n.Retire()
		}
	}
}
