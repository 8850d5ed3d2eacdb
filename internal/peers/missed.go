package peers

import (
	"slices"
	"time"
)

// missedFor is how long a loss is news. Gossip has its own verdict by then, and
// that is the better one if only some links to the store are cut.
const missedFor = 15 * time.Second

// Missed returns, in order, the peers that lately fell silent while they were watched.
func (t *Table) Missed() (stores []uint64) {
	now := t.clock.source.Mono()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		if p.health == Silent && p.missed && now < p.echo+missedFor {
			stores = append(stores, p.id)
		}
	}
	slices.Sort(stores)
	return stores
}
