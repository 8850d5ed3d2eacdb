package peers

import "slices"

// A peer is missed once it has been of no use for this many ticks, if it was not seen to
// fall silent: it has never answered, or its disk is stalled.
const missedAfter = 30

// Missed returns, in order, the watched peers that this store cannot use, directly or
// through a relay. That is first-hand, where gossip may travel ways that data cannot.
func (t *Table) Missed() (stores []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		if t.lastTick < p.watchUntil && p.uselessTicks >= missedAfter {
			stores = append(stores, p.id)
		}
	}
	slices.Sort(stores)
	return stores
}

// fallSilent gives up on a peer, which is missed at once if it was being watched.
func (t *Table) fallSilent(p *peer) {
	if p.health = Silent; t.lastTick < p.watchUntil {
		p.uselessTicks = missedAfter
		t.expectRush()
	}
}

// countUseless is called at each tick, so a store that is paused counts nothing against others.
func (t *Table) countUseless(p *peer) {
	if p.uselessTicks++; p.health > Sick || t.lastTick >= p.watchUntil {
		p.uselessTicks = 0
	}
}
