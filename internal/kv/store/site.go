package store

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/peers"
)

// meetWithin is how long a store that starts gives other machines to be heard, before it goes by its own clocks.
const meetWithin = 3 * time.Second

// site is the store's peers.Site. It takes no lock.
type site struct {
	*Store
	opened time.Duration
}

func (s site) Machine() string {
	own, _ := s.env.Cluster().Store(s.env.Store)
	return own.Machine
}

func (s site) zoneOf(store uint64) string {
	other, _ := s.env.Cluster().Store(store)
	return other.Zone
}

func (s site) OnlyMachine() bool {
	cluster := s.env.Cluster()
	own, known := cluster.Store(s.env.Store)
	return known && !slices.ContainsFunc(cluster.IDs(), func(id uint64) bool {
		other, _ := cluster.Store(id)
		return other.Status != placement.Gone && other.Machine != own.Machine
	})
}

func (s site) Suffice(stores []uint64) bool {
	only := s.OnlyMachine()
	if !only && s.runtime.Mono() < s.opened+meetWithin {
		return false
	}
	if only && len(stores) > 1 {
		return true
	} else if len(stores) == 1 && !s.env.VotesAlone() { // heartbeats wait for this answer, so a store that is late with them must not look at each range
		return false
	}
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
	return false
}

// watchClocks keeps in touch with a store on each of a few other machines.
func (c *control) watchClocks() {
	env := &c.store.env
	machines, missed := []string{site{Store: c.store}.Machine()}, env.Peers.Missed()
	wanted := c.watchLive(peers.ClockPeers, func(s placement.Store) bool {
		if slices.Contains(missed, s.ID) || slices.Contains(machines, s.Machine) {
			return false
		}
		machines = append(machines, s.Machine)
		return true
	})
	c.watchLive(wanted, func(s placement.Store) bool { return !slices.Contains(missed, s.ID) })
}
