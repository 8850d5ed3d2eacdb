package raftgroup

import (
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
)

// phase says whether Raft runs, and if not, why.
type phase int

const (
	// A stopped group is about to run, once its log is durable.
	stopped phase = iota
	running
	// An installing group waits for a snapshot or a split to give the replica a new state.
	installing
	// A halting group has met an entry that it cannot apply, such as one from a newer version
	// of Seam. It applies nothing more, and is halted once the round is over.
	halting
	// To its range a halted replica is as if its node were down. Skipping the entry would make
	// it differ from the others, and stopping the store would take every other range with it.
	// Nothing on disk says so: a node that is started again tries the entry again.
	halted
	// A destroyed group never runs again.
	destroyed
)

var transitions = map[phase][]phase{
	stopped:    {running, installing, halted, destroyed},
	running:    {stopped, halting},
	installing: {stopped, halted},
	halting:    {halted},
	halted:     {installing, destroyed}, // a split gives its right half the keys all the same
}

func (p phase) String() string {
	return [...]string{"stopped", "running", "installing", "halting", "halted", "destroyed"}[p]
}

func (g *Group) become(next phase) {
	if !slices.Contains(transitions[g.phase], next) {
		g.broken(fmt.Sprintf("Raft is %s, and cannot become %s", g.phase, next))
	}
	g.phase = next
}

// haltedCheck is how often a halted replica looks whether its range has moved on without it.
const haltedCheck = 5 * time.Second

// A run is all that Raft keeps only in memory. A snapshot ends it and starts another.
type run struct {
	pulse
	election
	// unsyncedSteps counts the steps of elections that wait for the log.
	unsyncedSteps int
	ballots       ballots
}

// pulse is the part of a run that every entry uses.
type pulse struct {
	// lead is the leader's replica ID, or 0.
	lead  uint64
	stuck *stuckCommit
}

// Running reports whether Raft runs.
func (g *Group) Running() bool { return g.run != nil }

// Start sets a group that was created or loaded going, once its log is durable.
func (g *Group) Start() { g.host.AfterLog(func() { g.start(g.stagger()) }) }

// start begins a run. A campaign follows after the delay, if no leader has spoken.
func (g *Group) start(campaignDelay time.Duration) {
	if g.phase == halted {
		g.stayHalted()
	}
	if g.phase != stopped {
		return
	}
	g.become(running)
	g.room = run{}
	g.run = &g.room
	g.log.begin()
	g.campaignAt = g.clock.Now() + campaignDelay
	g.owner.Publish()
	early := g.early
	g.early = nil
	for _, m := range early {
		g.Step(m.from, m.Message)
	}
	g.owner.Started()
	g.owner.Schedule()
}

// stop ends the run. Whatever it has promised is in the log batch already.
func (g *Group) stop() {
	if g.run == nil {
		return
	}
	g.log.end()
	g.config.end()
	g.tally.end()
	g.replicator.end()
	if g.run = nil; g.phase == halting {
		g.become(halted)
	} else {
		g.become(stopped)
	}
}

// Halt stops the replica at an entry that it cannot apply.
func (g *Group) Halt(index uint64, why error) {
	switch g.phase {
	case halting, halted:
		return
	case running:
		g.become(halting)
	default:
		g.become(halted)
	}
	g.haltedBy = fmt.Sprintf("entry %d: %v", index, why)
	g.logger().Error("this replica cannot apply an entry, and has stopped; upgrade the node, or remove it", "entry", index, "err", why)
	g.host.Post(func() {
		if g.phase == halting {
			g.stop()
			g.stayHalted()
		}
	})
}

// Halted says why the replica will apply nothing more, or "".
func (g *Group) Halted() string { return g.haltedBy }

// stayHalted is what a halted group does in place of starting a run.
func (g *Group) stayHalted() {
	g.log.saveMeta() // so that a restart gets as far
	g.log.entries.Release(g.log.lastIndex())
	g.owner.Halted()
	g.clock.WakeIn(haltedCheck)
}

// Destroy ends the group for good. It confirms no leader's reads from now on.
func (g *Group) Destroy() {
	g.stop()
	g.become(destroyed)
	g.log.retire()
	g.early = nil
}

// Tick does whatever is due, and reports whether it did so as the leader.
func (g *Group) Tick() (leading bool) {
	if g.run != nil && g.tally.tickSurvey(&g.ballots) {
		g.surveyPassed()
	}
	switch {
	case g.haltedBy != "":
		g.owner.CollectIfObsolete()
		g.clock.WakeIn(haltedCheck)
	case g.run == nil:
	case g.Leads():
		g.replicator.tick()
		return true
	default:
		g.tickElection()
	}
	return false
}

// PeerChanged takes a change in a store's health, and reports whether it calls for a Tick.
func (g *Group) PeerChanged(c peers.Change) bool {
	switch member := g.config.desc().OnStore(c.Store) != nil; {
	case g.run == nil, g.Leads() && !member:
		return false
	case g.Leads():
		g.replicator.followerChanged(c)
	case g.lead == 0:
		if c.Health != peers.Silent && member {
			g.campaigns, g.campaignAt = 0, g.clock.Now()+g.stagger()
		}
	case g.config.storeOf(g.lead) != c.Store:
		return false
	case c.Restarted:
		g.forgetLeader()
	}
	return true
}
