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

// A checker compares a range's replicas for its leader, and sees a difference through to a verdict.
type checker struct {
	ctl   *Controller
	check *consistencyCheck
	// since is when the first of the checks began that have not ended, or 0.
	since time.Duration
	// keptBy are the replicas that have kept a copy of their data since the last check or verdict.
	keptBy []uint64
}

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

// step takes a check one step on, and reports whether it proposed a change.
func (k *checker) step() bool {
	c := k.stillOpen()
	switch {
	case c == nil:
		return k.begin()
	case k.heardAll(c), k.ctl.state().Disputed && len(k.awaited()) == 0:
		return k.judge(c)
	case len(c.missed) > 0 || k.ctl.clock.Now() >= c.until:
		k.abandon()
		return k.begin()
	}
	k.askForDigests()
	return false
}

// stillOpen returns nil if there is none, or if a change to the range has spoilt it.
func (k *checker) stillOpen() *consistencyCheck {
	if k.check != nil && k.check.generation != k.ctl.desc().Generation {
		k.abandon()
	}
	return k.check
}

// heardAll reports whether every voter has answered, and they are enough to outvote one.
func (k *checker) heardAll(c *consistencyCheck) bool {
	return len(c.answers) >= max(len(k.ctl.desc().Voters()), placement.Replication)
}

func (k *checker) askForDigests() {
	for _, store := range k.unanswered() {
		k.ctl.tell(store, k.ctl.desc().Id, &wire.Control{DigestQuestion: &wire.Digest{Index: k.check.index}})
	}
}

func (k *checker) unanswered() []uint64 {
	return slices.DeleteFunc(k.ctl.desc().Voters(), func(store uint64) bool { return k.check.answers[store] != nil })
}

// awaited returns the stores that can be expected to answer the open check, and have not.
func (k *checker) awaited() []uint64 {
	return slices.DeleteFunc(k.unanswered(), func(store uint64) bool {
		return !k.canDigest(store) || slices.Contains(k.check.missed, store)
	})
}

// canDigest reports whether a voter's store is well, and can reach the end of the log.
func (k *checker) canDigest(store uint64) bool {
	return store == k.ctl.env.Store || k.ctl.env.Peers.Health(store) == peers.Healthy && !k.ctl.replicator.LacksLog(k.ctl.desc().OnStore(store).Replica)
}

// sawDifference reports whether two voters are known to differ, with no verdict yet.
func (k *checker) sawDifference() bool {
	return k.ctl.replica.Difference() != nil || len(k.ctl.state().Differing) > 0
}

// takeReport is told of a difference that a follower has kept from an earlier term. One that is behind may have missed its verdict.
func (k *checker) takeReport(store uint64, d *wire.Change) {
	m := k.ctl.desc().OnStore(store)
	if m != nil && len(d.Differing) == 2 && d.Generation == k.ctl.desc().Generation && k.ctl.replicator.CaughtUp(m.Replica) {
		k.takeUpDifference(d.CloneVT().Differing)
	}
}

// takeUpDifference sets about logging one, unless another is known, and reports whether the state has that or a verdict.
func (k *checker) takeUpDifference(pair []*wire.Party) (logged bool) {
	if s := k.ctl.state(); s.UnderVerdict() || len(s.Differing) > 0 {
		return true
	}
	if !k.sawDifference() {
		k.check = nil
		k.ctl.replica.NoteDifference(pair)
		k.ctl.ReconcileIn(0)
	}
	return false
}

// amongVoters returns a difference as the log can have it. It may date from other members, or from a range that has
// merged into this one. Another voter stands in for a store that has left, so that the one which stays is still compared.
func (k *checker) amongVoters(pair []*wire.Party) []*wire.Party {
	desc := k.ctl.desc()
	rank := func(store uint64) int {
		return slices.Index([]bool{store == pair[0].Store, store == pair[1].Store, k.canDigest(store), true}, true)
	}
	voters := desc.Voters()
	slices.SortStableFunc(voters, func(a, b uint64) int { return cmp.Compare(rank(a), rank(b)) })
	if rangestate.IsObjection(pair, voters[0], voters[1]) {
		return rangestate.Objection(desc.OnStore(voters[0]), desc.OnStore(voters[1]))
	}
	return rangestate.Opposed(desc.OnStore(voters[0]), desc.OnStore(voters[1]))
}

// seekVerdict reports whether one is owed. Any other change to the range would spoil it.
func (k *checker) seekVerdict() bool {
	s := k.ctl.state()
	if !k.sawDifference() || s.Range.Joint() {
		return false
	}
	switch c := k.stillOpen(); {
	case s.Reshaping():
	case c != nil && k.heardAll(c):
		k.judge(c)
	case len(s.Differing) == 0:
		k.ctl.propose(&wire.Change{Generation: s.Range.Generation, Differing: k.amongVoters(k.ctl.replica.Difference())})
	case c == nil:
		k.propose(true, tieTimeout)
	case k.ctl.clock.Now() >= c.until, len(k.unanswered()) == len(c.missed), c.second && len(k.awaited()) == 0:
		k.judge(c)
	default:
		k.askForDigests()
	}
	return true
}

// abandon has another begin, and says so if they keep coming to nothing.
func (k *checker) abandon() {
	now := k.ctl.clock.Now()
	if k.since != 0 && now >= k.since+checkTimeout {
		k.ctl.logger().Warn("consistency checks of this range do not end", "unanswered", k.unanswered())
		k.since = 0
	}
	k.check, k.ctl.meter.checkAt = nil, now
}

// begin does so at random intervals, so that ranges which began
// together do not all fall due together.
func (k *checker) begin() bool {
	now, m := k.ctl.clock.Now(), k.ctl.meter
	own, _ := k.ctl.env.Cluster().Store(k.ctl.env.Store)
	every := checkEvery(k.ctl.env.Settings().RangeCheckEvery, own.Bytes)
	if k.ctl.state().Disputed { // the last check may have lacked the voter that would end it
		every = min(every, disputedCheckEvery)
	}
	if longest := 2 * every; m.checkAt == 0 || m.checkAt-now > longest { // the interval may have fallen
		m.checkAt = now + time.Duration(k.ctl.clock.Rand().Int64N(int64(longest)))
	}
	s, voters := k.ctl.state(), k.ctl.desc().Voters()
	if now < m.checkAt || !s.Checkable() || s.Range.Joint() || len(voters) < placement.Replication || s.LearnerStore() != 0 && !s.Disputed {
		return false
	}
	for _, id := range voters {
		if k.ctl.env.Peers.Health(id) != peers.Healthy {
			return false
		}
	}
	cost := checkCost(k.ctl.data().LiveBytes+k.ctl.data().GarbageBytes, len(voters))
	if free := k.ctl.pacing.checkedUntil.Load(); int64(now) < free || !k.ctl.pacing.checkedUntil.CompareAndSwap(free, int64(now+cost)) {
		return false
	}
	return k.propose(false, checkTimeout)
}

// TakeDifference is told that a voter answers otherwise than the leader. It reports whether the log
// has a difference or a verdict yet, since nothing less would outlast this leader.
func (ctl *Controller) TakeDifference(other *seampb.Member) (logged bool) {
	return ctl.checker.takeUpDifference(rangestate.Opposed(ctl.desc().OnStore(ctl.env.Store), other))
}

// propose replaces any open check, and reports whether it could.
func (k *checker) propose(urgent bool, timeout time.Duration) bool {
	if !k.ctl.propose(&wire.Change{Check: true, Urgent: urgent}) {
		return false
	}
	now := k.ctl.clock.Now()
	if !urgent || k.ctl.state().LearnerStore() == 0 { // or that has yet to be compared
		k.ctl.meter.checkAt = 0
	}
	if !urgent {
		k.since = cmp.Or(k.since, now)
	}
	k.keptBy = nil
	k.check = &consistencyCheck{
		index: k.ctl.changeIndex, generation: k.ctl.desc().Generation, until: now + timeout + time.Duration(k.ctl.data().SnapshotBytes()/slowestDigest)*time.Second,
		answers: map[uint64]*wire.Digest{},
		urgent:  urgent, second: k.sawDifference(),
	}
	return true
}

// checkAtOnce is for a voter that answers nothing until it has matched another. That store repeats its request, and paces the checks.
func (k *checker) checkAtOnce(store uint64) {
	s, c := k.ctl.state(), k.stillOpen()
	underWay := c != nil && c.urgent && len(k.awaited()) > 0 && k.ctl.clock.Now() < c.until
	if !underWay && s.Steady() && !s.Range.Joint() && !k.sawDifference() && !k.ctl.changing() && slices.Contains(s.Range.Voters(), store) && k.canDigest(store) {
		k.propose(true, checkTimeout)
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

func (k *checker) takeDigest(store uint64, answer *wire.Digest) {
	c, desc := k.check, k.ctl.desc()
	if answer.Urgent {
		k.checkAtOnce(store)
		return
	} else if answer.Index == 0 { // a copy that has never been compared, of which only an earlier leader may have known
		k.ctl.meter.checkAt = k.ctl.clock.Now()
	}
	if c == nil || answer.Index != c.index || !slices.Contains(k.unanswered(), store) || slices.Contains(c.missed, store) {
		return
	}
	if answer.Missed {
		c.missed = append(c.missed, store)
	} else {
		c.answers[store] = answer
	}
	for _, m := range desc.Members {
		if other := c.answers[m.Store]; other != nil && !answer.Missed && other.Sum != answer.Sum && !k.ctl.state().Disputed && !k.sawDifference() {
			k.ctl.replica.NoteDifference(rangestate.Opposed(m, desc.OnStore(store)))
			k.ctl.meter.checkAt = k.ctl.clock.Now()
			c.until = min(c.until, k.ctl.clock.Now()+tieTimeout)
		}
	}
	if c.urgent && (k.ctl.vouchedFor(c) || len(k.awaited()) == 0) || k.sawDifference() || k.heardAll(c) {
		k.ctl.ReconcileIn(0)
	}
}

// judge ends a check that has a verdict, and reports whether it proposed a change.
func (k *checker) judge(c *consistencyCheck) bool {
	k.ctl.env.Counters.ConsistencyChecks.Add(1)
	k.check, k.since = nil, 0
	verdict := k.ctl.state().Verdict(c.answers)
	if verdict.Dispute == wire.Change_CLOSE {
		for _, store := range k.ctl.desc().Voters() {
			if answer := c.answers[store]; k.heardAll(c) && len(answer.Sources) > 1 {
				k.ctl.tell(store, k.ctl.desc().Id, &wire.Control{DigestAgreed: answer})
			}
		}
	} else {
		sums := map[uint64]uint64{}
		for store, answer := range c.answers {
			sums[store] = answer.Sum
		}
		k.ctl.env.Counters.Disagreements.Add(1)
		k.ctl.logger().Error("replicas hold different data", "index", c.index, "digests", sums, "diverged", verdict.Diverged, "parties", verdict.Parties)
	}
	if k.ctl.state().Restates(verdict) {
		return false
	}
	k.keptBy = nil
	k.ctl.propose(verdict)
	k.ctl.meter.checkAt = k.ctl.clock.Now() // in case the entry comes to nothing
	return true
}
