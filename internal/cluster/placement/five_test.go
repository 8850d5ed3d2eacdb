package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestNextByPolicy(t *testing.T) {
	for _, c := range []struct {
		name, stores, members string
		replicas              int
		zone, want            string
	}{
		{"grows, and hurries past four", "a1 b2 c3 d4 a5:draining e6", "1 2 3", 5, "", "A. J.! L! A.! J.! L!"},
		{"grows by two where four would need a zone", "a1 b2 c3 a4 a5:draining b6", "1 2 3", 5, "", "A. A.! J.! L!"},
		{"grows as far as it can", "a1 b2 c3 d4", "1 2 3", 5, "", "A4 J4! L!"},
		{"is spread though it is held at three", "a1 b2 b3 c3", "1 2 3", 5, "", "A4! J4/3 L! R3!"},
		{"replaces the dead before it grows", "a1 b2 c3:dead c4", "1 2 3?", 5, "", "A4! J4/3! L! R3!"},
		{"3, 1 and 1 become 2, 2 and 1", "a1 b2 c3 a4 a5:silent b6", "1 2 3 4 5?", 5, "", "A6! J6/5 L! R5!"},
		{"two that are gone are dropped", "a1 b2 c3 a4:gone b5:gone", "1 2 3 4? 5?", 5, "", "J/4! L! R4! J/5! L! R5!"},
		{"and one beside a silent one", "a1 b2 c3 a4:gone b5:silent", "1 2 3 4? 5?", 5, "", "J/4! L! R4!"},
		{"two that are dead are replaced", "a1 b2 c3 a4:dead b5:dead a6 b7", "1 2 3 4? 5?", 5, "", "A.! J./.! L! R.! A.! J./.! L! R.!"},
		{"diverged is rebuilt beside a silent one", "a1 b2 c3 a4 b5:silent", "1 2 3 4X 5?", 5, "", "J/4! L! R4! A4! J4! L!"},
		{"but not beside two", "a1 b2 c3:silent a4 b5:silent", "1 2 3? 4X 5?", 5, "", ""},
		{"shrinks, and keeps its zones", "a1 b2 c3 c4 c5", "1 2 3 4 5", 3, "", "J/. L! R.! R.!"},
		{"drops the silent first", "a1 b2 b3 c4:silent c5:silent", "1 2 3 4? 5?", 3, "", "J/. L! R.! J/.! L! R.!"},
		{"waits for those that it would rely on", "a1 b2 c3 a4 b5", "1 2< 3< 4< 5<", 3, "", ""},
		{"needs no learner to shrink", "a1 b2 c3 c4 b5", "1 2 3 4 5L", 3, "", "R5 J/.! L! R.!"},
		{"leads from its zone", "a1 b2 c3", "1 2 3", 3, "b", "T2"},
		{"unless that drains", "a1 b2:draining c3", "1 2 3", 3, "b", ""},
		{"or is behind", "a1 b2 c3", "1 2< 3", 3, "b", ""},
		{"takes a replica there first", "a1 b2 c3:silent d4", "1 2 3?", 3, "d", "A4! J4/3 L! R3! T4"},
		{"hands over within it", "a1:draining b2 c3 a4 b5", "1 2 3 4 5", 5, "a", "T4!"},
	} {
		for seed := range uint64(20) {
			r := parseRange(c.members)
			r.ID, r.Replicas, r.LeaderZone, r.Settled = seed, c.replicas, c.zone, c.zone != ""
			steps, err := converge(NewCluster(parseStores(c.stores)), &r, rand.New(rand.NewPCG(seed, 0)))
			got := strings.Join(steps, " ")
			if !slices.EqualFunc([]byte(got), []byte(c.want), func(a, b byte) bool { return a == b || b == '.' }) || err != nil {
				t.Errorf("%s: got %q, %v; want %q", c.name, got, err, c.want)
				break
			}
		}
	}
}

// Whatever the facts, every step is safe, the steps end, and they end on the policy if nothing stands in the way.
func TestAnyRangeComesToItsPolicy(t *testing.T) {
	rnd := rand.New(rand.NewPCG(5, 5))
	for range 50_000 {
		stores, r := randomCase(rnd)
		for _, s := range stores[:min(len(stores), 2+rnd.IntN(5))] {
			if voters, _ := tally(&r); voters < MostReplicas && voters == len(r.Members) && !slices.ContainsFunc(r.Members, func(m Member) bool { return m.Store == s.ID }) {
				r.Members = append(r.Members, Member{Store: s.ID, Reachable: s.Status == Live, CaughtUp: s.Status == Live})
			}
		}
		r.Replicas, r.LeaderZone, r.Align = []int{Replication, MostReplicas}[rnd.IntN(2)], []string{"", "0"}[rnd.IntN(2)], nil
		c, before := NewCluster(stores), fmt.Sprintf("%+v", r)
		steps, err := converge(c, &r, rnd)
		p := plan{c: c.viewFor(r.Replicas), r: &r}
		for _, m := range r.Members {
			p.voters = append(p.voters, p.store(m.Store))
		}
		spare := slices.DeleteFunc(slices.Clone(p.c.open), func(s *store) bool { return !p.canAdd(s) })
		if len(spare) == 1 && p.weakens(p.voters, spare[0]) { // it must stay at three, and is judged as such a range
			p.c = c
		}
		switch {
		case err != nil || count(p.voters, (*store).open) < len(p.voters):
		case len(p.voters) > p.c.replicas, len(p.voters) < p.c.replicas && len(spare) > 0:
			err = fmt.Errorf("it has %d members", len(p.voters))
		case p.spread(p.voters, nil) < p.attainable():
			err = fmt.Errorf("it is not spread")
		}
		if err != nil {
			t.Fatalf("%v after %s\nstores %+v\nrange %s", err, steps, stores, before)
		}
	}
}

func (m *model) setPolicy(ranges []*modelRange, replicas int, zone string) {
	for _, r := range ranges {
		r.Replicas, r.LeaderZone = replicas, zone
	}
}

// conforms reports whether every range is as its policy says, and as well spread as can be.
func (m *model) conforms() bool {
	c := NewCluster(m.stores)
	for i, r := range m.ranges {
		voters := m.voters(nil, i)
		if len(voters) != max(r.Replicas, Replication) || c.Shared(voters, r.Replicas) != "" || r.LeaderZone != "" && m.store(r.Leader).Zone != r.LeaderZone {
			return false
		}
	}
	return true
}

func TestClusterChangesItsReplicasAndComesToRest(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{6, 31} {
		m := newModel(t, 1)
		m.addStores(stores, 3)
		m.spreadRanges(4*stores, 10)
		even := func() bool { return m.conforms() && m.even(replicas, 0.15) }
		for _, c := range []struct{ ranges, replicas, added int }{{40 * stores, 5, 2}, {20 * stores, 3, 0}, {40 * stores, 3, 0}} {
			m.setPolicy(m.ranges[:c.ranges], c.replicas, "")
			got := m.run(even)
			t.Logf("%d stores, %d ranges to %d replicas: %+v, %s", stores, c.ranges, c.replicas, got, m)
			if mean, _ := m.peers(); mean > 2*reach {
				t.Errorf("a store has %.1f peers", mean)
			}
			if wasted := got.moves - c.added*c.ranges; wasted > len(m.ranges) {
				t.Errorf("%d replicas were moved for nothing", wasted)
			}
		}
	}
}

func TestLeadersGoToTheirZoneAndAreEvenThere(t *testing.T) {
	m := newModel(t, 1)
	m.addStores(9, 3)
	m.spreadRanges(36, 10)
	m.setPolicy(m.ranges, MostReplicas, "z1")
	m.run(m.conforms)
	for _, s := range m.stores {
		if s.Zone == "z1" && (s.Leaders < 100 || s.Leaders > 140) {
			t.Errorf("a store of the zone leads %d of 360 ranges", s.Leaders)
		}
	}
	if !NewCluster(m.stores).Calm() {
		t.Errorf("idle ranges are kept awake: %s", m)
	}
}

func TestSharesOfFive(t *testing.T) {
	for stores, want := range map[string][]float64{
		"a1 a2 b3 b4 c5 c6":       {100, 100, 100, 100, 100, 100},
		"a1 b2 c3 c4 c5 c6":       {120, 120, 90, 90, 90, 90},
		"a1 a2 a3 a4 b5 b6 c7":    {60, 60, 60, 60, 120, 120, 120},
		"a1 a2 a3 b4 b5 b6 c7 d8": {60, 60, 60, 60, 60, 60, 120, 120},
		"a1 a1 a2 a3 a4 a5":       {60, 60, 120, 120, 120, 120},
	} {
		facts := parseStores(stores)
		facts[0].Replicas, facts[0].ReplicasOfFive = 600, 600
		c := NewCluster(facts)
		for i, share := range want {
			if got := c.byID[uint64(i+1)].share; math.Abs(got-share) > 1e-9 {
				t.Errorf("%s: store %d has a share of %v, want %v", stores, i+1, got, share)
			}
		}
	}
}

func TestRangesOfFiveSpreadOverNewStores(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1)
	m.addStores(6, 3)
	m.addRanges(600)
	m.setPolicy(m.ranges, MostReplicas, "")
	m.run(m.conforms)
	m.addStores(54, 3)
	t.Logf("%+v, %s", m.run(func() bool { return m.even(replicas, 0.2) }), m)
	if mean, _ := m.peers(); !m.conforms() || mean > 2*reach {
		t.Errorf("the ranges are scattered, or badly spread: %s", m)
	}
}
