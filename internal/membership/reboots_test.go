package membership

import (
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/net/transport"
)

func TestStoreIsHeardHoweverOftenItHasRebooted(t *testing.T) {
	hosts := newHosts(t, 2)
	for _, h := range hosts {
		h.versions = Versions{Oldest: version.Oldest, Newest: version.Newest}
	}
	peer, old := form(hosts)[0], hosts[1]
	const reboots = 40_000
	for i := range uint64(reboots - 1) {
		old.past = append(old.past, &wire.Reach{Incarnation: rand.Uint64() | 1<<63, Syncs: 2e9 - i})
	}
	old.past, old.incarnation = append(old.past, &wire.Reach{Incarnation: old.store, Syncs: 1e9}), 1<<63
	old.start(peer)
	eventually(t, "it to be admitted", func() bool {
		c, err := peer.cfg.Endpoint.Dial(t.Context(), transport.Lane_GREETING, old.store, old.addr)
		if err != nil {
			return false
		}
		defer c.Close()
		return gate{peer.Membership}.Admit(c.Peer) == nil
	})
	peer.mu.Lock()
	defer peer.mu.Unlock()
	if known := len(peer.protocol.record(old.store).Tenure.Ended); known != reboots {
		t.Errorf("its peer knows of %d reboots", known)
	}
}

// Gossip takes a moment to hear that a restarted node is back.
func TestRollCallHearsAStoreThatGossipCallsSilent(t *testing.T) {
	hosts := newHosts(t, 2)
	caller, other := form(hosts[:1])[0], hosts[1]
	other.only = "another" // so that it never joins the failure detector
	other.start()
	caller.hear([]*Record{{Store: other.store, Facts: &Facts{Version: 1, Addr: other.addr}}})
	agree(hosts[:1], "it to be missed", other.store, func(s placement.Store) bool { return s.Status != placement.Live })
	eventually(t, "it to answer the roll call", func() bool {
		m, _ := caller.rollCall().Member(other.store)
		return m.Status == placement.Live
	})
}
