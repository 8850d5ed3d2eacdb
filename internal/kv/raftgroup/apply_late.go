package raftgroup

// maxLate is the most entries that a follower leaves for later. More would gain nothing, and slow its election.
const maxLate = 32

// MayApplyLate reports whether there are entries to apply, and nothing in Raft waits for that.
func (g *Group) MayApplyLate() bool {
	return g.CanApply() && !g.Leads() && g.elector.lead != 0 && g.elector.askedToLead == 0 && len(g.log.changes) == 0 && g.log.meta.Commit-g.log.applied.Index < maxLate
}

// HasBacklog reports whether a follower has many entries to apply, and has not been asked to lead.
func (g *Group) HasBacklog() bool {
	return g.CanApply() && !g.Leads() && g.elector.askedToLead == 0 && g.log.applicable()-g.log.applied.Index >= maxLate/4
}

// NextEntries returns the next few to apply, if they are in memory, only to be prefetched for.
func (g *Group) NextEntries() [][]byte {
	if !g.CanApply() {
		return nil
	}
	return g.log.entries.InMemory(g.log.applied.Index+1, min(g.log.applicable(), g.log.applied.Index+maxLate/4)+1)
}

// PlainWrites returns the encoded writes of an entry, or nil if it has none.
func PlainWrites(entry []byte) []byte {
	if len(entry) == 0 || entry[0] != writesTag {
		return nil
	}
	return entry[1:]
}
