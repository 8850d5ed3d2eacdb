// Package peers tracks the stores that one store talks to: which boot of each
// is current, whether it answers, how quickly, and what time it thinks it is.
//
// One heartbeat between two stores stands in for those of all the ranges that
// they share, which is what lets a range quiesce.
package peers

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// Interval is how often Tick should be called.
	Interval = 100 * time.Millisecond
	// timeout is the age of the last echo at which a peer is given up on, but
	// for any slack. A healthy echo can be three intervals old.
	timeout = 800 * time.Millisecond
	// busySilence is how long a busy link may carry nothing. Its echoes are fresh, so
	// the timeout alone would give it longer than an idle one.
	busySilence = timeout - 2*Interval
	// lagLasts is how long after the last sign of it a store is taken to lag.
	lagLasts = 1500 * time.Millisecond
	// A store whose ticks are stoppedAfter apart has been stopped.
	stoppedAfter = 3 * Interval
	// maxWorkers is far more than a store has.
	maxWorkers = 1024
)

// Health is what a store knows first-hand about another.
type Health int

const (
	// Silent peers have not completed a round trip lately.
	Silent Health = iota
	// Sick peers answer, but their disk is stalled.
	Sick
	// Exhausted peers vote and acknowledge, but have no room for more data.
	Exhausted
	// Healthy peers answer, and can lead.
	Healthy
)

// Change reports that a peer's health changed, or that it restarted.
type Change struct {
	Store     uint64
	Health    Health
	Restarted bool
}

// Table is safe for concurrent use.
type Table struct {
	self, incarnation, boot uint64
	workers                 uint32
	clock                   clock
	_                       prefetch.Gap
	highWater               highWater
	_                       prefetch.Gap
	// lagUntil is a reading of the monotonic clock.
	lagUntil        atomic.Int64
	anySick         atomic.Bool
	spanDeletesFull atomic.Bool
	_               prefetch.Gap
	syncs, rounds   gauge

	mu       sync.Mutex
	peers    map[uint64]*peer
	own      Health
	disk     DiskTimes
	lastTick time.Duration
	ticks    int
	delay    peak
	zoneOf   func(store uint64) string
	verdict  verdict
	leading  bool
	// A store that was itself paused blames nobody until this time.
	graceUntil time.Duration
	// Its last long pause ended at resumedAt. lonePause is set if no other had come just before.
	resumedAt time.Duration
	lonePause bool
	// strained is set if some delay was over calmDelay at the last tick. Until rushUntil, delays fade quickly.
	strained  bool
	rushUntil time.Duration
	// No peer that was heard by the last tick falls silent before expiresAt.
	expiresAt time.Duration
}

type peer struct {
	id, incarnation, boot uint64
	workers               uint32
	adoptedAt             time.Duration
	health                Health
	lagging               bool
	spanDeletesFull       bool
	disk                  DiskTimes
	// uselessTicks is how long it has been watched, and silent or sick.
	uselessTicks int
	interest
	path
	timing
	// heard is the latest reading of its clock, and echo the latest of ours that
	// it has returned.
	heard int64
	echo  time.Duration
	// nextBy is when its next batch must have come.
	nextBy time.Duration
	// delay is the worse of what it reports, and of how late its echoes are.
	delay peak
	// Only an echo from after refusedAt shows it to be alive.
	refusedAt time.Duration
	// doubtedEcho is what echo was when another store last gave up on it.
	doubtedEcho time.Duration
	word        word
	sentAt      time.Duration
}

// NewTable returns the table of one boot of one store.
func NewTable(self, incarnation, boot uint64, source Source) *Table {
	t := &Table{self: self, incarnation: incarnation, boot: boot, own: Healthy, peers: map[uint64]*peer{}, lastTick: source.Mono()}
	t.clock.start(source)
	return t
}

// Health returns a store's health, and starts or keeps watching it.
func (t *Table) Health(store uint64) Health {
	t.mu.Lock()
	defer t.mu.Unlock()
	if store != t.self {
		p := t.peer(store)
		p.watch(t.lastTick)
		return p.health
	}
	return t.own
}

// Incarnation returns that of a store's current boot, or 0 if it is Silent. Like
// Health, it keeps the store watched.
func (t *Table) Incarnation(store uint64) uint64 {
	if store == t.self {
		return t.incarnation
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(store)
	if p.watch(t.lastTick); p.health == Silent {
		return 0
	}
	return p.incarnation
}

// AnySick is a cheap way to learn that no peer is Sick.
func (t *Table) AnySick() bool { return t.anySick.Load() }

// NoteLag records a sign that this store is catching up after an absence.
func (t *Table) NoteLag() { t.lagUntil.Store(int64(t.clock.source.Mono() + lagLasts)) }

// Lagging reports whether a store is catching up. It is then busy and behind,
// so a poor place for leaders and follower reads, though some of its ranges are level.
func (t *Table) Lagging(store uint64) bool {
	if store == t.self {
		return int64(t.clock.source.Mono()) < t.lagUntil.Load()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peer(store).lagging
}

// SetSpanDeletesFull says whether those have had their share of this store's memory.
func (t *Table) SetSpanDeletesFull(full bool) { t.spanDeletesFull.Store(full) }

// SpanDeletesFull reports whether a peer says so. One that is unwell does not count, since it may never apply what would free them.
func (t *Table) SpanDeletesFull(store uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peers[store]
	return p != nil && p.health == Healthy && p.spanDeletesFull
}

// Process returns the incarnation and the boot of a store's current process, which are 0 if none has been heard, and how many workers it has.
func (t *Table) Process(store uint64) (incarnation, boot uint64, workers int) {
	if store == t.self {
		return t.incarnation, t.boot, int(t.workers)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(store)
	return p.incarnation, p.boot, int(max(p.workers, 1))
}

// SetWorkers says how many this store has. Call it before the table is in use.
func (t *Table) SetWorkers(n int) { t.workers = uint32(n) }

func (t *Table) peer(store uint64) *peer {
	p := t.peers[store]
	if p == nil {
		p = &peer{id: store}
		t.peers[store] = p
	}
	return p
}

// Address fills in the header of a batch for b.To. It returns the batch to
// send: b, or a first greeting in its place, or nil if the peer is silent.
// A batch that already names a boot is for that one alone, and is dropped if it has ended (R35).
func (t *Table) Address(b *wire.Batch) *wire.Batch {
	now := t.clock.source.Mono()
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(b.To)
	p.watch(now)
	switch {
	case b.ToBoot != 0 && b.ToBoot != p.boot:
	case p.health != Silent:
		return t.stamp(b, p, now)
	case now-p.sentAt >= Interval:
		return t.stamp(&wire.Batch{}, p, now)
	}
	return nil
}

func (t *Table) stamp(b *wire.Batch, p *peer, now time.Duration) *wire.Batch {
	b.From, b.To, b.FromIncarnation, b.FromBoot, b.ToBoot = t.self, p.id, t.incarnation, t.boot, p.boot
	b.Sent, b.Echo, b.Workers = int64(now), p.heard, t.workers
	b.Sick, b.Exhausted = t.own == Sick, t.own == Exhausted
	b.SpanDeletesFull = t.spanDeletesFull.Load()
	b.DiskStall, b.DiskUsual = uint32(t.disk.Stall.Milliseconds()), uint32(t.disk.Usual.Milliseconds())
	b.Lagging, b.Watching = int64(now) < t.lagUntil.Load(), p.watching(now)
	p.toldWatching = b.Watching
	b.Delay, b.ClockFloor = int64(t.delay.Duration), t.clock.floor.Load()
	t.clock.ownWord(t.self).putIn(b)
	b.HighWater = t.HighWater()
	p.describePath(b)
	if !b.Bulk {
		p.sentAt = now
		t.stampTiming(b, &p.timing, now)
	}
	return b
}

// Admit reads the header of an incoming batch, and reports whether the rest may
// be acted on. Any reply must be sent, and any change announced.
//
// Boot IDs have no order. A new one is believed once it echoes a time after the
// last one was adopted, which a boot that had already ended cannot do.
func (t *Table) Admit(b *wire.Batch) (ok bool, reply *wire.Batch, change *Change) {
	if b.To != t.self || b.From == t.self || b.From == 0 || b.FromBoot == 0 || b.Workers > maxWorkers {
		return false, nil, nil
	}
	now := t.clock.source.Mono()
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(b.From)
	echo, newBoot := time.Duration(b.Echo), b.FromBoot != p.boot
	if b.ToBoot != t.boot || echo > now || newBoot && echo < p.adoptedAt {
		if b.Greeting {
			return false, nil, nil
		}
		return false, t.greet(b, p, now), nil
	}
	restarted := newBoot && p.boot != 0
	if newBoot {
		p.incarnation, p.boot, p.adoptedAt, p.heard = b.FromIncarnation, b.FromBoot, now, 0
		p.heardDirectly, p.owed, p.report, p.workers = 0, 0, nil, b.Workers
	}
	t.highWater.mark.raise(b.HighWater)
	p.notePath(b)
	p.noteTiming(b, now)
	if b.Watching {
		p.watchedUntil = now + idleAfter/4
	} else if b.Sent >= p.heard && !b.Greeting {
		p.watchedUntil = 0
	}
	before, said := p.health, p.word
	if echo > p.echo && before != Silent && now >= t.graceUntil {
		p.delay.raise((now - p.awaitedSince() - usualEcho) / 2) // it has two legs
	}
	p.delay.raise(min(time.Duration(b.Delay), maxDelay))
	if p.echo, p.nextBy = max(p.echo, echo), never; p.busy {
		p.nextBy = now + busySilence
	}
	if b.Sent >= p.heard {
		p.heard = b.Sent
		if p.echo >= p.refusedAt && now < p.echo+timeout+t.slackFor(p) {
			p.health, p.lagging, p.word = Healthy, b.Lagging, wordOf(b, now)
			p.disk = DiskTimes{time.Duration(b.DiskStall) * time.Millisecond, time.Duration(b.DiskUsual) * time.Millisecond}
			p.spanDeletesFull = b.SpanDeletesFull
			if b.Sick {
				p.health = Sick
				t.anySick.Store(true)
			} else if b.Exhausted {
				p.health = Exhausted
			}
		}
	}
	if before == Silent && p.health != Silent && p.uselessTicks >= missedAfter {
		t.expectRush()
	}
	t.clock.raiseFloor(b.ClockFloor)
	if p.health != Silent && (before == Silent || apart(p.word.wall, said.wall) > jump) {
		t.clock.vote(t.self, t.sorted()) // a store that was unsure of the time need not wait for its next tick
	}
	if p.health != before || restarted {
		// The reply lets the peer see us before anything that the change prompts.
		return true, t.stamp(&wire.Batch{}, p, now), &Change{Store: p.id, Health: p.health, Restarted: restarted}
	}
	return true, nil, nil
}

// Tick records this store's own health. It returns the heartbeats that are
// due and the peers that have fallen silent.
func (t *Table) Tick(own Health) (heartbeats []*wire.Batch, changes []Change) {
	now := t.clock.source.Mono()
	t.mu.Lock()
	defer t.mu.Unlock()
	all := t.sorted()
	if t.noteStall(all, now, now-t.lastTick); now-t.lastTick > stoppedAfter {
		t.graceUntil = now + timeout/2
		t.NoteLag()
	}
	t.lastTick, t.own, t.expiresAt = now, own, never
	t.fadeDelays(all)
	anySick := false
	if t.ticks++; t.ticks%windowTicks == 0 {
		t.endWindow(all, now)
	}
	for _, p := range all {
		if p.unasked++; p.rests(now) {
			p.restedAt, p.nextBy, p.lagging, p.report = now, never, false, nil
		}
		changes = t.expire(p, now, changes)
		anySick = anySick || p.health == Sick
		if t.countUseless(p); !p.beats(now) {
			p.unechoed = 0
			continue
		}
		if p.unechoed++; now-p.sentAt >= Interval/2 {
			heartbeats = append(heartbeats, t.stamp(&wire.Batch{}, p, now))
		}
		heartbeats = append(heartbeats, t.probes(p, all, now)...)
	}
	t.anySick.Store(anySick)
	t.clock.vote(t.self, all)
	return heartbeats, changes
}

func (t *Table) sorted() []*peer {
	all := make([]*peer, 0, len(t.peers))
	for _, p := range t.peers {
		all = append(all, p)
	}
	slices.SortFunc(all, func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	return all
}
