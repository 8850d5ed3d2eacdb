package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// An upgrade is an operator who gives the nodes a later build, changes their mind, and keeps trying to make it final.
type upgrade struct {
	c            *Cluster
	final, ended bool
	// committed are the processes that have been sent the later formats.
	committed map[*process]bool
}

const earlierBuild, laterBuild = version.Newest - 1, version.Newest

func (u *upgrade) install(n *Node, build version.Version) {
	if n.build = build; n.process != nil {
		n.Crash(Kill)
		n.Start()
	}
}

func (u *upgrade) step() {
	c := u.c
	if u.ended {
		return
	}
	c.After(c.between(100*time.Millisecond, 600*time.Millisecond), u.step)
	switch n := pick(c, c.Nodes...); {
	case n.build != laterBuild:
		u.install(n, laterBuild)
	case !u.final && c.chance(0.15):
		u.install(n, earlierBuild)
	case n.responsive() && n.process.alive() && n.process.member.Identity() != nil:
		m := n.process.member
		if to, _ := m.BeginUpgrade(m.View(c.time())); to == laterBuild {
			u.final = true
		}
	}
}

// checkFolder requires that the earlier build would refuse the folder of a process that may be sent the later formats.
func (u *upgrade) checkFolder(p *process) {
	if u.committed[p] {
		return
	}
	saved, err := membership.Load(p.disk, "")
	if err != nil { // its disk is failing, so it is looked at again with the next batch
		return
	}
	if u.committed[p] = true; saved.CheckVersion(membership.Versions{Newest: earlierBuild}) == nil {
		u.c.Failf("%s takes a batch of the later version, and the earlier build opens its folder", p.node.Name)
	}
}

func TestRollingUpgradeDuringAStorm(t *testing.T) {
	t.Parallel()
	for seed := range Seeds(FirstMistakeSeed, 6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			err := playUpgrade(seed)
			for further := seed + 1000; err == errSalvaged && further <= seed+5000; further += 1000 { // that storm has ended its cluster
				err = playUpgrade(further)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func playUpgrade(seed uint64) error {
	config := mix{mistakes: true, transactions: true}.configure(randomConfig(seed))
	rough := config.Pace
	config.Pace, config.Build = Calm, earlierBuild
	c := New(config)
	defer c.Close()
	u := &upgrade{c: c, committed: map[*process]bool{}}
	c.tookNewest = u.checkFolder
	c.Pace, c.config.Pace = rough, rough
	c.After(time.Second, u.step)
	c.After(9*time.Second, func() { u.ended = true })
	c.After(10*time.Second, func() {
		c.config.Build = laterBuild
		for _, n := range c.Nodes {
			if n.build != laterBuild {
				u.install(n, laterBuild)
			}
		}
	})
	c.runStorm(newStorm(c, map[*identity]*disk.Disk{}), 12*time.Second)

	w := newWorkload(c)
	w.valueBytes = 200
	w.start()
	if !c.RunUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(c.running(), func(n *Node) bool {
			m := n.process.member
			m.BeginUpgrade(m.View(c.time()))
			return m.View(c.time()).Version != laterBuild
		})
	}) {
		c.Failf("the upgrade does not become final")
	}
	c.RunFor(3 * time.Second)
	if w.stopped = true; c.err != nil {
		return c.err
	} else if len(u.committed) == 0 {
		c.Failf("the later formats were never allowed")
	}
	n := c.running()[0]
	if u.install(n, earlierBuild); n.process != nil {
		c.Failf("the earlier build opens an upgraded folder")
	}
	n.build = laterBuild
	n.Start()
	c.Settle()
	c.Verify()
	return c.Err()
}
