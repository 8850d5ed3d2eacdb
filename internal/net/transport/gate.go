package transport

import (
	"fmt"
	"maps"
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A Gate decides which of a cluster's processes may use any lane but the greeting.
type Gate interface {
	// Credentials go into this side's hellos.
	Credentials() []byte
	// Admit may block, and may be asked again about a hello that it has passed.
	Admit(peer *Hello) error
	// Shuns judges a process whose batches come by way of another.
	Shuns(store, incarnation, boot uint64) bool
}

// SetGate must come before SetCluster.
func (e *Endpoint) SetGate(gate Gate) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.gate = gate
}

// admit checks a peer's hello, from either side, and learns its address.
func (e *Endpoint) admit(lane Lane, c *Conn) error {
	peer := c.Peer
	e.mu.RLock()
	cluster, gate := e.cluster, e.gate
	e.mu.RUnlock()
	switch {
	case peer.To != 0 && peer.To != e.store:
		return fmt.Errorf("%s is store %d, not %d", e.addr, e.store, peer.To)
	case lane == Lane_GREETING:
		return nil
	case cluster == "" || peer.Cluster != cluster:
		return fmt.Errorf("%s is in cluster %q, and %s in %q", e.addr, cluster, peer.Addr, peer.Cluster)
	}
	// It is listed first, so that a Review cannot pass between the verdict and the listing.
	e.mu.Lock()
	e.admitted[c] = true
	e.mu.Unlock()
	if gate != nil {
		if err := gate.Admit(peer); err != nil {
			return err
		}
	}
	e.SetAddrOf(peer.Store, peer.Addr)
	return nil
}

func (e *Endpoint) shuns(b *wire.Batch) bool {
	e.mu.RLock()
	gate := e.gate
	e.mu.RUnlock()
	return gate != nil && gate.Shuns(b.From, b.FromIncarnation, b.FromBoot)
}

func (e *Endpoint) release(c *Conn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.admitted, c)
}

// Review ends the connections whose peers should no longer stay.
func (e *Endpoint) Review(stays func(peer *Hello) bool) {
	e.mu.RLock()
	conns := slices.Collect(maps.Keys(e.admitted))
	e.mu.RUnlock()
	for _, c := range conns {
		if !stays(c.Peer) {
			c.evict()
		}
	}
}
