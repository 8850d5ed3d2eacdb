package membership

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/net/transport"
)

// gate has the Protocol decide on the endpoint's connections.
type gate struct{ m *Membership }

func peerOf(h *transport.Hello) Peer {
	p := Peer{Store: h.Store, Addr: h.Addr, Cluster: h.Cluster, Credentials: new(Credentials)}
	if p.Credentials.UnmarshalVT(h.Credentials) != nil {
		p.Credentials = nil
	}
	return p
}

func (g gate) Credentials() []byte {
	g.m.mu.Lock()
	defer g.m.mu.Unlock()
	encoded, _ := g.m.protocol.hello().MarshalVT()
	return encoded
}

// Admit lets a new incarnation speak only after the connections of the last are closed,
// and its end is on disk. A disk that refuses does not keep the peer out, since the store
// can then acknowledge nothing either.
func (g gate) Admit(h *transport.Hello) error {
	m := g.m
	peer, err := m.unabridged(peerOf(h))
	if err != nil {
		return err
	}
	if err := m.vet(peer); err != nil {
		return err
	}
	m.mu.Lock()
	before := m.roster.position
	err = m.protocol.Admit(peer)
	news := m.followUp(before)
	m.mu.Unlock()
	if news {
		m.reviewConnections()
	}
	if errors.Is(err, errOtherRelease) {
		m.otherRelease.Do(func() { m.cfg.Logger.Error("refusing a peer", "why", err) })
	}
	m.saveVital()
	return err
}

// vet returns nil if a peer may be believed, or is of another cluster and so will not be.
func (m *Membership) vet(p Peer) error {
	m.mu.Lock()
	kin := m.protocol.kin(p)
	m.mu.Unlock()
	if !kin {
		return nil
	}
	return m.examine(p)
}

// examine returns nil if a peer is known, or if nothing that it says or implies has ended shows it to be part of a fork.
func (m *Membership) examine(p Peer, implied ...*Record) error {
	m.mu.Lock()
	settled := m.protocol.Knows(p)
	m.mu.Unlock()
	if settled {
		return nil
	} else if m.contested(p) {
		return fmt.Errorf("store %d still answers at another address than %s", p.Store, p.Addr)
	}
	var endings []*Record
	p, err := m.unabridged(p)
	if err == nil {
		err = m.takeSide(p)
	}
	if err == nil {
		endings, err = m.askForRecords(p, &Greeting{Vet: true})
	}
	if err != nil {
		return fmt.Errorf("cannot vet the new process of store %d: %w", p.Store, err)
	}
	m.mu.Lock()
	before := m.roster.position
	claims, err := m.protocol.Vet(p, append(implied, endings...))
	m.followUp(before)
	m.mu.Unlock()
	if err == nil {
		err = m.putToStores(claims)
	}
	if err != nil {
		m.forked.Do(func() {
			m.cfg.Logger.Warn("keeping out a node that may be part of a copy of this cluster; if this lasts, stop one side, "+
				"or start this node with an empty folder if it has been away while the others were restored", "node", p.Addr, "why", err)
		})
	}
	return err
}

// takeSide has a blank process learn all that a peer knows, before it vets anybody or is vetted.
// It would otherwise admit both sides of a fork, be admitted by both, and pass each one's news to the other.
func (m *Membership) takeSide(p Peer) error {
	m.mu.Lock()
	wanted := m.protocol.blank() && m.protocol.kin(p) && p.Store != m.self.store
	m.mu.Unlock()
	if !wanted {
		return nil
	}
	records, err := m.askForRecords(p, &Greeting{Roster: true})
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil && m.protocol.blank() {
		m.hearLocked(records)
	}
	return err
}

func (m *Membership) askForRecords(p Peer, g *Greeting) ([]*Record, error) {
	c, err := m.cfg.Endpoint.Dial(m.ctx, transport.Lane_GREETING, p.Store, p.Addr)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if peerOf(c.Peer).Credentials.GetTenure().GetBoot() != p.Credentials.GetTenure().GetBoot() {
		return nil, fmt.Errorf("another process answers at %s", p.Addr)
	}
	c.SetDeadline(time.Now().Add(greetingTimeout))
	w := new(Welcome)
	err = errors.Join(c.Send(g), c.Receive(w, maxNews))
	return w.Records, err
}

// putToStores fails if a store answers that is said to have ended.
func (m *Membership) putToStores(claims []Claim) error {
	var all errgroup.Group
	all.SetLimit(surveyWidth)
	for _, claim := range claims {
		all.Go(func() error {
			if p, answered := m.call(claim.Store, claim.Addr); answered {
				return claim.RefutedBy(p)
			}
			return nil
		})
	}
	return all.Wait()
}

func (g gate) Shuns(store, incarnation, boot uint64) bool {
	g.m.mu.Lock()
	defer g.m.mu.Unlock()
	return g.m.protocol.Shuns(store, incarnation, boot)
}

func (m *Membership) keepReviewed() {
	for {
		select {
		case <-m.review:
			m.reviewConnections()
		case <-m.ctx.Done():
			return
		}
	}
}

func (m *Membership) reviewConnections() {
	m.cfg.Endpoint.Review(func(h *transport.Hello) bool {
		peer := peerOf(h)
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.protocol.Check(peer) == nil
	})
}
