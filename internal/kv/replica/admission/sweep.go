package admission

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/locks"
)

// A leader looks after the sessions whose coordinators seem to be gone. No answer depends
// on when it does, since only a session's home decides anything (R30).

const (
	// usualPatience is how long a lock is left to its coordinator, and then how long that has to answer a reminder.
	usualPatience = 150 * time.Millisecond
	// A lock is held for about tripsPerLock round trips.
	tripsPerLock = 4
	// idlePatience is the same for a session at its home, for which nobody waits.
	idlePatience = 3 * time.Second
	// askAgain is how long a recovery is given before it is asked for again.
	askAgain = 350 * time.Millisecond
	// After maxReminders, a lock is overdue, and a coordinator keeps it only to read a large span.
	maxReminders = 12
	// overduePatience is how long it has to say so.
	overduePatience = time.Second
	// While a store's recoveries take recoveryWindow, a range that has one begins no other. All at once they could be more than
	// a node admits, and would be refused and sent again. After windowAsks one no longer counts, since its home may be away.
	recoveryWindow, windowAsks = 4 << 20, 6
)

// Recoverer finishes sessions in place of their coordinators, as a client of the cluster.
// Its methods are called on a worker, and must only start the work.
type Recoverer interface {
	// End ends a reminder's session and finishes its locks, unless the coordinator answers in time that it will see to them.
	// It then sets kept, unless that is nil.
	End(r *seampb.Reminder, patience time.Duration, kept *atomic.Bool)
	// Finish unlocks all the batches of a session that has ended, and then has its home forget it.
	Finish(s *seampb.Session, batches []*seampb.SessionStep)
}

// sweeper is not replicated, and goes with the leadership.
type sweeper struct {
	surroundings
	shared *Shared
	asked  map[*locks.Record]recovery
	// late is set while some lock is still there though its recovery has had its time.
	late bool
	// behind is set while some recovery waits for room in the window.
	behind bool
	// stranded counts the records that have outlasted windowAsks.
	stranded int
	// entryTakes is how long the disks may take over an entry, as of the last sweep that met an old lock.
	entryTakes time.Duration
	// hurriedAt is when a coordinator was last reminded for a scan.
	hurriedAt time.Duration
}

type recovery struct {
	at    time.Duration
	times int
	// kept is set once the coordinator has answered, and so there is nothing to recover.
	kept *atomic.Bool
}

// WatchLocks makes sure that SweepLocks will run in time.
func (q *Queue) WatchLocks() {
	if q.machine.Data.Locks != nil && q.raft.Serving() {
		q.leading.sweeper.watch()
	}
}

// SweepLocks sets about the recoveries that are due.
func (q *Queue) SweepLocks() {
	if q.raft.Serving() {
		q.settleFences()
		awaited := slices.ContainsFunc(q.parked, func(c Call) bool { return c.waiting != nil })
		q.countRecovering(q.leading.sweeper.sweep(q.recovering, awaited))
	}
}

// patience is never less than an entry takes in this range, since a coordinator waits for others like it.
func (s *sweeper) patience() time.Duration { return max(s.usual(), s.entryTakes) }

// usual is longer over long links, where each step and each reminder takes a round trip.
func (s *sweeper) usual() time.Duration {
	trip := min(s.pace.took[0], s.pace.took[1]) - s.entryTakes
	return min(max(usualPatience, tripsPerLock*trip), overduePatience)
}

// watch makes sure that the next sweep will come in time.
func (s *sweeper) watch() {
	switch {
	case s.machine.Data.Locks.Locked():
		s.clock.WakeIn(usualPatience)
	case s.machine.Data.Locks != nil:
		s.clock.WakeIn(idlePatience)
	}
}

// sweep sets about the recoveries that are due. It is given the range's part of the store's window, and returns its new part.
// While a call waits for locks, it asks early even where they are held long, since a dead coordinator is then found at once.
func (s *sweeper) sweep(had int64, awaited bool) (recovering int64) {
	table, now := s.machine.Data.Locks, s.host.Now()
	before := s.asked
	s.stranded = 0
	if s.asked, s.late, s.behind = nil, false, false; table == nil || s.machine.State.Doubts(s.raft.ID()) {
		return 0
	}
	var heard map[string]time.Duration
	if slices.ContainsFunc(table.Records(), func(r *locks.Record) bool { return now >= r.At+usualPatience }) {
		heard = lastHeard(table)
		s.entryTakes = syncsPerEntry * s.raft.Tally().MajoritySync() // few get so old, and asking takes a lock that all ranges share
	}
	if s.entryTakes > usualPatience {
		s.watch() // the disks may soon be quicker, or be so already
	}
	// due reports whether to ask about a record now, and how often that has been done.
	due := func(r *locks.Record, first, again time.Duration) (bool, int) {
		last := before[r]
		ok := s.clock.Due(r.At+first) && (last.times == 0 || s.clock.Due(last.at+again))
		if ok {
			last = recovery{now, last.times + 1, new(atomic.Bool)}
			s.clock.WakeIn(again)
		}
		if last.times > 0 {
			if s.asked == nil {
				s.asked = map[*locks.Record]recovery{}
			}
			s.asked[r] = last
		}
		return ok, last.times
	}
	first := s.usual()
	if awaited {
		first = usualPatience
	}
	room := recoveryWindow - s.shared.recovering.Load() + had
	for r := range table.Each(locks.Held) { // the oldest come first
		alive := min(max(heard[string(r.Session)]-r.At, 0), askAgain) // or slow rounds would have a reminder for every step
		if recovering > 0 && recovering >= room && before[r].times == 0 {
			s.behind = s.behind || s.clock.Due(r.At+alive+s.patience())
			continue
		}
		ok, times := due(r, alive+first, s.patience()+askAgain) // a live coordinator answers without a disk
		kept := s.asked[r].kept
		if times > windowAsks {
			s.stranded++
		} else if times > 0 && !kept.Load() {
			recovering += recoveryBytes(r)
		}
		if s.late = s.late || times > 1; !ok {
			continue
		}
		reminder, patience := &seampb.Reminder{Session: r.Session.Message(), Parts: r.Bare()}, s.patience()
		if times > maxReminders {
			reminder.Overdue, patience = true, overduePatience
		}
		s.env.Counters.Recoveries.Add(1)
		s.shared.Recoverer.End(reminder, patience, kept)
	}
	if s.behind {
		s.clock.WakeIn(grace)
	}
	for _, h := range homesIn(table) {
		switch ok, _ := due(h.latest, idlePatience, idlePatience); {
		case !ok:
		case h.open:
			s.shared.Recoverer.End(&seampb.Reminder{Session: h.latest.Session.Message()}, idlePatience, nil)
		default:
			s.env.Counters.Recoveries.Add(1)
			s.shared.Recoverer.Finish(h.latest.Session.Message(), h.unlocks())
		}
	}
	return recovering
}

// lastHeard returns when each session last took a lock that it still has.
func lastHeard(table *locks.Table) map[string]time.Duration {
	heard := map[string]time.Duration{}
	for _, r := range slices.Backward(table.Records()) {
		if r.Kind() == locks.Held && r.At > heard[string(r.Session)] {
			heard[string(r.Session)] = r.At
		}
	}
	return heard
}

// hurry reminds the coordinator of a lock that a scan has waited for in vain, before the sweep would.
func (s *sweeper) hurry(lock *locks.Record) {
	now := s.host.Now()
	if lock == nil || s.machine.State.Doubts(s.raft.ID()) || now >= lock.At+s.patience() || now < max(lock.At, s.hurriedAt)+s.commits.hold(grace) {
		return
	}
	s.hurriedAt = now
	s.shared.Recoverer.End(&seampb.Reminder{Session: lock.Session.Message(), Parts: lock.Bare(), Awaited: true}, s.patience(), nil)
}

// recoveryBytes is about the memory that the recovery of a record takes.
func recoveryBytes(r *locks.Record) int64 { return int64(2<<10 + len(r.List) + 128*r.Len()) }

// countRecovering sets the replica's part of the store's window.
func (q *Queue) countRecovering(size int64) { setPart(&q.shared.recovering, &q.recovering, size) }

// A home is what a table has of a session, but for its locks.
type home struct {
	open    bool
	latest  *locks.Record
	batches []*locks.Record
}

func homesIn(table *locks.Table) (homes []*home) {
	bySession := map[string]*home{}
	for _, r := range table.Records() {
		if r.Kind() != locks.Open && r.Kind() != locks.Batch {
			continue
		}
		h := bySession[string(r.Session)]
		if h == nil {
			h = &home{latest: r}
			bySession[string(r.Session)], homes = h, append(homes, h)
		}
		if r.At > h.latest.At {
			h.latest = r
		}
		if r.Kind() == locks.Open {
			h.open = true
		} else {
			h.batches = append(h.batches, r)
		}
	}
	return homes
}

func (h *home) unlocks() (batches []*seampb.SessionStep) {
	for _, r := range h.batches {
		batches = append(batches, &seampb.SessionStep{Parts: r.List, Decision: r.Legacy})
	}
	return batches
}
