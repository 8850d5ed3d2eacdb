package storeenv

import (
	"math/rand/v2"
	"time"
)

// Clock is a worker's time and randomness.
type Clock interface {
	// Now is the monotonic clock at the start of the round.
	Now() time.Duration
	Rand() *rand.Rand
	// SetTimer asks for Ring.
	SetTimer(a *Alarm, at time.Duration)
}

// Alarm is a replica's one timer, which all its parts share. When it rings each part
// looks at every concern, and each one that is still open sets it again.
type Alarm struct {
	Clock
	owner Ticker
	at    time.Duration
}

// A Ticker is whom an alarm rings for.
type Ticker interface{ Tick() }

// NewAlarm returns an alarm that is not set.
func NewAlarm(clock Clock, owner Ticker) Alarm { return Alarm{Clock: clock, owner: owner} }

// RingsFor returns whom the timer set for at would wake, or nil if it was replaced.
func (a *Alarm) RingsFor(at time.Duration) Ticker {
	if at != a.at {
		return nil
	}
	return a.owner
}

// WakeAt makes sure that the alarm rings no later than at.
func (a *Alarm) WakeAt(at time.Duration) {
	if a.at != 0 && a.at <= at {
		return
	}
	// Distant timers fall on a grid, so that an idle worker wakes seldom.
	switch ahead := at - a.Now(); {
	case ahead >= 500*time.Millisecond:
		at = roundUp(at, 100*time.Millisecond)
	case ahead >= 50*time.Millisecond:
		at = roundUp(at, 5*time.Millisecond)
	}
	if a.at == 0 || at < a.at {
		a.at = at
		a.SetTimer(a, at)
	}
}

func roundUp(t, grid time.Duration) time.Duration { return (t + grid - 1) / grid * grid }

// WakeIn is WakeAt for a time from now.
func (a *Alarm) WakeIn(d time.Duration) { a.WakeAt(a.Now() + d) }

// Due reports whether a time has come, and otherwise sets the alarm for it.
func (a *Alarm) Due(at time.Duration) bool {
	if a.Now() >= at {
		return true
	}
	a.WakeAt(at)
	return false
}

// Jitter returns a random time from d to one and a half times d.
func (a *Alarm) Jitter(d time.Duration) time.Duration {
	return d + time.Duration(a.Rand().Int64N(int64(d)/2+1))
}

// Ring reports that the timer set for at has expired. It ignores one that was replaced.
func (a *Alarm) Ring(at time.Duration) {
	if at == a.at {
		a.at = 0
		a.owner.Tick()
	}
}
