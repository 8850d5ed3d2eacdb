package peers

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

// runUnasked is run, but only the given stores ask about the others. It returns how many heartbeats were sent.
func (w *world) runUnasked(d time.Duration, askers ...*store) (sent int) {
	for end := w.now + d; w.now < end; {
		w.now += Interval
		for _, s := range askers {
			for _, other := range w.stores {
				s.Health(other.self)
			}
		}
		for _, s := range w.stores {
			if s.paused {
				continue
			}
			heartbeats, changes := s.Tick(Healthy)
			s.changes, sent = append(s.changes, changes...), sent+len(heartbeats)
			for _, b := range heartbeats {
				w.send(b)
			}
		}
	}
	return sent
}

func restingWorld(t *testing.T) (w *world, a, b *store) {
	w = newWorld(0, 0, 0)
	a, b = w.stores[0], w.stores[1]
	a.changes, b.changes = nil, nil
	w.runUnasked((restAfter + 2) * Interval)
	if sent := w.runUnasked(10 * time.Second); sent > 0 {
		t.Errorf("%d heartbeats were sent that nobody wanted", sent)
	}
	return w, a, b
}

func TestRestingPeerIsUsedAtOnce(t *testing.T) {
	w, a, b := restingWorld(t)
	batch := &wire.Batch{To: 2}
	if a.Address(batch) != batch || !w.send(batch) {
		t.Error("the first batch after a rest was dropped")
	}
	w.runUnasked(time.Second, a)
	if len(a.changes)+len(b.changes) > 0 || a.Slack(2) > 0 || b.Slack(1) > 0 {
		t.Errorf("a rest led to the changes %v and %v, and to slack of %v and %v", a.changes, b.changes, a.Slack(2), b.Slack(1))
	}
	w.runUnasked(time.Minute, a)
	expectHealth(t, a, 2, Healthy)
}

func TestPeerThatDiedWhileItRestedIsGivenUpOnWhenAsked(t *testing.T) {
	w, a, b := restingWorld(t)
	b.paused = true
	w.runUnasked(timeout, a)
	expectHealth(t, a, 2, Silent)
	expectHealth(t, a, 3, Healthy)
}

func TestBusyPeerIsGivenUpOnBetweenTicks(t *testing.T) {
	w := newWorld(0, 0)
	a, b := w.stores[0], w.stores[1]
	for range 3 * windowTicks {
		for range Interval / timeEvery {
			w.now += timeEvery
			w.send(a.Address(&wire.Batch{To: 2}))
			w.send(b.Address(&wire.Batch{To: 1}))
		}
		w.now -= Interval
		w.run(Interval)
	}
	w.now += Interval / 2
	w.send(b.Address(&wire.Batch{To: 1}))
	due := a.Mono() + busySilence
	w.now, b.paused = w.now-Interval/2, true
	w.run(busySilence)
	if changes, next := a.Expire(a.Mono()); len(changes) > 0 || a.Health(2) != Healthy || next != due {
		t.Fatalf("before its time there are the changes %v, and the next is due at %v and not %v", changes, next, due)
	}
	if changes, _ := a.Expire(due); len(changes) != 1 {
		t.Errorf("at its time there are the changes %v", changes)
	}
	expectHealth(t, a, 2, Silent)
}
