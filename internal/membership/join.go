package membership

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/transport"
)

// A greeting passes the cluster's identity to whichever side lacks one, which decides
// for itself whether to take it (lobby.go). Within a cluster it tells each side what
// the other knows of it, which is how a store learns that it may no longer take part.
const (
	// greetingWait is how long a node outside any cluster holds back its answer
	// to another, which would only ask again.
	greetingWait    = 5 * time.Second
	greetingTimeout = greetingWait + 3*time.Second
	maxGreeting     = 1 << 20
	// seekers is about how many nodes look for one missing store in a tick, and
	// the most seeds, and the most other stores, that one node looks for.
	seekers = 3
	// A node that seeks a store has so many greetings at most under way to its address, one from every other tick.
	// That outlasts a dial whose packets are lost.
	greetingsAtOnce, greetingsApart = 8, 3 * tick / 2
	// A node that misses nobody still greets a seed in about one tick of so many: the
	// name may lead to another part of the cluster by now.
	idleSeedTicks = 25
	// briefly is how long a question waits for an answer that it can do without.
	briefly = 500 * time.Millisecond
)

// adopt puts the node in a cluster for good, and reports whether it was in none.
func (m *Membership) adopt(id *Identity, from uint64) (bool, error) {
	m.adopting.Lock()
	defer m.adopting.Unlock()
	if m.adopted || m.ctx.Err() != nil {
		return false, m.ctx.Err()
	}
	if err := m.folder().Bind(id); err != nil {
		m.cfg.Logger.Error("cannot record the cluster's identity", "err", err)
		return false, err
	}
	m.adopted = true
	_ = m.folder().savePromise(nil) // one that stays binds nobody who is in a cluster
	return true, m.enter(id, from)
}

// enter starts taking part in a cluster whose identity is on disk.
func (m *Membership) enter(saved *Identity, from uint64) error {
	m.mu.Lock()
	id := m.protocol.Prepare(saved, from)
	for _, r := range m.protocol.Records() {
		if r.Facts != nil && r.Store != m.self.store {
			m.cfg.Endpoint.SetAddrOf(r.Store, r.Facts.Addr)
		}
	}
	m.changed(urgent)
	err := m.protocol.Fenced()
	m.mu.Unlock()
	if err != nil {
		return err
	}
	id, err = m.folder().Install(id, saved, m.cfg.Store)
	if err != nil {
		return err
	}
	m.Refresh()
	d, err := startDetector(m, id.packetKey())
	if err != nil {
		return err
	}
	m.detector.Store(d)
	m.mu.Lock()
	m.protocol.Enter(id)
	m.cfg.Endpoint.SetCluster(id.Cluster)
	m.identity.Store(id)
	m.noteMembership()
	m.mu.Unlock()
	close(m.joined)
	m.cfg.Logger.Info("in a cluster", "cluster", id.Cluster)
	m.seekMissing()
	return nil
}

// greet says hello to whoever is at addr.
func (m *Membership) greet(ctx context.Context, addr string, g *Greeting) (Peer, *Welcome, error) {
	c, err := m.cfg.Endpoint.Dial(ctx, transport.Lane_GREETING, 0, addr)
	if err != nil {
		return Peer{}, nil, err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	c.SetDeadline(time.Now().Add(greetingTimeout))
	peer, w := peerOf(c.Peer), new(Welcome)
	m.checkOldCopy(peer)
	m.checkLeftOut(peer)
	m.checkVersion(peer)
	m.mu.Lock()
	m.protocol.Address(g, peer, addr)
	m.noteOtherCluster(peer, g, "%[1]s names %[2]s in --join, which is in cluster %[3]s")
	m.mu.Unlock()
	if err := m.saveVital(); err != nil && g.Identity != nil {
		return Peer{}, nil, err
	}
	if err := errors.Join(c.Send(g), c.Receive(w, maxGreeting)); err != nil {
		return Peer{}, nil, err
	}
	m.hearOfSelf(peer, w.Yours)
	return peer, w, nil
}

// welcome answers a greeting.
func (m *Membership) welcome(c *transport.Conn) {
	c.SetDeadline(time.Now().Add(greetingTimeout))
	peer, g := peerOf(c.Peer), new(Greeting)
	if c.Receive(g, maxGreeting) != nil {
		return
	}
	if g.Locate || g.Vet || g.Roster {
		if !g.Vet || m.takeSide(peer) == nil {
			if w := m.tell(peer, g); m.saveVital() == nil || g.Locate || m.mayBeHeard() {
				c.Send(w)
			}
		}
		return
	}
	m.checkOldCopy(peer)
	m.checkLeftOut(peer)
	m.hearOfSelf(peer, g.Yours)
	m.mu.Lock()
	accepted := m.protocol.Visit(peer, g, time.Now())
	m.noteOtherCluster(peer, g, "%[2]s, which is in cluster %[3]s, names %[1]s in --join")
	m.mu.Unlock()
	if accepted {
		m.adopt(g.Identity, peer.Store) // if it fails, the answer says that we are in no cluster
	} else if g.Identity != nil && m.identity.Load() == nil {
		m.declined.Do(func() {
			m.cfg.Logger.Warn("a cluster is looking for a node at this address, but --join does not lead to it; to join it, name one of its nodes in --join, or use --cluster",
				"cluster", g.Identity.Cluster, "node", peer.Addr)
		})
	}
	if g.Wait && peer.Store != m.self.store {
		select {
		case <-m.joined:
		case <-m.ctx.Done():
		case <-time.After(greetingWait):
		}
	}

	answer := m.answer
	if g.Claim {
		answer = m.answerClaim
	}
	w := answer(peer, g)
	if w.Identity == nil {
		w.Discarded = m.folder().discarded()
	}
	w.TrustsSaved = m.saveTrusts(peer, g.Trusts)
	w.Wall = time.Now().UnixNano()
	if m.saveVital() == nil || !w.Identity.complete() {
		c.Send(w)
	}
}

func (m *Membership) answer(p Peer, g *Greeting) *Welcome {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.Welcome(p, g, time.Now())
}

// mayBeHeard is false while the folder denies that a peer knows this incarnation.
// If one admitted it all the same, the disk would pass for an old copy after its next reboot.
func (m *Membership) mayBeHeard() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.protocol.savedUnheard
}

// tell answers a greeting that only asks.
func (m *Membership) tell(p Peer, g *Greeting) *Welcome {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !g.Locate {
		m.protocol.Introduce()
	}
	switch {
	case g.Vet:
		return &Welcome{Records: m.protocol.Endings()}
	case g.Roster:
		return &Welcome{Records: m.protocol.News(0)}
	}
	return &Welcome{Yours: m.protocol.record(p.Store)}
}

// hearOfSelf takes in what a peer knows of this store.
func (m *Membership) hearOfSelf(p Peer, own *Record) {
	if own.GetTenure() == nil && own.GetMark() == nil || m.askForProof(p, own) != nil || m.vet(p) != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.roster.position
	m.protocol.HearOfSelf(p, own)
	m.followUp(before)
}

// checkOldCopy hands the folder over to the real cluster, if a peer shows that there is one.
func (m *Membership) checkOldCopy(p Peer) {
	m.mu.Lock()
	id := m.protocol.ProvedOldCopy(p)
	// The lock is held so that no node is let in meanwhile.
	yielded := id != nil && m.folder().Bind(id) == nil
	if yielded {
		m.protocol.Yield(p)
	}
	apart := id == nil && p.Cluster != "" && p.Cluster == m.ClusterID() && !m.protocol.sharesHistory(p)
	m.mu.Unlock()
	if apart {
		m.estranged.Do(func() {
			m.cfg.Logger.Warn("a node is in another history of this cluster, since one of the two grew from an old copy of the founder's disk; they will not mix", "node", p.Addr)
		})
	}
	if yielded {
		m.saveVital()
		m.fence.Do(func() { m.fenced <- ErrOldCopy })
	}
}

// awaitCluster keeps a greeting waiting at one seed, until the node is in a cluster. It
// goes on even if the seed is the node itself, since a name may lead elsewhere next time.
func (m *Membership) awaitCluster(addr string) {
	for complained := false; m.identity.Load() == nil && addr != m.self.addr; {
		peer, w, err := m.greet(m.ctx, addr, &Greeting{Wait: true})
		if w.GetIdentity().complete() {
			err = m.choose(Offer{peer.Store, w.Identity}, addr)
		}
		if !sleep.For(m.ctx, tick/2) {
			return
		}
		if err != nil && !complained && time.Since(m.started) > 5*time.Second {
			m.cfg.Logger.Warn("cannot join a cluster yet, and will keep trying", "err", err)
			complained = true
		}
	}
}

// choose joins the cluster that the seeds lead to, once the one at addr has offered its own.
func (m *Membership) choose(first Offer, addr string) error {
	ctx, cancel := context.WithTimeout(m.ctx, briefly)
	defer cancel()
	seeds := m.protocol.self.Seeds
	offers := make([]Offer, len(seeds))
	var wg sync.WaitGroup
	for i, seed := range seeds {
		if seed == addr {
			offers[i] = first
			continue
		}
		wg.Go(func() {
			peer, w, _ := m.greet(ctx, seed, new(Greeting))
			offers[i] = Offer{peer.Store, w.GetIdentity()}
		})
	}
	wg.Wait()
	chosen, err := m.protocol.self.Choose(offers)
	if err == nil {
		_, err = m.adopt(chosen.Identity, chosen.From)
	}
	return err
}
