package ledger

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/ledger/oracle"
)

// mostSpare bounds the ops that a lane keeps after a stall.
const mostSpare = 1 << 13

// books is a lane's account of its requests. Whoever takes an answer only leaves a note of it, which is entered
// later with many others. So the counts stay in the cache of the lane's own processor.
type books struct {
	mu      sync.Mutex
	open    []int  // requests in flight, by the second of the run in which they began
	count   int    // their sum
	tally   *tally // since the monitor last collected it
	spare   []*op
	entered []outcome

	_       prefetch.Gap
	inboxMu sync.Mutex
	inbox   []outcome
	noted   chan struct{} // has a token once the inbox has had a note
	_       prefetch.Gap
}

// An outcome is how a request ended.
type outcome struct {
	op              *op
	took            time.Duration
	second          int32
	class           class
	source          Source
	popular         bool
	failed, counted bool // counted: it succeeded before the run's end
}

// next returns a chosen request. They are chosen several at a time, so that their waits for memory overlap.
func (l *lane) next() *op {
	if l.used == len(l.chosen) {
		l.chooseGroup()
	}
	l.used++
	return l.chosen[l.used-1]
}

func (l *lane) chooseGroup() {
	l.mu.Lock()
	rest := max(len(l.spare)-prefetch.Group, 0) // those that ended last may still be in a cache
	l.chosen, l.spare, l.used = append(l.chosen[:0], l.spare[rest:]...), l.spare[:rest], 0
	l.mu.Unlock()
	for len(l.chosen) < prefetch.Group {
		o := new(op)
		o.lane, o.ended, o.answered = l, o.judge, o.answer
		l.chosen = append(l.chosen, o)
	}
	for _, o := range l.chosen {
		if o != nil { // or the compiler would find that out by a load, and wait for it
			prefetch.Value(&o.flight)
		}
	}
	for _, o := range l.chosen {
		o.Request, o.progress = Request{answered: o.answered}, progress{}
		for o.draws = 1; !l.choose(o); o.draws++ {
		}
		if l.oracle.Prefetch(o.key, oracle.Hint{}); o.class == write && o.Kind != Add {
			prefetch.Between(&o.valueText, &o.expectText)
		}
	}
	for _, o := range l.chosen {
		if o.class != followerRead {
			l.oracle.Prefetch(o.key, l.oracle.Hint(o.key))
		}
	}
}

// admit counts a request as in flight until finish, even if it must not be sent.
func (l *lane) admit(o *op) (now time.Duration, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now = l.now() // under the lock, so that settle cannot overlook the request
	for o.second = int32(now / time.Second); int(o.second) >= len(l.open); {
		l.open = append(l.open, 0)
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
	note := outcome{o, now - o.due, o.second, o.class, o.source, o.popular, err != nil, err == nil && now <= l.end}
	if err != nil {
		l.failures.add(err)
		note.took = max(note.took, l.Timeout)
	}
	l.inboxMu.Lock()
	defer l.inboxMu.Unlock()
	if l.inbox = append(l.inbox, note); len(l.inbox) == 1 {
		select {
		case l.noted <- struct{}{}:
		default:
		}
	}
}

// enter runs under mu, and empties the inbox.
func (b *books) enter() {
	b.inboxMu.Lock()
	b.inbox, b.entered = b.entered[:0], b.inbox
	b.inboxMu.Unlock()
	t := b.tally
	for _, o := range b.entered {
		b.open[o.second]--
		if t.record(o.class, o.took); o.popular && o.class != followerRead {
			t.record(popularWrite+o.class-write, o.took)
		}
		if o.failed {
			t.failed[o.class]++
		} else if o.class == followerRead {
			t.answers[o.source]++
		}
		if o.counted {
			t.served++
		}
		if len(b.spare) < mostSpare {
			b.spare = append(b.spare, o.op)
		}
	}
	b.count -= len(b.entered)
	clear(b.entered)
}

// inFlight returns how many requests have not ended.
func (b *books) inFlight() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.enter()
	return b.count
}

// awaitFewer waits until fewer requests than a limit are in flight, and returns how many fewer. Only the lane may call it.
func (b *books) awaitFewer(limit int) int {
	for ; ; <-b.noted {
		if room := limit - b.inFlight(); room > 0 {
			return room
		}
	}
}

// oldestOpen returns the start of the earliest second with a request in flight, or now if that is earlier.
func (b *books) oldestOpen(now time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.enter()
	if second := slices.IndexFunc(b.open, func(n int) bool { return n > 0 }); second >= 0 {
		return min(now, time.Duration(second)*time.Second)
	}
	return now
}

// swapTally returns the measurements so far, and goes on with an empty tally.
func (b *books) swapTally(empty *tally) (full *tally) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.enter()
	full, b.tally = b.tally, empty
	return full
}
