package raftgroup

// follow makes the replica a follower in a term, which is no earlier than its own. lead is
// the leader's replica ID, or 0.
func (g *Group) follow(term, lead uint64) {
	if term > g.log.meta.Term {
		g.log.promise(term, 0)
	}
	g.takeRole(lead)
}

// takeRole follows a change of term or leader, and ends any campaign. It publishes before any
// message is sent, so a deposed leader serves no read once it has voted.
func (g *Group) takeRole(lead uint64) {
	g.lead, g.stuck, g.ballots = lead, nil, ballots{}
	g.replicator.end()
	if lead == 0 {
		g.campaignAt = max(g.campaignAt, g.clock.Now()+g.campaignBackoff())
	} else {
		g.election = election{heardAt: g.clock.Now()}
		g.tally.endWait()
	}
	if lead == g.id {
		g.beginLeading()
	}
	g.owner.Publish()
	g.clock.WakeIn(0)
	g.owner.RoleChanged()
}

// stepDown has a leader become a follower, and campaign for a new term. It skips the backoff that
// losing a leader brings, since the others will wait for this one until they hear from it.
func (g *Group) stepDown() {
	g.takeRole(0)
	g.campaignAt = g.clock.Now()
}
