package peers

import "time"

// A move or a merge brings together stores that have nothing to say to each other a moment later, and a store
// meets hundreds that way. So a healthy peer that nobody asks about rests: it is sent no heartbeats unless it wants
// them, and is taken to be as it was. Whoever next asks gives it a whole timeout to answer. See journal/decisions/resting-peers.md.
const (
	// restAfter is in ticks, so a store that is paused loses interest in nobody.
	restAfter = 15
	// idleAfter ends the watch on a peer that nobody asks about, whatever its health.
	idleAfter = 40 * time.Second
)

// interest is what two stores want of each other.
type interest struct {
	// unasked counts the ticks since anybody asked about the peer, and restedAt is the last at which it rested.
	unasked  int
	restedAt time.Duration
	// watchUntil is the end of this store's watch, and watchedUntil of the peer's.
	watchUntil, watchedUntil time.Duration
	// toldWatching is whether the last batch to the peer asked for heartbeats.
	toldWatching bool
}

func (i *interest) watch(now time.Duration) { i.unasked, i.watchUntil = 0, now+idleAfter }

func (p *peer) rests(now time.Duration) bool {
	return now < p.watchUntil && p.unasked > restAfter && p.health == Healthy
}

// watching reports whether this store wants the peer's heartbeats.
func (p *peer) watching(now time.Duration) bool { return now < p.watchUntil && !p.rests(now) }

// beats reports whether the peer is sent heartbeats. The last one tells it that it may stop.
func (p *peer) beats(now time.Duration) bool {
	return p.watching(now) || p.toldWatching || now < p.watchedUntil
}

// awaitedSince is when the wait for the peer's next echo began.
func (p *peer) awaitedSince() time.Duration { return max(p.echo, p.restedAt) }
