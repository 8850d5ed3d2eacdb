package peers

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
)

const (
	// ClockPeers is how many other machines it takes to outvote a store's own.
	ClockPeers = 2
	// wordLasts is how long a word on the time counts, and how far past it a store's clock may run.
	wordLasts = time.Second
	// Overrun is more than a wrong monotonic clock can put one store ahead of the others.
	Overrun = 2 * wordLasts
	// floorStep is the least that the floor is raised by, so that workers seldom write to it.
	floorStep = int64(5 * time.Millisecond)
)

// Source is the machine's clocks.
type Source interface {
	// Wall is in Unix nanoseconds, and may jump.
	Wall() int64
	// Mono is positive and never goes back. It may leap forwards, or run at the wrong rate.
	Mono() time.Duration
}

// clock is the cluster's clock, as one store sees it. A timestamp cannot be taken back, so the clock shows
// only what two machines have reached (vote.go). A store that hears no other machine is unsure of the
// time: its clock stands still, and may be behind by any amount, but is never ahead.
type clock struct {
	source Source
	last   atomic.Pointer[reading]
	// floor is the latest committed timestamp that any store has seen, less seampb.ClockMargin. The clock is never earlier.
	floor atomic.Int64
	_     prefetch.Gap

	// The rest is under Table.mu.
	site    Site
	machine uint64
	// kept is the time that this store has kept, as of keptAt on its monotonic clock.
	kept   int64
	keptAt time.Duration
	// wallLead is the wall clock less the monotonic one, as last seen.
	wallLead     int64
	doubtedUntil time.Duration
	// lag is how far the last vote was behind the wall clock. Words that have waited on their way look like a greater lag,
	// so that is believed only from those asked for since askedFrom. lagGrew is set until they have come.
	lag       int64
	lagGrew   bool
	askedFrom time.Duration
	// settled is set once another machine's wall clock has agreed with this one, until this one jumps.
	settled   bool
	witnesses witnesses
}

// A reading is the outcome of the last vote. It is immutable, and is zero before the first.
type reading struct {
	// At a reading of the monotonic clock the time was now. It runs on until it gets to stop.
	at        time.Duration
	now, stop int64
	// The store is sure of it until then, unless its wall clock jumps ahead of wallLead.
	sureUntil time.Duration
	wallLead  int64
	// resumed is the time at the first vote since the store started, or last went without one.
	resumed int64
	// walls is the wall clocks' vote, which is now unless ranges were left in the future. latest is as in a tally.
	walls, latest int64
	// The true time may be later by dispute, if clocks disagree and none can be outvoted,
	// and by delay, if the words were long on their way.
	dispute, delay int64
	// Another store's clock may be later by spread, if the wall clocks do not bound it, or it is not heard.
	spread int64
	// alone is set if the store's own word was the only one. vouched is as in a tally.
	alone, vouched bool
	age
	pace pace
	// seconded is the part of witnessed in which another machine was heard, or the cluster had no other.
	seconded time.Duration
}

func (c *clock) start(source Source) {
	c.source = source
	c.last.Store(&reading{})
}

func (c *clock) at(r *reading, mono time.Duration) int64 {
	return max(min(r.now+int64(mono-r.at), r.stop), c.floor.Load())
}

// read returns the last reading, and the time by it.
func (c *clock) read() (r *reading, now int64) {
	r = c.last.Load()
	return r, c.at(r, c.source.Mono())
}

// readSurely is read, and says whether the store is sure of the time.
func (c *clock) readSurely() (r *reading, now int64, sure bool) {
	r = c.last.Load()
	wall, mono := c.source.Wall(), c.source.Mono()
	return r, c.at(r, mono), mono < r.sureUntil && wall-int64(mono)-r.wallLead <= jump
}

func (c *clock) raiseFloor(to int64) {
	for old := c.floor.Load(); to >= old+floorStep && !c.floor.CompareAndSwap(old, to); {
		old = c.floor.Load()
	}
}

// passed is the time between two readings of the monotonic clock that surely was time.
// A longer gap may have been a leap, which looks just like a pause.
func passed(from, to time.Duration) time.Duration {
	if to-from > wordLasts {
		return 0
	}
	return to - from
}

// ownWord runs under Table.mu.
func (c *clock) ownWord(store uint64) word {
	mono, wall := c.source.Mono(), c.source.Wall()
	r, lead := c.last.Load(), wall-int64(mono)
	c.kept += int64(passed(c.keptAt, mono))
	if r.at == 0 {
		c.kept = wall // it has no time so far to go by
	} else if apart(lead, c.wallLead) > jump {
		c.doubtedUntil, c.settled = mono+doubtLasts, false
	}
	if mono-c.keptAt > stoppedAfter || lead-c.wallLead > jump { // it was paused, or suspended with its monotonic clock
		c.askedFrom = mono
	}
	c.keptAt, c.wallLead = mono, lead
	if c.machine == 0 && c.site != nil {
		c.machine = machineID(c.site.Machine())
	}
	return word{
		store: store, machine: c.machine, heardAt: mono, askedAt: mono,
		wall: wall, doubted: mono < c.doubtedUntil, kept: c.kept, now: c.at(r, mono), settled: c.settled,
	}
}

// believe reports whether a vote may stand, given its lag and when its oldest word was asked for, and notes the lag if so.
func (c *clock) believe(lag int64, askedAt, now time.Duration) bool {
	grew := lag > c.lag+tolerance
	if grew && !c.lagGrew {
		c.askedFrom = now
	}
	c.lagGrew = grew && askedAt < c.askedFrom
	if !c.lagGrew {
		c.lag = lag
	}
	return !c.lagGrew
}

// vote runs under Table.mu. It reports whether there were words enough, and new enough.
func (c *clock) vote(store uint64, peers []*peer) bool {
	words := electorate(c.ownWord(store), peers, c.site)
	if words == nil {
		return false
	}
	own, old := words[0], c.last.Load()
	others := words[min(1, len(words)-1):] // its own, if it is alone
	known, reach, heardAt, askedAt := own.now, int64(math.MinInt64), time.Duration(0), own.heardAt
	for _, w := range others {
		known, reach, heardAt, askedAt = max(known, w.now), max(reach, w.reach()), max(heardAt, w.heardAt), min(askedAt, w.askedAt)
	}
	t := count(words, known)
	if !c.believe(own.wall-t.walls, askedAt, own.heardAt) {
		return false
	}
	r := &reading{at: own.heardAt, now: t.walls, walls: t.walls, latest: t.latest, sureUntil: heardAt + wordLasts, wallLead: c.wallLead, alone: len(words) == 1, vouched: t.vouched}
	if c.floor.Load() > t.walls+int64(Overrun) {
		// Ranges were left in the future. They go on as ever, but slowly enough for the wall clocks to catch up.
		r.now = t.kept - int64(passed(old.at, r.at)/8)
	}
	c.kept, c.settled = r.now, c.settled || t.seconded
	// The others' words were carried forwards by this machine's monotonic clock, which is believed only so far.
	r.stop = min(r.now+int64(wordLasts), max(reach+int64(wordLasts), known))
	r.resumed = old.resumed
	if old.at == 0 || r.at-old.at > wordLasts {
		r.resumed = c.at(r, r.at)
	}
	r.dispute, r.delay = max(t.latest-c.at(r, r.at), 0), int64(max(r.at-askedAt-usualEcho, 0))
	missed := slices.ContainsFunc(peers, func(p *peer) bool { return p.health == Silent && p.watching(r.at) })
	if missed || own.doubted || c.at(r, r.at) > t.latest+tolerance {
		r.spread = 2 * int64(Overrun) // that store may run so far ahead of the time kept, and this one lag as far
	}
	if r.alone {
		others[0].mono = own.wall // its only second opinion
	}
	if len(others) == 1 && !r.alone { // among more, the vote leaves out a slow one
		r.pace = old.pace.after(c.witnesses.quickest(r.at-old.at, others[0]), c.at(r, r.at))
	}
	var witnessed time.Duration
	witnessed, c.witnesses = c.witnesses.confirm(passed(old.at, r.at), others)
	r.age = old.after(witnessed, c.at(r, r.at))
	if r.seconded = old.seconded; !r.alone && (own.machine == 0 || others[0].machine != own.machine) || c.site.OnlyMachine() {
		r.seconded += r.witnessed - old.witnessed
	}
	c.last.Store(r)
	return true
}

// Place tells the table where its store stands.
func (t *Table) Place(site Site) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clock.site = site
	t.clock.vote(t.self, nil)
}

// Vote tries to become sure of the time without waiting for the next Tick, and reports whether it has.
func (t *Table) Vote() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.clock.vote(t.self, t.sorted())
}

// Now is the cluster's clock, in Unix nanoseconds. It is always safe to log, but says
// that something is recent or in the future only if the store is sure of it.
func (t *Table) Now() int64 {
	_, now := t.clock.read()
	return now
}

// Time is Now, and whether the store is sure of it.
func (t *Table) Time() (now int64, sure bool) {
	_, now, sure = t.clock.readSurely()
	return now, sure
}

// WallTime is what most machines' wall clocks showed at the last vote. Unlike Time, it does not follow ranges that were left in the future.
func (t *Table) WallTime() (walls int64, sure bool) {
	r, _, sure := t.clock.readSurely()
	return r.walls, sure && r.dispute <= seampb.ClockMargin // or one clock that is behind could decide
}

// LatestWallTime is no earlier than the true time of the last vote, if only one clock is wrong. It needs no clock to be outvoted.
func (t *Table) LatestWallTime() (latest int64, sure bool) {
	r, _, sure := t.clock.readSurely()
	return r.latest, sure
}

// RecentTime is Time for judging what is recent, which a clock that runs far too slowly cannot do.
func (t *Table) RecentTime() (now int64, sure bool) {
	r, now, sure := t.clock.readSurely()
	return now, sure && !r.pace.slow()
}

// RecentFrom is the earliest timestamp that may be called recent. While the time is in doubt, it may have stood
// still for as long as the store took no vote, so whatever was committed before that is of any age.
func (t *Table) RecentFrom() int64 {
	if r := t.clock.last.Load(); r.doubt() > jump {
		return r.resumed + seampb.ClockMargin + tolerance
	}
	return 0
}

// doubt is how much later the true time may be, because two machines' clocks disagree and nothing shows which is right.
func (r *reading) doubt() int64 {
	if r.vouched || r.alone {
		return 0
	}
	return r.dispute
}

// Bounds returns Now, and the latest that the true time may be if one of two machines' clocks holds that back.
func (t *Table) Bounds() (now, latest int64) {
	r, now := t.clock.read()
	return now, now + r.doubt()
}

// Guess is the time that the store has kept, which may rest on its own clocks alone. It
// is for founding a cluster or recovering one, when there may be no other machine to ask.
func (t *Table) Guess() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.clock.ownWord(t.self)
	return max(own.now, own.kept)
}

// Limit is the latest time to which a range may be raised. A machine that has only
// its own clock cannot tell a jump from a correction, and lets a reader side with it.
func (t *Table) Limit() int64 {
	r, now := t.clock.read()
	if r.alone {
		now += r.dispute
	}
	return now + seampb.ClockMargin
}

// Latest is the time for what must not seem older than it is. It is Now, unless
// clocks disagree, none can be outvoted, and no settled one shows Now.
func (t *Table) Latest() int64 {
	r, now := t.clock.read()
	if r.vouched {
		return now
	}
	return now + r.dispute
}

// Future reports whether a timestamp is surely more than seampb.ClockMargin ahead of the true time, and
// of any store that goes by its own clock, which may just have given that timestamp out.
func (t *Table) Future(timestamp int64) bool {
	r, now, sure := t.clock.readSurely()
	return sure && timestamp > now+r.dispute+r.delay+tolerance+seampb.ClockMargin+r.spread
}

// Committed tells the clock of a timestamp that a range has reached, and returns Now.
func (t *Table) Committed(timestamp int64) int64 {
	t.clock.raiseFloor(timestamp - seampb.ClockMargin)
	return t.Now()
}

// Floor returns the clock if its floor holds it ahead of the wall clocks, and otherwise
// 0. Gossip takes it to RaiseFloor, on the stores that heartbeats do not reach.
func (t *Table) Floor() int64 {
	if r, now, sure := t.clock.readSurely(); sure && t.clock.floor.Load() > r.walls+int64(wordLasts) {
		return now
	}
	return 0
}

// RaiseFloor takes what Floor returned on another store, however long ago.
func (t *Table) RaiseFloor(to int64) { t.clock.raiseFloor(to) }
