package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/base/zipf"
	"github.com/seamkv/seam/internal/ledger/oracle"
)

const (
	// laneRate is the most requests a second that one lane is given, if there
	// are cores for more lanes. Each lane costs its own wake-ups and writes, whatever its rate.
	laneRate = 200_000
	// longestBurst is how many requests a lane sends at most before it flushes them.
	longestBurst = 256
	// nap is the shortest sleep. At high rates a lane wakes this often and sends
	// what fell due meanwhile. The wait counts as latency.
	nap = 400 * time.Microsecond
	// maxOpen bounds a lane's requests in flight, and so the driver's memory.
	maxOpen = 1 << 19
	// mostSpare bounds the ops that a lane keeps after a stall.
	mostSpare = 1 << 13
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
	slots     chan struct{} // in a closed loop, holds a token for each request in flight
	sender    Sender
	unflushed int
	spare     []*op

	_       [64]byte // the goroutines that take answers use the rest
	pending sync.WaitGroup
	mu      sync.Mutex
	open    []int  // requests in flight, by the second of the run in which they began
	count   int    // their sum
	tally   *tally // since the monitor last collected it
	ended   []*op  // to become spare
}

// drive runs the traffic and the archival, and reports on them.
func (r *run) drive(ctx context.Context, report *Report) {
	r.mergeCounter.take(ctx)
	start, cost := r.now(), Cost{}.since()
	lanes := r.newLanes(start + r.Duration)
	r.archive.start = start
	r.monitor.begin(Running, int64(r.Duration), lanes)
	stops := []func(){
		every(sampleEvery, func() { r.timeline.sample(r.now()) }),
		every(min(time.Second, r.Duration/4+time.Millisecond), func() { r.settle(lanes) }),
		every(time.Second, func() { r.mergeCounter.take(ctx) }),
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
		work.Go(func() {
			if l.rate == 0 {
				l.closedLoop(sending)
			} else {
				l.openLoop(sending, start)
			}
			l.flush()
			l.pending.Wait()
		})
	}
	if r.Archive {
		work.Go(func() { r.archive.run(ctx, sending) })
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
	report.measure(r.monitor.result(), r.archive.failed.Load())
	report.Minutes, report.Periods = r.monitor.minutes, r.monitor.periods
}

// lanes returns how many share the traffic. Most of the cores are left to take the answers.
func (c Config) lanes() int {
	if c.Rate == 0 {
		return max(1, min(runtime.GOMAXPROCS(0)/4, c.Concurrency/64))
	}
	return max(1, min(runtime.GOMAXPROCS(0)/2, int(c.Rate/float64(c.Shards)/laneRate)+1))
}

func (r *run) newLanes(end time.Duration) []*lane {
	n := r.lanes()
	var lanes []*lane
	add := func(rate float64) *lane {
		i := len(lanes)
		lanes = append(lanes, &lane{
			run: r, index: i, rate: rate, end: end, sender: r.store.Sender(i), tally: newTally(),
			rand:     rand.New(rand.NewPCG(r.layout.seed, mix(uint64(int(r.layout.driver())<<16+i)))),
			accounts: zipf.New(r.Accounts, r.Skew, r.layout.seed),
		})
		return lanes[i]
	}
	for i := range n {
		if l := add(r.Rate / float64(n)); r.Rate == 0 {
			l.slots = make(chan struct{}, (r.Concurrency+i)/n)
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
	o, now := l.newOp(), start
	for next := float64(start); ; {
		if next += l.rand.ExpFloat64() / l.rate * float64(time.Second); next >= float64(l.end) {
			l.flush()
			sleep.For(ctx, l.end-l.now())
			return
		}
		if !l.choose(o) {
			continue
		}
		due := time.Duration(next)
		for ; due > now && ctx.Err() == nil; now = l.now() {
			if now = l.now(); due > now {
				l.flush()
				alarm.Sleep(min(max(due-l.now(), nap), 100*time.Millisecond))
			}
		}
		if ctx.Err() != nil {
			return
		}
		l.send(o, due)
		o = l.newOp()
	}
}

// closedLoop sends a request whenever one has ended.
func (l *lane) closedLoop(ctx context.Context) {
	for ctx.Err() == nil {
		if len(l.slots) == cap(l.slots) {
			l.flush()
		}
		l.slots <- struct{}{}
		now := l.now()
		if now >= l.end {
			return
		}
		o := l.newOp()
		for !l.choose(o) {
		}
		l.send(o, now)
	}
}

// admit counts a request as in flight until finish, even if it must not be sent.
func (l *lane) admit(o *op) (now time.Duration, err error) {
	l.pending.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	now = l.now() // under the lock, so that settle cannot overlook the request
	o.second = int64(now / time.Second)
	for int(o.second) >= len(l.open) {
		l.open = append(l.open, 0)
	}
	if len(l.spare) == 0 {
		l.spare, l.ended = l.ended, l.spare
	}
	l.open[o.second]++
	l.count++
	l.tally.record(sendLag, now-o.due)
	if l.count > maxOpen || now-o.due > l.Timeout {
		return now, errBacklog
	}
	return now, nil
}

// finish measures a request. One that failed counts as taking the whole timeout.
func (l *lane) finish(o *op, err error) {
	now := l.now()
	took := now - o.due
	if err != nil {
		l.failures.add(err)
		took = max(took, l.Timeout)
	}
	l.mu.Lock()
	l.open[o.second]--
	l.count--
	l.tally.record(o.class, took)
	if o.popular && o.class != followerRead {
		l.tally.record(popularWrite+o.class-write, took)
	}
	if err != nil {
		l.tally.failed[o.class]++
	} else if now <= l.end {
		l.tally.served++
	}
	if err == nil && o.class == followerRead {
		l.tally.answers[o.source]++
	}
	if len(l.ended) < mostSpare {
		l.ended = append(l.ended, o)
	}
	l.mu.Unlock()
	if l.slots != nil {
		<-l.slots
	}
	l.pending.Done()
}

// settle lets the oracle audit and forget what no request can refer to any more.
func (r *run) settle(lanes []*lane) {
	oldest := r.now()
	for _, l := range lanes {
		l.mu.Lock()
		if second := slices.IndexFunc(l.open, func(n int) bool { return n > 0 }); second >= 0 {
			oldest = min(oldest, time.Duration(second)*time.Second)
		}
		l.mu.Unlock()
	}
	r.oracle.Settle(oldest-1, r.timeline.forget(oldest-r.MaxAge), r.judgeKey)
}

func (r *run) judgeKey(k oracle.Key, wrong error) {
	if wrong != nil {
		r.judge(r.layout.key(k), wrong)
	}
}
