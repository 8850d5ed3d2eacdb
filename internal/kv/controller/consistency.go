package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Replicas hold the same state at every entry of their log. Now and then the leader logs
// an entry at which each takes a digest of it. That also reads every live
// block, so a table that has rotted is found before it is needed.
// rangestate/verdict.go has what follows a difference.
const (
	// The checks that one store begins read checkRate bytes a second at most, on all the voters together.
	// So does a store, whatever its size, once leaders are spread. Each range counts as at least checkMinBytes.
	checkRate     = 16 << 20
	checkMinBytes = 128 << 10
	// A replica has a second more to answer for each slowestDigest bytes.
	slowestDigest = 8 << 20
	// checkTimeout is how long the replicas have to answer, and tieTimeout how long the others have once two differ.
	checkTimeout = time.Minute
	tieTimeout   = 10 * time.Second
	// A disputed range serves nothing, so it does not wait for range.check-every.
	disputedCheckEvery = 20 * time.Second
)

// consistencyCheck is a question that the leader has open.
type consistencyCheck struct {
	// index is that of its entry, and generation the range's at the time.
	index, generation uint64
	until             time.Duration
	// answers are by store.
	answers map[uint64]*wire.Digest
	// missed are the stores that will give none.
	missed []uint64
	urgent bool
	// second is set if it began with a difference in the log.
	second bool
}

// checkConsistency takes a check one step on, and reports whether it proposed a change.
func (ctl *Controller) checkConsistency() bool {
	c := ctl.openCheck()
	switch {
	case c == nil:
		return ctl.beginCheck()
	case ctl.heardAll(c), ctl.state().Disputed && len(ctl.awaited()) == 0:
		return ctl.judge(c)
	case len(c.missed) > 0 || ctl.clock.Now() >= c.until:
		ctl.abandonCheck()
		return ctl.beginCheck()
	}
	ctl.askForDigests()
	return false
}

// openCheck returns nil if there is none, or if a change to the range has spoilt it.
func (ctl *Controller) openCheck() *consistencyCheck {
	if ctl.check != nil && ctl.check.generation != ctl.desc().Generation {
		ctl.abandonCheck()
	}
	return ctl.check
}

// heardAll reports whether every voter has answered, and they are enough to outvote one.
func (ctl *Controller) heardAll(c *consistencyCheck) bool {
	return len(c.answers) >= max(len(ctl.desc().Voters()), placement.Replication)
}

func (ctl *Controller) askForDigests() {
	for _, store := range ctl.unanswered() {
		ctl.tell(store, ctl.desc().Id, &wire.Control{DigestQuestion: &wire.Digest{Index: ctl.check.index}})
	}
}

func (ctl *Controller) unanswered() []uint64 {
	return slices.DeleteFunc(ctl.desc().Voters(), func(store uint64) bool { return ctl.check.answers[store] != nil })
}

// awaited returns the stores that can be expected to answer the open check, and have not.
func (ctl *Controller) awaited() []uint64 {
	return slices.DeleteFunc(ctl.unanswered(), func(store uint64) bool {
		return !ctl.canDigest(store) || slices.Contains(ctl.check.missed, store)
	})
}

// canDigest reports whether a voter's store is well, and can reach the end of the log.
func (ctl *Controller) canDigest(store uint64) bool {
	return store == ctl.env.Store || ctl.env.Peers.Health(store) == peers.Healthy && !ctl.replicator.LacksLog(ctl.desc().OnStore(store).Replica)
}

// sawDifference reports whether two voters are known to differ, with no verdict yet.
func (ctl *Controller) sawDifference() bool {
	return ctl.replica.Difference() != nil || len(ctl.state().Differing) > 0
}

// takeReport is told of a difference that a follower has kept from an earlier term. One that is behind may have missed its verdict.
func (ctl *Controller) takeReport(store uint64, d *wire.Change) {
	m := ctl.desc().OnStore(store)
	if m != nil && len(d.Differing) == 2 && d.Generation == ctl.desc().Generation && ctl.replicator.CaughtUp(m.Replica) {
		ctl.takeUpDifference(d.CloneVT().Differing)
	}
}

// takeUpDifference sets about logging one, unless another is known, and reports whether the state has that or a verdict.
func (ctl *Controller) takeUpDifference(pair []*wire.Party) (logged bool) {
	if s := ctl.state(); s.UnderVerdict() || len(s.Differing) > 0 {
		return true
	}
	if !ctl.sawDifference() {
		ctl.check = nil
		ctl.replica.NoteDifference(pair)
		ctl.ReconcileIn(0)
	}
	return false
}

// amongVoters returns a difference as the log can have it. It may date from other members, or from a range that has
// merged into this one. Another voter stands in for a store that has left, so that the one which stays is still compared.
func (ctl *Controller) amongVoters(pair []*wire.Party) []*wire.Party {
	desc := ctl.desc()
	rank := func(store uint64) int {
		return slices.Index([]bool{store == pair[0].Store, store == pair[1].Store, ctl.canDigest(store), true}, true)
	}
	voters := desc.Voters()
	slices.SortStableFunc(voters, func(a, b uint64) int { return cmp.Compare(rank(a), rank(b)) })
	if rangestate.IsObjection(pair, voters[0], voters[1]) {
		return rangestate.Objection(desc.OnStore(voters[0]), desc.OnStore(voters[1]))
	}
	return rangestate.Opposed(desc.OnStore(voters[0]), desc.OnStore(voters[1]))
}

// seekVerdict reports whether one is owed. Any other change to the range would spoil it.
func (ctl *Controller) seekVerdict() bool {
	s := ctl.state()
	if !ctl.sawDifference() || s.Range.Joint() {
		return false
	}
	switch c := ctl.openCheck(); {
	case s.Reshaping():
	case c != nil && ctl.heardAll(c):
		ctl.judge(c)
	case len(s.Differing) == 0:
		ctl.propose(&wire.Change{Generation: s.Range.Generation, Differing: ctl.amongVoters(ctl.replica.Difference())})
	case c == nil:
		ctl.proposeCheck(true, tieTimeout)
	case ctl.clock.Now() >= c.until, len(ctl.unanswered()) == len(c.missed), c.second && len(ctl.awaited()) == 0:
		ctl.judge(c)
	default:
		ctl.askForDigests()
	}
	return true
}

// abandonCheck has another begin, and says so if they keep coming to nothing.
func (ctl *Controller) abandonCheck() {
	now := ctl.clock.Now()
	if ctl.checkingSince != 0 && now >= ctl.checkingSince+checkTimeout {
		ctl.logger().Warn("consistency checks of this range do not end", "unanswered", ctl.unanswered())
		ctl.checkingSince = 0
	}
	ctl.check, ctl.meter.checkAt = nil, now
}

// beginCheck does so at random intervals, so that ranges which began
// together do not all fall due together.
func (ctl *Controller) beginCheck() bool {
	now, m := ctl.clock.Now(), ctl.meter
	own, _ := ctl.env.Cluster().Store(ctl.env.Store)
	every := checkEvery(ctl.env.Settings().RangeCheckEvery, own.Bytes)
	if ctl.state().Disputed { // the last check may have lacked the voter that would end it
		every = min(every, disputedCheckEvery)
	}
	if longest := 2 * every; m.checkAt == 0 || m.checkAt-now > longest { // the interval may have fallen
		m.checkAt = now + time.Duration(ctl.clock.Rand().Int64N(int64(longest)))
	}
	s, voters := ctl.state(), ctl.desc().Voters()
	if now < m.checkAt || !s.Checkable() || s.Range.Joint() || len(voters) < placement.Replication || s.LearnerStore() != 0 && !s.Disputed {
		return false
	}
	for _, id := range voters {
		if ctl.env.Peers.Health(id) != peers.Healthy {
			return false
		}
	}
	cost := checkCost(ctl.data().LiveBytes+ctl.data().GarbageBytes, len(voters))
	if free := ctl.pacing.checkedUntil.Load(); int64(now) < free || !ctl.pacing.checkedUntil.CompareAndSwap(free, int64(now+cost)) {
		return false
	}
	return ctl.proposeCheck(false, checkTimeout)
}

// TakeDifference is told that a voter answers otherwise than the leader. It reports whether the log
// has a difference or a verdict yet, since nothing less would outlast this leader.
func (ctl *Controller) TakeDifference(other *seampb.Member) (logged bool) {
	return ctl.takeUpDifference(rangestate.Opposed(ctl.desc().OnStore(ctl.env.Store), other))
}

// proposeCheck replaces any open check, and reports whether it could.
func (ctl *Controller) proposeCheck(urgent bool, timeout time.Duration) bool {
	if !ctl.propose(&wire.Change{Check: true, Urgent: urgent}) {
		return false
	}
	now := ctl.clock.Now()
	if !urgent || ctl.state().LearnerStore() == 0 { // or that has yet to be compared
		ctl.meter.checkAt = 0
	}
	if !urgent {
		ctl.checkingSince = cmp.Or(ctl.checkingSince, now)
	}
	ctl.keptBy = nil
	ctl.check = &consistencyCheck{
		index: ctl.changeIndex, generation: ctl.desc().Generation, until: now + timeout + time.Duration(ctl.data().SnapshotBytes()/slowestDigest)*time.Second,
		answers: map[uint64]*wire.Digest{},
		urgent:  urgent, second: ctl.sawDifference(),
	}
	return true
}

// checkAtOnce is for a voter that answers nothing until it has matched another. That store repeats its request, and paces the checks.
func (ctl *Controller) checkAtOnce(store uint64) {
	s, c := ctl.state(), ctl.openCheck()
	underWay := c != nil && c.urgent && len(ctl.awaited()) > 0 && ctl.clock.Now() < c.until
	if !underWay && s.Steady() && !s.Range.Joint() && !ctl.sawDifference() && !ctl.changing() && slices.Contains(s.Range.Voters(), store) && ctl.canDigest(store) {
		ctl.proposeCheck(true, checkTimeout)
	}
}

// checkCost is how long a range's check puts off its store's next.
func checkCost(rangeBytes int64, voters int) time.Duration {
	return time.Duration(max(rangeBytes, checkMinBytes)*int64(voters)) * time.Microsecond / (checkRate / 1_000_000)
}

// checkEvery is range.check-every, or as much longer as keeps a store's checks within their rate, with a fifth of it to spare.
// Ranges then take turns. If all were overdue, chance would leave some unchecked for long.
func checkEvery(wanted time.Duration, storeBytes int64) time.Duration {
	return max(wanted, time.Duration(storeBytes/(checkRate/5*4))*time.Second)
}

func (ctl *Controller) takeDigest(store uint64, answer *wire.Digest) {
	c, desc := ctl.check, ctl.desc()
	if answer.Urgent {
		ctl.checkAtOnce(store)
		return
	} else if answer.Index == 0 { // a copy that has never been compared, of which only an earlier leader may have known
		ctl.meter.checkAt = ctl.clock.Now()
	}
	if c == nil || answer.Index != c.index || !slices.Contains(ctl.unanswered(), store) || slices.Contains(c.missed, store) {
		return
	}
	if answer.Missed {
		c.missed = append(c.missed, store)
	} else {
		c.answers[store] = answer
	}
	for _, m := range desc.Members {
		if other := c.answers[m.Store]; other != nil && !answer.Missed && other.Sum != answer.Sum && !ctl.state().Disputed && !ctl.sawDifference() {
			ctl.replica.NoteDifference(rangestate.Opposed(m, desc.OnStore(store)))
			ctl.meter.checkAt = ctl.clock.Now()
			c.until = min(c.until, ctl.clock.Now()+tieTimeout)
		}
	}
	if c.urgent && (ctl.vouchedFor(c) || len(ctl.awaited()) == 0) || ctl.sawDifference() || ctl.heardAll(c) {
		ctl.ReconcileIn(0)
	}
}

// judge ends a check that has a verdict, and reports whether it proposed a change.
func (ctl *Controller) judge(c *consistencyCheck) bool {
	ctl.env.Counters.ConsistencyChecks.Add(1)
	ctl.check, ctl.checkingSince = nil, 0
	verdict := ctl.state().Verdict(c.answers)
	if verdict.Dispute == wire.Change_CLOSE {
		for _, store := range ctl.desc().Voters() {
			if answer := c.answers[store]; ctl.heardAll(c) && len(answer.Sources) > 1 {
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
	if s.Range.Replica(replica).Store == ctl.objection() { // even if no verdict can commit without it, as it may be the right one
		return false
	}
	ctl.askForSources(replica)
	inDoubt := s.HasDiverged(replica) || ctl.sawDifference() || s.Disputed && s.Party(replica) == nil
	return s.MayReplace(s.Range.OnStore(ctl.env.Store).GetReplica(), replica) && (!inDoubt || ctl.HasKept(replica))
}

// HasKept asks a member to keep a copy of its data, unless it has.
func (ctl *Controller) HasKept(replica uint64) bool {
	kept := slices.Contains(ctl.keptBy, replica)
	if !kept {
		ctl.tell(ctl.desc().Replica(replica).Store, ctl.desc().Id, &wire.Control{KeepCopy: replica})
	}
	return kept
}

// holdsBack reports whether a step must wait, because it could destroy the right copy.
func (ctl *Controller) holdsBack(step placement.Step) bool {
	s := ctl.state()
	if step.Action == placement.Transfer || step.Action == placement.Remove && s.Taints(s.Range.OnStore(step.Store).Replica) {
		return false
	}
	// A replica that can give no copy goes only once another has replaced it: one whose store is silent, or is full and being removed.
	replacing := step.Action != placement.EnterJoint || step.Store != 0
	return slices.ContainsFunc(s.Range.Members, func(m *seampb.Member) bool {
		if !s.HasDiverged(m.Replica) || ctl.env.Peers.Health(m.Store) == peers.Silent || ctl.HasKept(m.Replica) {
			return false
		}
		store, _ := ctl.env.Cluster().Store(m.Store)
		return !(store.Full && store.Leaving && replacing)
	})
}

// askPartiesForCopies gives the operator the files by which to choose among them.
func (ctl *Controller) askPartiesForCopies() {
	for _, p := range ctl.state().Parties {
		if ctl.desc().Replica(p.Replica) != nil {
			ctl.HasKept(p.Replica)
		}
	}
}

// Keep sets about ending a dispute in favor of a voter, or says why it will not. That may be left as the only
// replica that can lead or refill the others, so it must be well and have the whole log.
func (ctl *Controller) Keep(m *seampb.Member) (whyNot string) {
	switch {
	case m.Leaving:
		return "that replica is on its way out of the range"
	case m.Store != ctl.env.Store && (ctl.env.Peers.Health(m.Store) != peers.Healthy || !ctl.replicator.CaughtUp(m.Replica)):
		return "that replica does not answer, or lacks writes that the range has acknowledged"
	case slices.ContainsFunc(ctl.state().Keep(m.Replica).Diverged, ctl.awayWithoutACopy):
		return `a voter is away, and may have kept no copy of its data: bring it back, or else "seam node remove --force" it`
	case !ctl.changing() && ctl.propose(ctl.state().Keep(m.Replica)):
		ctl.logger().Warn("an operator has ended the dispute", "kept", m.Store)
		ctl.check, ctl.checkingSince, ctl.keptBy, ctl.meter.checkAt = nil, 0, nil, ctl.clock.Now()
	}
	return ""
}

// awayWithoutACopy reports whether a voter would lose its data if it were replaced. One that is gone sets it aside.
func (ctl *Controller) awayWithoutACopy(replica uint64) bool {
	m := ctl.desc().Replica(replica)
	return !m.Learner && ctl.env.Peers.Health(m.Store) == peers.Silent && !ctl.env.Gone(m.Store) && !slices.Contains(ctl.keptBy, replica)
}

func (ctl *Controller) takeKept(replica uint64) {
	if !slices.Contains(ctl.keptBy, replica) {
		ctl.keptBy = append(ctl.keptBy, replica)
		ctl.ReconcileIn(0)
	}
}
