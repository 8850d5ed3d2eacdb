package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
)

// At a steady pace there would be about 36, and refusing them costs more than the transaction itself.
func TestRefusedTransactionIsSentOnlyAFewTimes(t *testing.T) {
	k := &call{callState: callState{c: new(Client)}}
	k.req.Txn = new(seampb.TxnRequest)
	for left := 15 * time.Second; left > 0; left -= k.overloadPause(left) {
		k.failures++
	}
	if k.failures > 15 { // if every pause is the shortest
		t.Errorf("%d attempts in 15 s", k.failures)
	}
}

func TestLongPauseEndsSoonAfterItsCallerHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := new(call)
		c, ended := (&Client{lifetime: t.Context()}).joinParts(), make(chan error)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		k.c, k.ctx, k.last, k.done = c, ctx, errHeld, func(_ Result, err error) { ended <- err }
		k.rest(maxRefusedPause)
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) || c.clock.mono() > maxHold {
			t.Errorf("after %v it ended with %v", c.clock.mono(), err)
		}
	})
}

func TestTransactionsWaitTogetherForACoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patient = 100
		f := newFake(t, 1)
		c := f.warm(Config{})
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
			return &seampb.Response{Result: new(seampb.TxnResult)}
		})
		if _, err := c.Transact(t.Context(), new(seampb.Txn)); err != nil {
			t.Fatal(err)
		}
		only, ended := c.candidates.choose(c.clock.mono(), 0), make(chan error, patient+1)
		only.unfitUntil.Store(int64(time.Hour))
		done := func(_ *seampb.TxnResult, err error) { ended <- err }
		for range patient {
			c.GoTransact(t.Context(), new(seampb.Txn), done)
		}
		c.GoTransact(briefly(t, 10*time.Millisecond), new(seampb.Txn), done)
		if err := <-ended; !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrUnknownOutcome) {
			t.Errorf("one that could not wait ended with %v", err)
		}
		c.candidates.mu.Lock()
		if n := len(c.candidates.waiting); n != patient {
			t.Errorf("%d of %d wait together", n, patient)
		}
		c.candidates.mu.Unlock()
		only.unfitUntil.Store(0)
		for range patient {
			if err := <-ended; err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestHeldCallKeepsItsPlaceWhileItsRouteStands(t *testing.T) {
	c := (&Client{lifetime: t.Context(), routes: directory.New(), config: setup{Config: Config{Timeout: time.Hour}}}).joinParts()
	c.routes.Learn(&seampb.Route{Range: &seampb.Descriptor{Id: 1, Generation: 1}, Leader: 1, Term: 1})
	held := func(ctx context.Context) *call {
		return &call{callState: callState{c: c, ctx: ctx, target: target{leader: true}, route: c.routes.Lookup(nil)}}
	}
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	var ws windows
	ws[writeKind].held = []*call{held(t.Context()), held(gone), held(t.Context())}
	if refused := ws.age(time.Minute, 0); len(refused) != 1 || refused[0].ctx != gone {
		t.Fatalf("%d calls left, of which one had been canceled", len(refused))
	}
	c.routes.Learn(&seampb.Route{Range: c.routes.Lookup(nil).Range, Leader: 2, Term: 2})
	if refused := ws.age(2*time.Minute, 0); len(refused) != 2 {
		t.Errorf("%d calls of 2 left for the new leader", len(refused))
	}
}

func TestRefusedBacklogIsRetriedAtAPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlog = 10_000
		c := (&Client{lifetime: t.Context(), config: setup{Config: Config{Timeout: time.Hour}}}).joinParts()
		refuse := func(ctx context.Context) {
			k := &call{callState: callState{c: c, ctx: ctx, refusals: 1, finished: true}} // so that its turn ends it
			if err := k.pauseForOverload(); err != nil {
				t.Fatal(err)
			}
		}
		waitingAfter := func(d time.Duration) int {
			time.Sleep(d)
			synctest.Wait()
			c.overloaded.mu.Lock()
			defer c.overloaded.mu.Unlock()
			return len(c.overloaded.waiting)
		}
		for range backlog {
			refuse(t.Context())
		}
		refuse(briefly(t, 100*time.Millisecond))
		if n := waitingAfter(backlog * refusalCost * 3 / 4); n != backlog {
			t.Errorf("%d calls wait, and %d have time left", n, backlog)
		}
		if n := waitingAfter(backlog * refusalCost / 2); n != 0 {
			t.Errorf("%d calls still wait, though none has been refused since", n)
		}
	})
}

func TestTransactionsWaitUnsentOnceTheirNodeRefusesSome(t *testing.T) {
	c := (&Client{lifetime: t.Context(), config: setup{Config: Config{Timeout: time.Hour}}}).joinParts()
	var ws windows
	if ws.room(txnKind) != fixWindow {
		t.Fatalf("at first there is room for %d", ws.room(txnKind))
	}
	for range 2 {
		ws.answered(txnKind, errHeld, 0, 0)
	}
	if ws.room(txnKind) != minWindow {
		t.Errorf("after refusals there is room for %d", ws.room(txnKind))
	}
	if ws.age(time.Second, time.Second); ws.room(txnKind) != fixWindow {
		t.Errorf("a second later there is room for %d", ws.room(txnKind))
	}

	busy, w := new(node), &ws[txnKind]
	for refusals := range 3 {
		k := &call{callState: callState{c: c, ctx: t.Context(), refusals: refusals}}
		k.req.Txn, k.coordinator = new(seampb.TxnRequest), busy
		w.held = append(w.held, k)
	}
	if left := ws.age(time.Minute, 0); len(left) != 1 || left[0].refusals != 0 {
		t.Fatalf("%d left, of which only one had not looked elsewhere yet", len(left))
	}
	oldest, newest := w.held[0], w.held[1]
	for served, want := range map[float64]*call{0: newest, 1000: oldest} {
		w.held, w.owed, w.served = []*call{oldest, newest}, fixWindow-1, served
		if got := ws.release(); len(got) != 1 || got[0] != want {
			t.Errorf("at %v answers a second, the wrong ones went", served)
		}
	}
	w.held = []*call{oldest, newest}
	if busy.unfitUntil.Store(int64(time.Hour)); len(ws.age(2*time.Minute, 0)) != 2 {
		t.Error("some still wait for a node that cannot coordinate")
	}
}

// Over long links a transaction takes a second, however idle its coordinator is.
func TestNarrowWindowHoldsWhatSlowTransactionsNeed(t *testing.T) {
	const capacity, tick, ticksEach = 4000, 50 * time.Millisecond, 20
	var ws windows
	w, sent, served := &ws[txnKind], make([]int, ticksEach), 0
	for i := range 10 * ticksEach {
		ws.answered(txnKind, errHeld, 0, 0)
		w.owed++
		for range sent[i] {
			ws.answered(txnKind, nil, 0, ticksEach*tick)
		}
		if i >= 9*ticksEach {
			served += sent[i]
		}
		ws.age(time.Duration(i)*tick, tick)
		more := min(max(ws.room(txnKind), 0), capacity/ticksEach)
		sent, w.owed = append(sent, more), w.owed+more
	}
	if served < capacity*9/10 || ws.room(txnKind)+w.owed > 2*capacity {
		t.Errorf("in the tenth second %d were served, with a window of %d", served, ws.room(txnKind)+w.owed)
	}
}
