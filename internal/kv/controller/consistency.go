package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Replicas hold the same state at every entry of their log. Now and then the leader logs
// an entry at which each takes a digest of it. That also reads every live
// block, so a table that has rotted is found before it is needed.
// rangestate/verdict.go has what follows a difference.
const (
	// The ranges that one store leads are checked at checkRate bytes a second, or as much faster
	// as covers all its data in checkRound. Each counts as at least checkMinBytes.
	checkRate     = 4 << 20
	checkRound    = time.Hour
	checkMinBytes = 128 << 10
	// checkTimeout is how long the replicas have to answer, and tieTimeout how long the third has once two differ.
	checkTimeout = time.Minute
	tieTimeout   = 10 * time.Second
)

// consistencyCheck is a question that the leader has open.
type consistencyCheck struct {
	// index is that of its entry, and generation the range's at the time.
	index, generation uint64
	until             time.Duration
	// answers are by store.
	answers map[uint64]*wire.Digest
	missed  bool
	// differs is set if they show a difference that the log does not know of. The check then ends in a verdict.
	differs bool
}

// checkConsistency takes a check one step on, and reports whether it proposed a change.
func (ctl *Controller) checkConsistency() bool {
	c := ctl.check
	if c == nil {
		return ctl.beginCheck()
	}
	overdue := c.missed || ctl.clock.Now() >= c.until
	if c.generation != ctl.desc().Generation || overdue && !c.differs {
		ctl.abandonCheck()
		return ctl.beginCheck()
	}
	if silent := ctl.unanswered(); len(silent) > 0 && !overdue {
		for _, store := range silent {
			ctl.tell(store, ctl.desc().Id, &wire.Control{DigestQuestion: &wire.Digest{Index: c.index}})
		}
		return false
	}
	ctl.check, ctl.checkingSince = nil, 0
	return ctl.judge(c)
}

// owesVerdict reports whether the open check has shown a difference. Any change to the range would spoil it.
func (ctl *Controller) owesVerdict() bool { return ctl.check != nil && ctl.check.differs }

func (ctl *Controller) unanswered() []uint64 {
	return slices.DeleteFunc(ctl.desc().Voters(), func(store uint64) bool { return ctl.check.answers[store] != nil })
}

// abandonCheck has another begin, and says so if they keep coming to nothing.
func (ctl *Controller) abandonCheck() {
	now := ctl.clock.Now()
	if now >= ctl.checkingSince+checkTimeout {
		ctl.logger().Warn("consistency checks of this range do not end", "unanswered", ctl.unanswered())
		ctl.checkingSince = 0
	}
	ctl.check, ctl.meter.checkAt = nil, now
}

// beginCheck does so at random intervals, so that ranges which began
// together do not all fall due together.
func (ctl *Controller) beginCheck() bool {
	now, m := ctl.clock.Now(), ctl.meter
	if m.checkAt == 0 {
		m.checkAt = now + time.Duration(ctl.clock.Rand().Int64N(2*int64(ctl.env.Settings.RangeCheckEvery)))
	}
	if now < m.checkAt || !ctl.state().Checkable() || ctl.desc().Joint() || len(ctl.desc().Members) != placement.Replication {
		return false
	}
	for _, m := range ctl.desc().Members {
		store, _ := ctl.env.Cluster().Store(m.Store)
		if dismissed := ctl.state().Disputed && store.Leaving; dismissed || m.Learner || ctl.env.Peers.Health(m.Store) != peers.Healthy {
			return false
		}
	}
	own, _ := ctl.env.Cluster().Store(ctl.env.Store)
	cost := checkCost(ctl.data().LiveBytes+ctl.data().GarbageBytes, own.Bytes)
	if free := ctl.pacing.checkedUntil.Load(); int64(now) < free || !ctl.pacing.checkedUntil.CompareAndSwap(free, int64(now+cost)) {
		return false
	}
	if !ctl.propose(&wire.Change{Check: true}) {
		return false
	}
	m.checkAt, ctl.checkingSince, ctl.keptBy = 0, cmp.Or(ctl.checkingSince, now), nil
	ctl.check = &consistencyCheck{
		index: ctl.changeIndex, generation: ctl.desc().Generation, until: now + checkTimeout, answers: map[uint64]*wire.Digest{},
	}
	return true
}

// checkCost is how long a range's check puts off its store's next.
func checkCost(rangeBytes, storeBytes int64) time.Duration {
	rate := max(checkRate, storeBytes/int64(checkRound/time.Second))
	return time.Duration(max(rangeBytes, checkMinBytes) * int64(time.Millisecond) / (rate / 1000))
}

func (ctl *Controller) takeDigest(store uint64, answer *wire.Digest) {
	switch c := ctl.check; {
	case c == nil || answer.Index != c.index || ctl.desc().OnStore(store) == nil:
	case answer.Missed:
		c.missed = true
	default:
		for _, other := range c.answers {
			if other.Sum != answer.Sum && !ctl.state().Disputed {
				ctl.sawDifference, c.differs, c.until = true, true, min(c.until, ctl.clock.Now()+tieTimeout)
			}
		}
		if c.answers[store] = answer; len(c.answers) == placement.Replication {
			ctl.ReconcileIn(0)
		}
	}
}

// judge reports whether it proposed a change.
func (ctl *Controller) judge(c *consistencyCheck) bool {
	ctl.env.Counters.ConsistencyChecks.Add(1)
	ctl.sawDifference = len(c.answers) < placement.Replication
	verdict := ctl.state().Verdict(c.answers)
	if verdict.Dispute == wire.Change_CLOSE {
		for _, store := range ctl.desc().Voters() {
			if answer := c.answers[store]; len(answer.Sources) > 1 {
				ctl.tell(store, ctl.desc().Id, &wire.Control{DigestAgreed: answer})
			}
		}
	} else {
		sums := map[uint64]uint64{}
		for store, answer := range c.answers {
			sums[store] = answer.Sum
		}
		ctl.env.Counters.Disagreements.Add(1)
		ctl.logger().Error("replicas hold different data", "index", c.index, "digests", sums, "diverged", verdict.Diverged, "parties", verdict.Parties)
	}
	if ctl.state().Restates(verdict) {
		return false
	}
	ctl.keptBy = nil
	ctl.propose(verdict)
	ctl.meter.checkAt = ctl.clock.Now() // in case the entry comes to nothing
	return true
}

// MayOverwrite reports whether the leader's data may replace a member's. One that is diverged is first
// asked to keep a copy, and so is any while nothing shows whose digest was the wrong one.
func (ctl *Controller) MayOverwrite(replica uint64) bool {
	s := ctl.state()
	inDoubt := replica == s.Diverged || ctl.sawDifference
	return s.MayReplace(s.Range.OnStore(ctl.env.Store).GetReplica(), replica) && (!inDoubt || ctl.HasKept(replica))
}

// HasKept asks a member to keep a copy of its data, unless it has.
func (ctl *Controller) HasKept(replica uint64) bool {
	return ctl.hasKept(replica, ctl.desc().Replica(replica).Store)
}

// holdsBack reports whether a step must wait, because it could destroy the right copy.
func (ctl *Controller) holdsBack(step placement.Step) bool {
	s := ctl.state()
	if step.Action == placement.Transfer {
		return false
	}
	if s.Disputed {
		outgoing := s.Party(s.Range.OnStore(step.Outgoing).GetReplica())
		return !step.Repair || outgoing != nil && !outgoing.Kept
	}
	// A silent store's replica goes only once another has replaced it.
	m := s.Range.Replica(s.Diverged)
	return m != nil && ctl.env.Peers.Health(m.Store) != peers.Silent && !ctl.hasKept(m.Replica, m.Store)
}

// tendDispute has each party keep a copy of its data, and dismisses those whose stores an operator has
// taken away. It reports whether it proposed a change.
func (ctl *Controller) tendDispute() bool {
	s := ctl.state()
	for _, p := range s.Parties {
		switch store, _ := ctl.env.Cluster().Store(p.Store); {
		case store.Status == placement.Gone, store.Leaving && p.Kept:
			ctl.meter.checkAt = ctl.clock.Now()
			return ctl.propose(s.Dismiss(p, store.Status != placement.Gone))
		case !p.Kept && ctl.hasKept(p.Replica, p.Store):
			return ctl.propose(s.NoteKept(p))
		}
	}
	return false
}

// hasKept asks a replica to keep a copy of its data, unless it has.
func (ctl *Controller) hasKept(replica, store uint64) bool {
	kept := slices.Contains(ctl.keptBy, replica)
	if !kept {
		ctl.tell(store, ctl.desc().Id, &wire.Control{KeepCopy: replica})
	}
	return kept
}

func (ctl *Controller) takeKept(replica uint64) {
	if !slices.Contains(ctl.keptBy, replica) {
		ctl.keptBy = append(ctl.keptBy, replica)
		ctl.ReconcileIn(0)
	}
}
