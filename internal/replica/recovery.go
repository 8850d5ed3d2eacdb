package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/placement"
	"github.com/seamkv/seam/internal/wire"
)

// An old copy of a disk looks, from inside, like an honest restart. So when a
// store starts a new life, each of its replicas stays out of Raft until every
// other voter has said how far it has got (R19). Whatever this replica promised
// and forgot, one of them was party to. It then
//
//   - takes the highest term, with its vote spent;
//   - takes the highest last entry as its floor, and neither campaigns with nor
//     votes for a log below that;
//   - moves to a later term than a leader that counts on entries which it lacks,
//     since Raft forgets what a follower has matched only between terms.

const (
	recoveryResend    = 100 * time.Millisecond
	maxRecoveryResend = 2 * time.Second
	// gossipTime is how long a replica that must ask every store gives gossip to name them.
	gossipTime = 3 * time.Second
	fewStores  = 16
)

type recovery struct {
	answers map[uint64]*wire.RecoveryAnswer
	// newest is the latest descriptor heard of that covers the replica's start.
	newest *seampb.Descriptor
	// missing is replaced, not changed, because views share it.
	missing       []uint64
	askAt, resend time.Duration
	since         time.Duration
}

// needsRecovery is false only if the replica began, or was vouched for, in the store's present life.
func (r *Replica) needsRecovery() bool {
	life := r.env.Life
	return life != r.env.Store && life != r.meta.Life && life != r.desc().Replica(r.id).GetLife()
}

func newRecovery() *recovery {
	return &recovery{answers: map[uint64]*wire.RecoveryAnswer{}, resend: recoveryResend}
}

func (r *Replica) beginRecovery() {
	if r.recovery == nil {
		r.recovery = newRecovery()
		r.recovery.since = r.host.Now()
	}
	r.publish()
	r.wakeIn(0)
	r.unpark()
}

func (r *Replica) tickRecovery() {
	rec := r.recovery
	if !r.due(rec.askAt) || r.reviewRecovery() {
		return
	}
	rec.askAt, rec.resend = r.host.Now()+rec.resend, min(2*rec.resend, maxRecoveryResend)
	r.wakeAt(rec.askAt)
	r.collectIfObsolete()
	r.askMissing(rec)
}

// nonce ties an answer to this boot and this replica. One meant for an earlier
// replica of the range says nothing of what this one has acknowledged.
func (r *Replica) nonce() uint64 { return r.env.Boot + r.id }

func (r *Replica) askMissing(rec *recovery) {
	for _, store := range rec.missing {
		r.tell(store, r.rangeID, &wire.Control{RecoveryQuestion: &wire.RecoveryQuestion{Nonce: r.nonce(), Replica: r.id, Start: r.meta.Start}})
	}
}

func (r *Replica) takeRecoveryAnswer(store uint64, answer *wire.RecoveryAnswer) {
	rec := r.recovery
	if r.raft != nil {
		rec = r.raft.floorReview
	}
	if rec == nil || answer.Nonce != r.nonce() {
		return
	}
	repeated := rec.answers[store] != nil
	rec.answers[store] = answer
	rec.hearOf(answer.Range)
	if answer.Range != nil {
		r.env.Directory.Learn(&seampb.Route{Range: answer.Range})
	}
	switch {
	case rec.canWait(repeated):
	case rec == r.recovery:
		r.reviewRecovery()
	default:
		r.concludeFloorReview()
	}
}

// canWait leaves the next survey to the last new answer, or to the timer, if all the
// stores are being asked. One for each answer would cost the square of the cluster.
func (rec *recovery) canWait(repeated bool) bool {
	unanswered := func(store uint64) bool { return rec.answers[store] == nil }
	return len(rec.answers)+len(rec.missing) > fewStores && (repeated || slices.ContainsFunc(rec.missing, unanswered))
}

func (rec *recovery) hearOf(desc *seampb.Descriptor) {
	if desc.GetGeneration() > rec.newest.GetGeneration() {
		rec.newest = desc
	}
}

// reviewRecovery finishes the recovery if nobody has yet to answer.
func (r *Replica) reviewRecovery() (finished bool) {
	witnesses, complete := r.survey(r.recovery)
	if finished = complete && r.state != Installing; finished {
		r.finishRecovery(witnesses)
	}
	return finished
}

// survey works out whose answers count, and which of them are missing.
func (r *Replica) survey(rec *recovery) (witnesses []uint64, complete bool) {
	rec.hearOf(r.desc())
	rec.hearOf(r.env.Directory.Lookup(r.meta.Start).GetRange())
	// A replica of a range that was merged away never runs again: with a second
	// stale one it could form a majority.
	listed := rec.newest.GetId() == r.rangeID && rec.newest.Replica(r.id) != nil
	if listed {
		witnesses = r.witnesses(rec)
	} else if rec.newest.GetGeneration() < r.generation() {
		for _, m := range r.early {
			rec.missing = []uint64{m.from} // it introduced this replica, so it has a descriptor
		}
		return nil, false
	}
	// A range's only voter, or one whose fellow voter is gone, has lost the store
	// that would know of the range's later members. They could be anywhere, so every
	// store is asked. Only their descriptors count: their logs bind nobody.
	asked, widely := witnesses, listed && (len(witnesses) == 0 || slices.ContainsFunc(witnesses, r.gone))
	if widely {
		asked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(witnesses, r.env.Cluster().IDs()))))
	}
	missing := slices.DeleteFunc(slices.Clone(asked), func(store uint64) bool {
		return store == r.env.Store || rec.answers[store] != nil || r.gone(store)
	})
	// If all the voters are gone, the descriptor is likely older than their leaving,
	// and the range lives on elsewhere. If not, it has no majority anyway.
	if len(witnesses) > 0 && !slices.ContainsFunc(witnesses, func(store uint64) bool { return !r.gone(store) }) {
		missing = witnesses
	}
	if !slices.Equal(missing, rec.missing) {
		rec.missing = missing
		r.publish()
	}
	if widely && (r.host.Now() < rec.since+gossipTime || r.env.Accompanied && r.env.Cluster().Len() <= 1) {
		return nil, false
	}
	return witnesses, listed && len(missing) == 0
}

// outlived stops the store if its range has changed without its only voter, which
// proves that the disk is an old copy. Call it on a serving leader.
func (r *Replica) outlived() bool {
	applied := r.state == Live && len(r.changes) == 0 // or a learner may have been quicker
	if !applied || r.majority() > 1 || r.superseded(r.meta.Start, r.desc().Generation) == nil {
		return false
	}
	r.host.Fail(fmt.Errorf("%w: range %d has gone on without this copy of the disk", ErrCorrupt, r.rangeID))
	return true
}

func (r *Replica) gone(store uint64) bool {
	facts, known := r.env.Cluster().Store(store)
	return known && facts.Status == placement.Gone
}

// witnesses returns the other stores that are voters, or are about to be.
func (r *Replica) witnesses(rec *recovery) []uint64 {
	stores := Voters(rec.newest)
	for _, answer := range rec.answers {
		if answer.Range.GetGeneration() == rec.newest.Generation {
			stores = append(stores, answer.Promoted...)
		}
	}
	slices.Sort(stores)
	return slices.DeleteFunc(slices.Compact(stores), func(store uint64) bool { return store == r.env.Store })
}

func (r *Replica) finishRecovery(witnesses []uint64) {
	for _, store := range witnesses {
		answer := r.recovery.answers[store]
		r.raiseTerm(answer.GetTerm())
		if r.forgot(answer) {
			r.logger().Warn("this disk is an old copy: it lacks entries that it acknowledged", "acknowledged", answer.Match.Index)
			r.raiseTerm(answer.Term + 1)
		}
	}
	if r.meta.Vote == 0 && r.meta.Term > 0 {
		r.meta.Vote = r.id
	}
	r.meta.Life = r.env.Life
	r.setFloor(r.recovery, witnesses, r.floor())
	r.recovery, r.early = nil, nil
	r.Start()
}

// forgot reports whether a leader counts on an entry that the log may not hold.
func (r *Replica) forgot(answer *wire.RecoveryAnswer) bool {
	match, last := answer.GetMatch(), r.lastEntry()
	return match != nil && !r.holds(match) && (last.Term != answer.Term || last.Index < match.Index)
}

// answerRecovery is done in any state, since the others may all be waiting too.
func (r *Replica) answerRecovery(store uint64, q *wire.RecoveryQuestion) {
	r.Advance()
	// What the asker's last boot sent must not be stepped after this answer.
	r.early = slices.DeleteFunc(r.early, func(m earlyMessage) bool { return m.from == store })
	answer := &wire.RecoveryAnswer{Nonce: q.Nonce, Term: r.meta.Term, Last: r.lastEntry(), Range: r.desc()}
	if answer.Last.Before(r.applied.wire()) {
		answer.Last = r.applied.wire()
	}
	if known := r.env.Directory.Lookup(r.meta.Start).GetRange(); r.layout == nil && known.GetId() == r.rangeID {
		answer.Range = known
	}
	for _, c := range r.changes {
		if c.index <= r.meta.Commit && c.Members.GetKind() == wire.MemberChange_PROMOTE {
			answer.Promoted = append(answer.Promoted, c.Members.Store)
		}
	}
	if f := r.followerOn(store); f != nil && f.replica == q.Replica {
		term, _ := r.log.Term(f.match) // 0 if it is truncated
		answer.Match = &wire.Position{Index: f.match, Term: term}
	}
	r.host.SendAfterLog(store, r.env.Control(r.rangeID, &wire.Control{RecoveryAnswer: answer}))
}
