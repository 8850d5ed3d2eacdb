package replica

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Replicas hold the same data at every timestamp that they have all reached (R1).
// Now and then the leader asks each for a digest of it. That also reads every live
// block, so a table that has rotted is found before it is needed.
// outvoted.go has what follows a difference.
const (
	// The ranges that one store leads are compared at this many bytes a second,
	// and each counts as at least compareMinBytes.
	compareRate     = 4 << 20
	compareMinBytes = 128 << 10
	// compareTimeout is how long the replicas have to answer.
	compareTimeout = time.Minute
)

// comparison is a question that the leader has open.
type comparison struct {
	question *wire.Digest
	until    time.Duration
	// answers are by store.
	answers map[uint64]*wire.Digest
}

// comparable reports whether a verdict could be given now.
func (r *Replica) comparable() bool { return !r.reshaping() && r.layout.Diverged == 0 }

// compare takes a comparison one step on, and reports whether it proposed a verdict.
func (r *Replica) compare() bool {
	l := r.raft.leader
	if c := l.comparison; c != nil && (c.question.Generation != r.desc().Generation || r.host.Now() >= c.until) {
		l.comparison, r.upkeep.compareAt = nil, r.host.Now()
	}
	if l.comparison == nil && !r.beginComparison() {
		return false
	}
	c := l.comparison
	if len(c.answers) < placement.Replication {
		for _, store := range Voters(r.desc()) {
			if c.answers[store] == nil {
				r.tell(store, r.rangeID, &wire.Control{DigestQuestion: c.question})
			}
		}
		return false
	}
	l.comparison = nil
	return r.judge(c)
}

// beginComparison does so at random intervals, so that ranges which began
// together do not all fall due together.
func (r *Replica) beginComparison() bool {
	now, u := r.host.Now(), &r.upkeep
	if u.compareAt == 0 {
		u.compareAt = now + time.Duration(r.host.Rand().Int64N(2*int64(r.env.Settings.RangeCheckEvery)))
	}
	if now < u.compareAt || !r.comparable() || r.desc().Joint() || len(r.desc().Members) != placement.Replication {
		return false
	}
	for _, m := range r.desc().Members {
		if m.Learner || r.env.Peers.Health(m.Store) != peers.Healthy {
			return false
		}
	}
	cost := max(r.data.LiveBytes+r.data.GarbageBytes, compareMinBytes) * int64(time.Millisecond) / (compareRate / 1000)
	if free := r.env.comparedUntil.Load(); int64(now) < free || !r.env.comparedUntil.CompareAndSwap(free, int64(now)+cost) {
		return false
	}
	u.compareAt = 0
	r.raft.leader.comparison = &comparison{
		question: &wire.Digest{Generation: r.desc().Generation, At: r.data.Closed},
		until:    now + compareTimeout, answers: map[uint64]*wire.Digest{},
	}
	return true
}

func (r *Replica) takeDigest(store uint64, answer *wire.Digest) {
	c := r.raft.leader.comparison
	if c != nil && answer.Generation == c.question.Generation && answer.At == c.question.At && r.desc().OnStore(store) != nil {
		c.answers[store] = answer
	}
}

// judge reports whether it proposed a change.
func (r *Replica) judge(c *comparison) bool {
	r.env.Counters.ConsistencyChecks.Add(1)
	members, sums := r.desc().Members, map[uint64]uint64{}
	for store, answer := range c.answers {
		sums[store] = answer.Sum
	}
	change := &wire.Change{Generation: c.question.Generation, Dispute: wire.Change_OPEN}
	for i, m := range members {
		own, a, b := c.answers[m.Store], c.answers[members[(i+1)%len(members)].Store], c.answers[members[(i+2)%len(members)].Store]
		switch {
		case a.Sum != b.Sum:
		case own.Sum == a.Sum:
			if change.Dispute = wire.Change_CLOSE; len(own.Sources) > 1 {
				r.tell(m.Store, r.rangeID, &wire.Control{DigestAgreed: own})
			}
		case independent(a, b):
			change.Diverged, change.Dispute = m.Replica, wire.Change_UNCHANGED
		}
	}
	if change.Dispute != wire.Change_CLOSE {
		r.env.Counters.Disagreements.Add(1)
		r.logger().Error("replicas hold different data", "timestamp", c.question.At, "digests", sums, "outvoted", change.Diverged)
	}
	if change.Diverged == 0 && r.layout.Disputed == (change.Dispute == wire.Change_OPEN) {
		return false
	}
	r.proposeChange(change)
	r.upkeep.compareAt = r.host.Now() // in case the entry comes to nothing
	return true
}

// takeAgreement need not be durable: a replica that forgets it only counts for less.
func (r *Replica) takeAgreement(agreed *wire.Digest) {
	if r.state.HasData() && r.lineage.confirm(agreed) {
		b := r.env.Engine.NewBatch()
		r.lineage.save(b, r.rangeID)
		_ = b.Commit() // an error has failed the store
	}
}

// answerDigest ignores a question that it cannot answer yet, as it will be repeated.
func (r *Replica) answerDigest(store uint64, q *wire.Digest) {
	able := func() bool {
		return r.state.HasData() && r.View().trusted && r.desc().Generation == q.Generation && r.data.GCThreshold <= q.At && q.At <= r.data.Closed
	}
	if r.upkeep.digesting || !able() {
		return
	}
	r.upkeep.digesting = true
	r.host.Background(Idle, func() Job {
		if r.upkeep.digesting = able(); !r.upkeep.digesting {
			return nil
		}
		data, ok := r.pin()
		if !ok {
			return nil
		}
		answer := &wire.Digest{Generation: q.Generation, At: q.At, Sources: r.lineage.from(r.env.Store)}
		r.lineage.answered = answer
		return &digestJob{View: data, desc: r.desc(), at: q.At, report: func(sum uint64) {
			r.host.Post(func() {
				r.upkeep.digesting, answer.Sum = false, sum
				r.tell(store, r.rangeID, &wire.Control{DigestAnswer: answer})
			})
		}}
	})
}

type digestJob struct {
	*mvcc.View
	desc   *seampb.Descriptor
	at     int64
	report func(sum uint64)
}

func (j *digestJob) Step() (bool, error) {
	var out seampb.Response
	err := eval.Scan(j.View, j.desc.Span(), j.at, &seampb.Read{Shape: seampb.Read_DIGEST, Key: j.desc.Start, End: j.desc.End}, &out)
	if err == nil {
		j.report(out.Digest)
	}
	return true, err
}
