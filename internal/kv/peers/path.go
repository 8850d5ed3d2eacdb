package peers

import (
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

// When the link to a peer is cut, batches go by way of a third store, and nothing above
// this package can tell. Each direction finds its own way. A store that hears no echo
// sends heartbeats through each of its other peers in turn, and the receiver says how
// they came. See journal/decisions/lasting-faults.md.
const (
	// seekAfter is how many ticks pass without a new echo before relays are tried.
	seekAfter = 3
	// After seekEagerly ticks the peer is probably dead, and one tick in seekEvery will do.
	seekEagerly, seekEvery = 30, 5
	// Each relay that is tried must dial the peer. So with more than fewRelays to choose from, only so many are
	// tried at once, and then a new one every nextRelay ticks. Otherwise one slow handshake would cause dozens.
	fewRelays, nextRelay = 5, 30
	// relayAhead is how much newer the news through a relay must be, for it to be
	// used. Under overload every way is late, and relaying would only add to the work.
	relayAhead = 5 * Interval / 2
)

// path is how one peer is reached, and how it reaches this store.
type path struct {
	// relay is the last third store through which the peer has heard us, or 0.
	relay uint64
	// directEcho is the latest reading of our clock that went to it directly.
	directEcho time.Duration
	// heardVia and heardDirectly are the same for its batches to us.
	heardVia      uint64
	heardDirectly int64
	// unechoed counts the ticks since a new echo, while it is sent heartbeats.
	unechoed int
	// greetedVia is whether the last relayed batch that was dropped was answered the same way.
	greetedVia bool
}

// via returns the store that batches for the peer go through, or 0 for none.
func (p *peer) via() uint64 {
	refused := p.directEcho < p.refusedAt && p.refusedAt <= p.echo
	if refused || p.echo-p.directEcho > relayAhead {
		return p.relay
	}
	return 0
}

// describePath tells the peer how its batches arrive. That costs no bytes while they come directly.
func (p *peer) describePath(b *wire.Batch) {
	if b.Via, b.DirectLag = p.via(), p.heard-p.heardDirectly; b.DirectLag > 0 {
		b.HeardVia = p.heardVia
	}
}

// notePath takes in a batch, before its echo is.
func (p *peer) notePath(b *wire.Batch) {
	if b.Via == 0 {
		p.heardDirectly = max(p.heardDirectly, b.Sent)
	} else {
		p.heardVia = b.Via
	}
	if b.HeardVia != 0 && b.Sent >= p.heard {
		p.relay = b.HeardVia
	}
	p.directEcho = max(p.directEcho, time.Duration(b.Echo-b.DirectLag))
	if time.Duration(b.Echo) > p.echo {
		p.unechoed = 0
	}
}

// probes returns the heartbeats that try other ways to p than the one in use: the direct
// link while it is avoided, and the next of all the peers while there is no echo.
func (t *Table) probes(p *peer, all []*peer, now time.Duration) (batches []*wire.Batch) {
	probe := func(via uint64) {
		b := t.stamp(&wire.Batch{}, p, now)
		b.Via, batches = via, append(batches, b)
	}
	if p.via() != 0 {
		probe(0)
	}
	turn := p.unechoed
	if turn > seekEagerly {
		if turn%seekEvery != 0 {
			return batches
		}
		turn /= seekEvery
	} else if turn < seekAfter {
		return batches
	}
	if relays := relaysTo(p, all, now); len(relays) > 0 {
		if len(relays) > fewRelays {
			// A peer that was not in touch is more likely still being dialed than cut off.
			if turn = p.unechoed / nextRelay; p.echo != 0 && now-p.echo < time.Duration(p.unechoed+nextRelay)*Interval {
				turn += min(p.unechoed-seekAfter, fewRelays-1)
			}
		}
		probe(relays[(t.self+uint64(turn))%uint64(len(relays))])
	}
	return batches
}

// relaysTo returns the peers that answer directly. If there are none, any that is watched
// will do: it may well hear this store, and need a relay itself to say so.
func relaysTo(p *peer, all []*peer, now time.Duration) []uint64 {
	var direct, watched []uint64
	for _, other := range all {
		switch {
		case other == p:
		case other.health != Silent && other.unechoed < seekAfter && other.via() == 0 && other.beats(now):
			direct = append(direct, other.id)
		case now < other.watchUntil:
			watched = append(watched, other.id)
		}
	}
	if len(direct) > 0 {
		return direct
	}
	return watched
}

// greet answers a batch that was dropped. If that came through a relay, the answers go
// back that way and directly by turns, as either may be cut.
func (t *Table) greet(b *wire.Batch, p *peer, now time.Duration) *wire.Batch {
	caller := &peer{id: b.From, boot: b.FromBoot, heard: b.Sent}
	caller.notePath(&wire.Batch{Via: b.Via, Sent: b.Sent})
	reply := t.stamp(&wire.Batch{Greeting: true}, caller, now)
	if b.Via != 0 {
		if p.greetedVia = !p.greetedVia; p.greetedVia {
			reply.Via = b.Via
		}
	}
	return reply
}

// Via returns the third store through which a store answers, or 0 if it does so
// directly or not at all. Like Health, it keeps the store watched.
func (t *Table) Via(store uint64) uint64 {
	if store == t.self || t.Health(store) == Silent {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peer(store).via()
}

// Relayed counts the peers that answer only through a third store.
func (t *Table) Relayed() (count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, p := range t.peers {
		if p.health != Silent && p.via() != 0 {
			count++
		}
	}
	return count
}
