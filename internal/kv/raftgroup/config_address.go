package raftgroup

import "github.com/seamkv/seam/internal/kv/wire"

// memberStore returns the store of a replica that the descriptor lists, or 0.
func (c *Config) memberStore(replica uint64) uint64 {
	if i := c.members.Position(replica); i >= 0 {
		return c.members.Members[i].Store
	}
	return 0
}

// storeOf returns the store of a replica, or 0.
func (c *Config) storeOf(replica uint64) uint64 {
	if store := c.memberStore(replica); store != 0 {
		return store
	}
	return c.unlisted[replica]
}

// recognize reports whether to listen to a replica. One that was removed is told
// so; one that is newer than the descriptor is remembered, so it can be answered.
func (c *Config) recognize(store, replica uint64) bool {
	if listed := c.memberStore(replica); listed != 0 {
		return listed == store && replica != c.id
	}
	if replica < c.desc().GetNextReplica() {
		c.tell(store, &wire.Control{News: c.owner.Route()})
		return false
	}
	if c.unlisted == nil {
		c.unlisted = map[uint64]uint64{}
	}
	c.unlisted[replica] = store
	return replica != 0 && replica != c.id
}

// introduce lets the receiver create its replica, if it has none yet.
func (c *Config) introduce(m *wire.Message) {
	desc := c.desc()
	if member := desc.Replica(m.To); member != nil {
		m.Introduction = &wire.Introduction{Start: desc.Start, Generation: desc.Generation, Learner: member.Learner}
	}
}

// send sends a message to the replica that it names, if its store is known.
func (c *Config) send(m *wire.Message) {
	if store := c.storeOf(m.To); store != 0 {
		m.Range, m.From = c.rangeID, c.id
		c.host.Send(store, m)
	}
}
