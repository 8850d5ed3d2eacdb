package admission

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/holds"
)

// This file is a leader's part in transactions: who waits for whom, and for how long (R33).
// No answer depends on it. Package eval keeps conflicting writes apart whatever is proposed,
// and a recovery is decided by the transaction's home.
//
// Every request has an age, which a transaction keeps through its attempts. A request that
// has waited a while has the younger holders recovered, and keeps younger Prepares behind it.
// So nothing waits long for anything younger: there is no deadlock, and the oldest gets through.

const (
	// usualPatience is how long a hold is left to its coordinator, unless it asks for up to maxPatience.
	usualPatience = 150 * time.Millisecond
	maxPatience   = 5 * time.Second
	// closePatience is the same for a decision, for which nobody waits.
	closePatience = 3 * time.Second
	// grace is how long a request waits before it asserts its age. Most holds are gone by then.
	grace = 10 * time.Millisecond
	// askAgain is how long a recovery is given before it is asked for again.
	askAgain = 500 * time.Millisecond
	// A lazy Resolve and a Close wait this long for an entry to ride in.
	resolveDelay, closeDelay = 45 * time.Millisecond, 500 * time.Millisecond

	// A Close that is answered before it is proposed is in no budget, so they must be few and small.
	maxEarlyCloses, earlyCloseBytes = 32, 32 << 10

	// maxAborted is how many aborted attempts a leader remembers, before it begins anew.
	maxAborted = 4096
	// maxStuck bounds the overdue holds whose keys one request claims.
	maxStuck = 8
	// A home is lost if lostHolds of its attempts' holds have outlasted their patience by lostAfter.
	// More than lostHomes such homes share what that many would be allowed.
	lostHolds, lostHomes, lostAfter = 32, 32, time.Second
)

// Recoverer finishes transactions in place of their coordinators, as a client of the cluster.
// Its methods are called on a worker, and must only start the work.
type Recoverer interface {
	RecoverHold(*seampb.Hold)
	RecoverDecision(*seampb.Decision)
}

// contention is not replicated, and goes with the leadership.
type contention struct {
	claims claims
	// asked is when the recovery of each attempt's holds was last asked for.
	asked map[holds.ID]time.Duration
	// aborted are attempts that have lately been given up, and may have left a Prepare waiting.
	aborted map[holds.ID]bool
	// queues are those whose heads have lately deserted.
	queues queues
	// overdue counts, for each home range, the holds whose recovery has long gone unanswered.
	overdue map[uint64]int
	// recoveryIsLate is set while some hold is still there though its recovery has had its time.
	recoveryIsLate bool
	// decisionsAt is when the decisions are next looked over.
	decisionsAt time.Duration
	// entryTakes is how long the disks may take over an entry, as of the last sweep that met an old hold.
	entryTakes time.Duration
}

// waiting is what a call keeps while it waits for holds.
type waiting struct {
	// since is its age, as a timestamp.
	since int64
	// alone is set for an add that cannot be reserved beside the others, and must have its key.
	alone bool
	// A snapshot read found the holds up to a timestamp, in a generation of the range.
	generation uint64
	found      int64
}

// recallAge gives a step of a named transaction the age that the store has seen it reach. Its repeats
// may each come from a new client, and would then always be the youngest.
func (q *Queue) recallAge(c *Call) {
	step, env := c.Request.Write.Txn, q.env
	if step.GetFingerprint() == 0 || step.StoodAside {
		return
	}
	now := env.Peers.Now()
	if since := env.Ages.Recall(step.Fingerprint, now, step.Since < now-int64(usualPatience)); since != 0 && since < step.Since {
		c.Request = c.Request.CloneVT() // it may have been proposed before
		c.Request.Write.Txn.Since = since
	}
}

// admitStep returns false if it has dealt with a step of a transaction, which is otherwise
// handled like any write.
func (q *Queue) admitStep(c Call) bool {
	w := c.Request.Write
	step, limit := w.Txn, max(q.env.Peers.Limit(), q.machine.Data.Closed)
	latest := step.LatestNamed()
	if step.Kind == seampb.TxnCommand_INQUIRE { // its bar is kept until the GC threshold has passed its birth
		latest = max(latest, w.Born)
	}
	waited, delay := step.Kind == seampb.TxnCommand_PREPARE && c.waiting != nil, time.Duration(0)
	if waited {
		delay = q.leading.contention.queues.delayOf(step, q.env.Peers.Now())
	}
	// Only a Prepare or a Commit may be told to be born again. Any answer to the others but REBOOTED is taken to mean that they are done.
	switch early := w.Born > limit && step.Kind <= seampb.TxnCommand_COMMIT; {
	case step.Kind != seampb.TxnCommand_COMMIT && q.predatesStore(c.Request):
		c.Respond(q.tellOfReboot(&seampb.Response{Txn: &seampb.TxnReply{}}))
	case early && w.Replay: // which leaves the Commit in doubt
		q.refuse(c, seampb.Error_BAD_BIRTH, "the transaction was born ahead of the clock")
	case early:
		c.Respond(&seampb.Response{Txn: &seampb.TxnReply{Status: seampb.TxnReply_BAD_BIRTH}})
	case latest > limit:
		q.clock.WakeIn(followerTimeout)
		q.parkBlameless(c, "a timestamp or a date of the transaction is ahead of the clock")
	case waited && q.leading.contention.aborted[holds.IDOf(w)]:
		c.Respond(&seampb.Response{Txn: &seampb.TxnReply{Status: seampb.TxnReply_BARRED}}) // nobody would resolve its holds
	case delay > 0:
		c.Respond(&seampb.Response{Txn: &seampb.TxnReply{Status: seampb.TxnReply_STAND_ASIDE, Delay: int64(delay)}})
	case step.Finishes() && q.leading.Transferring():
		q.park(c, "leadership is being transferred")
	case step.Finishes() && len(q.writes) < 2*maxWaiting:
		q.finish(c)
	case !q.hasRoomForHolds(c):
		q.refuse(c, seampb.Error_OVERLOADED, "too many transactions are under way")
	case step.Kind == seampb.TxnCommand_PREPARE && q.homeIsLost(step): // its holds would stay, and leave no room for others'
		q.refuse(c, seampb.Error_OVERLOADED, "the range that is to decide the transaction does not answer")
	case step.Kind == seampb.TxnCommand_PREPARE && q.leading.contention.claims.outrank(step):
		q.noteConflict(&c)
		q.clock.WakeIn(grace) // the other may give up
		q.park(c, "an older request waits for the key")
	default:
		return true
	}
	return false
}

func (q *Queue) homeIsLost(prepare *seampb.TxnCommand) bool {
	overdue := q.leading.contention.overdue
	if len(overdue) == 0 || q.machine.Data.Holds.Holds() == nil {
		return false
	}
	return overdue[q.rangeOf(prepare.Home)]*max(len(overdue), lostHomes) >= lostHolds*lostHomes
}

// rangeOf returns the ID of a key's range by the directory, or 0.
func (q *Queue) rangeOf(key []byte) uint64 {
	return q.env.Directory.Lookup(key).GetRange().GetId()
}

// finish takes a step that ends a transaction, however busy or full the store is.
func (q *Queue) finish(c Call) {
	step := c.Request.Write.Txn
	if step.Kind == seampb.TxnCommand_RESOLVE {
		q.noteResolve(c.Request.Write)
	}
	var delay time.Duration
	switch {
	case step.Kind == seampb.TxnCommand_CLOSE && len(q.writes) < maxEarlyCloses && c.Request.Footprint() <= earlyCloseBytes:
		// If it is lost, the leader closes the decisions itself.
		request := c.Request.CloneVT()
		c.Respond(&seampb.Response{Txn: &seampb.TxnReply{}})
		c.Request, c.To, delay = request, nobody{}, closeDelay
	case step.Kind == seampb.TxnCommand_RESOLVE && step.Outcome == nil:
		q.leading.contention.noteAbort(holds.IDOf(c.Request.Write))
	case step.Lazy && len(q.parked) == 0:
		delay = resolveDelay
	}
	switch until := q.host.Now() + delay; {
	case delay == 0:
		q.lazyUntil = 0
		q.owner.Schedule()
	case len(q.writes) == 0 || until < q.lazyUntil:
		q.lazyUntil = until
		q.clock.WakeAt(until)
	}
	q.writes = append(q.writes, c)
}

func (n *contention) noteAbort(id holds.ID) {
	if n.aborted == nil || len(n.aborted) == maxAborted {
		n.aborted = map[holds.ID]bool{}
	}
	n.aborted[id] = true
}

// hurry proposes the steps that were waiting for an entry to ride in.
func (q *Queue) hurry() {
	if q.lazyUntil != 0 {
		q.lazyUntil = 0
		q.owner.Schedule()
	}
}

type nobody struct{}

func (nobody) Respond(*seampb.Response) {}

// anyFenceable reports whether a fence would keep some write waiting. A fence counts as
// blocking until such a write gets past it, so it must not be asked about any other.
func (q *Queue) anyFenceable() bool {
	return slices.ContainsFunc(q.writes, func(c Call) bool { return !c.Request.Write.Txn.Finishes() })
}

// proposeFinishing lets past a fence the steps that it waits for.
func (q *Queue) proposeFinishing() {
	var finishing []Call
	fenced := slices.DeleteFunc(q.writes, func(c Call) bool {
		finishes := c.Request.Write.Txn.Finishes()
		if finishes {
			finishing = append(finishing, c)
		}
		return finishes
	})
	q.writes = finishing
	q.proposeWaitingWrites()
	q.writes = fenced
}

// holdLast puts Prepares behind the other writes, oldest first, if any has waited. Otherwise the first
// Prepare of those that are let go together would block the rest all over again. Equal ages go by
// nonce, as in wound, or the rest would have the first recovered as soon as it held the key.
func holdLast(calls []Call) {
	if !slices.ContainsFunc(calls, func(c Call) bool { return c.waiting != nil }) {
		return
	}
	rank := func(c Call) (since int64, nonce uint64) {
		if w := c.Request.Write; w.Txn != nil && w.Txn.Kind == seampb.TxnCommand_PREPARE {
			return w.Txn.Since, w.Nonce
		}
		return math.MinInt64, 0
	}
	slices.SortStableFunc(calls, func(a, b Call) int {
		aSince, aNonce := rank(a)
		bSince, bNonce := rank(b)
		return cmp.Or(cmp.Compare(aSince, bSince), cmp.Compare(aNonce, bNonce))
	})
}

// applied completes the response to a step.
func (q *Queue) applied(request *seampb.Request, response *seampb.Response) {
	step := request.Write.Txn
	if q.predatesStore(request) {
		q.tellOfReboot(response)
	} else if step.Kind == seampb.TxnCommand_COMMIT && response.Txn.Status == seampb.TxnReply_DONE {
		q.env.Counters.Transactions.Add(1)
	}
	// The store finds a key's range by itself, so nothing else would tell the coordinator of a split.
	if slices.ContainsFunc(step.Legs, func(l *seampb.Leg) bool { return !l.Within(q.machine.Span()) }) {
		response.Replica = &seampb.ReplicaInfo{Route: q.gate.View().Route()}
	}
}

// blocked takes a write that met a hold when it was applied.
func (q *Queue) blocked(c Call, alone bool) {
	q.noteConflict(&c)
	c.waiting.alone = c.waiting.alone || alone
	q.retries = append(q.retries, c)
}

// awaitHolds parks a write that would be blocked, and reports whether it did.
// A named piece of a span delete first goes to the log once, where it may be found to be a repeat.
func (q *Queue) awaitHolds(c Call) bool {
	set, w, alone := q.machine.Data.Holds.Holds(), c.Request.Write, c.waiting != nil && c.waiting.alone
	if c.waiting == nil && eval.NamesPiece(w) || !eval.Blocked(set, w, alone) {
		return false
	}
	q.noteConflict(&c)
	if q.contend(c, q.claims(w, alone)...) {
		eval.Blockers(set, w, alone, func(h holds.Hold) bool {
			q.wound(c, h)
			return true
		})
	}
	q.park(c, "a transaction holds the key")
	return true
}

// claims returns the keys that a blocked write keeps younger Prepares from. Behind an overdue hold it may wait
// for as long as a home is away, so it then leaves its other keys to those that can get through.
func (q *Queue) claims(w *seampb.Write, alone bool) (stuck []*seampb.Leg) {
	legs := w.Txn.GetLegs()
	if w.Txn == nil {
		legs = []*seampb.Leg{eval.LegOf(w)}
	}
	if len(q.leading.contention.overdue) > 0 {
		eval.Blockers(q.machine.Data.Holds.Holds(), w, alone, func(h holds.Hold) bool {
			if q.isOverdue(h) {
				stuck = appendShared(stuck, legs, h.Leg)
			}
			return len(stuck) < maxStuck
		})
	}
	if len(stuck) > 0 {
		slices.SortFunc(stuck, func(a, b *seampb.Leg) int { return bytes.Compare(a.Key, b.Key) })
		return stuck
	}
	return legs // if it claimed only those that are held, younger Prepares would keep taking the others
}

// appendShared appends the keys that some legs have in common with a hold. The rest of a held span may not be their caller's to use.
func appendShared(shared, legs []*seampb.Leg, held *seampb.Leg) []*seampb.Leg {
	if !held.IsSpan() {
		return append(shared, held)
	}
	for _, l := range legs {
		if part := l.Clip(keys.Span{Start: held.Key, End: held.End}); part != nil {
			shared = append(shared, part)
		}
	}
	return shared
}

func (q *Queue) noteConflict(c *Call) {
	if c.waiting == nil {
		q.env.Counters.Conflicts.Add(1)
		c.waiting = &waiting{since: cmp.Or(c.Request.Write.GetTxn().GetSince(), q.env.Peers.Now())}
	}
}

// contend has a call wait for some keys, and reports whether it has waited long enough to assert its age.
func (q *Queue) contend(c Call, legs ...*seampb.Leg) bool {
	if q.hurry(); q.host.Now()-c.since >= grace/4 {
		q.leading.contention.claims.add(c.Certificate(), claim{legs, c.waiting.since})
	} else {
		q.clock.WakeAt(c.since + grace/4)
	}
	return q.clock.Due(c.since + q.commits.hold(grace))
}

// wound has a hold recovered if it is younger than a call that waits for it. Reserved adds seldom wait
// themselves, and come by the hundred, so they get a third of the usual patience first. It is not their own,
// which grows each time that they are recovered, until the call has been sent away before it may wound them.
func (q *Queue) wound(c Call, h holds.Hold) {
	if h.Mode == seampb.Hold_RESERVED && !q.clock.Due(h.At+usualPatience/3) {
		return
	}
	if cmp.Or(cmp.Compare(c.waiting.since, h.Since), cmp.Compare(c.Request.Write.GetNonce(), h.Nonce)) < 0 {
		q.recoverHold(h)
	}
}

func (q *Queue) recoverHold(h holds.Hold) {
	n := &q.leading.contention
	q.hurry()
	if at, asked := n.asked[h.ID()]; !h.Undecided() || q.doubted() || asked && !q.clock.Due(at+askAgain) {
		return
	}
	if n.asked == nil {
		n.asked = map[holds.ID]time.Duration{}
	}
	n.asked[h.ID()] = q.host.Now()
	q.clock.WakeIn(askAgain)
	q.env.Counters.Recoveries.Add(1)
	q.shared.Recoverer.RecoverHold(h.Hold)
}

// patienceOf is never less than an entry takes in this range, since its coordinator waits for others like it.
func (q *Queue) patienceOf(h holds.Hold) time.Duration {
	return max(min(time.Duration(h.Patience), maxPatience), usualPatience, q.leading.contention.entryTakes)
}

// isOverdue reports whether a hold's recovery has long gone unanswered.
func (q *Queue) isOverdue(h holds.Hold) bool {
	return h.Undecided() && q.host.Now() >= h.At+q.patienceOf(h)+lostAfter
}

// WatchHolds makes sure that sweepHolds will run in time.
func (q *Queue) WatchHolds() {
	switch {
	case !q.raft.Serving():
	case q.machine.Data.Holds.Holds() != nil:
		q.clock.WakeIn(usualPatience)
	case q.machine.Data.Holds.Decisions() > 0:
		q.clock.WakeIn(closePatience)
	}
}

// SweepHolds recovers the transactions whose coordinators seem to be gone.
func (q *Queue) SweepHolds() {
	table := q.machine.Data.Holds
	if !q.raft.Serving() {
		return
	}
	n, now := &q.leading.contention, q.host.Now()
	if len(q.parked)+len(q.writes)+len(q.proposed)+len(q.retries) == 0 {
		n.aborted = nil
	}
	if n.overdue, n.recoveryIsLate = nil, false; table == nil {
		return
	}
	maps.DeleteFunc(n.asked, func(_ holds.ID, at time.Duration) bool { return now >= at+askAgain })
	measured := false
	for h := range table.Holds().All() {
		if !measured && now >= h.At+usualPatience { // few holds get so old, and asking takes a lock that all ranges share
			measured, n.entryTakes = true, syncsPerEntry*q.raft.MajoritySync()
		}
		if h.Undecided() && q.clock.Due(h.At+q.patienceOf(h)) {
			q.recoverHold(h)
			n.recoveryIsLate = n.recoveryIsLate || q.clock.Due(h.At+q.patienceOf(h)+askAgain)
		}
		if q.isOverdue(h) {
			if n.overdue == nil {
				n.overdue = map[uint64]int{}
			}
			n.overdue[q.rangeOf(h.Home)]++
		}
	}
	if n.entryTakes > usualPatience {
		q.WatchHolds() // the disks may soon be quicker, or be so already
	}
	if table.Decisions() == 0 || q.doubted() || !q.clock.Due(n.decisionsAt) {
		return
	}
	n.decisionsAt = now + closePatience/2
	q.clock.WakeAt(n.decisionsAt)
	for _, id := range table.DecidedBy(now - closePatience) {
		q.env.Counters.Recoveries.Add(1)
		q.shared.Recoverer.RecoverDecision(table.Decision(id))
	}
}
