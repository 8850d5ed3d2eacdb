package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/zipf"
	"github.com/seamkv/seam/internal/ledger/oracle"
)

const (
	// laneRate is the most requests a second that one lane is given, if there
	// are cores for more lanes. Each lane costs its own wake-ups and writes, whatever its rate.
	laneRate = 125_000
	// longestBurst is how many requests a lane sends at most before it flushes them.
	longestBurst = 128
	// nap is the least time from one waking to the next. At high rates a lane wakes this often and sends
	// what fell due meanwhile. The wait counts as latency.
	nap = 500 * time.Microsecond
	// maxOpen bounds a lane's requests in flight, and so the driver's memory.
	maxOpen = 1 << 19
)

var errBacklog = errors.New("not sent, because too many earlier requests were unanswered")

// lane is one goroutine's part of the traffic.
type lane struct {
	*run
	index     int
	rand      *rand.Rand
	rate      float64 // over all shards; 0 in a closed loop
	hot       bool    // it only adds to the house account
	accounts  zipf.Zipf
	named     int64 // how many request IDs it has made
	end       time.Duration
	limit     int // of the requests in flight, in a closed loop
	sender    Sender
	unflushed int
	chosen    []*op // of which some have been used
	used      int
	books
}

// drive runs the traffic and the archival, and reports on them.
func (r *run) drive(ctx context.Context, report *Report) {
	r.mergeCounter.take(ctx)
	lanes := r.newLanes()
	r.monitor.begin(Running, int64(r.Duration), lanes)
	cost, start := Cost{}.since(), r.now() // no request falls due before there is a lane to send it
	r.archive.start = start
	stops := []func(){
		every(sampleEvery, func() { r.timeline.sample(r.now()) }),
		every(min(time.Second, r.Duration/4+time.Millisecond), func() { r.settle(lanes) }),
		every(listEvery, func() { r.mergeCounter.take(ctx) }),
	}
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	go func() {
		select {
		case <-r.Stop:
			stopSending()
		case <-sending.Done():
		}
	}()
	var work sync.WaitGroup
	for _, l := range lanes {
		l.end = start + r.Duration
		work.Go(func() {
			if l.rate == 0 {
				l.closedLoop(sending)
			} else {
				l.openLoop(sending, start)
			}
			l.flush()
			l.awaitFewer(1)
		})
	}
	if r.Archive {
		work.Go(func() { r.archive.run(ctx, sending) })
	}
	var failedReshapes int64
	if r.ReshapeRate > 0 {
		work.Go(func() { report.Reshapes, failedReshapes = r.reshape(ctx, sending, start) })
	}
	work.Wait()
	report.Driver = cost.since()
	report.Seconds = min(r.Duration, r.now()-start).Seconds()
	for _, stop := range stops {
		stop()
	}
	r.mergeCounter.take(ctx)
	report.Started = r.began.Add(start)
	report.Ranges, report.Merges = r.mergeCounter.result()
	report.ArchivedSpans, report.MergesAsked = r.archive.archived.Load(), r.archive.asked.Load()
	report.measure(r.monitor.result(), r.archive.failed.Load()+failedReshapes)
	report.Minutes, report.Periods = r.monitor.minutes, r.monitor.periods
}

// lanes returns how many share the traffic. Most of the cores are left to take the answers.
func (c Config) lanes() int {
	if c.Rate == 0 {
		return max(1, min(runtime.GOMAXPROCS(0)/4, c.Concurrency/64))
	}
	return max(1, min(runtime.GOMAXPROCS(0)/2, int(c.Rate*c.peak()/float64(c.Shards)/laneRate)+1))
}

func (r *run) newLanes() []*lane {
	n := r.lanes()
	var lanes []*lane
	add := func(rate float64) *lane {
		i := len(lanes)
		lanes = append(lanes, &lane{
			run: r, index: i, rate: rate, sender: r.store.Sender(i, n),
			books:    books{tally: newTally(), noted: make(chan struct{}, 1)},
			rand:     rand.New(rand.NewPCG(r.layout.seed, mix(uint64(int(r.layout.driver())<<16+i)))),
			accounts: zipf.New(r.Accounts, r.Skew, r.layout.seed),
		})
		return lanes[i]
	}
	for i := range n {
		if l := add(r.Rate / float64(n)); r.Rate == 0 {
			l.limit = (r.Concurrency + i) / n
		}
	}
	if r.HotRate > 0 {
		add(r.HotRate).hot = true
	}
	return lanes
}

// openLoop sends requests as a Poisson process, whatever becomes of them.
func (l *lane) openLoop(ctx context.Context, start time.Duration) {
	alarm := sleep.NewAlarm()
	defer alarm.Close()
	now, woke := start, start
	for next := float64(start); ; {
		o := l.next()
		for range o.draws {
			next += l.rand.ExpFloat64() / l.rate * float64(time.Second)
		}
		if next >= float64(l.end) {
			l.flush()
			sleep.For(ctx, l.end-l.now())
			return
		}
		due := start + l.due(time.Duration(next)-start)
		for ; due > now && ctx.Err() == nil; now = l.now() {
			if now = l.now(); due > now {
				l.flush()
				if wait := max(due, woke+nap) - l.now(); wait > 0 {
					alarm.Sleep(min(wait, 100*time.Millisecond))
				}
				woke = l.now()
			}
		}
		if ctx.Err() != nil {
			return
		}
		l.send(o, due)
	}
}

// closedLoop sends a request for each that has ended.
func (l *lane) closedLoop(ctx context.Context) {
	for ; ctx.Err() == nil; l.flush() {
		for range l.awaitFewer(l.limit) {
			now := l.now()
			if now >= l.end {
				return
			}
			l.send(l.next(), now)
		}
	}
}

// settle lets the oracle audit and forget what no request can refer to any more.
func (r *run) settle(lanes []*lane) {
	oldest := r.now()
	for _, l := range lanes {
		oldest = l.oldestOpen(oldest)
	}
	r.oracle.Settle(oldest-1, r.timeline.forget(oldest-r.MaxAge), r.judgeKey)
}

func (r *run) judgeKey(k oracle.Key, wrong error) {
	if wrong != nil {
		r.judge(r.layout.key(k), wrong)
	}
}
