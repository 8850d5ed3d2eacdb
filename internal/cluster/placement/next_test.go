package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// parseStores reads stores such as "a1 b2:dead,full": zone a and machine 1, and
// so on. Their IDs count from 1.
func parseStores(text string) (stores []Store) {
	for i, field := range strings.Fields(text) {
		place, flags, _ := strings.Cut(field, ":")
		has := func(flag string) bool { return strings.Contains(flags, flag) }
		stores = append(stores, Store{
			ID: uint64(i + 1), Zone: place[:1], Machine: place[1:],
			Status:   Status(max(0, slices.IndexFunc([]string{"live", "silent", "dead", "gone"}, has))),
			Draining: has("draining"), Leaving: has("leaving"), Full: has("full"), WrittenOff: has("off"),
		})
	}
	return stores
}

// parseRange reads members such as "1 2? 4L". The first leads; L marks a
// learner, ? one that is unreachable, < one that is behind, each . five seconds
// without progress, and X one that has diverged.
func parseRange(text string) (r Range) {
	for _, field := range strings.Fields(text) {
		id, _ := strconv.ParseUint(strings.TrimRight(field, "L?<.X"), 10, 64)
		r.Members = append(r.Members, Member{
			Store: id, Learner: strings.Contains(field, "L"),
			Reachable: !strings.Contains(field, "?"), CaughtUp: !strings.ContainsAny(field, "?<."),
			StalledFor: time.Duration(strings.Count(field, ".")) * 5 * time.Second, Diverged: strings.Contains(field, "X"),
		})
	}
	r.Leader = r.Members[0].Store
	return r
}

// converge takes steps until there is none, with learners catching up at once.
// A step is shown as a letter for its action (J enters a joint configuration, and L leaves
// it), its store, any outgoing store after a slash, and ! if a repair.
func converge(c *Cluster, r *Range, rnd *rand.Rand) (steps []string, err error) {
	for len(steps) < 40 {
		step := Next(c, *r, rnd)
		if step.Action == Stay {
			return steps, nil
		}
		text := fmt.Sprintf("%c%d/%d%s", " AJLRT"[step.Action], step.Store, step.Outgoing, "!"[:oneIf(step.Repair)])
		steps = append(steps, strings.NewReplacer("L0/0", "L", "J0", "J", "/0", "").Replace(text))
		if err := apply(c, r, step); err != nil {
			return steps, err
		}
		if step.Action == AddLearner {
			r.Members[len(r.Members)-1].CaughtUp = true
		}
	}
	return steps, fmt.Errorf("there is no end to it")
}

func TestSlowLeaderDoesNotWaitForItsRangeToSettle(t *testing.T) {
	for _, c := range []struct {
		name, members string
		millis        [3]time.Duration
		shed          [3]float64
		want          string
	}{
		{"slow", "1 2 3<", [3]time.Duration{50, 1, 1}, [3]float64{1}, "T2!"},
		{"not found slow", "1 2 3", [3]time.Duration{50, 1, 1}, [3]float64{}, ""},
		{"the others are slow in other ways", "1 2 3", [3]time.Duration{50, 40, 60}, [3]float64{1, 1}, ""},
		{"nobody is ready", "1 2< 3?", [3]time.Duration{50, 1, 1}, [3]float64{1}, ""},
	} {
		stores, r := parseStores("a1 a2 a3"), parseRange(c.members)
		for i := range stores {
			r.Members[i].Wait, r.Members[i].Shed = c.millis[i]*time.Millisecond, c.shed[i]
		}
		steps, err := converge(NewCluster(stores), &r, rand.New(rand.NewPCG(1, 1)))
		if got := strings.Join(steps, " "); err != nil || got != c.want {
			t.Errorf("%s: got %q, want %q: %v", c.name, got, c.want, err)
		}
	}
}

func TestFullStoresHandOverToASlowOneWithRoom(t *testing.T) {
	r := parseRange("1 2 3")
	r.Members[0].Wait, r.Members[1].Wait = time.Millisecond, time.Millisecond
	r.Members[2].Wait, r.Members[2].Shed = 50*time.Millisecond, 1
	steps, err := converge(NewCluster(parseStores("a1:full a2:full a3")), &r, rand.New(rand.NewPCG(1, 1)))
	if got := strings.Join(steps, " "); err != nil || got != "T3!" {
		t.Errorf("got %q: %v", got, err)
	}
}

// The third store is down, and whichever of the others leads more is much the slower.
func TestTwoSlowStoresShareTheirLeaders(t *testing.T) {
	c, rnd := NewCluster(parseStores("a1 a2 a3:silent")), rand.New(rand.NewPCG(1, 1))
	leaves := func(id uint64, members string) bool {
		r := parseRange(members)
		r.ID, r.Members[0].Shed, r.Members[1].Shed = id, 1, 1
		r.Members[0].Wait, r.Members[1].Wait = 100*time.Millisecond, 10*time.Millisecond
		return Next(c, r, rnd).Action == Transfer
	}
	moved := 0
	for id := range uint64(100) {
		there, back := leaves(id, "1 2 3?"), leaves(id, "2 1 3?")
		if moved += oneIf(there); there && back {
			t.Fatalf("range %d goes to and fro", id)
		}
	}
	if moved < 30 {
		t.Errorf("%d of 100 ranges left the slower store", moved)
	}
}

func TestOnlyAMoveThatRepairsNothingGivesWayToACallersSplit(t *testing.T) {
	for _, c := range []struct {
		stores, members string
		caughtUp        bool
		want            Action
	}{
		{"a1 b2 c3 c4", "1 2 3 4L", false, Remove},
		{"a1 b2 c3 c4", "1 2 3 4L", true, EnterJoint},
		{"a1 b2 c3 c4", "1 2 4L", false, Stay},
		{"a1 b2 c3 c4", "1 2 3X 4L", false, Stay},
		{"a1 b2 b3 c4", "1 2 3 4L", false, Stay}, // it adds a zone
	} {
		r := parseRange(c.members)
		r.SplitWaits, r.CallerWaits, r.Members[len(r.Members)-1].CaughtUp = true, true, c.caughtUp
		if step := Next(NewCluster(parseStores(c.stores)), r, rand.New(rand.NewPCG(1, 1))); step.Action != c.want {
			t.Errorf("the step for %+v is %+v", c, step)
		}
	}
}

// The fourth store is alone in its zone, and too slow to take a snapshot.
func TestStalledLearnerGivesWayToASplit(t *testing.T) {
	c, rnd := NewCluster(parseStores("a1 b2 b3 c4")), rand.New(rand.NewPCG(1, 1))
	r := parseRange("1 2 3 4L.")
	expect := func(want Action) {
		t.Helper()
		if step := Next(c, r, rnd); step.Action != want {
			t.Errorf("the step for %+v is %+v", r, step)
		}
	}
	expect(Stay)
	r.SplitWaits = true
	expect(Remove)
	r.Members, r.Failed = r.Members[:3], []uint64{4}
	expect(Stay)
	r.SplitWaits = false
	expect(AddLearner)
}

func TestNext(t *testing.T) {
	for _, c := range []struct {
		name, stores, members string
		align                 []uint64
		want                  string
	}{
		{"alone", "a1", "1", nil, ""},
		{"two stores", "a1 a1", "1", nil, "A2! J2! L!"},
		{"grows over zones first", "a1 a2 b3", "1", nil, "A3! J3! L! A2! J2! L!"},
		{"then over machines", "a1 a1 a2 a2:full", "1", nil, "A3! J3! L! A2! J2! L!"},
		{"healthy", "a1 b2 c3 a4", "1 2 3", nil, ""},
		{"spreads to a new zone", "a1 b2 b3:silent c4", "1 2 3?", nil, "A4! J4/3 L! R3!"},
		{"spreads to a new machine", "a1 a2 a2 a3", "1 2 3?", nil, "A4! J4/3 L! R3!"},
		{"spreads to a zone that drains", "a1 b2 b3:silent c4:draining", "1 2 3?", nil, "A4! J4/3 L! R3!"},
		{"repairs there too", "a1 b2 c3:dead c4:draining a5", "1 2 3?", nil, "A4! J4/3! L! R3!"},
		{"knows a machine that is changing zones", "a1 b1 b2 b3", "1 2 3", nil, "A4! J4/2 L! R2!"},

		{"waits for a slow learner", "a1 b2 c3 c4", "1 2 3 4L.", nil, ""},
		{"but not for ever", "a1 b2 c3 c4", "1 2 3 4L....", nil, "R4"},
		{"nor long in a repair", "a1 b2 c3:dead c4", "1 2 3? 4L.", nil, "R4! A4! J4/3! L! R3!"},
		{"diverged is replaced", "a1 b2 c3 c4", "1 2 3X", nil, "A4! J4/3! L! R3!"},
		{"diverged is rebuilt in place", "a1 b2 c3", "1 2 3X", nil, "J/3! L! R3! A3! J3! L!"},
		{"but not at the cost of a majority", "a1 b2 c3", "1 2? 3X", nil, ""},
		{"diverged leader", "a1 b2 c3", "1X 2 3?", nil, "T2!"},
		{"all four are leaving", "a1:leaving a1:leaving b2:leaving c3:leaving a4:silent", "1 3 4 2L", nil, "R2!"},
		{"full leader", "a1:full b2:full c3", "1 2 3", nil, "T3!"},
		{"all full", "a1:full b2:full c3:full", "1 2 3", nil, ""},
		{"full keeps its replica", "a1 b2 c3:full c4", "1 2 3", nil, ""},
		{"unless it falls behind", "a1 b2 c3:full c4", "1 2 3?", nil, "A4! J4/3! L! R3!"},

		{"silent keeps its replica", "a1 b2 c3:silent c4", "1 2 3?", nil, ""},
		{"so does one not heard of", "a1 b2 c3", "1 2 9?", nil, ""},
		{"dead is replaced in its zone", "a1 b2 c3:dead a4 c5", "1 2 3?", nil, "A5! J5/3! L! R3!"},
		{"or else anywhere", "a1 b2 c3:dead a1", "1 2 3?", nil, "A4! J4/3! L! R3!"},
		{"dead with no replacement", "a1 b2 c3:dead c4:full c6:silent", "1 2 3?", nil, ""},
		{"repairs onto a store that drains, if no other is left", "a1 b2 c3:dead c4:full c5:draining c6:silent", "1 2 3?", nil, "A5! J5/3! L! R3!"},
		{"and moves off one that leaves", "a1 b2 c3:leaving c4:draining", "1 2 3", nil, "A4! J4/3! L! R3!"},
		{"dead to gossip but heard from", "a1 b2 c3:dead c4", "1 2 3", nil, ""},
		{"gone goes before one that may return", "a1 b2:full c3:gone c3", "1 2? 3 4L", nil, "J4/3! L! R3!"},
		{"a silent store on the learner's machine goes first", "a1 b2:leaving c3:silent c3", "1 2 3? 4L", nil, "J4/3! L! R3!"},
		{"gone is replaced on its machine", "a1 b2 c3:gone c3", "1 2 3?", nil, "J/3! L! R3! A4! J4! L!"},
		{"gone is dropped with no spare", "a1 b2 c3:gone", "1 2 3?", nil, "J/3! L! R3!"},
		{"gone does not wait for a refill", "a1 b2 c3:gone c3", "1 2 3? 4L<", nil, "J/3! L! R3!"},
		{"no quorum", "a1 b2:silent c3:dead c4", "1 2? 3?", nil, ""},
		{"leaving", "a1:leaving b2 c3 a4", "1 2 3<", nil, "T2! A4! J4/1! L! R1!"},
		{"leaving while another is silent", "a1 b2:leaving c3:silent b4", "1 2 3?", nil, "A4! J4/2! L! R2!"},
		{"the only voter leaves", "a1:leaving a2", "1", nil, "A2! J2! T2! L!"},
		{"draining keeps its replica", "a1:draining b2:draining c3 a4", "1 2 3", nil, "T3!"},
		{"draining with nobody ready", "a1:draining b2 c3", "1 2< 3?", nil, ""},

		{"waits for a learner", "a1 b2 c3:dead c4 c5", "1 2 3? 4L<", nil, ""},
		{"also one not heard from yet", "a1 b2 c3:dead c4 c5", "1 2 3? 4L?", nil, ""},
		{"and one that gossip has not told of", "a1 b2 c3", "1 2 3 9L", nil, ""},
		{"gives up on a silent learner", "a1 b2 c3:dead c4:silent c5", "1 2 3? 4L?", nil, "R4! A5! J5/3! L! R3!"},
		{"a move for balance serves as repair", "a1 b2 c3:dead c4", "1 2 3? 4L", nil, "J4/3! L! R3!"},
		{"the leader's replica goes", "a1 b2 c3 a4", "1 2< 3< 4L", nil, "J4/1 T4! L! R1!"},

		{"aligned", "a1 b2 c3 a4", "1 2 3", []uint64{3, 2, 1}, ""},
		{"aligns", "a1 b2 c3 a4 b5", "1 2< 3<", []uint64{4, 5, 3}, "A4 J4/1 T4! L! R1! A5 J5/2 L! R2!"},
		{"aligns without its learner", "a1 b2 c3 a4", "1 2 3 4L", []uint64{1, 2, 3}, "R4"},
		{"aligns past a learner", "a1 b2 c3 b4 c5", "1 2 3 4L<", []uint64{1, 2, 5}, "R4 A5 J5/3 L! R3!"},
		{"aligns at the cost of spread", "a1 b2 c3 a4", "1 2 3", []uint64{1, 2, 4}, "A4 J4/3 L! R3!"},
		{"repairs by aligning", "a1 b2 c3:dead c4 a5", "1 2 3?", []uint64{1, 2, 5}, "A5! J5/3! L! R3!"},
		{"repairs rather than stay aligned", "a1 b2 c3:dead c4", "1 2 3?", []uint64{1, 2, 3}, "A4! J4/3! L! R3!"},
		{"takes one store that is written off", "a1 b2 c3:dead c4:off", "1 2 3?", nil, "A4! J4/3! L! R3!"},
		{"but no second", "a1 b2:off c3:dead c4:off a5", "1 2 3?", nil, "A5! J5/3! L! R3!"},
		{"though it is a learner already", "a1 b2:off c3:dead c4:off", "1 2 3? 4L", nil, "R4!"},
		{"nor for a merge", "a1 b2:off c3 c4:off", "1 2 3", []uint64{1, 2, 4}, ""},
		{"does not align to a silent store", "a1 b2 c3 b4 c5:silent", "1 2 3", []uint64{1, 4, 5}, ""},
	} {
		for seed := range uint64(20) {
			r := parseRange(c.members)
			r.ID, r.Align = seed, c.align
			steps, err := converge(NewCluster(parseStores(c.stores)), &r, rand.New(rand.NewPCG(seed, 0)))
			if got := strings.Join(steps, " "); got != c.want || err != nil {
				t.Errorf("%s: got %q, %v; want %q", c.name, got, err, c.want)
				break
			}
		}
	}
}

func randomCase(rnd *rand.Rand) (stores []Store, r Range) {
	rare := func() bool { return rnd.IntN(8) == 0 }
	for i := range 1 + rnd.IntN(8) + 40*oneIf(rare()) {
		stores = append(stores, Store{
			ID: uint64(i + 1), Zone: fmt.Sprint(rnd.IntN(4)), Machine: fmt.Sprint(rnd.IntN(2)),
			Status: Status(rnd.IntN(4) * oneIf(rare())), Draining: rare(), Leaving: rare(), Full: rare(),
			Replicas: rnd.IntN(100), Leaders: rnd.IntN(30),
		})
	}
	for n, i := range rnd.Perm(len(stores))[:1+rnd.IntN(min(len(stores), 4))] {
		up := n == 0 || stores[i].Status == Live
		r.Members = append(r.Members, Member{Store: stores[i].ID, Learner: n == Replication || n > 0 && rare(), Reachable: up, CaughtUp: up})
	}
	r.ID, r.Leader = rnd.Uint64(), r.Members[0].Store
	for _, i := range rnd.Perm(len(stores))[:min(len(stores), Replication)*rnd.IntN(2)] {
		r.Align = append(r.Align, stores[i].ID)
	}
	if rare() {
		r.Align, r.Heading = nil, r.Align
	}
	return stores, r
}

// catchMidChange makes a range joint, whatever has since become of the stores: its last
// member is joining, in place of another if there are three.
func catchMidChange(r *Range, rnd *rand.Rand) {
	last := len(r.Members) - 1
	if last == 0 {
		return
	}
	for i := range r.Members {
		r.Members[i].Learner, r.Members[i].Joining = false, i == last
	}
	if last == Replication {
		r.Members[rnd.IntN(last)].Leaving = true
	}
}

// Whatever the facts, every step is safe, the steps end, and they end where
// they should if nothing stands in the way.
func TestAnyRangeConvergesSafely(t *testing.T) {
	rnd := rand.New(rand.NewPCG(2, 2))
	for i := range 75_000 {
		stores, r := randomCase(rnd)
		if i >= 50_000 {
			catchMidChange(&r, rnd)
		}
		c, before := NewCluster(stores), fmt.Sprintf("%+v", r)
		steps, err := converge(c, &r, rnd)
		p := plan{c: c, r: &r}
		for _, m := range r.Members {
			p.voters = append(p.voters, p.store(m.Store))
		}
		unhindered := count(p.voters, func(s *store) bool { return s.Status == Live && !s.Draining }) == len(p.voters)
		switch {
		case err != nil || !unhindered:
		case len(r.Members) > Replication && count(p.voters, p.doomed) < len(p.voters):
			err = fmt.Errorf("a move is unfinished")
		case p.healthy() < Replication && slices.ContainsFunc(c.open, p.canAdd):
			err = fmt.Errorf("it is not repaired")
		case p.canReach(r.Align) && slices.ContainsFunc(p.voters, func(s *store) bool { return !slices.Contains(r.Align, s.ID) }):
			err = fmt.Errorf("it is not aligned")
		case len(r.Align) == 0 && c.spreadOf(p.voters) < c.attainable:
			err = fmt.Errorf("it is not spread")
		}
		if err != nil {
			t.Fatalf("%v after %s\nstores %+v\nrange %s", err, steps, stores, before)
		}
	}
}

// Leaving a slow store must not undo a transfer that was made for another reason, nor the other way round.
func TestAnyRangeConvergesAmongSlowStores(t *testing.T) {
	rnd := rand.New(rand.NewPCG(3, 3))
	for i := range 50_000 {
		stores, r := randomCase(rnd)
		if i%3 == 0 {
			catchMidChange(&r, rnd)
		}
		for i := range r.Members {
			r.Members[i].Wait, r.Members[i].Shed = time.Millisecond<<rnd.IntN(6), float64(rnd.IntN(3))/2
		}
		before := fmt.Sprintf("%+v", r)
		if steps, err := converge(NewCluster(stores), &r, rnd); err != nil {
			t.Fatalf("%v after %s\nstores %+v\nrange %s", err, steps, stores, before)
		}
	}
}

func TestShares(t *testing.T) {
	for stores, want := range map[string][]float64{
		"a1 a2":                   {300, 300},
		"a1 a1 a1 a1":             {150, 150, 150, 150},
		"a1 b2 c3 c4":             {200, 200, 100, 100},
		"a1 a2 a3 a4 a5 b6":       {80, 80, 80, 80, 80, 200},
		"a1 a1 a1 a2 a3 a4":       {200. / 3, 200. / 3, 200. / 3, 400. / 3, 400. / 3, 400. / 3},
		"a1 b2 c3:silent c4:dead": {200, 200, 200, 0},
	} {
		facts := parseStores(stores)
		facts[0].Replicas = 600
		c := NewCluster(facts)
		for i, share := range want {
			if got := c.byID[uint64(i+1)].share; math.Abs(got-share) > 1e-9 {
				t.Errorf("%s: store %d has a share of %v, want %v", stores, i+1, got, share)
			}
		}
	}
}

func thousandStores(b *testing.B) []Store {
	m := newModel(b, 1)
	m.addStores(1000, 3)
	for i := range m.stores {
		m.stores[i].Replicas, m.stores[i].Leaders = 78+i%5, 26+i%2
	}
	return m.stores
}

func BenchmarkNewCluster(b *testing.B) {
	stores := thousandStores(b)
	for b.Loop() {
		NewCluster(stores)
	}
}

func BenchmarkNextAtRest(b *testing.B) {
	c, rnd := NewCluster(thousandStores(b)), rand.New(rand.NewPCG(1, 1))
	r := Range{Leader: c.ring[0].ID, Settled: true}
	for _, s := range c.ring[:Replication] {
		r.Members = append(r.Members, Member{Store: s.ID, Reachable: true, CaughtUp: true})
		r.Left, r.Right = append(r.Left, s.ID), append(r.Right, s.ID)
	}
	for b.Loop() {
		Next(c, r, rnd)
	}
}

// Seen at 300 servers: the three founders lagged under their surplus, and so kept it.
func TestLaggingStoreShedsReplicasAndTakesNoLeader(t *testing.T) {
	stores := parseStores("a1 b2 c3 a4 b5 c6")
	for i := range Replication {
		stores[i].Replicas = 100
	}
	stores[0].Leaders = 100
	c, r, rnd := NewCluster(stores), parseRange("1 2 3"), rand.New(rand.NewPCG(1, 1))
	r.Settled, r.Members[1].Lagging, r.Members[2].Lagging = true, true, true
	steps := map[Action]int{}
	for range 1000 {
		steps[Next(c, r, rnd).Action]++
	}
	if steps[AddLearner] == 0 || steps[Transfer] > 0 {
		t.Errorf("%d moves and %d transfers, want only moves", steps[AddLearner], steps[Transfer])
	}
}

func TestLaggingStoreRelievesOnlyAFarSlowerLeader(t *testing.T) {
	stores := parseStores("a1 b2 c3")
	stores[0].Leaders, stores[1].Leaders = 100, 100
	c, rnd := NewCluster(stores), rand.New(rand.NewPCG(1, 1))
	for wait, want := range map[time.Duration]bool{0: false, 2 * time.Millisecond: true, 20 * time.Millisecond: false, 60 * time.Millisecond: false} {
		r, relieved := parseRange("1 2 3"), false
		r.Settled, r.Members[0].Wait, r.Members[2].Lagging, r.Members[2].Wait = true, 60*time.Millisecond, true, wait
		for range 1000 {
			relieved = relieved || Next(c, r, rnd).Action == Transfer
		}
		if relieved != want {
			t.Errorf("with a wait of %v, it is given leaders: %v", wait, relieved)
		}
	}
}

func TestDrainIsSharedWithAStoreThatShedsOnlyAFewLeaders(t *testing.T) {
	stores := parseStores("a1 b2 c3")
	stores[0].Draining = true
	c, rnd := NewCluster(stores), rand.New(rand.NewPCG(1, 1))
	for shed, want := range map[float64][2]int{0.125: {350, 500}, 1: {0, 0}} {
		taken := 0
		for id := range uint64(1000) {
			r := parseRange("1 2 3")
			if r.ID, r.Members[2].Shed = id, shed; Next(c, r, rnd).Store == 3 {
				taken++
			}
		}
		if taken < want[0] || taken > want[1] {
			t.Errorf("a store that sheds %v is given %d of 1000 leaders", shed, taken)
		}
	}
}

func TestStoreStandsInForTwoOnlyIfItIsFarQuicker(t *testing.T) {
	stores := parseStores("a1 b2 c3")
	stores[0].Leaders, stores[1].Leaders = 120, 180
	c, rnd := NewCluster(stores), rand.New(rand.NewPCG(1, 1))
	for wait, want := range map[time.Duration]bool{2 * time.Millisecond: true, 6 * time.Millisecond: false} {
		r := parseRange("1 2 3")
		r.Members[0].Wait, r.Members[0].Shed, r.Members[1].Wait, r.Members[2].CaughtUp = 10*time.Millisecond, 1, wait, false
		if handed := Next(c, r, rnd).Action == Transfer; handed != want {
			t.Errorf("with a wait of %v, it is given more leaders: %v", wait, handed)
		}
	}
}

// All the leaders would otherwise go to and fro, for as long as the third store is away.
func TestTwoOverworkedStoresGoOnSharingTheLeaders(t *testing.T) {
	for name, c := range map[string]struct {
		third  func(*Store, *Member)
		wait   time.Duration
		handed bool
	}{
		"the third is well":        {func(*Store, *Member) {}, 150 * time.Millisecond, true},
		"the third is drained":     {func(s *Store, _ *Member) { s.Draining = true }, 150 * time.Millisecond, false},
		"the third is catching up": {func(_ *Store, m *Member) { m.Lagging = true }, 150 * time.Millisecond, false},
		"the leader hardly works":  {func(s *Store, _ *Member) { s.Draining = true }, time.Second, true},
	} {
		stores, r := parseStores("a1 b2 c3"), parseRange("1 2 3")
		stores[0].Leaders, stores[1].Leaders, stores[0].Shed = 150, 150, 1
		r.Members[0].Wait, r.Members[0].Shed, r.Members[1].Wait = c.wait, 1, 8*time.Millisecond
		c.third(&stores[2], &r.Members[2])
		if handed := Next(NewCluster(stores), r, rand.New(rand.NewPCG(1, 1))).Action == Transfer; handed != c.handed {
			t.Errorf("%s: handed over is %t", name, handed)
		}
	}
}

func TestBusyRangesMoveThroughABacklog(t *testing.T) {
	stores := parseStores("a1 b2 c3 a4 b5 c6")
	for i := range Replication {
		stores[i].Replicas, stores[i].Leaders, stores[i].Load = 300, 100, 1000
	}
	c, rnd := NewCluster(stores), rand.New(rand.NewPCG(1, 1))
	moves := func(load float64, backlog int) (n int) {
		r := parseRange("1 2 3")
		r.Settled, r.Load, r.Backlog = true, load, backlog
		for range 1000 {
			n += oneIf(Next(c, r, rnd).Action == AddLearner)
		}
		return n
	}
	if quiet, busy, late := moves(0, quietBacklog), moves(100, quietBacklog), moves(100, busyBacklog); quiet > 0 || busy == 0 || late > 0 {
		t.Errorf("a quiet range moved %d times, a busy one %d, and %d behind a long backlog", quiet, busy, late)
	}
}

func TestCopysetsAreFewAndGiveEachStoreItsShare(t *testing.T) {
	rnd := rand.New(rand.NewPCG(3, 3))
	for range 200 {
		var facts []Store
		zones, machines := 1+rnd.IntN(5), 1+rnd.IntN(9)
		for i := range Replication + rnd.IntN(40) {
			facts = append(facts, Store{ID: uint64(i + 1), Zone: fmt.Sprint(rnd.IntN(zones))})
			facts[i].Machine = fmt.Sprint(facts[i].Zone, "-", rnd.IntN(machines))
		}
		c, copysets, held := NewCluster(facts), map[[Replication]*store]bool{}, map[*store]float64{}
		const points = 1009
		for i := range points {
			abreast := c.track.copysetAt((float64(i) + 0.3) / points)
			if c.spreadOf(abreast) < c.attainable || abreast[0] == abreast[1] || abreast[1] == abreast[2] {
				t.Fatalf("a copyset is badly spread among %+v", facts)
			}
			for _, s := range abreast {
				copysets[[Replication]*store(abreast)], held[s] = true, held[s]+1.0/points
			}
		}
		for _, s := range c.track {
			if math.Abs(held[s]-s.part) > 2.0/points || len(copysets) > len(facts) {
				t.Fatalf("store %d is in %v of %d copysets, not %v, among %+v", s.ID, held[s], len(copysets), s.part, facts)
			}
		}
	}
}

// The founders of 1,008 nodes once kept 5,000 ranges, which split faster than they left.
func TestRangeLeavesACrowdedStoreBeforeItSplits(t *testing.T) {
	c, rnd := NewCluster(parseStores("a1 b2 c3 a4 b5 c6")), rand.New(rand.NewPCG(1, 1))
	r := parseRange("1 2 3")
	if r.Splitting, r.Held = true, crowdedBeyond; Next(c, r, rnd).Action != Stay {
		t.Error("it moved from a store with room")
	}
	r.Held++
	step := Next(c, r, rnd)
	if !step.BeforeSplit || apply(c, &r, step) != nil {
		t.Fatalf("it took the step %+v", step)
	}
	r.Splitting, r.Members[Replication].CaughtUp, r.Held = false, true, 0 // as on the stores that will lead it
	steps, err := converge(c, &r, rnd)
	if err != nil || len(r.Heading) > 0 || slices.ContainsFunc(r.Members, func(m Member) bool { return m.Store <= 3 }) {
		t.Errorf("after %s (%v) it is %+v", steps, err, r)
	}
}

// A range that split on its way has left its heading to all of its parts.
func TestPartsOfAMovingRangeDoNotCrowdItsGoal(t *testing.T) {
	c, rnd := NewCluster(parseStores("a1 b2 c3 a4 b5 c6 a7 b8 c9")), rand.New(rand.NewPCG(1, 1))
	r := parseRange("2 3 4")
	r.Leader = 4
	r.Heading, r.Splitting, r.Held = []uint64{4, 5, 6}, true, crowdedBeyond
	if step := Next(c, r, rnd); step.Store != 5 || !slices.Equal(step.Heading, r.Heading) {
		t.Errorf("with room at its goal, it took the step %+v", step)
	}
	r.Held++
	if step := Next(c, r, rnd); step.Action != AddLearner || slices.Contains(step.Heading, 4) {
		t.Errorf("with its goal crowded, it took the step %+v", step)
	}
}
