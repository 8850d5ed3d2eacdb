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

// Running reports whether Raft runs. A run is all that the parts keep only in memory: a snapshot ends it, and starts another.
func (g *Group) Running() bool { return g.phase == running || g.phase == halting }

// Start sets a group that was created or loaded going, once its log is durable.
func (g *Group) Start() { g.host.AfterLog(func() { g.start(g.elector.stagger()) }) }

// StartAmong is Start for one of so many replicas that a store has loaded.
func (g *Group) StartAmong(replicas int) {
	g.env.NoteReplicas(replicas)
	g.elector.expectRush()
	g.Start()
}

// start begins a run. A campaign follows after the delay, if no leader has spoken.
func (g *Group) start(campaignDelay time.Duration) {
	if g.phase == halted {
		g.stayHalted()
	}
	if g.phase != stopped {
		return
	}
	g.become(running)
	g.log.begin()
	g.elector.begin(campaignDelay)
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
	if !g.Running() {
		return
	}
	g.log.end()
	g.config.end()
	g.tally.end()
	g.replicator.end()
	g.elector.end()
	if g.stuck = nil; g.phase == halting {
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

// roleChanged publishes before any message is sent, so a deposed leader serves no read once it has voted.
func (g *Group) roleChanged() {
	g.stuck = nil
	if g.replicator.end(); g.Leads() {
		g.beginLeading()
	}
	g.owner.Publish()
	g.clock.WakeIn(0)
	g.owner.RoleChanged()
}

// Tick does whatever is due, and reports whether it did so as the leader.
func (g *Group) Tick() (leading bool) {
	if g.Running() && g.tally.tickSurvey(&g.elector.ballots) {
		g.surveyPassed()
	}
	switch {
	case g.haltedBy != "":
		g.owner.CollectIfObsolete()
		g.clock.WakeIn(haltedCheck)
	case !g.Running():
	case g.Leads():
		g.replicator.tick()
		return true
	default:
		g.elector.tick()
	}
	return false
}

// PeerChanged takes a change in a store's health, and reports whether it calls for a Tick.
func (g *Group) PeerChanged(c peers.Change) bool {
	switch member := g.config.desc().OnStore(c.Store) != nil; {
	case !g.Running(), g.Leads() && !member:
		return false
	case g.Leads():
		g.replicator.followerChanged(c)
		return true
	default:
		return g.elector.peerChanged(c, member)
	}
}
