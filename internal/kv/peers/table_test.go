package peers

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A world is some stores that watch each other, on one true clock.
type world struct {
	now    time.Duration
	stores []*store
	// machines has the stores that share a machine.
	machines map[uint64]string
	// lost says which batches do not arrive.
	lost func(*wire.Batch) bool
}

type store struct {
	*Table
	w          *world
	born, skew time.Duration
	// gained is how far its monotonic clock has got ahead.
	gained       time.Duration
	sick, paused bool
	// servesAlone is set if its machine has a range's majority.
	servesAlone bool
	changes     []Change
}

const noon = 1000 * time.Hour

func (s *store) Wall() int64           { return int64(noon + s.w.now + s.skew) }
func (s *store) Mono() time.Duration   { return s.w.now - s.born + s.gained + 1 }
func (s *store) Machine() string       { return s.w.machines[s.self] }
func (s *store) Suffice([]uint64) bool { return s.OnlyMachine() || s.servesAlone }
func (s *store) OnlyMachine() bool     { return len(s.w.stores) == 1 }

// newWorld numbers its stores from 1, and lets them meet.
func newWorld(skews ...time.Duration) *world {
	w := &world{stores: make([]*store, len(skews)), lost: func(*wire.Batch) bool { return false }}
	for i, skew := range skews {
		w.boot(uint64(i+1), 100, skew)
	}
	w.run(time.Second)
	return w
}

func (w *world) boot(id, boot uint64, skew time.Duration) *store {
	s := &store{w: w, born: w.now, skew: skew}
	s.Table, w.stores[id-1] = NewTable(id, id, boot, s), s
	s.Place(s)
	return s
}

// send reports whether the batch was admitted.
func (w *world) send(b *wire.Batch) bool {
	if b == nil || w.lost(b) || w.stores[b.To-1].paused || b.Via != 0 && w.stores[b.Via-1].paused {
		return false
	}
	to := w.stores[b.To-1]
	ok, reply, change := to.Admit(b)
	if change != nil {
		to.changes = append(to.changes, *change)
	}
	w.send(reply)
	return ok
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += Interval
		for _, s := range w.stores {
			if s.paused {
				continue
			}
			for _, other := range w.stores {
				s.Health(other.self)
			}
			heartbeats, changes := s.Tick(map[bool]Health{false: Healthy, true: Sick}[s.sick])
			s.changes = append(s.changes, changes...)
			for _, b := range heartbeats {
				w.send(b)
			}
		}
	}
}

func expectHealth(t *testing.T, s *store, of uint64, want Health) {
	t.Helper()
	if got := s.Health(of); got != want {
		t.Errorf("store %d finds store %d in health %d, want %d", s.self, of, got, want)
	}
}

func TestOnlyTheCurrentBootsAreHeard(t *testing.T) {
	w := newWorld(0, 0)
	a, b := w.stores[0], w.stores[1]
	fromOld, toOld := b.Address(&wire.Batch{To: 1}), a.Address(&wire.Batch{To: 2})

	w.now += time.Millisecond
	a.changes, b = nil, w.boot(2, 99, 0) // boots have no order
	if w.send(toOld) {
		t.Error("a batch for the last boot was admitted")
	}
	w.run(time.Second)
	if want := []Change{{Store: 2, Health: Healthy, Restarted: true}}; !slices.Equal(a.changes, want) {
		t.Errorf("the restart was reported as %v", a.changes)
	}
	admitted := w.send(fromOld)
	if _, boot, _ := a.Process(2); admitted || boot != 99 {
		t.Errorf("a late batch from the last boot was admitted; the boot is now %d", boot)
	}
	if !w.send(b.Address(&wire.Batch{To: 1})) || !w.send(a.Address(&wire.Batch{To: 2})) {
		t.Error("the new boot is not heard")
	}
}

func TestBadHeadersAreDropped(t *testing.T) {
	w := newWorld(0, 0)
	for name, spoil := range map[string]func(*wire.Batch){
		"for another store": func(b *wire.Batch) { b.To = 3 },
		"from itself":       func(b *wire.Batch) { b.From = 1 },
		"from no boot":      func(b *wire.Batch) { b.FromBoot = 0 },
		"echoes the future": func(b *wire.Batch) { b.Echo += int64(time.Hour) },
	} {
		b := w.stores[1].Address(&wire.Batch{To: 1})
		spoil(b)
		if ok, _, change := w.stores[0].Admit(b); ok || change != nil {
			t.Errorf("admitted a batch that is %s", name)
		}
	}
}

func TestGreetingsAreNotAnsweredForEver(t *testing.T) {
	w := newWorld(0, 0)
	_, greeting, _ := w.stores[0].Admit(&wire.Batch{From: 2, To: 1, FromBoot: 7})
	if _, reply, _ := w.stores[1].Admit(greeting); !greeting.Greeting || reply != nil {
		t.Errorf("%v was answered with %v", greeting, reply)
	}
}

func TestOneWayLinkIsSilentAtBothEnds(t *testing.T) {
	w := newWorld(0, 0)
	a, b := w.stores[0], w.stores[1]
	w.lost = func(b *wire.Batch) bool { return b.From == 1 }
	w.run(timeout + Interval)
	expectHealth(t, a, 2, Silent)
	expectHealth(t, b, 1, Silent)
	if payload := (&wire.Batch{To: 2, Bulk: true}); a.Address(payload) == payload {
		t.Error("a batch set out for a silent peer")
	}

	w.lost = func(*wire.Batch) bool { return false }
	w.run(2 * Interval)
	expectHealth(t, a, 2, Healthy)
	expectHealth(t, b, 1, Healthy)
}

func TestSicknessIsPassedOn(t *testing.T) {
	w := newWorld(0, 0)
	a, b := w.stores[0], w.stores[1]
	for _, want := range []Health{Sick, Healthy} {
		b.sick = want == Sick
		w.run(2 * Interval)
		expectHealth(t, a, 2, want)
		expectHealth(t, b, 2, want)
		if a.AnySick() != b.sick {
			t.Errorf("AnySick is %t", a.AnySick())
		}
	}
}

func TestPausedStoreBlamesNobody(t *testing.T) {
	w := newWorld(0, 0)
	a, b := w.stores[0], w.stores[1]
	a.paused, a.changes = true, nil
	w.run(5 * time.Second)
	expectHealth(t, b, 1, Silent)
	a.paused = false
	w.run(time.Second)
	expectHealth(t, b, 1, Healthy)
	if len(a.changes) > 0 {
		t.Errorf("it reported %v", a.changes)
	}
}

// silentAfter cuts the link, and returns how long a takes to give up on b.
func (w *world) silentAfter() time.Duration {
	began, a := w.now, w.stores[0]
	w.lost = func(*wire.Batch) bool { return true }
	for a.Health(2) != Silent {
		w.run(Interval)
	}
	w.lost = func(*wire.Batch) bool { return false }
	return w.now - began
}

func TestDelaysEarnSlackForAWhile(t *testing.T) {
	for name, delay := range map[string]func(*world){
		"its own":    func(w *world) { w.stores[0].NoteDelay(time.Hour) },
		"the peer's": func(w *world) { w.stores[1].NoteDelay(time.Hour) },
		"an echo's": func(w *world) {
			w.lost = func(*wire.Batch) bool { return true }
			w.run(timeout - 2*Interval)
			w.lost = func(*wire.Batch) bool { return false }
		},
	} {
		w := newWorld(0, 0)
		delay(w)
		w.run(2 * Interval)
		if took := w.silentAfter(); took < timeout+5*Interval || took > timeout+maxSlack {
			t.Errorf("after a delay of %s, a peer was given up on in %v", name, took)
		}
		w.run(30 * time.Second)
		for range 2 { // an outage is no delay
			if took := w.silentAfter(); took > timeout+Interval {
				t.Errorf("long after a delay of %s, a peer was given up on in %v", name, took)
			}
			w.run(3 * Interval)
		}
	}
}

func TestSecondOpinionEndsTheSlack(t *testing.T) {
	w := newWorld(0, 0)
	w.stores[0].NoteDelay(time.Hour)
	w.stores[0].Doubt(2)
	if took := w.silentAfter(); took > timeout {
		t.Errorf("a doubted peer was given up on in %v", took)
	}
	w.run(3 * Interval)
	if took := w.silentAfter(); took < 2*timeout {
		t.Errorf("one that was heard since was given up on in %v", took)
	}
}

func TestRefusalOutweighsEarlierEchoesOnly(t *testing.T) {
	w := newWorld(0, 0)
	a, b := w.stores[0], w.stores[1]
	late := b.Address(&wire.Batch{To: 1})
	w.now += time.Millisecond
	if change := a.Refused(2); change == nil || *change != (Change{Store: 2, Health: Silent}) || a.Refused(2) != nil {
		t.Errorf("the refusal was reported as %v, or twice", change)
	}
	w.send(late)
	expectHealth(t, a, 2, Silent)
	w.run(2 * Interval)
	expectHealth(t, a, 2, Healthy)
}
