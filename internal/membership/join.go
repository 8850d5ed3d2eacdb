package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/seamkv/seam/internal/placement"
	"github.com/seamkv/seam/internal/sleep"
	"github.com/seamkv/seam/internal/transport"
)

// A greeting passes the cluster's identity to whichever side lacks one. So a new
// node finds the cluster through its seeds, and a wiped one is found by its old
// peers even if it has no seeds.
const (
	// greetingWait is how long a node outside any cluster holds back its answer
	// to another, which would only ask again.
	greetingWait    = 5 * time.Second
	greetingTimeout = greetingWait + 3*time.Second
	maxGreeting     = 1 << 20
	// seekers is about how many nodes look for one missing store in a tick, and
	// the most stores that one node looks for.
	seekers = 3
)

// adopt puts the node in a cluster for good, and reports whether it was in none.
func (m *Membership) adopt(id *Identity) (bool, error) {
	m.adopting.Lock()
	defer m.adopting.Unlock()
	if m.adopted || m.ctx.Err() != nil {
		return false, m.ctx.Err()
	}
	if err := writeFile(m.cfg.FS, m.cfg.Dir, identityFile, id); err != nil {
		m.cfg.Logger.Error("cannot record the cluster's identity", "err", err)
		return false, err
	}
	m.adopted = true
	return true, m.enter(id)
}

// enter starts taking part in a cluster whose identity is on disk. A founding
// that a crash interrupted is finished first.
func (m *Membership) enter(id *Identity) error {
	if id.Founding {
		if err := m.cfg.Bootstrap(); err != nil {
			return fmt.Errorf("creating the first range: %w", err)
		}
		id = &Identity{Cluster: id.Cluster, Key: id.Key}
		if err := writeFile(m.cfg.FS, m.cfg.Dir, identityFile, id); err != nil {
			return err
		}
	}
	d, err := startDetector(m, id.Key)
	if err != nil {
		return err
	}
	m.detector.Store(d)
	m.cfg.Endpoint.SetCluster(id.Cluster)
	m.identity.Store(id)
	close(m.joined)
	m.cfg.Logger.Info("in a cluster", "cluster", id.Cluster)
	m.seekMissing()
	return nil
}

// greet says hello to whoever is at addr.
func (m *Membership) greet(ctx context.Context, addr string, g *Greeting) (place, *Welcome, error) {
	c, err := m.cfg.Endpoint.Dial(ctx, transport.Lane_GREETING, 0, addr)
	if err != nil {
		return place{}, nil, err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	c.SetDeadline(time.Now().Add(greetingTimeout))
	if c.Peer.Cluster == "" {
		g.Identity = m.identity.Load()
	}
	w := new(Welcome)
	if err := errors.Join(c.Send(g), c.Receive(w, maxGreeting)); err != nil {
		return place{}, nil, err
	}
	if w.Identity.complete() {
		_, err = m.adopt(w.Identity)
	}
	if w.Banished && w.Identity.GetCluster() == m.ClusterID() {
		m.banish()
	}
	return place{c.Peer.Store, c.Peer.Addr}, w, err
}

// welcome answers a greeting.
func (m *Membership) welcome(c *transport.Conn) {
	c.SetDeadline(time.Now().Add(greetingTimeout))
	g, w := new(Greeting), new(Welcome)
	if c.Receive(g, maxGreeting) != nil {
		return
	}
	if g.Identity.complete() && !g.Identity.Founding {
		m.adopt(g.Identity) // if it fails, the answer says that we are in no cluster
	}
	m.mu.Lock()
	if m.identity.Load() == nil {
		m.lobby.visitors[c.Peer.Addr] = time.Now()
	}
	m.mu.Unlock()
	if g.Wait && c.Peer.Store != m.self.store {
		select {
		case <-m.joined:
		case <-m.ctx.Done():
		case <-time.After(greetingWait):
		}
	}

	m.mu.Lock()
	switch id, e := m.identity.Load(), m.roster.entries[c.Peer.Store]; {
	case id == nil && !g.Wait:
		w.Contacts = m.contacts()
		w.ClaimGranted = g.Claim && m.lobby.claim(c.Peer.Store)
	case id == nil:
	case c.Peer.Cluster == "":
		w.Identity = id
	default:
		w.Identity = &Identity{Cluster: id.Cluster}
		w.Banished = e != nil && e.gone()
	}
	m.mu.Unlock()
	c.Send(w)
}

// awaitCluster keeps a greeting waiting at one seed, until the node is in a cluster.
func (m *Membership) awaitCluster(addr string) {
	for complained := false; m.identity.Load() == nil; {
		peer, _, err := m.greet(m.ctx, addr, &Greeting{Wait: true})
		if peer.store == m.self.store || !sleep.For(m.ctx, tick/2) {
			return
		}
		if err != nil && !complained && time.Since(m.started) > 5*time.Second {
			m.cfg.Logger.Warn("cannot reach a node to join, and will keep trying", "err", err)
			complained = true
		}
	}
}

// seekMissing greets a few of the seeds and known stores that are not live. That
// is how a node joins, how it rejoins, and how the sides of a partition meet again.
func (m *Membership) seekMissing() {
	view := m.View()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.identity.Load() == nil || m.detector.Load().joining.Load() || m.ctx.Err() != nil {
		return
	}
	missing := map[string]bool{}
	for addr, store := range m.seeds {
		if member, known := view.Member(store); !known || member.Status != placement.Live {
			missing[addr] = true
		}
	}
	for _, member := range view.Members {
		// One that was removed is not expected back. If it does run, it will seek us.
		if member.Facts != nil && !member.Leaving && (member.Status == placement.Silent || member.Status == placement.Dead) {
			missing[member.Facts.Addr] = true
		}
	}
	sought := 0
	for addr := range missing { // in random order
		if sought < seekers && rand.IntN(max(len(m.roster.alive), 1)) < seekers {
			sought++
			m.wg.Go(func() { m.meet(m.ctx, addr) })
		}
	}
}

// meet greets addr, and introduces whoever is there to the failure detector. It
// returns that node's cluster, or "" if there was no other node or it has none.
func (m *Membership) meet(ctx context.Context, addr string) string {
	peer, w, err := m.greet(ctx, addr, new(Greeting))
	if err != nil {
		return ""
	}
	m.mu.Lock()
	cluster, ours := w.Identity.GetCluster(), m.ClusterID()
	if _, seed := m.seeds[addr]; seed && cluster == ours {
		m.seeds[addr] = peer.store
	}
	stranger := !m.roster.alive[peer]
	m.mu.Unlock()
	if peer.store == m.self.store {
		return ""
	}
	if cluster == ours && stranger && !w.Banished {
		m.detector.Load().join(peer)
	}
	return cluster
}

// CheckSeeds fails if the node is in one cluster, and most of its seeds are in
// others while none is in that one: it was probably given the wrong data folder.
func (m *Membership) CheckSeeds(ctx context.Context) error {
	ours := m.ClusterID()
	if ours == "" {
		return nil
	}
	answers := make(chan string, len(m.cfg.Seeds))
	others := 0
	for _, addr := range m.cfg.Seeds {
		if addr != m.self.addr {
			others++
			m.wg.Go(func() { answers <- m.meet(ctx, addr) })
		}
	}
	foreign, theirs := 0, ""
	for range others {
		switch cluster := <-answers; cluster {
		case ours:
			return nil
		case "":
		default:
			foreign, theirs = foreign+1, cluster
		}
	}
	if 2*foreign > others {
		return fmt.Errorf("the data folder %s is from another cluster: it belongs to %s, and the --join nodes to %s", m.cfg.Dir, ours, theirs)
	}
	return nil
}
