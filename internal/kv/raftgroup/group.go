package raftgroup

import "github.com/seamkv/seam/internal/kv/storeenv"

// Group is one replica's part in its range's Raft group. It owns the five parts, starts and stops them together, and
// takes each message, tick and applied entry to those that it concerns. They lie within it, so a replica is one object in memory.
type Group struct {
	steady
	elector    Elector
	replicator Replicator
	// early holds the first messages that come while Raft does not run.
	early []received
}

// steady is what every entry uses, on a leader and on a follower.
type steady struct {
	wiring
	log    Log
	config Config
	tally  Tally
	phase  phase
	// stuck is the Commit that a follower cannot take yet, or nil (R8).
	stuck *stuckCommit
	// haltedBy says why the replica applies nothing more, or is "".
	haltedBy string
}

// Init readies a zero Group, which must not be copied afterwards. Call Create, Load or LoadUninitialized next.
func (g *Group) Init(env *storeenv.Env, host Host, owner Owner, clock *storeenv.Alarm, rangeID uint64) {
	g.wiring = wiring{env: env, host: host, owner: owner, clock: clock, rangeID: rangeID}
	g.log.init(&g.wiring)
	g.config.init(&g.wiring, &g.log)
	g.tally.init(&g.wiring, &g.config)
	g.replicator.init(&g.wiring, &g.log, &g.config, &g.tally, g)
	g.elector.init(&g.wiring, &g.log, &g.config, &g.tally, &g.replicator, g)
}

// Log returns that part. Like the others it lasts as long as the group, and may be asked for from anywhere.
func (g *Group) Log() *Log { return &g.log }

// Config returns that part.
func (g *Group) Config() *Config { return &g.config }

// Tally returns that part.
func (g *Group) Tally() *Tally { return &g.tally }

// Replicator returns that part.
func (g *Group) Replicator() *Replicator { return &g.replicator }

// Elector returns that part.
func (g *Group) Elector() *Elector { return &g.elector }

// ID is the replica's ID within its range. It may be called from anywhere.
func (g *Group) ID() uint64 { return g.id }

// Term is the latest that the replica has seen.
func (g *Group) Term() uint64 { return g.log.meta.Term }

// Committed is the commit index. It may be called from anywhere.
func (g *Group) Committed() uint64 { return g.log.committed.Load() }

// Leads reports whether the replica is the leader, as far as it knows.
func (g *Group) Leads() bool { return g.elector.leads() }

// Serving reports whether the replica leads, and has applied all that earlier leaders committed.
func (g *Group) Serving() bool { return g.Leads() && g.log.applied.Term == g.log.meta.Term }

// HasLeader reports whether the replica leads, or follows another.
func (g *Group) HasLeader() bool { return g.elector.lead != 0 }

// LeaderStore returns the store of the leader, or 0.
func (g *Group) LeaderStore() uint64 { return g.config.storeOf(g.elector.lead) }

// HasLoggedChanges reports whether Log.Changes would yield any.
func (g *Group) HasLoggedChanges() bool { return len(g.log.changes) > 0 }
