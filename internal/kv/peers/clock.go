package peers

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// Margin is how far ahead of the cluster's clock a range's time may be raised.
	Margin = int64(500 * time.Millisecond)
	// ClockPeers is how many peers it takes to outvote the machine's own clock.
	ClockPeers = 2
	// tolerance is how far the machine's own clock may be from its peers' and still
	// be used. It hides the network's delay, which the peers' readings include.
	tolerance = int64(200 * time.Millisecond)
	// Clocks that are more than jump apart disagree. One that moves so far at once is
	// doubted for doubtLasts.
	jump       = int64(time.Second)
	doubtLasts = 10 * time.Minute
	// floorStep is the least that the floor is raised by, so that workers seldom write to it.
	floorStep = int64(5 * time.Millisecond)
	// longestGap is the most time that counts between one vote and the next.
	longestGap = time.Second
	// Overrun is how far ahead of the others a leap of its monotonic clock may put one store, until they correct it.
	Overrun = longestGap + time.Duration(jump)
	// floorRunsFrom is further ahead of the vote than one clock that runs ahead can put the floor.
	floorRunsFrom = int64(2 * time.Second)
)

// Source is the machine's clocks.
type Source interface {
	// Wall is in Unix nanoseconds, and may jump.
	Wall() int64
	// Mono is positive and never goes back. It may leap forwards, or run at the wrong rate.
	Mono() time.Duration
}

// stopwatch is the monotonic clock, less whatever passed beyond longestGap after a vote.
// A leap looks just like a pause, so only the next vote can say whether the time has passed.
type stopwatch struct {
	skipped, stopsAt atomic.Int64
	// unseen is the sum of the gaps at whose end it had stopped.
	unseen atomic.Int64
}

func (s *stopwatch) at(mono time.Duration) time.Duration {
	stopsAt := s.stopsAt.Load() // before skipped, which wind stores first
	return time.Duration(min(int64(mono)-s.skipped.Load(), stopsAt))
}

// wind lets it run for another longestGap, and returns its reading.
func (s *stopwatch) wind(mono time.Duration) time.Duration {
	elapsed := s.at(mono)
	s.unseen.Store(int64(elapsed - s.seen(elapsed)))
	s.skipped.Store(int64(mono - elapsed))
	s.stopsAt.Store(int64(elapsed + longestGap))
	return elapsed
}

// seen takes from a reading all the gaps in which it stopped, so it gains nothing by a leap.
func (s *stopwatch) seen(elapsed time.Duration) time.Duration {
	if int64(elapsed) >= s.stopsAt.Load() {
		elapsed -= longestGap
	}
	return elapsed - time.Duration(s.unseen.Load())
}

// witness is the monotonic clock, less the whole of every gap between votes that was over
// longestGap. The stopwatch gains on each leap and relies on peers to correct it; this needs none.
type witness struct {
	missed, votedAt time.Duration
}

func (w *witness) at(mono time.Duration) time.Duration {
	if mono-w.votedAt > longestGap {
		mono = w.votedAt
	}
	return mono - w.missed
}

func (w *witness) noteVote(mono time.Duration) {
	if mono > w.votedAt {
		w.missed, w.votedAt = mono-w.at(mono), mono
	}
}

// clock is the cluster's clock, as one store sees it. A timestamp cannot be taken
// back, so the clock errs on the early side, and is the later of two things:
//
//   - The vote: the stopwatch plus an offset that the machines' wall clocks
//     vote on. It goes forwards only on the word of two, unless there is only one.
//   - The floor: the latest committed timestamp that any store has seen, less Margin.
//     It matters only if the vote was once wrong. Ranges that were left in the future
//     then go on as ever, until the wall clocks have caught up with them. At other
//     times it stands still, so no store's monotonic clock can carry it forwards.
type clock struct {
	source Source
	watch  stopwatch
	// offset is the vote less the stopwatch.
	offset atomic.Int64
	// floor is what the floor was last raised to, and running is that less slowed.
	floor, running atomic.Int64
	// highest is the offset of the latest wall clock that may be right.
	highest atomic.Int64
	// accompanied is set once a peer has been heard.
	accompanied atomic.Bool

	// As of the last vote, lead is the clock less the stopwatch, lowest the least
	// that lead has been, and leaptAt the stopwatch at its last leap forwards, or 0.
	lead, lowest, leaptAt atomic.Int64
	began                 time.Duration

	// The rest is under Table.mu. settled is set once two machines have agreed on the time.
	settled bool
	steady  steadiness // of the machine's own wall clock
	witness witness
}

// slowed is the pace of the floor, which lets the wall clocks gain on it. No vote takes the
// floor back, and a clock that is far behind can set it running, so a leap must add nothing to it.
func (c *clock) slowed(elapsed time.Duration) int64 {
	seen := c.watch.seen(elapsed)
	return int64(seen - seen/8)
}

// steadiness watches one machine's wall clock against its monotonic one.
type steadiness struct {
	lead         int64
	doubtedUntil time.Duration
}

func (s *steadiness) note(lead int64, now time.Duration) {
	if s.lead != 0 && apart(lead, s.lead) > jump {
		s.doubtedUntil = now + doubtLasts
	}
	s.lead = lead
}

// A vote is what one machine thinks of the time, less our stopwatch.
type vote struct {
	wall    int64
	doubted bool
	// agreed is the outcome of its own vote, if that is settled.
	agreed  int64
	settled bool
}

func apart(a, b int64) int64 { return max(a-b, b-a) }

func (c *clock) start(source Source) {
	c.source, c.began = source, source.Mono()
	c.watch.stopsAt.Store(int64(c.began + longestGap))
	own := source.Wall() - int64(c.began)
	for _, offset := range []*atomic.Int64{&c.offset, &c.highest, &c.lead, &c.lowest} {
		offset.Store(own)
	}
	c.running.Store(-c.slowed(c.began))
	c.steady.lead = own
}

func (c *clock) elapsed() time.Duration { return c.watch.at(c.source.Mono()) }

func (c *clock) floorAt(elapsed time.Duration) int64 {
	floor := c.floor.Load()
	if floor > int64(elapsed)+c.offset.Load()+floorRunsFrom {
		return max(floor, c.slowed(elapsed)+c.running.Load())
	}
	return floor
}

func (c *clock) at(elapsed time.Duration) int64 {
	return max(int64(elapsed)+c.offset.Load(), c.floorAt(elapsed))
}

func (c *clock) raiseFloor(to int64, elapsed time.Duration) {
	if to >= c.floor.Load()+floorStep {
		raise(&c.running, to-c.slowed(elapsed))
		raise(&c.floor, to)
	}
}

func raise(v *atomic.Int64, to int64) {
	for old := v.Load(); old < to && !v.CompareAndSwap(old, to); {
		old = v.Load()
	}
}

// Now is the cluster's clock, in Unix nanoseconds.
func (t *Table) Now() int64 { return t.clock.at(t.clock.elapsed()) }

// Limit is the latest time to which a range may be raised. A machine that has only
// its own clock cannot tell a jump from a correction, and lets a reader side with it.
func (t *Table) Limit() int64 {
	if !t.clock.accompanied.Load() {
		return t.Latest() + Margin
	}
	return t.Now() + Margin
}

// Latest is the latest that the true time may be. It is Now, unless clocks disagree
// and none can be outvoted.
func (t *Table) Latest() int64 {
	elapsed := t.clock.elapsed()
	return max(t.clock.at(elapsed), int64(elapsed)+t.clock.highest.Load())
}

// Committed tells the clock of a timestamp that a range has reached, and returns Now.
func (t *Table) Committed(timestamp int64) int64 {
	elapsed := t.clock.elapsed()
	t.clock.raiseFloor(timestamp-Margin, elapsed)
	return t.clock.at(elapsed)
}

// Floor returns the clock if its floor holds it ahead of the wall clocks, and otherwise
// 0. Gossip takes it to RaiseFloor, on the stores that heartbeats do not reach.
func (t *Table) Floor() int64 {
	elapsed := t.clock.elapsed()
	if floor := t.clock.floorAt(elapsed); floor > int64(elapsed)+t.clock.offset.Load()+tolerance {
		return floor
	}
	return 0
}

// RaiseFloor takes what Floor returned on another store, however long ago.
func (t *Table) RaiseFloor(to int64) { t.clock.raiseFloor(to, t.clock.elapsed()) }

// Witnessed counts the time that this store has seen pass, so neither a pause nor a leap of over a
// second. It may step back by a second when one of those begins. Only differences have a meaning.
func (t *Table) Witnessed() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.clock.witness.at(t.clock.source.Mono())
}

// Ago is no later than what Now was so long ago, so nothing ages by a jump. For a time before
// the store started, it takes the word of the clocks that it has known since.
func (t *Table) Ago(d time.Duration) int64 {
	c := &t.clock
	then, lead := int64(c.elapsed()-d), c.lead.Load()
	if leapt := c.leaptAt.Load(); leapt != 0 && then <= leapt {
		lead = c.lowest.Load()
	}
	return then + lead
}

// Expired returns the time up to which history that is kept so long may go, or 0.
// The clock may have leapt while the store was down, so starting counts as a leap,
// though for no longer than any jump is doubted.
func (t *Table) Expired(keep time.Duration) int64 {
	if t.clock.elapsed()-t.clock.began < min(keep, doubtLasts) {
		return 0
	}
	return t.Ago(keep)
}

// agree moves the clock to what the peers that answer think, and its own machine.
func (c *clock) agree(peers []vote, now time.Duration) {
	wall, elapsed := c.source.Wall(), c.watch.wind(now)
	own, offset := wall-int64(elapsed), c.offset.Load()
	c.steady.note(wall-int64(now), now)
	c.witness.noteVote(now)
	doubted := now < c.steady.doubtedUntil
	if len(peers) > 0 {
		c.accompanied.Store(true)
	}
	if i := slices.IndexFunc(peers, func(v vote) bool { return v.settled }); i >= 0 && !c.settled {
		offset, c.settled = peers[i].agreed, true
	}
	votes := append(peers, vote{wall: own, doubted: doubted})
	switch {
	case len(peers) == 0:
		if apart(own, offset) <= jump || !doubted && !c.accompanied.Load() {
			offset = own
		}
	case c.settled:
		offset = min(median(votes, own, offset), seconded(peers))
	default:
		offset, c.settled = firstMedian(votes)
	}
	if apart(own, offset) <= tolerance {
		offset = own
	}
	c.offset.Store(offset)

	highest := offset
	for _, v := range votes {
		if !c.settled {
			highest = max(highest, v.wall)
		}
	}
	c.highest.Store(highest)

	lead := c.at(elapsed) - int64(elapsed)
	if lead-c.lead.Load() > jump {
		c.leaptAt.Store(int64(elapsed))
	}
	c.lowest.Store(min(c.lowest.Load(), lead))
	c.lead.Store(lead)
}

// median is the vote of a settled clock. Unless all agree, a machine whose clock has
// lately jumped counts for the time so far, since several may be wrong alike.
func median(votes []vote, own, sofar int64) int64 {
	divided := slices.ContainsFunc(votes, func(v vote) bool { return apart(v.wall, own) > jump })
	offsets := make([]int64, 0, len(votes)+1)
	for _, v := range votes {
		if divided && v.doubted {
			v.wall = sofar
		}
		offsets = append(offsets, v.wall)
	}
	if len(offsets)%2 == 0 {
		offsets = append(offsets, sofar) // which also breaks a tie
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}

// seconded is the latest time that some other machine bears out. The time so far is only
// this machine's word, so without it a clock that runs fast would outvote a single peer.
// Peers that have just started have no say.
func seconded(peers []vote) int64 {
	latest, settled := int64(math.MinInt64), false
	for _, v := range peers {
		latest, settled = max(latest, v.wall, v.agreed), settled || v.settled
	}
	if !settled {
		return math.MaxInt64
	}
	return latest + Margin
}

// firstMedian is the vote when there is no time so far to go by. The earlier clock
// wins a tie, and the outcome is settled only if two agree on it. If none do, the earliest
// wins: a machine that was wiped and had its clock set has two votes until its old store falls silent.
func firstMedian(votes []vote) (offset int64, settled bool) {
	walls := make([]int64, len(votes))
	for i, v := range votes {
		walls[i] = v.wall
	}
	slices.Sort(walls)
	earliest, offset := walls[0], walls[(len(walls)-1)/2]
	if len(slices.DeleteFunc(walls, func(wall int64) bool { return apart(wall, offset) > jump })) > 1 {
		return offset, true
	}
	return earliest, false
}

// ShortOfVotes reports whether fewer than ClockPeers peers answer, and will be watched for a while yet.
func (t *Table) ShortOfVotes() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	votes := 0
	for _, p := range t.peers {
		if p.health != Silent && p.watchUntil > t.lastTick+idleAfter/2 {
			votes++
		}
	}
	return votes < ClockPeers
}

// mayRepeat reports whether a peer's vote may be its machine's second. A machine that was wiped
// comes back as a new store, and the old one may not have been missed yet. Two stores that agree
// are two opinions only once the earlier has been heard to outlive the arrival of the later.
func mayRepeat(p *peer, all []*peer) bool {
	return slices.ContainsFunc(all, func(old *peer) bool {
		return old.health != Silent && max(old.adoptedAt, old.echo) < p.adoptedAt && apart(old.vote.wall, p.vote.wall) <= jump
	})
}

// voteOnClock runs under mu. A vote that would change the time must be a machine's only one.
func (t *Table) voteOnClock(peers []*peer, now time.Duration) {
	var votes []vote
	for _, p := range peers {
		if p.health != Silent && !(apart(p.vote.wall, t.clock.offset.Load()) > jump && mayRepeat(p, peers)) {
			p.vote.doubted = now < p.steady.doubtedUntil
			votes = append(votes, p.vote)
		}
	}
	t.clock.agree(votes, now)
}
