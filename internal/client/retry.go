package client

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client/retry"
)

const (
	minBackoff = time.Millisecond
	maxBackoff = 50 * time.Millisecond
	// A node that says it is overloaded is left alone this much longer.
	overloadFactor = 10
	// The pause of a transaction that is refused again and again doubles up to this.
	maxRefusedPause = 4 * time.Second
	// Each refused call's turn puts off later ones by turnCost, so that its answer is heard before all have gone. Another refusal adds refusalCost.
	turnCost, refusalCost = 4 * time.Microsecond, 50 * time.Microsecond
	// By this long after its deadline, a context has ended.
	pastDeadline = 5 * time.Millisecond
	// A read that any replica can answer tries this many without a pause.
	eagerReplicas = 3
	// A request whose date is ahead of the cluster's clock waits for it, unless the date is further ahead than this.
	maxDateAhead = time.Minute
)

// backoff returns the pause after a number of failures in a row.
func backoff(failures int) time.Duration { return doubled(minBackoff, maxBackoff, failures) }

// doubled returns a jittered pause that doubles with each failure after the first.
func doubled(least, most time.Duration, failures int) time.Duration {
	d := min(least<<min(max(failures-1, 0), 10), most)
	return d/2 + rand.N(d)
}

// overloadPause ends just after the time that is left, if that is sooner, since nothing else ends a call that has
// no blocked caller. Any earlier, and the call would be sent once more, and a write might be left in doubt.
func (k *call) overloadPause(left time.Duration) time.Duration {
	pause := overloadFactor * backoff(k.failures)
	// Other calls wait unsent in a narrow window. Transactions reach the node, so if a backlog
	// of them came back at a steady pace, refusing it would leave no time to work it off.
	if k.refusals++; k.req.Txn != nil && k.c.config.OverloadTimeout == 0 {
		pause = max(pause, doubled(2*overloadFactor*minBackoff, maxRefusedPause, k.refusals))
	}
	return min(pause, max(left, 0)+pastDeadline)
}

// failed takes the failure of an attempt, and ends the call or arranges another.
func (k *call) failed(e *seampb.Error) {
	k.c.routes.Learn(e.Route)
	k.mu.Lock()
	again, err := k.judge(e)
	k.mu.Unlock()
	switch ahead, isAhead := err.(dateAhead); {
	case isAhead:
		go k.repeatIfRecorded(ahead.error)
	case err == errSpill:
		k.spill()
	case e.Code == seampb.Error_FORGOTTEN && errors.Is(err, ErrForgotten):
		go k.repeatIfSpilled(err)
	case err == errPassedBack:
		k.finish(&seampb.Response{Error: e}, nil)
	case err != nil:
		k.finish(nil, err)
	case again:
		k.attempt()
	}
}

// judge runs under mu. It returns the error that ends the call, asks for
// another attempt at once, or passes the call on to a timer or a stall.
func (k *call) judge(e *seampb.Error) (again bool, err error) {
	if k.finished {
		return false, nil
	}
	if e != errNoRoute && e != errNoAddress && e != errNoCoordinator || k.last == nil {
		k.last = e
	}
	if k.inFlight = false; k.req.Txn != nil {
		return k.judgeTxn(e)
	}
	if e.Code == seampb.Error_FUTURE && k.req.Read != nil && k.original.cn == nil { // a hedge's failure counts for nothing
		k.future, k.last = e, errNoMarks
		go k.c.marks.join(k)
		return false, nil
	}
	if err := k.verdict(e); err != nil {
		return false, err
	}
	if k.target.addr != "" {
		k.target.addr = "" // the preferred node has no replica
		return true, nil
	}
	scout, detour := k.scout, k.detour
	k.scout, k.detour = false, false
	k.failures++
	if e.Code == seampb.Error_OVERLOADED {
		return false, k.pauseForOverload()
	}
	k.noteHindered()
	if k.c.routes.Lookup(k.req.Key()) != k.route {
		if scout {
			k.c.stalls.release(k.route)
		}
		k.turn = 0
		return true, nil
	}
	if detour {
		return true, nil
	}
	if e.Code != seampb.Error_BAD_BIRTH {
		k.turn++
	}
	if k.turn > eagerReplicas {
		k.c.finder.searchSoon(k.req.Key()) // no known replica helps: the range may have moved
	}
	switch {
	case k.route == nil, k.target.leader && k.req.RangeOp == nil && e.Code != seampb.Error_BAD_BIRTH:
		k.c.stalls.park(k)
	case !k.target.leader && k.turn < eagerReplicas:
		return true, nil
	default:
		time.AfterFunc(backoff(k.failures), k.attempt)
	}
	return false, nil
}

func (k *call) noteHindered() {
	if hindered := k.c.config.Hindered; hindered != nil {
		hindered(k.ctx)
	}
}

// pauseForOverload passes the call on to a timer, or returns the error that ends it.
// Under overload most calls end here, and a timer for each would overload the client too.
func (k *call) pauseForOverload() error {
	now := k.c.clock.mono()
	if reason := k.expired(now); reason != nil {
		return k.giveUp(reason)
	}
	if k.refusals > 0 && k.req.Txn == nil && k.c.config.OverloadTimeout == 0 { // the others' attempts are few
		k.c.overloaded.refusedAgain(now)
	}
	k.rest(k.overloadPause(k.deadline() - now))
	return nil
}

// rest attempts the call after a pause. It wakes meanwhile, to notice a caller that has gone or a client that is closed.
func (k *call) rest(pause time.Duration) {
	nap := min(pause, maxHold)
	time.AfterFunc(nap, func() {
		if pause > nap && k.expired(k.c.clock.mono()) == nil {
			k.rest(pause - nap)
		} else {
			k.c.overloaded.attempt(k)
		}
	})
}

// verdict returns the error with which a failure ends the call, if it does.
func (k *call) verdict(e *seampb.Error) error {
	switch k.retry.Failed(&k.req, e) {
	case retry.Refused:
		return errorOf(e)
	case retry.Spilled:
		return errSpill
	case retry.Unknown:
		if e.Code == seampb.Error_FORGOTTEN {
			return fmt.Errorf("%w: %s", ErrForgotten, e.Message)
		}
		return fmt.Errorf("%w: %s", ErrUnknownOutcome, e.Message)
	}
	switch e.Code {
	case seampb.Error_BAD_BIRTH:
		if late := k.req.Write.GetAsks() && e.GoodBirth != 0; late && k.redated { // only the first refusal may be for a clock that is behind
			return fmt.Errorf("%w: request IDs have expired while the question was under way", ErrUnavailable)
		} else if late {
			k.redated = true
		}
		t, now := k.req.Txn.GetTxn(), max(k.c.clock.estimate(), k.c.clock.floor.Load())
		if ahead := time.Duration(max(k.req.Write.GetDate(), t.GetDate()) - now); ahead > maxDateAhead && !t.GetGenerated() && !k.retry.InDoubt() {
			err := invalid("the request ID's date is ahead of the cluster's clock by %v", ahead.Round(time.Second))
			if t == nil { // a range judges a write's date before it looks for its record
				return dateAhead{err}
			}
			return err
		}
	case seampb.Error_OVERLOADED:
		if limit := k.c.config.OverloadTimeout; limit > 0 && k.sent-k.began > limit && !k.retry.InDoubt() {
			return errorOf(e)
		}
	case seampb.Error_REDIRECT:
		if k.target.only {
			return fmt.Errorf("%w on %s", ErrNoReplica, k.target.addr)
		}
		return nil
	}
	if k.target.addr != "" {
		return errorOf(e)
	}
	return nil
}

// turns has calls attempted one at a time. A local node serves an attempt on its goroutine,
// so thousands at once would each hold a value that nothing has made room for.
//
// While the calls are only refused again, it also keeps them to a pace, however many there are.
type turns struct {
	mu      sync.Mutex
	waiting []*call
	reviews reviews
	running bool
	// paidAt is when the refusals so far will have been made up for.
	paidAt time.Duration
}

func (t *turns) refusedAgain(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.paidAt = min(max(t.paidAt, now)+refusalCost, now+maxHold)
}

func (t *turns) attempt(k *call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting = append(t.waiting, k); t.running {
		return
	}
	c := k.c
	for t.running = true; len(t.waiting) > 0; {
		due := t.takeDue(c.clock.mono())
		t.mu.Unlock()
		if attemptAll(due); len(due) == 0 {
			time.Sleep(checkEvery)
		}
		t.mu.Lock()
	}
	t.waiting, t.running = nil, false
}

func (t *turns) takeDue(now time.Duration) []*call {
	due := t.reviews.take(&t.waiting, now, reviewEach, func(k *call, now time.Duration) bool { return k.expired(now) != nil })
	if n := min(len(t.waiting), minWindow); t.paidAt < now+2*checkEvery {
		due = append(due, t.waiting[:n]...)
		clear(t.waiting[:n])
		t.waiting = t.waiting[n:]
		t.paidAt = max(t.paidAt, now) + time.Duration(n)*turnCost
	}
	return due
}

// stalls holds the calls that wait for a range to have a reachable leader, by
// the route that failed them (nil if they had none).
//
// If each retried by itself, an election under load would multiply the load on
// the replicas that must hold it. Instead a stall sends one scout after each
// pause, and lets all go when a scout is answered or the route changes.
type stalls struct {
	mu      sync.Mutex
	byRoute map[*seampb.Route]*stall
	// aside counts the writes that wait outside their rooms.
	aside atomic.Int64
}

type stall struct {
	c       *Client
	route   *seampb.Route
	key     []byte // of one of the calls, to notice a new route by
	waiting []*call
	rounds  int
	turn    int // the next scout's, so that scouts go round the replicas
	timer   *time.Timer
}

// park runs under k.mu.
func (ss *stalls) park(k *call) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.byRoute[k.route]
	if s == nil {
		s = &stall{c: k.c, route: k.route, key: bytes.Clone(k.req.Key()), rounds: k.failures, turn: k.turn}
		s.timer = time.AfterFunc(backoff(s.rounds), func() { ss.tick(s) })
		if ss.byRoute == nil {
			ss.byRoute = make(map[*seampb.Route]*stall)
		}
		ss.byRoute[k.route] = s
	}
	s.waiting = append(s.waiting, k)
}

// tick sends a scout, and lets out the calls that have expired.
func (ss *stalls) tick(s *stall) {
	if s.c.routes.Lookup(s.key) != s.route {
		ss.release(s.route)
		return
	}
	ss.mu.Lock()
	if ss.byRoute[s.route] != s {
		ss.mu.Unlock()
		return
	}
	var out []*call
	now, kept, scouted := s.c.clock.mono(), s.waiting[:0], false
	for _, k := range s.waiting {
		switch {
		case k.expired(now) != nil:
			out = append(out, k)
		case !scouted:
			k.scout, k.turn, scouted = true, s.turn, true
			s.turn++
			out = append(out, k)
		default:
			kept = append(kept, k)
		}
	}
	if s.waiting = kept; len(kept) == 0 {
		delete(ss.byRoute, s.route)
	} else {
		s.rounds++
		s.timer.Reset(backoff(s.rounds))
	}
	ss.mu.Unlock()
	attemptAll(out)
}

// release lets all the calls in a route's stall try again.
func (ss *stalls) release(route *seampb.Route) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if s := ss.byRoute[route]; s != nil {
		delete(ss.byRoute, route)
		s.timer.Stop()
		for _, k := range s.waiting {
			k.turn = 0
		}
		go attemptAll(s.waiting)
	}
}

func attemptAll(calls []*call) {
	for _, k := range calls {
		k.attempt()
	}
}
