package directory

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/seamkv/seam/api/seampb"
)

// A packed route is one object. The collector waits for memory at each pointer that leads to another,
// and a table of a million routes is most of what it has to mark.
type packed struct {
	route      seampb.Route
	descriptor seampb.Descriptor
	bounds     [64]byte
}

// mostShared bounds the lists of members that a table remembers.
const mostShared = 1 << 15

// common is what many routes have alike.
type common struct {
	mu      sync.Mutex
	members map[string][]*seampb.Member
	cluster string
	key     []byte
}

// Pack returns a route that says the same, and is cheaper to keep. It is for those that have just been decoded.
func (t *Table) Pack(route *seampb.Route) *seampb.Route {
	d, p := route.Range, new(packed)
	p.route.Range, p.route.Leader, p.route.Term = &p.descriptor, route.Leader, route.Term
	p.descriptor = seampb.Descriptor{
		Id: d.Id, Start: d.Start, End: d.End, Generation: d.Generation, NextReplica: d.NextReplica,
		ChangeIndex: d.ChangeIndex, ChangeTerm: d.ChangeTerm, Heading: d.Heading, Unheard: d.Unheard,
		Replicas: d.Replicas, LeaderZone: d.LeaderZone,
	}
	p.descriptor.Members, p.descriptor.Cluster = t.common.share(d)
	room := p.bounds[:]
	for _, bound := range [...]*[]byte{&p.descriptor.Start, &p.descriptor.End} {
		if n := len(*bound); n > 0 && n <= len(room) {
			copy(room, *bound)
			*bound, room = room[:n:n], room[n:]
		}
	}
	if p.route.SizeVT() != route.SizeVT() { // it has a later release's fields, which must be passed on
		return route
	}
	return &p.route
}

func (c *common) share(d *seampb.Descriptor) (_ []*seampb.Member, cluster string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d.Cluster != c.cluster {
		c.cluster = d.Cluster
	}
	c.key = c.key[:0]
	for _, m := range d.Members {
		size := m.SizeVT()
		c.key = append(binary.AppendUvarint(c.key, uint64(size)), make([]byte, size)...)
		_, _ = m.MarshalToSizedBufferVT(c.key) // it fills the end, which has room
	}
	same, ok := c.members[string(c.key)]
	if !ok {
		if c.members == nil || len(c.members) == mostShared {
			c.members = map[string][]*seampb.Member{}
		}
		same = slices.Clip(d.Members)
		c.members[string(c.key)] = same
	}
	return same, c.cluster
}
