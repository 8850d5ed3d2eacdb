package peers

import (
	"math"
	"time"
)

// A store that is short of CPU looks dead to its peers, and sees them so. Elections
// would only add to the work, so each timeout that accuses a store is stretched by
// the delays lately seen: this store's own, the peer's own, and those of the peer's
// echoes that did arrive in the end. Death shows none of these, so a cluster that
// was well is not slowed by them. See journal/decisions/overload.md.
const (
	// The timeouts have room for usualDelay and usualEcho as they are.
	usualDelay = 75 * time.Millisecond
	usualEcho  = 3*Interval + usualDelay
	// slackFactor turns one delay into slack, as a round trip has several of them.
	slackFactor = 8
	// maxSlack keeps failover within a few seconds, whatever was seen.
	maxSlack = 3 * time.Second
	// maxDelay is what a longer delay counts for. That may have been a pause,
	// which says little about the next second.
	maxDelay = 450 * time.Millisecond
	// A pause that outlasts the timeout counts for nothing, unless the last ended under pausesApart before. Otherwise the
	// next would be noticed later. The work that it held up has been seen to within pauseEchoes.
	pausesApart, pauseEchoes = 2 * time.Second, 2 * Interval
	// A peak loses one part in fadeTicks at each tick: half of it in about 3 s.
	fadeTicks = 48
	// A loss or a return makes a rush of work, whose delays say little about the seconds after it. They would have the next loss noticed
	// later, and so make its rush larger. So if no peak was over calmDelay then, all fade by rushFadeTicks for rushLasts.
	calmDelay, rushFadeTicks, rushLasts = 25 * time.Millisecond, 6, 4 * time.Second
)

// peak is the largest of some recent durations.
type peak struct{ time.Duration }

func (p *peak) raise(d time.Duration) { p.Duration = max(p.Duration, d) }

func (p *peak) fade(ticks time.Duration) { p.Duration -= (p.Duration + ticks - 1) / ticks }

// fadeDelays runs at each tick.
func (t *Table) fadeDelays(all []*peer) {
	ticks := time.Duration(fadeTicks)
	if t.lastTick < t.rushUntil {
		ticks = rushFadeTicks
	}
	t.delay.fade(ticks)
	t.strained = t.delay.Duration > calmDelay
	for _, p := range all {
		p.delay.fade(ticks)
		t.strained = t.strained || p.delay.Duration > calmDelay
	}
}

// expectRush follows the loss or the return of a store, which may be this one.
func (t *Table) expectRush() {
	if !t.strained {
		t.rushUntil = t.clock.source.Mono() + rushLasts
	}
}

// NoteDelay records that work on this store had to wait for so long. Call it before each Tick.
func (t *Table) NoteDelay(d time.Duration) {
	now := t.clock.source.Mono()
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.lastTick > timeout {
		t.lonePause = t.rested()
		if t.resumedAt = now; t.lonePause {
			t.expectRush()
		}
	}
	if !t.lonePause || now > t.resumedAt+pauseEchoes {
		t.delay.raise(min(d, maxDelay) - usualDelay)
	}
}

// Waking reports whether this store has only just come out of a pause, and may have yet to see to what that held up.
// One that pauses again and again is not excused.
func (t *Table) Waking() bool {
	now := t.clock.source.Mono()
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.lastTick > timeout {
		return t.rested()
	}
	return t.lonePause && now <= t.resumedAt+pauseEchoes
}

// rested reports whether no pause had ended shortly before the last tick.
func (t *Table) rested() bool { return t.resumedAt == 0 || t.lastTick > t.resumedAt+pausesApart }

// Slack is how much longer than usual to wait for a store, which may be this one.
func (t *Table) Slack(store uint64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[store]; p != nil {
		return t.slack(p.delay.Duration)
	}
	return t.slack(0)
}

func (t *Table) slack(peerDelay time.Duration) time.Duration {
	return min(slackFactor*max(t.delay.Duration, peerDelay), maxSlack)
}

func (t *Table) slackFor(p *peer) time.Duration {
	if p.echo == p.doubtedEcho {
		return 0
	}
	return t.slack(p.delay.Duration)
}

const never = time.Duration(math.MaxInt64)

// expire gives up on a peer if its time has run out, and appends that change.
func (t *Table) expire(p *peer, now time.Duration, changes []Change) []Change {
	if p.health == Silent {
		return changes
	}
	deadline := max(min(p.awaitedSince()+timeout, p.nextBy)+t.slackFor(p), t.graceUntil)
	if now < deadline {
		t.expiresAt = min(t.expiresAt, deadline)
		return changes
	}
	t.fallSilent(p)
	return append(changes, Change{Store: p.id})
}

// Expire returns the peers that have fallen silent since the last Tick, which must not be overdue, and when another may.
func (t *Table) Expire(now time.Duration) (changes []Change, next time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now >= t.expiresAt {
		t.expiresAt = never
		for _, p := range t.sorted() {
			changes = t.expire(p, now, changes)
		}
	}
	return changes, t.expiresAt
}

// Doubt takes the news that another store has given up on one, which then gets no
// slack until it is next heard. Otherwise the first to give up would win every election.
func (t *Table) Doubt(store uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peers[store]; p != nil {
		p.doubtedEcho = p.echo
	}
}

// Refused takes the news that a store's address turns connections away, which is
// what a dead process's does. It returns the change to announce, if there is one.
func (t *Table) Refused(store uint64) *Change {
	now := t.clock.source.Mono()
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(store)
	if p.directEcho < p.refusedAt {
		return nil // it is no news, and a relay may have got through since
	}
	if p.refusedAt = now; p.health == Silent {
		return nil
	}
	t.fallSilent(p)
	return &Change{Store: store}
}
