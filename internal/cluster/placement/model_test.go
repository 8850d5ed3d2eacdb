package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// model is a cluster in which every range's leader asks Next for itself, once a
// second, from facts that are seconds old and differ from leader to leader.
type model struct {
	t      testing.TB
	rnd    *rand.Rand
	now    int
	stores []Store
	index  map[uint64]int
	ranges []*modelRange
	// history is the true facts of the last seconds, newest first.
	history [][]Store

	// Each view of a store is from 1 to staleness seconds old.
	staleness int
	// settle is the seconds after a change until a range is Settled again.
	settle int
	// snapshots is how many a store can send in a second, and inFlight how many
	// learners it may have before it stops calling its ranges Settled.
	snapshots, inFlight int
	// noise is the standard deviation of the load that a store reports, as a fraction of it.
	noise float64

	moves, transfers int
	lastStep         int
}

type modelRange struct {
	Range
	changed int
}

func newModel(t testing.TB, seed uint64) *model {
	return &model{
		t: t, rnd: rand.New(rand.NewPCG(seed, 1)), index: map[uint64]int{},
		staleness: 4, settle: 3, snapshots: 50, inFlight: 32,
	}
}

// addStores adds stores, each on its own machine, to the zones in turn.
func (m *model) addStores(n, zones int) {
	for range n {
		i := len(m.stores)
		s := Store{ID: m.rnd.Uint64() >> 11, Zone: fmt.Sprint("z", i%zones), Machine: fmt.Sprint("m", i)}
		m.index[s.ID] = i
		m.stores = append(m.stores, s)
	}
}

// addRanges adds ranges on the first three stores, all led by the first.
func (m *model) addRanges(n int) {
	for range n {
		r := &modelRange{Range: Range{ID: uint64(len(m.ranges) + 1), Leader: m.stores[0].ID}, changed: m.now - m.settle}
		for _, s := range m.stores[:Replication] {
			r.Members = append(r.Members, Member{Store: s.ID, CaughtUp: true})
		}
		m.ranges = append(m.ranges, r)
	}
}

// spreadRanges adds ranges that lie evenly on the copysets, in runs.
func (m *model) spreadRanges(runs, length int) {
	track := NewCluster(m.stores).track
	for _, place := range m.rnd.Perm(runs) {
		to := track.copysetAt((float64(place) + 0.5) / float64(runs))
		m.addRanges(length)
		for i, r := range m.ranges[len(m.ranges)-length:] {
			for j, s := range to {
				r.Members[j].Store = s.ID
			}
			r.Leader = to[i%Replication].ID
		}
	}
}

func (m *model) store(id uint64) *Store { return &m.stores[m.index[id]] }

// count brings the true facts up to date.
func (m *model) count() {
	for i := range m.stores {
		s := &m.stores[i]
		s.ReplicasOfFive, s.LeadersOfFive, s.ZonedLeaders = 0, 0, 0
		s.Replicas, s.Leaders, s.Load, s.Bytes, s.FreeBytes = 0, 0, 0, 0, s.DiskBytes
	}
	for _, r := range m.ranges {
		for _, member := range r.Members {
			s := m.store(member.Store)
			s.Replicas, s.Bytes, s.FreeBytes = s.Replicas+1, s.Bytes+r.Bytes, s.FreeBytes-r.Bytes
			s.ReplicasOfFive += oneIf(r.Replicas == MostReplicas)
		}
		m.store(r.Leader).LeadersOfFive += oneIf(r.Replicas == MostReplicas)
		m.store(r.Leader).ZonedLeaders += oneIf(r.LeaderZone != "")
		m.store(r.Leader).Leaders++
		m.store(r.Leader).Load += r.Load
	}
}

func (m *model) views() []*Cluster {
	m.count()
	m.history = append([][]Store{slices.Clone(m.stores)}, m.history[:min(len(m.history), m.staleness)]...)
	for i := range m.history[0] {
		if s := &m.history[0][i]; m.noise > 0 {
			s.Load *= max(1+m.noise*m.rnd.NormFloat64(), 0)
		}
	}
	views := make([]*Cluster, 3)
	for v := range views {
		var facts []Store
		for i := range m.stores {
			if then := m.history[min(1+m.rnd.IntN(m.staleness), len(m.history)-1)]; i < len(then) {
				facts = append(facts, then[i])
			}
		}
		views[v] = NewCluster(facts)
	}
	return views
}

func (m *model) tick() {
	m.now++
	views := m.views()
	sent, learners := make([]int, len(m.stores)), make([]int, len(m.stores))
	for _, r := range m.ranges {
		m.observe(r)
		if r.Members[len(r.Members)-1].Learner {
			learners[m.index[r.Leader]]++
		}
	}
	for _, i := range m.rnd.Perm(len(m.ranges)) {
		r := m.ranges[i]
		leader := m.index[r.Leader]
		if last := &r.Members[len(r.Members)-1]; !last.CaughtUp && last.Reachable && sent[leader] < m.snapshots {
			last.CaughtUp = true
			sent[leader]++
		}
		r.Left, r.Right = m.bound(r.Left[:0], i-1), m.bound(r.Right[:0], i+1)
		for steps := 0; ; steps++ {
			leader = m.index[r.Leader]
			r.Settled = m.now-r.changed >= m.settle && learners[leader] < m.inFlight
			step := Next(views[leader%len(views)], r.Range, m.rnd)
			if step.Action == Stay {
				break
			}
			if steps > 20 {
				m.t.Fatalf("range %d keeps stepping: %+v", r.ID, step)
			}
			learners[leader] += oneIf(step.Action == AddLearner)
			m.apply(views[leader%len(views)], r, step)
			if m.index[r.Leader]%len(views) != leader%len(views) {
				break // Two views may disagree, but not for long.
			}
		}
	}
	m.count()
}

// observe updates what a range's leader knows first-hand, and elects if need be.
func (m *model) observe(r *modelRange) {
	for i := range r.Members {
		member := &r.Members[i]
		member.Reachable, member.Shed = m.store(member.Store).Status == Live, m.store(member.Store).Shed
		member.Wait = time.Duration(1+50*member.Shed) * time.Millisecond
		if member.Reachable && !member.Learner && m.store(r.Leader).Status != Live {
			r.Leader = member.Store
		}
	}
}

func (m *model) voters(ids []uint64, i int) []uint64 {
	if i >= 0 && i < len(m.ranges) {
		for _, member := range m.ranges[i].Members {
			if !member.Learner {
				ids = append(ids, member.Store)
			}
		}
	}
	return ids
}

// bound returns the stores that a range is heading for, or else is on.
func (m *model) bound(ids []uint64, i int) []uint64 {
	if i >= 0 && i < len(m.ranges) && len(m.ranges[i].Heading) > 0 {
		return append(ids, m.ranges[i].Heading...)
	}
	return m.voters(ids, i)
}

func (m *model) apply(view *Cluster, r *modelRange, step Step) {
	if err := apply(view, &r.Range, step); err != nil {
		m.t.Fatalf("second %d: %+v on %+v: %v", m.now, step, r.Range, err)
	}
	m.moves += oneIf(step.Action == AddLearner)
	m.transfers += oneIf(step.Action == Transfer)
	r.changed, m.lastStep = m.now, m.now
}

// outcome is what it took for a cluster to come to rest.
type outcome struct {
	// balanced is the second from which the goal held, and rest that of the last step.
	balanced, rest   int
	moves, transfers int
}

const quietSeconds = 40

// run ticks until no step has been taken for quietSeconds, by when the goal must hold.
func (m *model) run(goal func() bool) outcome {
	m.t.Helper()
	start, missed := m.now, m.now
	m.moves, m.transfers, m.lastStep = 0, 0, m.now
	for m.now-m.lastStep < quietSeconds {
		if m.tick(); !goal() {
			missed = m.now
		}
		if m.now-start > 900 {
			m.t.Errorf("still moving after %d moves and %d transfers: %s", m.moves, m.transfers, m)
			break
		}
	}
	if missed == m.now {
		m.t.Errorf("came to rest short of the goal: %s", m)
	}
	return outcome{balanced: missed + 1 - start, rest: m.lastStep - start, moves: m.moves, transfers: m.transfers}
}

func replicas(s Store) float64 { return float64(s.Replicas) }
func leaders(s Store) float64  { return float64(s.Leaders) }
func load(s Store) float64     { return s.Load }

// extent returns the least, mean and greatest of a measure over the open stores.
func (m *model) extent(measure func(Store) float64) (least, mean, most float64) {
	least, n := math.Inf(1), 0.0
	for _, s := range m.stores {
		if (&store{Store: s}).open() {
			v := measure(s)
			least, mean, most, n = min(least, v), mean+v, max(most, v), n+1
		}
	}
	return least, mean / n, most
}

// even reports whether every serving store is within a fraction of the mean.
func (m *model) even(measure func(Store) float64, within float64) bool {
	least, mean, most := m.extent(measure)
	return least >= mean*(1-within) && most <= mean*(1+within)
}

// peers returns the mean and greatest number of stores that one shares ranges with.
func (m *model) peers() (mean, most float64) {
	pairs, counts := map[[2]uint64]bool{}, map[uint64]float64{}
	for _, r := range m.ranges {
		for _, a := range r.Members {
			for _, b := range r.Members {
				if pair := [2]uint64{a.Store, b.Store}; a.Store != b.Store && !pairs[pair] {
					pairs[pair] = true
					counts[a.Store]++
				}
			}
		}
	}
	_, mean, most = m.extent(func(s Store) float64 { return counts[s.ID] })
	return mean, most
}

// together is the fraction of neighbors that are on the same stores.
func (m *model) together() float64 {
	same := 0
	for i := range m.ranges[1:] {
		left := m.voters(nil, i)
		same += oneIf(!slices.ContainsFunc(m.voters(nil, i+1), func(id uint64) bool { return !slices.Contains(left, id) }))
	}
	return float64(same) / float64(len(m.ranges)-1)
}

func (m *model) String() string {
	span := func(measure func(Store) float64) string {
		least, _, most := m.extent(measure)
		return fmt.Sprintf("%.0f-%.0f", least, most)
	}
	mean, most := m.peers()
	return fmt.Sprintf("replicas %s, leaders %s, load %s, peers %.1f (at most %.0f), %.0f%% of neighbors together",
		span(replicas), span(leaders), span(load), mean, most, 100*m.together())
}

// apply takes a step as a range would, and refuses an unsafe one.
func apply(c *Cluster, r *Range, step Step) error {
	i := slices.IndexFunc(r.Members, func(m Member) bool { return m.Store == step.Store })
	if step.Reason == "" || step.Store != 0 && (i < 0) != (step.Action == AddLearner) {
		return fmt.Errorf("the step is malformed")
	}
	if joint := slices.ContainsFunc(r.Members, Member.joint); step.Action != Transfer && joint != (step.Action == LeaveJoint) {
		return fmt.Errorf("the step does not suit a range that is joint=%v", joint)
	}
	before, _ := tally(r)
	if step.Action != Transfer {
		r.Heading = step.Heading
	}
	switch step.Action {
	case AddLearner:
		r.Members = append(r.Members, Member{Store: step.Store, Learner: true, Reachable: true})
	case EnterJoint:
		if i >= 0 {
			if m := r.Members[i]; !m.Learner || m.Leaving || !m.Reachable || !m.CaughtUp {
				return fmt.Errorf("the member is not ready to vote")
			}
			r.Members[i].Learner, r.Members[i].Joining = false, true
		}
		if out := slices.IndexFunc(r.Members, func(m Member) bool { return m.Store == step.Outgoing }); out >= 0 {
			outgoing, _ := c.Store(step.Outgoing)
			before -= oneIf((r.Members[out].Diverged || outgoing.Status == Gone) && before == Replication) // it was no copy
			r.Members[out].Leaving = true
		}
		if second := slices.IndexFunc(r.Members, func(m Member) bool { return m.Store == step.Second }); second >= 0 {
			m := &r.Members[second]
			if m.Learner != (i >= 0) || m.Leaving || m.Joining || m.Learner && !(m.Reachable && m.CaughtUp) {
				return fmt.Errorf("the second member is not ready")
			}
			m.Learner, m.Joining, m.Leaving = false, m.Learner, !m.Learner
		}
	case LeaveJoint:
		for i, m := range r.Members {
			r.Members[i].Learner, r.Members[i].Joining = m.Learner || m.Leaving, false
			if m.Leaving && m.Store == r.Leader { // it steps down
				r.Leader = r.Members[slices.IndexFunc(r.Members, func(m Member) bool { return !m.Learner && !m.Leaving && m.Reachable })].Store
			}
		}
	case Remove:
		if !r.Members[i].Learner {
			return fmt.Errorf("a voter is removed")
		}
		r.Members = slices.Delete(r.Members, i, i+1)
	case Transfer:
		if m := r.Members[i]; m.Learner || m.Leaving || !m.Reachable || !m.CaughtUp || m.Store == r.Leader {
			return fmt.Errorf("the member is not ready to lead")
		}
		r.Leader = step.Store
	}
	if voters, reachable := tally(r); reachable <= voters/2 || voters < min(before, Replication) {
		return fmt.Errorf("%d voters are left, %d of them reachable", voters, reachable)
	}
	return nil
}

func tally(r *Range) (voters, reachable int) {
	for _, m := range r.Members {
		if !m.Learner && !m.Leaving {
			voters++
			reachable += oneIf(m.Reachable || m.Store == r.Leader)
		}
	}
	return voters, reachable
}
