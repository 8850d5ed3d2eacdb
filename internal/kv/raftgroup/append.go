package raftgroup

// appendToLog replaces the log from an index on, and has the other parts follow.
func (g *Group) appendToLog(first, term uint64, entries ...[]byte) {
	found := g.log.append(first, term, entries...)
	g.host.Logged(Appended{g, g.log.lastIndex(), g.log.cuts})
	if g.Leads() {
		g.replicator.awaitLogIfAlone()
	}
	if g.heed(found); found.records {
		g.owner.Publish()
	}
	if found.members {
		g.log.afterSync(g.owner.Publish) // a forced removal must see the change, even if it is never applied
	}
}

// heed acts on what the log has found in new entries.
func (g *Group) heed(found findings) {
	if found.err != nil {
		g.Halt(found.errAt, found.err)
	}
	if found.records {
		g.config.recount()
	}
}

// Appended is where a group's log ended after an append.
type Appended struct {
	g    *Group
	last uint64
	cuts uint32
}

// Durable is called once for each append, in order, when it has become so.
func (a Appended) Durable() {
	g := a.g
	if !g.log.synced(a.last, a.cuts) {
		return
	}
	if g.Leads() {
		g.replicator.countAcks()
	}
	if g.CanApply() || g.config.paused != nil {
		g.owner.Schedule()
	}
}
