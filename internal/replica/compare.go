package replica

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/eval"
	"github.com/seamkv/seam/internal/mvcc"
	"github.com/seamkv/seam/internal/peers"
	"github.com/seamkv/seam/internal/placement"
	"github.com/seamkv/seam/internal/wire"
)

// Replicas hold the same data at every timestamp that they have all reached (R1).
// Now and then the leader asks each for a digest of it. That also reads every live
// block, so a table that has rotted is found before it is needed.
//
// A replica that the other two outvote is named in the log. From then on it serves
// nothing and passes nothing on, whoever leads and whatever restarts, and the range
// neither splits nor merges until placement has replaced it. It still votes, since
// its log is not in doubt.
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
	// sums are by store.
	sums map[uint64]uint64
}

func (r *Replica) outvoted() bool { return r.layout.GetOutvoted() == r.id }

// compare takes a comparison one step on, and reports whether it proposed a verdict.
func (r *Replica) compare() bool {
	l := r.raft.leader
	if c := l.comparison; c != nil && (c.question.Generation != r.desc().Generation || r.host.Now() >= c.until) {
		l.comparison = nil
	}
	if l.comparison == nil && !r.beginComparison() {
		return false
	}
	c := l.comparison
	if len(c.sums) < placement.Replication {
		for _, store := range Voters(r.desc()) {
			if _, answered := c.sums[store]; !answered {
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
	if now < u.compareAt || !r.steady() || len(r.desc().Members) != placement.Replication {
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
		question: &wire.Digest{Generation: r.desc().Generation, At: r.data.Last},
		until:    now + compareTimeout, sums: map[uint64]uint64{},
	}
	return true
}

func (r *Replica) takeDigest(store uint64, answer *wire.Digest) {
	c := r.raft.leader.comparison
	if c != nil && answer.Generation == c.question.Generation && answer.At == c.question.At && r.desc().OnStore(store) != nil {
		c.sums[store] = answer.Sum
	}
}

// judge reports whether it proposed to outvote a replica.
func (r *Replica) judge(c *comparison) bool {
	r.env.Counters.Comparisons.Add(1)
	votes := map[uint64]int{}
	for _, sum := range c.sums {
		votes[sum]++
	}
	if len(votes) == 1 {
		return false
	}
	r.env.Counters.Disagreements.Add(1)
	r.logger().Error("replicas hold different data", "timestamp", c.question.At, "digests", c.sums)
	for _, m := range r.desc().Members {
		if len(votes) == 2 && votes[c.sums[m.Store]] == 1 {
			r.proposeChange(&wire.Change{Generation: c.question.Generation, Outvoted: m.Replica})
			r.upkeep.compareAt = r.host.Now() // in case the entry comes to nothing
			return true
		}
	}
	return false // no two agree, and a guess might destroy the one good copy
}

func (r *Replica) applyOutvoted(c *wire.Change) {
	if c.Generation != r.desc().Generation || !r.steady() {
		return
	}
	r.editLayout().Outvoted = c.Outvoted
	if r.outvoted() {
		r.env.Counters.Outvoted.Add(1)
		r.logger().Error("this replica's data is wrong, and will be rebuilt from its peers")
	}
}

// answerDigest ignores a question that it cannot answer yet, as it will be repeated.
func (r *Replica) answerDigest(store uint64, q *wire.Digest) {
	able := func() bool {
		return r.state.HasData() && r.View().trusted && r.desc().Generation == q.Generation && r.data.Horizon <= q.At && q.At <= r.data.Last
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
		return &digestJob{View: data, desc: r.desc(), at: q.At, report: func(sum uint64) {
			r.host.Post(func() {
				r.upkeep.digesting = false
				r.tell(store, r.rangeID, &wire.Control{DigestAnswer: &wire.Digest{Generation: q.Generation, At: q.At, Sum: sum}})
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
