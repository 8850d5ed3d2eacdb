package raftgroup

import "github.com/seamkv/seam/internal/kv/storeenv"

// Group is a replica's log, and its part in the elections and the replication that fill it.
type Group struct {
	steady
	// room is where run points, so that a replica is one object in memory.
	room       run
	replicator Replicator

	phase phase
	// early holds the first messages that come while there is no run.
	early []received
}

// steady is the part of a group that every entry uses.
type steady struct {
	wiring
	log    Log
	config Config
	tally  Tally
	// run is nil unless the phase is running or halting.
	*run

	haltedBy string
}

// Init readies a zero Group, which must not be copied afterwards. Call Create, Load or LoadUninitialized next.
func (g *Group) Init(env *storeenv.Env, host Host, owner Owner, clock *storeenv.Alarm, rangeID uint64) {
	g.wiring = wiring{env: env, host: host, owner: owner, clock: clock, rangeID: rangeID}
	g.log.init(&g.wiring)
	g.config.init(&g.wiring, &g.log)
	g.tally.init(&g.wiring, &g.config)
	g.replicator.init(&g.wiring, &g.log, &g.config, &g.tally, g)
}

// Log returns that part. Like the others it lasts as long as the group, and may be asked for from anywhere.
func (g *Group) Log() *Log { return &g.log }

// Config returns that part.
func (g *Group) Config() *Config { return &g.config }

// Tally returns that part.
func (g *Group) Tally() *Tally { return &g.tally }

// Replicator returns that part.
func (g *Group) Replicator() *Replicator { return &g.replicator }

// ID is the replica's ID within its range. It may be called from anywhere.
func (g *Group) ID() uint64 { return g.id }

// Term is the latest that the replica has seen.
func (g *Group) Term() uint64 { return g.log.meta.Term }

// Committed is the commit index. It may be called from anywhere.
func (g *Group) Committed() uint64 { return g.log.committed.Load() }

// Leads reports whether the replica is the leader, as far as it knows.
func (g *Group) Leads() bool { return g.replicator.leads() }

// Serving reports whether the replica leads, and has applied all that earlier leaders committed.
func (g *Group) Serving() bool { return g.Leads() && g.log.applied.Term == g.log.meta.Term }

// HasLeader reports whether the replica leads, or follows another.
func (g *Group) HasLeader() bool { return g.run != nil && g.lead != 0 }

// LeaderStore returns the store of the leader, or 0.
func (g *Group) LeaderStore() uint64 {
	if g.run == nil {
		return 0
	}
	return g.config.storeOf(g.lead)
}

// HasLoggedChanges reports whether LoggedChanges would yield any.
func (g *Group) HasLoggedChanges() bool { return len(g.log.changes) > 0 }
