package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/recovery"
)

// meteredRecoverer counts the bytes of the parts that recoveries send.
type meteredRecoverer struct {
	recoverer
	sent, inFlight, most int
	// away keeps the answers from a home.
	away string
}

func (m *meteredRecoverer) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	if string(w.Key) == m.away {
		return
	}
	size := len(w.Step.Parts)
	m.sent, m.inFlight = m.sent+size, m.inFlight+size
	m.most = max(m.most, m.inFlight)
	m.recoverer.Send(w, func(resp *seampb.Response, err error) {
		m.inFlight -= size
		then(resp, err)
	})
}

const floodKeys, bareBytes = 60_000, 52

// flooded returns a range in which a dead session has taken floodKeys locks in one step.
func flooded(t *testing.T) (*stepped, *steppedStore, *meteredRecoverer) {
	c, s := leaderForLocks(t)
	m := &meteredRecoverer{recoverer: recoverer{stepped: c}}
	for _, s := range c.stores {
		s.env.Recoverer = recovery.New(m)
	}
	names := make([]string, floodKeys)
	for i := range names {
		names[i] = fmt.Sprintf("%040d", i)
	}
	c.served(step(ours.Lock(names...)))
	return c, s, m
}

func TestManyDeadLocksAreSentOnceAndAFewAtATime(t *testing.T) {
	t.Parallel()
	c, s, m := flooded(t)
	if c.run(time.Second); s.Stats().Locks > 0 {
		t.Errorf("%d locks are left", s.Stats().Locks)
	}
	if all := floodKeys * bareBytes; m.sent > 2*all || m.most > all*6/10 { // an End and an Unlock name each, and five of ten records fill the window
		t.Errorf("for %d bytes of locks %d were sent, and %d at once", all, m.sent, m.most)
	}
}

func TestLostHomeHoldsUpOtherRecoveriesAndLocksOnlyForAWhile(t *testing.T) {
	t.Parallel()
	c, s, m := flooded(t)
	m.away = string(ours.Home)
	other := bystep.New("elsewhere", 3)
	c.lock(other, "a")
	c.run(time.Second)
	if got := c.answerOf(s, step(other.Lock("b"))); got.GetError().GetCode() != seampb.Error_OVERLOADED {
		t.Errorf("while recoveries wait, a new Lock got %v", got)
	}
	if c.run(10 * time.Second); s.Stats().Locks != floodKeys {
		t.Errorf("%d locks are left", s.Stats().Locks)
	}
	c.lock(other, "b")
}

// Under overload every lock is old. To refuse new ones then would keep the old ones from ever being used.
func TestOldLocksOfALiveCoordinatorKeepNoNewOnesOut(t *testing.T) {
	t.Parallel()
	c, s := leaderForLocks(t)
	r, session := c.recoverWith(true), c.openSession("home")
	names := make([]string, floodKeys)
	for i := range names {
		names[i] = fmt.Sprintf("%040d", i)
	}
	c.served(step(session.Lock(names...)))
	c.run(time.Second)
	if got := c.answerOf(s, step(bystep.New("elsewhere", 3).Lock("b"))); got.GetError() != nil || r.reminded == 0 {
		t.Errorf("after %d reminders, a new Lock got %v", r.reminded, got)
	}
}
