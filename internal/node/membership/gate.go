package membership

import (
	"fmt"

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
	encoded, _ := g.m.protocol.Peer().Credentials.MarshalVT()
	return encoded
}

// Admit lets a new incarnation speak only after the connections of the last are closed,
// and its end is on disk. A disk that refuses does not keep the peer out, since the store
// can then acknowledge nothing either.
func (g gate) Admit(h *transport.Hello) error {
	m, peer := g.m, peerOf(h)
	m.mu.Lock()
	if m.protocol.contests(peer) {
		m.mu.Unlock()
		return fmt.Errorf("store %d still answers at another address than %s", peer.Store, peer.Addr)
	}
	before := m.roster.position
	err := m.protocol.Admit(peer)
	m.connected = m.connected || err == nil
	news := m.followUp(before)
	m.mu.Unlock()
	if news {
		m.reviewConnections()
	}
	m.saveVital()
	return err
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
