package peers

import (
	"math"
	"time"
)

// What goes because it is old cannot come back. So ages are counted in time that two machines' monotonic
// clocks have seen pass, which no wall clock, and no correction of the cluster's, can hasten.

// witnesses is under Table.mu. It has the other voters of the last vote.
type witnesses map[uint64]witness

type witness struct {
	clock int64
	// credit is how much more time it has seen pass than has been counted. It evens out the arrival of its words.
	credit time.Duration
}

// confirm returns how much of the time that this store has seen pass since the last vote another has too.
func (old witnesses) confirm(own time.Duration, others []word) (confirmed time.Duration, _ witnesses) {
	now := make(witnesses, len(others))
	for _, w := range others {
		seen := witness{clock: w.mono}
		if before, ok := old[w.store]; ok {
			seen.credit = before.credit + time.Duration(w.mono-before.clock)
		}
		now[w.store], confirmed = seen, max(confirmed, min(own, seen.credit))
	}
	for store, seen := range now {
		seen.credit = min(max(seen.credit-confirmed, -wordLasts), wordLasts)
		now[store] = seen
	}
	return confirmed, now
}

// quickest returns the time since the last vote, by the faster of this machine and another.
func (old witnesses) quickest(own time.Duration, other word) time.Duration {
	if before, ok := old[other.store]; ok {
		return max(own, time.Duration(other.mono-before.clock))
	}
	return own
}

// Of two machines the slower sets the time, since a right clock cannot tell a slow one from being fast itself.
// What seems recent may then be old. The clock is slow if it takes longer than paceLimit to advance by paceStep.
const paceStep, paceLimit = 5 * time.Second, 20 * time.Second

// A pace is how long the clock's last step took, and how long it has been since, when the clock showed from.
type pace struct {
	from        int64
	took, since time.Duration
}

func (p pace) after(d time.Duration, now int64) pace {
	p.since += d
	if steps := time.Duration(apart(now, p.from)) / paceStep; steps > 0 {
		return pace{from: now, took: p.since / steps}
	}
	return p
}

func (p pace) slow() bool { return max(p.took, p.since) > paceLimit }

// An age relates the cluster's clock to the time witnessed.
type age struct {
	witnessed time.Duration
	// lead is the clock less witnessed. At leaptAt it had last gained a jump, whether at once or little by little.
	// lately is the least that it has been since, and lowest the least from which it has ever leapt.
	lead, lately, lowest int64
	leaptAt              time.Duration
}

// after returns the age once some time has been witnessed, and the clock shows now.
func (a age) after(d time.Duration, now int64) age {
	if a == (age{}) {
		return age{lead: now, lately: now, lowest: math.MaxInt64}
	}
	a.witnessed += d
	lead := now - int64(a.witnessed)
	if lead-a.lately > jump {
		a.lately, a.lowest, a.leaptAt = lead, min(a.lowest, a.lead), a.witnessed
	}
	a.lead, a.lately = lead, min(a.lately, lead)
	return a
}

// Witnessed counts the time that this store and another machine have seen pass, so neither a pause, nor a leap,
// nor what one clock gains. Only differences have a meaning, and they may be up to Overrun too long.
// A machine that serves a range alone is its own witness for history. Here it is that only if the cluster has no other.
func (t *Table) Witnessed() time.Duration { return t.clock.last.Load().seconded }

// Ago is no later than what Now was so long ago, so nothing ages by a jump. For a time before
// the store started, it takes the word of the votes that it has known since.
func (t *Table) Ago(d time.Duration) int64 {
	a := &t.clock.last.Load().age
	then, lead := a.witnessed-d, a.lead
	if then <= a.leaptAt {
		lead = min(lead, a.lowest)
	}
	return max(int64(then)+lead, 0)
}

// Expired returns the time up to which history that is kept so long may go, or 0.
// The clock may have leapt while the store was down, so starting counts as a leap,
// though for no longer than any jump is doubted.
func (t *Table) Expired(keep time.Duration) int64 {
	if t.clock.last.Load().witnessed < min(keep, doubtLasts) {
		return 0
	}
	return t.Ago(keep)
}
