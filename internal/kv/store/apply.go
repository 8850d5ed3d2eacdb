package store

import (
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

const (
	// A follower puts off applying for lateBy, if its worker has had busyFrom turns of followers in so long.
	lateBy   = 100 * time.Millisecond
	busyFrom = 200
	// Those that are due wait up to lateSlack for a whole group, and a round takes maxLate at most.
	lateSlack = 5 * time.Millisecond
	maxLate   = 4 * prefetch.Group
	// A coordinator's steps come in waves, and it waits for the last. So each pieceBytes that they write are committed and answered by themselves.
	pieceBytes = 16 << 10
	// A few large entries in each of many ranges can take far longer than their number suggests, so there is a limit in time too.
	applyAtMost = 500 * time.Millisecond
)

// applier is a worker's part in applying entries (journal/decisions/late-apply.md).
//
// Nobody waits for a follower to apply plain writes. So on a busy worker it does so late: several
// entries in one turn, and in a group with others whose memory is fetched together. It applies
// at once whatever a read, a change of the range, or an election is waiting for.
type applier struct {
	// late is in the order of the times, and moves through lateRoom.
	late, lateRoom []lateReplica
	due            []*replica.Replica
	// turns counts those of followers since windowAt, and wasBusy is about the window before.
	turns    int
	windowAt time.Duration
	wasBusy  bool

	backlogs backlogs
	ahead    mvcc.Lookahead
}

type lateReplica struct {
	*replica.Replica
	at time.Duration
}

// applyActive applies for the round's replicas, and first for those that somebody is waiting for.
func (w *worker) applyActive() error {
	a, awaited := &w.applier, 0
	if w.now >= a.windowAt+lateBy {
		w.loaded.Store(a.turns >= loadedFrom)
		a.wasBusy, a.turns, a.windowAt = a.turns >= busyFrom && w.now < a.windowAt+2*lateBy || w.store.alwaysLate, 0, w.now
	}
	rest := a.due[:0]
	for _, r := range w.active {
		switch {
		case r.Requests().Awaited():
			w.active[awaited] = r
			awaited++
		case w.inWave() && r.Locked(), !a.putOff(r, w.now): // the time between two waves is free
			rest = append(rest, r)
		}
	}
	a.due = slices.DeleteFunc(a.takeDue(rest, w.now), func(r *replica.Replica) bool { return a.backlogs.join(r, w.now) })
	defer clear(a.due)
	if err := w.apply(w.active[:awaited]); err != nil {
		return err
	}
	if err := w.apply(a.due); err != nil || len(a.backlogs.line) == 0 {
		return err
	}
	if a.backlogs.lagging(w.now) {
		w.store.env.Peers.NoteLag()
	}
	return w.apply(a.backlogs.take(nil)) // apart from the others, which may include the same replicas
}

func (a *applier) putOff(r *replica.Replica, now time.Duration) bool {
	if !r.Raft().MayApplyLate() {
		return false
	}
	if a.turns++; a.wasBusy && !r.Late {
		if len(a.late) == cap(a.late) {
			a.moveLateToFront()
		}
		a.late, r.Late = append(a.late, lateReplica{r, now + lateBy}), true
	}
	return r.Late
}

func (a *applier) moveLateToFront() {
	n := len(a.late)
	if 2*n >= len(a.lateRoom) {
		a.lateRoom = make([]lateReplica, 3*n+maxLate)
	}
	copy(a.lateRoom, a.late)
	clear(a.late)
	a.late = a.lateRoom[:n]
}

func (a *applier) takeDue(to []*replica.Replica, now time.Duration) []*replica.Replica {
	n := 0
	for n < min(len(a.late), maxLate) && a.late[n].at <= now {
		n++
	}
	if n == 0 || n < prefetch.Group && now < a.late[0].at+lateSlack {
		return to
	}
	for _, r := range a.late[:n] {
		to = append(to, r.Replica)
	}
	eachPrefetched(a.late[:n], func(r lateReplica) *replica.Replica { return r.Replica }, func(r lateReplica) { r.Late = false })
	clear(a.late[:n])
	a.late = a.late[n:]
	return to
}

// nextDue returns when a round is next needed, unless that is after a time.
func (a *applier) nextDue(next time.Duration) time.Duration {
	if len(a.backlogs.line) > 0 {
		return a.backlogs.since
	}
	if len(a.late) > 0 {
		return min(next, a.late[0].at+lateSlack)
	}
	return next
}

// apply applies what is committed, and answers those who waited for it.
func (w *worker) apply(replicas []*replica.Replica) error {
	var piece int64
	var took time.Duration
	applied, published, began := 0, 0, w.noteProgress()
	for group := range slices.Chunk(replicas, prefetch.Group) {
		w.prefetchVersions(group)
		for _, r := range group {
			if applied++; published > 0 && w.giveWay(r) || w.outOfTime(r, took) {
				continue
			}
			locked, before := r.Locked(), w.batch.Grown()
			err := blame(r, r.Apply(w.batch))
			if took = w.noteProgress() - began; locked {
				piece += w.batch.Grown() - before
			}
			if err == nil && piece >= pieceBytes {
				err, published, piece = w.publish(replicas[published:applied]), applied, 0
			} else if err == nil && w.batch.Large() {
				err = w.batch.Commit()
			}
			if err != nil {
				return err
			}
		}
	}
	return w.publish(replicas[published:])
}

// outOfTime sends a follower to the back of the line, once applying has taken too long.
func (w *worker) outOfTime(r *replica.Replica, took time.Duration) bool {
	if took < applyAtMost || r.Raft().Leads() || !r.Raft().CanApply() {
		return false
	}
	w.applier.backlogs.add(r, w.now)
	return true
}

// giveWay leaves a follower's steps for the next round, if that is wanted already. One that falls behind so gets a backlog, which does not give way.
func (w *worker) giveWay(r *replica.Replica) bool {
	if !w.inWave() || !r.Locked() || r.Requests().Awaited() || !r.Raft().MayApplyLate() || r.Raft().HasBacklog() {
		return false
	}
	w.mu.Lock()
	wanted := w.woken
	if w.mu.Unlock(); wanted {
		w.Schedule(r)
	}
	return wanted
}

func (w *worker) publish(replicas []*replica.Replica) error {
	if err := w.batch.Commit(); err != nil {
		return err
	}
	for _, r := range replicas {
		r.Publish()
	}
	return nil
}

// prefetchVersions has the lookups of the next few writes of each replica wait for memory together.
func (w *worker) prefetchVersions(group []*replica.Replica) {
	ahead, engine := &w.applier.ahead, w.store.env.Engine
	for _, r := range group {
		for _, entry := range r.Raft().NextEntries() {
			prefetch.Slice(entry)
		}
	}
	for _, r := range group {
		for _, entry := range r.Raft().NextEntries() {
			for key := range wire.FirstKeys(raftgroup.PlainWrites(entry)) {
				if ahead.Add(key, math.MaxInt64); ahead.Full() {
					engine.Prefetch(ahead)
				}
			}
		}
	}
	engine.Prefetch(ahead)
}
