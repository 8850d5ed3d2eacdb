package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A link is one direction between two nodes.
type link struct {
	// cuts counts the partitions that cross it.
	cuts int
	// bars counts those of them that stop relayed batches too.
	bars int
	// slow is added to each batch.
	slow Delay
	// clear is when all that was sent will have arrived, on each of its two lanes.
	clear, bulkClear time.Duration
}

func (n *Node) linkTo(to *Node) *link {
	l := n.links[to]
	if l == nil {
		l = &link{}
		n.links[to] = l
	}
	return l
}

// cutFrom reports whether what the node sends to another is lost to a partition.
func (n *Node) cutFrom(to *Node) bool { return n.everCut && n.linkTo(to).cuts > 0 }

// reaches reports whether the node's gossip gets to another, if need be through a third.
func (n *Node) reaches(to *Node) bool {
	return !n.cutFrom(to) || n.linkTo(to).bars == 0 && slices.ContainsFunc(n.c.Nodes, func(third *Node) bool {
		return third != n && third != to && third.responsive() && !n.cutFrom(third) && !third.cutFrom(to)
	})
}

// Cut loses all that the first nodes send straight to the second, gossip too, until the
// returned function is called. Other nodes may relay it. Clients still reach everyone.
func (c *Cluster) Cut(from, to []*Node) (mend func()) {
	return impair(from, to, func(l *link, by int) { l.cuts += by })
}

// Partition is Cut, with no way around.
func (c *Cluster) Partition(from, to []*Node) (mend func()) {
	return impair(from, to, func(l *link, by int) { l.cuts, l.bars = l.cuts+by, l.bars+by })
}

// Firewall keeps every batch from a node, and lets gossip through.
func (c *Cluster) Firewall(n *Node) (mend func()) {
	n.firewalls++
	return func() { n.firewalls-- }
}

// Slow delays each batch to or from a node by about so much.
func (c *Cluster) Slow(n *Node, by time.Duration) (mend func()) {
	n.slowLinks = Delay{Usual: by}
	return func() { n.slowLinks = Delay{} }
}

func impair(from, to []*Node, count func(l *link, by int)) (mend func()) {
	change := func(by int) {
		for _, a := range from {
			a.everCut = true
			for _, b := range to {
				if a != b {
					count(a.linkTo(b), by)
				}
			}
		}
	}
	change(1)
	return func() { change(-1) }
}

// A Packet is one part of a batch: a message for one range, a step of a
// snapshot, and so on. Its Batch holds that part alone.
type Packet struct {
	From, To *Node
	Batch    *wire.Batch
}

// A Rule takes packets off the network. It leaves the heartbeats alone, so
// stores go on believing that they can reach each other.
type Rule struct {
	c     *Cluster
	match func(Packet) bool
	drop  bool
	held  []Packet
}

// Hold keeps back the packets that match, until Release.
func (c *Cluster) Hold(match func(Packet) bool) *Rule {
	r := &Rule{c: c, match: match}
	c.rules = append(c.rules, r)
	return r
}

// Drop loses the packets that match, until Release.
func (c *Cluster) Drop(match func(Packet) bool) *Rule {
	r := c.Hold(match)
	r.drop = true
	return r
}

// Held returns the packets being kept back, oldest first.
func (r *Rule) Held() []Packet { return r.held }

// Step sends on the oldest packet, and reports whether there was one.
func (r *Rule) Step() bool {
	if len(r.held) == 0 {
		return false
	}
	r.c.transmit(r.held[0])
	r.held = r.held[1:]
	return true
}

// Discard loses the packets being kept back.
func (r *Rule) Discard() { r.held = nil }

// Release ends the rule, and sends on what it has kept back.
func (r *Rule) Release() {
	r.c.rules = slices.DeleteFunc(r.c.rules, func(o *Rule) bool { return o == r })
	for r.Step() {
	}
}

// Repeat sends a copy of an earlier packet, past all the rules.
func (c *Cluster) Repeat(p Packet) { c.transmit(p) }

// Send implements store.Network.
func (p *process) Send(b *wire.Batch) {
	c := p.c
	to := p.nodeOf(b.To)
	if !p.alive() || to == nil || to == p.node && b.To != p.node.identity.id { // its predecessor does not listen
		return
	}
	packet := Packet{p.node, to, b}
	if b.Relayed { // the rules have seen it already
		c.carry(packet)
		return
	}
	b, err := c.frames.Unpack(b)
	if err != nil {
		c.Failf("%s: %w", p.node.Name, err)
	}
	if packet.Batch = b; p.store != nil {
		if err := c.sizes.sent(b, p.store.Engine(), &c.config.Settings); err != nil {
			c.Failf("%s: %w", p.node.Name, err)
		}
	}
	if c.checkSent(p, packet); c.spy != nil {
		c.spy(packet)
	}
	if len(c.rules) > 0 {
		packet = c.applyRules(packet)
	}
	c.transmit(packet)
}

// applyRules returns what is left of a batch once the rules have had their pick.
func (c *Cluster) applyRules(whole Packet) Packet {
	rest := header(whole.Batch)
	for _, part := range whole.parts() {
		i := slices.IndexFunc(c.rules, func(r *Rule) bool { return r.match(part) })
		if i < 0 {
			merge(rest, part.Batch)
			continue
		}
		r := c.rules[i]
		if r.drop {
			c.logPacket("dropped", part)
		} else {
			c.logPacket("held", part)
			part.Batch = part.Batch.CloneVT()
			r.held = append(r.held, part)
		}
	}
	whole.Batch = rest
	return whole
}

func header(b *wire.Batch) *wire.Batch {
	h := b.CloneVT()
	h.Messages, h.ReadIndexRequest, h.ReadIndexResponse, h.Transfer, h.IdGrant = nil, nil, nil, nil, nil
	return h
}

func merge(into, part *wire.Batch) {
	into.Messages = append(into.Messages, part.Messages...)
	into.ReadIndexRequest, into.ReadIndexResponse = cmp.Or(into.ReadIndexRequest, part.ReadIndexRequest), cmp.Or(into.ReadIndexResponse, part.ReadIndexResponse)
	into.Transfer, into.IdGrant = cmp.Or(into.Transfer, part.Transfer), cmp.Or(into.IdGrant, part.IdGrant)
}

func (p Packet) parts() (parts []Packet) {
	b, empty := p.Batch, header(p.Batch)
	add := func(present bool, part *wire.Batch) {
		if present {
			alone := empty.CloneVT()
			merge(alone, part)
			parts = append(parts, Packet{p.From, p.To, alone})
		}
	}
	for i := range b.Messages {
		add(true, &wire.Batch{Messages: b.Messages[i : i+1]})
	}
	add(b.ReadIndexRequest != nil, &wire.Batch{ReadIndexRequest: b.ReadIndexRequest})
	add(b.ReadIndexResponse != nil, &wire.Batch{ReadIndexResponse: b.ReadIndexResponse})
	add(b.Transfer != nil, &wire.Batch{Transfer: b.Transfer})
	add(b.IdGrant != nil, &wire.Batch{IdGrant: b.IdGrant})
	return parts
}

// transmit starts a batch on its way, which may lead through a relay.
func (c *Cluster) transmit(p Packet) {
	if relay := c.byID[p.Batch.Via]; relay != nil {
		if p.From.linkTo(p.To).bars > 0 {
			return
		}
		p.To = relay.node
	}
	c.carry(p)
}

// carry encodes a batch for one link, and leaves the bytes to chance.
func (c *Cluster) carry(p Packet) {
	data, err := c.frames.Pack(p.Batch).MarshalVT()
	if err != nil {
		c.Failf("encoding a batch: %w", err)
		return
	}
	c.trace.record(c.now, data)
	l := p.From.linkTo(p.To)
	if l.cuts > 0 || p.To.firewalls > 0 || c.chance(c.Pace.Loss) {
		c.logPacket("lost", p)
		return
	}
	lane := &l.clear
	if p.Batch.Bulk {
		lane = &l.bulkClear
	}
	sender := p.From.process
	newest := c.tookNewest != nil && sender != nil && sender.versions.MayWrite(version.Newest)
	for more := true; more; more = c.chance(c.Pace.Repeat) {
		at := c.now + c.draw(c.Pace.Link) + c.draw(p.From.slowLinks) + c.draw(p.To.slowLinks) + p.To.turn() + c.distance(p.From, p.To)
		if l.slow != (Delay{}) {
			at += c.draw(l.slow)
		}
		if c.chance(c.Pace.Reorder) {
			at += c.between(time.Millisecond, 2*time.Second)
		} else {
			at = max(at, *lane)
			*lane = at
		}
		c.After(at-c.now, func() { c.deliver(p.From, p.To, sender, data, newest) })
	}
}

func (c *Cluster) deliver(from, to *Node, sender *process, data []byte, newest bool) {
	p := to.process
	if p == nil {
		return
	}
	p.offer(otherWork, func() {
		b := &wire.Batch{}
		if err := b.Decode(data); err != nil {
			c.Failf("decoding a batch: %w", err)
			return
		}
		if !p.takes(sender, b) {
			return
		} else if newest {
			c.tookNewest(p)
		}
		if chunk := b.Transfer.GetChunk(); len(chunk) > 0 && c.chance(c.Pace.Damage) {
			chunk[c.rnd.IntN(len(chunk))] ^= 1 << c.rnd.IntN(8)
			c.counts.fault("damaged chunk")
		}
		c.logPacket("", Packet{from, to, b})
		p.store.Receive(b)
	})
}
