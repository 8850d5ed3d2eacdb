package store

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/placement"
)

// site is the store's peers.Site. It takes no lock.
type site struct{ *Store }

func (s site) Machine() string {
	own, _ := s.env.Cluster().Store(s.env.Store)
	return own.Machine
}

func (s site) Suffice(stores []uint64) bool {
	among := func(m *seampb.Member) bool { return slices.Contains(stores, m.Store) }
	for held := range s.index.holders.Load().Overlapping(keys.Span{}) {
		if held.Value == nil {
			continue
		}
		// Only a leader shows that the members are not those of long ago.
		if v := held.Value.View(); v.State.HasData() && slices.Contains(stores, v.Leader) && v.RangeState.Range.HasMajority(among) {
			return true
		}
	}
	cluster, machine := s.env.Cluster(), s.Machine()
	return len(stores) > 1 && !slices.ContainsFunc(cluster.IDs(), func(id uint64) bool {
		other, _ := cluster.Store(id)
		return other.Status != placement.Gone && other.Machine != machine
	})
}

// watchClocks keeps in touch with a store on each of a few other machines.
func (c *control) watchClocks() {
	env := &c.store.env
	machines, missed := []string{site{c.store}.Machine()}, env.Peers.Missed()
	wanted := c.watchLive(peers.ClockPeers, func(s placement.Store) bool {
		if slices.Contains(missed, s.ID) || slices.Contains(machines, s.Machine) {
			return false
		}
		machines = append(machines, s.Machine)
		return true
	})
	c.watchLive(wanted, func(s placement.Store) bool { return !slices.Contains(missed, s.ID) })
}
