//go:build !race

package sim

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

var (
	firstSeedFlag = flag.Uint64("first", 1, "the first seed of the aimed storms, and of the faults straight after a storm")
	seedsFlag     = flag.Int("seeds", 0, "how many seeds of those to run, if not the usual few")
	storyFlag     = flag.String("story", "", "print their faults, and the packets that match this regular expression")
)

// eachSeed runs a test of one cluster for each seed. It is given the seed's usual configuration, with three nodes or more.
func eachSeed(t *testing.T, seeds int, configure func(*Config), run func(*Cluster)) {
	if *seedsFlag > 0 {
		seeds = *seedsFlag
	}
	for seed := range Seeds(*firstSeedFlag, seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			config := randomConfig(seed)
			if config.Nodes = max(config.Nodes, 3); *storyFlag != "" {
				config.Log = Log{To: os.Stdout, Messages: regexp.MustCompile(*storyFlag)}
			}
			configure(&config)
			rough := config.Pace
			config.Pace = Calm
			c := New(config)
			c.Pace, c.config.Pace = rough, rough
			func() {
				defer c.catch()
				run(c)
			}()
			if c.Close(); c.Err() != nil {
				t.Error(c.Err())
			}
		})
	}
}

// keepMoving keeps replicas moving, by having nodes leave and change their minds.
func (s *storm) keepMoving() {
	c := s.c
	if n := pick(c, s.members()...); !n.Leaving && s.staying() > 3 {
		n.Leaving = true
		c.After(c.between(200*time.Millisecond, 3*time.Second), func() { n.Leaving = false })
	}
	s.after(c.between(200*time.Millisecond, 2*time.Second), s.keepMoving)
}

// runAimedStorms has hardly any fault but aimed kills, one after another. Some seeds also lose a disk.
func runAimedStorms(t *testing.T, seeds int, withAudit bool, target func(*Cluster) string) {
	eachSeed(t, seeds, func(config *Config) {
		if config.Transactions, config.Audit = config.Seed%3 == 0, withAudit; config.Seed%4 != 0 {
			config.Pace = Calm
		}
	}, func(c *Cluster) {
		s := newStorm(c, map[*identity]*disk.Disk{})
		s.gap, s.ambushGap, s.focus, s.target = 200*time.Millisecond, time.Second, 0, target(c)
		s.crashes = pick(c, []Crash{Kill}, []Crash{Kill, LoseWrites}, []Crash{Kill, Kill, LoseWrites, PowerLoss})
		s.faults = slices.Repeat([]fault{{"aimed kill", 1, (*storm).aimKill}}, 100)
		if loss := pick(c, nil, nil, (*storm).rollback, (*storm).rollback, (*storm).death, (*storm).wipe); loss != nil {
			s.faults = append(s.faults, fault{"loss of a disk", 1, loss})
		}
		s.keepMoving()
		c.runStorm(s, 30*time.Second)
	})
}

func TestNothingIsSaidBeforeItIsDurable(t *testing.T) { runAimedStorms(t, 4, true, pickTarget) }

// The same with no audit, and every kill aimed at a request for votes, to show the harm: a leader
// that lacks a committed entry, or a lost write.
func TestAimedKillsLoseNothing(t *testing.T) {
	t.Parallel()
	runAimedStorms(t, 8, false, func(*Cluster) string { return wire.Message_VOTE.String() })
}

func TestStreamsWithALimitInStorms(t *testing.T) {
	t.Parallel()
	eachSeed(t, 8, func(config *Config) { config.Streams = true }, func(c *Cluster) {
		c.runStorm(newStorm(c, map[*identity]*disk.Disk{}), 20*time.Second)
	})
}
