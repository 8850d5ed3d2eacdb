package peers

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A store measures three waits, and tells its peers of them after each window. The network's
// is timed by the peers, so it includes whatever keeps the store from reading its sockets.
// Timing takes no message of its own: it marks batches that are sent anyway.
const (
	// windowTicks is the length of a window.
	windowTicks = 3
	// timeEvery spaces out the timed batches, so that every moment counts alike however busy it is.
	timeEvery = 10 * time.Millisecond
	// A link is busy if so many batches were timed in a window, both ways together.
	// Heartbeats alone make two for each tick.
	busyLink = 5 * windowTicks
	// longestWait is what any longer one counts for.
	longestWait = 5 * time.Second
)

// Cause is what a store waits for.
type Cause = seampb.Slowness_Cause

// The causes.
const (
	// Network is a round trip from the store's nearest peer in another zone, since a leader needs only one follower.
	Network = seampb.Slowness_NETWORK
	// Disk is a sync of the log.
	Disk = seampb.Slowness_DISK
	// CPU is the time from a request's or a message's arrival until a worker has dealt with it.
	CPU = seampb.Slowness_CPU
)

// Waits has a typical wait for each Cause, or 0 if there was none to measure.
type Waits [CPU + 1]time.Duration

// Sum is about what the store adds to a write that it leads.
func (w Waits) Sum() time.Duration { return w[Network] + w[Disk] + w[CPU] }

// A gauge sums up a window's waits by their root mean square. Unlike a mean or a median,
// that shows a machine which is quick nine times in ten. It is safe for concurrent use.
type gauge struct{ squares, count atomic.Int64 }

func (g *gauge) note(wait time.Duration) {
	micros := min(max(wait, time.Microsecond), longestWait).Microseconds()
	g.squares.Add(micros * micros)
	g.count.Add(1)
}

// take ends the window.
func (g *gauge) take() time.Duration {
	count, squares := g.count.Swap(0), g.squares.Swap(0)
	if count == 0 {
		return 0
	}
	return time.Duration(math.Sqrt(float64(squares)/float64(count))) * time.Microsecond
}

// NoteSync records how long a sync of the log took, or has taken so far.
func (t *Table) NoteSync(d time.Duration) { t.syncs.note(d) }

// NoteRound records how long the first input of a worker's round took to be dealt with.
func (t *Table) NoteRound(d time.Duration) { t.rounds.note(d) }

// timing is the round trips with one peer, and its last report.
type timing struct {
	timedAt time.Duration
	// owed is the slowest of the peer's timed batches that are yet to be answered. It came at owedSince.
	owed      int64
	owedSince time.Duration
	timed     int
	trips     gauge
	// roundTrip and busy are of the last window.
	roundTrip time.Duration
	busy      bool
	// untold is set until it has been sent this store's report of the last window.
	untold bool
	report *wire.Pace
	// shortest is the least round trip that it has reported.
	shortest time.Duration
}

// stampTiming adds to the header of a batch that is not bulk.
func (t *Table) stampTiming(b *wire.Batch, p *timing, now time.Duration) {
	if b.Timed = now-p.timedAt >= timeEvery; b.Timed {
		p.timedAt, p.timed = now, p.timed+1
	}
	if p.owed != 0 {
		b.TimedEcho, p.owed = p.owed+int64(now-p.owedSince), 0
	}
	if p.untold {
		own := t.verdict.Pace
		b.Pace, p.untold = &wire.Pace{
			RoundTrip: int64(p.roundTrip), Network: int64(own.Waits[Network]), Disk: int64(own.Waits[Disk]), Cpu: int64(own.Waits[CPU]), Shed: float32(own.Shed), Far: own.Far,
		}, false
	}
}

func (p *timing) noteTiming(b *wire.Batch, now time.Duration) {
	if b.Timed {
		if p.timed++; p.owed == 0 || int64(now)-b.Sent > int64(p.owedSince)-p.owed {
			p.owed, p.owedSince = b.Sent, now
		}
	}
	if b.TimedEcho != 0 {
		p.trips.note(now - time.Duration(b.TimedEcho))
	}
	if b.Pace != nil {
		p.report = b.Pace
		if trip := time.Duration(b.Pace.RoundTrip); trip > 0 && (p.shortest == 0 || trip < p.shortest) {
			p.shortest = trip
		}
	}
}

func (p *timing) endWindow() {
	if trip := p.trips.take(); trip != 0 {
		p.roundTrip = trip
	}
	p.busy, p.timed, p.untold = p.timed >= busyLink, 0, true
}

func (p *timing) pace() Pace {
	r := p.report
	return Pace{
		Waits: Waits{Network: time.Duration(r.GetNetwork()), Disk: time.Duration(r.GetDisk()), CPU: time.Duration(r.GetCpu())},
		Shed:  float64(r.GetShed()), Far: r.GetFar(),
	}
}
