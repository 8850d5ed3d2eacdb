package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/quarantine"
)

// With Config.Mistakes a process is told nothing of who is in its cluster. It has an
// address, a --join list and the files of a real node, and a membership.Protocol decides
// what it joins, whom it listens to and who is gone. Only the carrying of greetings and
// news, and the failure detector, are modelled.

// serviceName is a --join name that leads to any node, as a Kubernetes service does.
const serviceName = "service"

const storesFenced = "stores fenced"

// A member is the part of a process that deals with other processes.
type member struct {
	*membership.Protocol
	self   membership.Self
	folder membership.Folder
	store  membership.Store
	// addrs are where it believes the stores to be.
	addrs map[uint64]string
	// err is the first write that its disk refused.
	err error
}

func (c *Cluster) time() time.Time { return time.Unix(0, epoch).Add(c.now) }

func (c *Cluster) newMember(self membership.Self, folder membership.Folder, saved *membership.Saved, st membership.Store) *member {
	m := &member{self: self, folder: folder, store: st, addrs: map[uint64]string{}}
	m.Protocol = membership.NewProtocol(self, saved, c.config.Settings.NodeDeadAfter, c.time())
	if id := saved.Identity(); id != nil {
		m.enter(id, id, 0)
	}
	return m
}

func (m *member) enter(id, saved *membership.Identity, from uint64) {
	if id = m.Prepare(id, from); m.Fenced() != nil {
		return
	}
	if id, m.err = m.folder.Install(id, saved, m.store); m.err == nil {
		m.Enter(id)
		m.save()
	}
}

func (c *Cluster) newIdentity(founder uint64) *membership.Identity {
	id := &membership.Identity{Cluster: fmt.Sprintf("%04x", c.rnd.Uint32N(1<<16)), Founding: true, Founder: founder}
	for range 4 {
		id.Key = binary.BigEndian.AppendUint64(id.Key, c.rnd.Uint64())
	}
	return id
}

func (m *member) save() {
	if records, saved := m.Unsaved(); records != nil && m.err == nil {
		if m.err = m.folder.Save(records); m.err == nil {
			saved()
		}
	}
}

func (m *member) saveVital() {
	if m.MustSave() {
		m.save()
	}
}

// believes reports whether the other is known, or passes its vetting. No original is ever
// heard to refute a copy, which is the harder case for the ranges.
func (m *member) believes(other *member) bool {
	if m.Knows(other.Peer()) {
		return true
	}
	other.Introduce()
	other.saveVital()
	_, err := m.Vet(other.Peer(), other.Endings())
	return err == nil
}

func (m *member) admits(other *member) bool {
	if !m.believes(other) {
		return false
	}
	err := m.Admit(other.Peer())
	m.saveVital()
	return err == nil && m.err == nil
}

func (m *member) meet(peer membership.Peer) {
	if id := m.ProvedOldCopy(peer); id != nil && m.err == nil {
		if m.err = m.folder.Bind(id); m.err == nil {
			m.Yield(peer)
			m.save()
		}
	}
}

// greet runs one greeting, and returns the answer.
func (c *Cluster) greet(from, to *member, dialed string, g *membership.Greeting) *membership.Welcome {
	dialer, listener := from.Peer(), to.Peer()
	from.meet(listener)
	from.Address(g, listener, dialed)
	from.saveVital()
	to.meet(dialer)
	if to.believes(from) {
		to.HearOfSelf(dialer, g.Yours)
	}
	if to.Visit(dialer, g, c.time()) {
		to.enter(g.Identity, nil, dialer.Store)
	}
	w := to.Welcome(dialer, g, c.time())
	to.saveVital()
	if from.believes(to) {
		from.HearOfSelf(listener, w.Yours)
	}
	return w
}

// at returns the process that answers a node at an address, or nil.
func (n *Node) at(addr string) *process {
	nodes := slices.DeleteFunc(n.c.running(), func(o *Node) bool { return o.addr != addr && addr != serviceName })
	if len(nodes) == 0 {
		return nil
	}
	if o := pick(n.c, nodes...); o.responsive() && o.process.alive() && o.reaches(n) && n.reaches(o) {
		return o.process
	}
	return nil
}

// seek is a process's round of greetings.
func (p *process) seek() {
	c, n, m := p.c, p.node, p.member
	if m.Identity() == nil {
		p.join()
		return
	}
	m.Publish(&membership.Facts{Incarnation: m.self.Incarnation, Usage: &membership.Usage{Syncs: p.store.Syncs()}}, p.Wall())
	m.Notice(p.directory.Span(keys.Span{}, 0))
	m.Upgrade(m.View(c.time()))
	if p.store.Unrecorded() == 0 {
		m.Recorded()
	}
	targets := slices.Clone(n.seeds)
	for _, r := range m.Records() {
		if r.Facts != nil && r.Store != m.self.Store {
			m.addrs[r.Store], targets = r.Facts.Addr, append(targets, r.Facts.Addr)
		}
	}
	for _, addr := range targets {
		if !c.chance(gossipOdds) || !p.alive() {
			continue
		}
		if stranger := c.strangers[addr]; stranger != nil {
			c.greet(m, stranger, addr, new(membership.Greeting))
		} else if q := n.at(addr); q != nil && q != p && !(q.member.Identity() == nil && p.relapsed()) {
			c.greet(m, q.member, addr, new(membership.Greeting))
			if p.alive() && q.alive() && q.member.admits(m) && m.admits(q.member) {
				m.Hear(q.member.Records()...)
				q.member.Hear(m.Records()...)
			}
		}
	}
	if m.MustSave() || c.chance(0.2) {
		m.save()
	}
}

// relapsed reports whether the process runs an old copy of the founder's disk, and has yet
// to find out. New nodes are kept from it, since nothing could tell them not to join it.
func (p *process) relapsed() bool {
	return p.member.Identity() != nil && p.c.history0 != 0 && p.member.Identity().History != p.c.history0
}

func (p *process) join() {
	var offers []membership.Offer
	for _, addr := range p.node.seeds {
		if q := p.node.at(addr); q != nil && !q.relapsed() {
			w := p.c.greet(p.member, q.member, addr, new(membership.Greeting))
			offers = append(offers, membership.Offer{From: q.member.self.Store, Identity: w.Identity})
		}
	}
	if chosen, err := p.member.self.Choose(offers); err == nil && p.alive() {
		p.member.enter(chosen.Identity, nil, chosen.From)
	}
}

// hears reports whether a process takes what another sends it.
func (p *process) hears(from *process) bool {
	return p.member == nil || p == from || p.member.admits(from.member) && from.member.Check(p.member.Peer()) == nil
}

// takes is hears for a batch, which was sent to an address and may be for its last holder.
func (p *process) takes(from *process, b *wire.Batch) bool {
	_, to := b.Hop()
	return p.member == nil || from != nil &&
		to == p.member.self.Store && p.hears(from) && !p.member.Shuns(b.From, b.FromIncarnation, b.FromBoot)
}

// nodeOf returns where a process's batches for a store go, or nil.
func (p *process) nodeOf(store uint64) *Node {
	if p.member == nil {
		if s := p.c.byID[store]; s != nil {
			return s.node
		}
		return nil
	}
	if i := slices.IndexFunc(p.c.Nodes, func(n *Node) bool { return n.addr == p.member.addrs[store] && !n.retired }); i >= 0 {
		return p.c.Nodes[i]
	}
	return nil
}

// judge lays what the protocol has decided over the rumors of who answers.
func (p *process) judge(rumored *placement.Cluster) *placement.Cluster {
	c, m := p.c, p.member
	for _, r := range m.Records() {
		s, known := rumored.Store(r.Store)
		m.SetAlive(r.Store, r.Facts.GetAddr(), known && s.Status == placement.Live)
		if s.Status == placement.Gone && m.Identity() != nil {
			m.Hear(&membership.Record{Store: r.Store, Mark: &membership.Mark{Kind: membership.Mark_GONE}})
		}
	}
	m.saveVital()
	var stores []placement.Store
	for _, member := range m.View(c.time()).Members {
		s, known := rumored.Store(member.Store)
		if s.ID = member.Store; !known || member.Displaced || member.Status == placement.Gone || s.Status == placement.Gone {
			s.Status = member.Status
		}
		if id := c.byID[s.ID]; s.Status == placement.Gone && id != nil && !id.gone {
			c.Failf("%s counts a store of %s as gone, and nobody has said so", p.node.Name, id.node.Name)
		}
		stores = append(stores, s)
	}
	return placement.NewCluster(stores)
}

// checkDirectory holds R7: all that a process might take as proof is this cluster's.
func (p *process) checkDirectory() error {
	for _, route := range p.directory.Span(keys.Span{}, 0) {
		if slices.ContainsFunc(route.Range.Members, func(m *seampb.Member) bool { return p.c.byID[m.Store] == nil }) {
			return fmt.Errorf("its directory holds another cluster's %s", Describe(route.Range))
		}
	}
	return nil
}

func (n *Node) memberFolder() membership.Folder { return membership.Folder{FS: n.disk} }

// disks is the quorum.Disks of a member, which is made only after its store.
type disks struct{ p *process }

func (d disks) Descent(store, incarnation, recorded uint64) quorum.Descent {
	return d.p.member.Descent(store, incarnation, recorded)
}

func (d disks) Reached(store, incarnation uint64) uint64 {
	return d.p.member.Reached(store, incarnation)
}

func (d disks) Witness(store, incarnation, syncs uint64) {
	d.p.member.Witness(store, incarnation, syncs)
}

func (d disks) Trust(store, incarnation, recorded uint64, how quorum.Reliance) bool {
	d.p.member.Trust(store, incarnation, recorded, how)
	return true
}

// errRefused stands for a node that has said what is wrong with its folder, and exited.
var errRefused = errors.New("the node refuses to start")

// open opens the store, and with Config.Mistakes does so as a real node does.
func (p *process) open(config store.Config) (st *store.Store, err error) {
	c, n := p.c, p.node
	if !c.config.Mistakes {
		return store.Open(config)
	}
	saved, err := membership.Load(p.disk, "")
	if err != nil {
		return nil, err
	}
	versions := membership.Versions{Oldest: version.Oldest, Newest: p.versions.Newest}
	if err := saved.CheckVersion(versions); err != nil {
		c.Logf("%s: %v", n.Name, err)
		return nil, errRefused
	}
	config.Affiliation = saved.Affiliation()
	config.Doubtful = func(sole bool) bool { return p.member.Doubtful(p.member.View(c.time()), sole) }
	config.Disks = disks{p}
	if st, err = store.Open(config); err == nil {
		self := membership.Self{Store: st.ID(), Incarnation: st.Incarnation(), Boot: st.Boot(), Syncs: st.SyncsAtOpen(), Rewound: st.Rewound(), Addr: n.addr, Seeds: n.seeds}
		self.Past, self.RewoundAt, self.PastFounding = st.Past(), st.RewoundAt(), st.PastFounding()
		self.Company = slices.DeleteFunc(slices.Clone(n.seeds), func(addr string) bool { return addr == n.addr })
		p.store, self.Versions = st, versions
		p.member = c.newMember(self, n.memberFolder(), saved, st)
		return st, nil
	}
	switch {
	case errors.Is(err, store.ErrForeign):
		c.Logf("%s: %v", n.Name, err)
		return nil, errRefused
	case membership.Fences(err):
		n.setAsideFenced(err)
		config.Seed = c.rnd.Uint64()
		return p.open(config)
	}
	return nil, err
}

// checkMembership replaces a store that has been fenced, and restarts a node whose disk
// has refused one of membership's files.
func (p *process) checkMembership() {
	if p.member == nil || p.dying || p.member.Fenced() == nil && p.member.err == nil {
		return
	}
	n, cause := p.node, p.member.Fenced()
	p.dying = true
	p.c.After(p.c.between(time.Millisecond, 300*time.Millisecond), func() {
		if !p.ended {
			if n.Crash(Kill); cause != nil {
				n.setAsideFenced(cause)
			}
			n.Start()
		}
	})
}

func (n *Node) setAsideFenced(cause error) {
	c := n.c
	c.Logf("%s: sets its store aside: %v", n.Name, cause)
	addTo(&c.counts.Stores, map[string]int{storesFenced: 1})
	if errors.Is(cause, membership.ErrOusted) && !n.identity.copied {
		c.Failf("%s was ousted, though its folder was never copied", n.Name)
	}
	if _, err := n.folder().SetAside(quarantine.Disowned(cause)); err != nil {
		c.Failf("%s cannot set its store aside: %w", n.Name, err)
	}
}
