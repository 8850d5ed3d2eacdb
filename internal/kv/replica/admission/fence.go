package admission

import (
	"slices"
	"time"
)

const (
	// maxHold is the longest that fences keep a write waiting, whatever they ask for, unless the disks are slow.
	maxHold   = time.Second
	maxFences = 1 << 10

	// After a fence has kept writes waiting, the range rests from fences for as long.
	// A wait of over tolerableWait would show in the writers' 99th percentile, so the
	// excess costs restFactor times as much, up to maxRest. The first restCredit of
	// that is forgiven, so that one slow sync does not hold up the next scan.
	tolerableWait = 5 * time.Millisecond
	restFactor    = 100
	restCredit    = 250 * time.Millisecond
	maxRest       = time.Second
	// Transactions need a few steps to get their locks back, so a rest that was only as long as their wait left them under half of the time.
	locksRestFactor = 3

	// That rest is only asked for. Writers are owed as long as they waited, which is enforced once it comes to maxOwed.
	maxOwed = maxHold / 2
	// After a wait of over longWait there is no other for longFactor
	// times the excess. Fences are still taken meanwhile, or one scan that a fault had stalled would stop all that
	// follow; but the first to reach longWait bars them for the rest of that time.
	longWait, longFactor = 250 * time.Millisecond, 4

	// All that is enforced against a caller that may not write every key. One range that is barred or brief spoils a
	// scan of a hundred, and a fault leaves many so. A caller that could stop the writers anyway is therefore
	// barred only once they are owed unlimitedOwed, which scans that take their rests do not come to.
	unlimitedOwed = 3 * maxHold

	// Crowded scans keep the writers owed that much, and transactions that they have kept out pass their fences, so all might fail for ever.
	// One that is starvedAfter old therefore goes first: it has as much credit again, and rests for maxRest at most.
	// Its fence holds for starvedHold, since it may come late in another's wait, and no Lock passes it.
	starvedAfter, starvedHold = 3 * time.Second, 2 * maxHold

	// For the same reason a bar is not served if it can be paid for with time that the range has lately had without one, up
	// to maxSaved. So stalls that come now and then spoil no other scan, and stalls without end get no more than they did.
	maxSaved = 30 * time.Second
	// A limited caller's scan goes first only while so much is saved, which pays for all the bars of a starvedHold.
	favorCosts = 2*starvedHold + longFactor*(maxHold-longWait)

	// Those figures are for a range whose commits take up to promptCommit.
	promptCommit = 4 * time.Millisecond
	// A fence must outlast the slowest commit in its scan's span, and then a round trip.
	commitsPerHold = 4
	// Where that is over maxHold, it must also outlast a transaction that is under way, in its first half: three commits of two syncs each.
	syncsPerSlowHold = 12
	// A slow commit is forgotten by one part in commitFade with each that follows it.
	commitFade = 32
)

// commitTime is about how long the slower of a range's recent entries took, from being
// proposed to being applied. Its writers are used to such waits, and no fence can be much briefer.
type commitTime time.Duration

func (c *commitTime) note(took time.Duration) {
	*c = max(*c-*c/commitFade, commitTime(min(took, maxHold/commitsPerHold)))
}

// hold lengthens what a fence asks for, or on a slow machine the first attempts would all run out.
func (c commitTime) hold(asked time.Duration) time.Duration {
	return max(asked, commitsPerHold*time.Duration(c))
}

// price is the rest that a wait costs. Where commits are slow, a longer wait is tolerable,
// and the excess soon costs next to nothing: no rest would keep such writers within their limits.
func (c commitTime) price(waited time.Duration) time.Duration {
	slowness := max(float64(c)/float64(promptCommit), 1)
	excess := max(float64(waited)/slowness-float64(tolerableWait), 0)
	return time.Duration(restFactor * excess / (slowness * slowness))
}

// commitPace is how long the last two entries took, of which the second was proposed after the first had
// been applied. One hang or pause delays every entry that is under way, but cannot delay both of those.
type commitPace struct {
	took      [2]time.Duration
	appliedAt time.Duration
}

func (p *commitPace) note(proposedAt, now time.Duration) {
	if proposedAt >= p.appliedAt {
		p.took, p.appliedAt = [2]time.Duration{now - proposedAt, p.took[0]}, now
	}
}

// fences keep a leader's writes out of its log while scans fix their timestamps. They
// are not replicated, and no answer depends on them: one that lifts early, or is lost
// with the leadership, costs its scan another attempt.
type fences struct {
	list []fence
	// blockedAt is when they began to keep a write waiting, or 0.
	blockedAt time.Duration
	// onlyLocks is set while they have kept out nothing else since then.
	onlyLocks bool
	// slowHold is how long they may need on the range's disks, if those are too slow for maxHold, and otherwise 0.
	slowHold time.Duration
	// sealParked is set if a seal may be waiting to go into the log before the next write.
	sealParked bool
	// restUntil is when a scan may fence again, and paidUntil when the long waits are
	// paid for. All scans wait for the same moment, and so share the next pause.
	restUntil, paidUntil time.Duration
	// evenAt is when the writers will have had what they are owed. No fence is taken before barredUntil.
	evenAt, barredUntil time.Duration
	// briefUntil is when a wait may be long again.
	briefUntil time.Duration
	// favored is set if a starved scan's fence has had a part in the present wait.
	favored bool
	// The time since savedFrom can pay for bars. A new leader has none saved, or each would hand out more. 0 saves nothing.
	savedFrom time.Duration
	crowd     crowd
}

type fence struct {
	id    uint64
	until time.Duration
	// first is when it was first asked for. Its caller asks again whenever it has waited for parkTimeout.
	first time.Duration
	// unlimited is set if its caller may write every key.
	unlimited bool
	starved   bool
}

// allowedAt is when a caller may next have a fence, unless it is starved.
func (f *fences) allowedAt(unlimited bool) time.Duration {
	if unlimited {
		return f.evenAt - unlimitedOwed
	}
	return max(f.barredUntil, f.allowedAt(true))
}

// allowFor lets fences be longer if they would otherwise lift before the writes ahead of them have been synced. The disks
// must say that they are slow, which no caller can bring about, and the last commits must bear that out.
//
// That stands while writes wait. Disks that are kept idle forget that they are slow, and the writers would be owed only maxHold.
func (f *fences) allowFor(sync time.Duration, pace commitPace) {
	if f.blocking() && f.slowHold != 0 {
		return
	}
	f.slowHold = 0
	if sync = min(sync, pace.took[0], pace.took[1]); commitsPerHold*sync > maxHold {
		f.slowHold = syncsPerSlowHold * sync
	}
}

func (f *fences) longest() time.Duration { return max(maxHold, f.slowHold) }

// put adds a fence that was asked for at some time. It may be repeated. One that finds no room is
// not refused, or whoever filled the list would shut out all scans: the others keep the writes out for it.
func (f *fences) put(id uint64, unlimited bool, asked, hold, now time.Duration) (first time.Duration) {
	first = asked
	if i := f.index(id); i >= 0 {
		first = f.list[i].first
	}
	f.list = slices.DeleteFunc(f.list, func(e fence) bool { return e.id == id || e.until <= now })
	if len(f.list) < maxFences {
		f.list = append(f.list, fence{id, asked + min(hold, f.longest()), first, unlimited, false})
	}
	return first
}

func (f *fences) index(id uint64) int {
	return slices.IndexFunc(f.list, func(e fence) bool { return e.id == id })
}

func (f *fences) lift(id uint64) {
	f.list = slices.DeleteFunc(f.list, func(e fence) bool { return e.id == id })
}

func (f *fences) any(now time.Duration) bool {
	return slices.ContainsFunc(f.list, func(e fence) bool { return e.until > now })
}

// favor makes a fence a starved scan's.
func (f *fences) favor(id uint64, asked time.Duration) {
	if i := f.index(id); i >= 0 {
		f.list[i].starved, f.list[i].until = true, max(f.list[i].until, asked+starvedHold)
	}
}

func (f *fences) canAffordFavor(now time.Duration) bool {
	return f.savedFrom != 0 && now-f.savedFrom >= favorCosts && now >= f.evenAt-maxHold
}

// anyStarved reports whether such a fence holds.
func (f *fences) anyStarved(now time.Duration) bool {
	return slices.ContainsFunc(f.list, func(e fence) bool { return e.starved && e.until > now })
}

func (f *fences) blocking() bool { return f.blockedAt != 0 }

func (f *fences) rest(now time.Duration) time.Duration { return max(f.restUntil-now, 0) }

// holdUntil is asked when writes are waiting. It returns the time until which they
// must, or 0 to let them go.
func (f *fences) holdUntil(now time.Duration, commits commitTime) (until time.Duration) {
	if len(f.list) == 0 && f.blockedAt == 0 {
		return 0
	}
	if f.blockedAt == 0 {
		f.blockedAt = now
	}
	brief := f.blockedAt < f.briefUntil
	for _, e := range f.list {
		longest := f.longest()
		if brief && !e.unlimited {
			longest = min(commits.hold(longWait), maxHold)
		} else if e.starved {
			longest, f.favored = max(longest, starvedHold), true
		}
		until = max(until, min(e.until, f.blockedAt+longest))
	}
	if until > now {
		return until
	}
	waited := now - f.blockedAt
	rest := waited
	if f.onlyLocks { // any fence costs transactions a batch, so at the writers' price each scan would wait for maxRest
		rest *= locksRestFactor
	} else {
		f.paidUntil = min(max(f.paidUntil, now-restCredit)+commits.price(waited), now+maxRest)
	}
	f.restUntil = max(f.paidUntil, now+min(rest, maxRest))
	barredUntil, briefUntil := f.barredUntil, f.briefUntil
	owed := min(waited, f.longest())
	if f.favored {
		owed, f.favored = max(owed, min(waited, starvedHold)), false
	}
	if f.evenAt = max(f.evenAt, f.blockedAt) + waited + owed; f.evenAt-now >= maxOwed {
		barredUntil, f.restUntil = f.evenAt, max(f.restUntil, f.evenAt)
	}
	if excess := min(waited, maxHold) - commits.hold(longWait); !brief && excess > 0 {
		briefUntil = f.evenAt + longFactor*excess
	} else if brief && excess >= 0 {
		barredUntil = max(barredUntil, briefUntil)
	}
	if until := max(barredUntil, briefUntil); until > now && !f.payFor(until, now) {
		f.barredUntil, f.briefUntil = barredUntil, briefUntil
	}
	f.list, f.blockedAt = f.list[:0], 0
	return 0
}

// payFor spends the time from the start of a wait until the end of its bars, and reports whether so much
// was saved. If it was not, those bars are served, and nothing is saved before they end.
func (f *fences) payFor(until, now time.Duration) bool {
	if f.savedFrom == 0 {
		return false
	}
	if f.savedFrom = max(f.savedFrom, now-maxSaved) + until - f.blockedAt; f.savedFrom <= now {
		return true
	}
	f.savedFrom = until
	return false
}
