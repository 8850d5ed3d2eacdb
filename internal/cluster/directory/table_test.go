package directory

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func route(start, end string, generation, term, leader uint64) *seampb.Route {
	return &seampb.Route{
		Range: &seampb.Descriptor{Start: []byte(start), End: []byte(end), Generation: generation},
		Term:  term, Leader: leader,
	}
}

func TestNewestWins(t *testing.T) {
	table := New()
	for _, step := range []struct {
		route *seampb.Route
		news  bool
	}{
		{nil, false},
		{&seampb.Route{}, false},
		{route("b", "a", 1, 1, 1), false},
		{route("", "", 1, 2, 0), true},
		{route("", "", 1, 1, 7), false},
		{route("", "", 1, 2, 7), true},
		{route("", "", 1, 2, 7), false},
		{route("", "", 1, 3, 0), true},
		{route("", "m", 2, 1, 0), true},
	} {
		changed := table.Changed()
		if got := table.Learn(step.route); got != step.news {
			t.Fatalf("Learn(%v) = %v", step.route, got)
		}
		signalled := false
		select {
		case <-changed:
			signalled = true
		default:
		}
		if signalled != step.news {
			t.Fatalf("after Learn(%v), Changed signalled: %v", step.route, signalled)
		}
	}
}

// TestAgainstModel compares a table with a list of all that it was told, and
// with a second table that is fed by Changes alone.
func TestAgainstModel(t *testing.T) {
	const letters = "abcdefghijkl"
	for seed := range uint64(300) {
		watcher, followed := new(Follower), map[*seampb.Route]int{}
		rnd := rand.New(rand.NewPCG(seed, 0))
		bound := func() string {
			i := rnd.IntN(len(letters) + 1)
			return letters[i:min(i+1, len(letters))]
		}
		table, follower, position := New(), New(), uint64(0)
		var told []*seampb.Route
		newest := func(key string) (best *seampb.Route) {
			for _, r := range told {
				if r.Range.Span().Contains([]byte(key)) && (best == nil || Newer(r, best)) {
					best = r
				}
			}
			return best
		}
		for _, generation := range rnd.Perm(20) {
			told = append(told, route(bound(), bound(), uint64(generation), 1, 0))
			table.Learn(told[len(told)-1])
			for range 10 {
				var routes []*seampb.Route
				routes, position = table.Changes(position, 2)
				for _, r := range routes {
					follower.Learn(r)
				}
			}
			bulk, cut := New(), rnd.IntN(len(told))
			bulk.LearnAll(slices.Clone(told[:cut]))
			bulk.LearnAll(slices.Clone(told[cut:]))
			if got := bulk.Span(keys.Span{}, 0); !slices.Equal(got, table.Span(keys.Span{}, 0)) || bulk.Len() != len(got) {
				t.Fatalf("seed %d: LearnAll has made %v, and counts %d", seed, got, bulk.Len())
			}
			want, previous := []*seampb.Route{newest("")}, ""
			for _, letter := range letters {
				key := string(letter)
				if table.Lookup([]byte(key)) != newest(key) || follower.Lookup([]byte(key)) != newest(key) {
					t.Fatalf("seed %d: Lookup(%q) is not %v", seed, key, newest(key))
				}
				if got := table.Before([]byte(key)); got != newest(previous) {
					t.Fatalf("seed %d: Before(%q) = %v, want %v", seed, key, got, newest(previous))
				}
				if previous = key; !slices.Contains(want, newest(key)) {
					want = append(want, newest(key))
				}
			}
			want = slices.DeleteFunc(want, func(r *seampb.Route) bool { return r == nil })
			for _, letter := range letters {
				if key := string(letter); bulk.Lookup([]byte(key)) != newest(key) {
					t.Fatalf("seed %d: after LearnAll, Lookup(%q) is not %v", seed, key, newest(key))
				}
			}
			if got := table.Span(keys.Span{}, 0); !slices.Equal(got, want) {
				t.Fatalf("seed %d: Span = %v, want %v", seed, got, want)
			}
			watcher.CatchUp(table, func(r *seampb.Route, pieces int) { followed[r] += pieces })
			maps.DeleteFunc(followed, func(r *seampb.Route, pieces int) bool { return r == nil || pieces == 0 })
			if len(followed) != len(want) || slices.ContainsFunc(want, func(r *seampb.Route) bool { return followed[r] <= 0 }) {
				t.Fatalf("seed %d: a follower has %v, want %v", seed, followed, want)
			}
			if got := table.Span(keys.Span{}, 2); !slices.Equal(got, want[:min(2, len(want))]) {
				t.Fatalf("seed %d: Span with a limit = %v, of %v", seed, got, want)
			}
			if got, _ := table.Changes(0, 0); len(got) != len(want) {
				t.Fatalf("seed %d: %d routes kept, but %d in use", seed, len(got), len(want))
			}
		}
	}
}

// TestManyLeaves grows a table to many leaves and folds it up again.
func TestManyLeaves(t *testing.T) {
	const size = 2000
	key := func(i int) string { return fmt.Sprintf("%04d", i) }
	rnd, table, model := rand.New(rand.NewPCG(1, 1)), New(), make([]*seampb.Route, size)
	for step := range 6000 {
		start, width := rnd.IntN(size), 1
		if step > 5000 {
			width += rnd.IntN(step - 5000)
		}
		end := min(start+width, size)
		r := route(key(start), key(end), uint64(step+rnd.IntN(100)), 1, 0)
		table.Learn(r)
		for i := start; i < end; i++ {
			if model[i] == nil || Newer(r, model[i]) {
				model[i] = r
			}
		}
		if step%100 != 99 {
			continue
		}
		for i, want := range model {
			if table.Lookup([]byte(key(i))) != want || table.Before([]byte(key(i+1))) != want {
				t.Fatalf("step %d: key %d does not have %v", step, i, want)
			}
		}
		if all, _ := table.Changes(0, 0); len(all) != len(table.Span(keys.Span{}, 0)) {
			t.Fatalf("step %d: Changes and Span disagree", step)
		}
	}
}

func tiled(n int, generation uint64, table *Table) *Table {
	for i := range n {
		table.Learn(route(fmt.Sprintf("acct/%06d", i), fmt.Sprintf("acct/%06d", i+1), generation, 1, 1))
	}
	return table
}

func TestLookupDuringLearn(t *testing.T) {
	table := tiled(200, 1, New())
	var wg sync.WaitGroup
	for generation := range uint64(4) {
		wg.Go(func() { tiled(200, 2+generation, table) })
		wg.Go(func() {
			for i := range 2000 {
				if table.Lookup(fmt.Appendf(nil, "acct/%06d", i%200)) == nil {
					t.Error("a reader saw a gap")
				}
			}
		})
	}
	wg.Wait()
}

func BenchmarkLookup(b *testing.B) {
	table := tiled(8000, 1, New())
	probes := make([][]byte, 4096)
	for i := range probes {
		probes[i] = fmt.Appendf(nil, "acct/%06dx", rand.IntN(8000))
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		table.Lookup(probes[i%len(probes)])
	}
}

func BenchmarkLearn(b *testing.B) {
	table := tiled(8000, 1, New())
	b.ReportAllocs()
	for term := uint64(2); b.Loop(); term++ {
		i := rand.IntN(8000)
		table.Learn(route(fmt.Sprintf("acct/%06d", i), fmt.Sprintf("acct/%06d", i+1), 1, term, 1))
	}
}

func TestConfinedTableHoldsOneClustersRoutes(t *testing.T) {
	of := func(cluster string, generation uint64) *seampb.Route {
		return &seampb.Route{Range: &seampb.Descriptor{Cluster: cluster, Id: 1, Generation: generation}}
	}
	table := New()
	table.Learn(of("ours", 9)) // from another history
	table.Confine("ours")
	if !table.Learn(of("ours", 1)) || table.Learn(of("theirs", 2)) {
		t.Errorf("it holds %v", table.Lookup(nil))
	}
}

func TestVoterSetsAreThoseOfTheNewestRoutes(t *testing.T) {
	table := New()
	learn := func(start, end string, generation uint64, members ...*seampb.Member) string {
		r := route(start, end, generation, 1, 0)
		r.Range.Members = members
		table.Learn(r)
		var sets [][]uint64
		for _, set := range table.VoterSets().Sets {
			sets = append(sets, set.Stores)
		}
		return fmt.Sprint(sets)
	}
	a, b, c := &seampb.Member{Store: 1}, &seampb.Member{Store: 2}, &seampb.Member{Store: 3}
	got := []string{
		learn("", "", 1, b, a, &seampb.Member{Store: 3, Learner: true}),
		learn("m", "", 2, a, &seampb.Member{Store: 2, Leaving: true}, &seampb.Member{Store: 3, Joining: true}),
		learn("m", "", 3, a, c),
		learn("", "m", 3, c, a),
	}
	if want := []string{"[[1 2]]", "[[1 2] [1 3]]", "[[1 2] [1 3]]", "[[1 3]]"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Whoever has one table's sets, and is told those beside them in another, has all that the other has.
func TestVoterSetsBesideLeaveOutOnlyWhatIsKnown(t *testing.T) {
	ours, theirs := New(), New()
	for i := range uint64(300) {
		for _, table := range []*Table{ours, theirs} {
			r := route(fmt.Sprintf("%03d", i), fmt.Sprintf("%03d", i+1), 1, 1, 0)
			if r.Range.Members = []*seampb.Member{{Store: i + 1}, {Store: i + 2}}; table == theirs && i%100 == 0 {
				r.Range.Members[1].Store = 1000
			}
			table.Learn(r)
		}
	}
	told := theirs.VoterSetsBeside(ours.VoterSets().PartDigests).Sets
	for _, set := range theirs.VoterSets().Sets {
		if !slices.ContainsFunc(slices.Concat(told, ours.VoterSets().Sets), set.EqualVT) {
			t.Errorf("%v was left out", set.Stores)
		}
	}
	if len(told) > 60 {
		t.Errorf("three sets differ, and %d were listed", len(told))
	}
}

func TestRoutesAreSortedWhateverTheirKeysShare(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 2))
	routes := make([]*seampb.Route, 5000)
	for i := range routes {
		start := make([]byte, rnd.IntN(30))
		for j := range start {
			start[j] = byte(rnd.IntN(12) / 11)
		}
		routes[i] = route(string(start), "", 1, 1, 0)
	}
	if !slices.IsSortedFunc(inKeyOrder(routes), func(a, b sortedRoute) int { return slices.Compare(a.route.Range.Start, b.route.Range.Start) }) {
		t.Error("they are out of order")
	}
}
