package scan

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A model is three ranges of one key each, whose timestamps know nothing of each other. One writer goes from
// key to key. The reads of a round reach their ranges in any order, and the writer may come between any two.
type model struct {
	Cluster
	choose   func(n int) int
	closed   [3]int64
	versions [3][]int64
	// writes is how many more there may be.
	writes int
	// states has the newest version of each key, after each write.
	states [][3]int64
}

var (
	modelKeys  = []keys.Span{keys.Only([]byte{0}), keys.Only([]byte{1}), keys.Only([]byte{2})}
	errNoLocks = errors.New("the caller may not lock")
)

func (m *model) stateAt(timestamp int64) (state [3]int64) {
	for k, versions := range m.versions {
		for _, v := range versions {
			if v <= timestamp {
				state[k] = v
			}
		}
	}
	return state
}

func (m *model) write() {
	for ; m.writes > 0; m.writes-- {
		k := m.choose(4) - 1
		if k < 0 {
			return
		}
		m.closed[k]++
		m.versions[k] = append(m.versions[k], m.closed[k])
		m.states = append(m.states, m.stateAt(1<<62))
	}
}

func (m *model) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	responses := make([]*seampb.Response, len(reads))
	for left := slices.Clone(reads); len(left) > 0; {
		m.write()
		next := m.choose(len(left))
		read := left[next]
		left = slices.Delete(left, next, next+1)

		k := read.Key[0]
		m.closed[k] = max(m.closed[k], read.NotBefore, read.Timestamp)
		newest := m.stateAt(1 << 62)[k]
		resp := &seampb.Response{Timestamp: m.closed[k], Whole: true, Changed: read.IfUnchanged && newest > read.Timestamp}
		if k < 2 { // the last key's versions are deletions, which no listing shows
			resp.Items = []*seampb.Item{{Modified: newest}}
		}
		responses[slices.Index(reads, read)] = resp
	}
	return responses, nil
}

func (m *model) Transact(*seampb.Txn, time.Duration) (int64, error) { return 0, errNoLocks }

// everyRun calls run once for each sequence of choices that it can make.
func everyRun(run func(choose func(n int) int)) {
	type choice struct{ made, of int }
	for path := []choice{}; ; path[len(path)-1].made++ {
		depth := 0
		run(func(n int) int {
			if depth++; depth > len(path) {
				path = append(path, choice{0, n})
			}
			return path[depth-1].made
		})
		for path[len(path)-1].made == path[len(path)-1].of-1 {
			if path = path[:len(path)-1]; len(path) == 0 {
				return
			}
		}
	}
}

func TestOptimisticReadShowsAStateThatTheKeysPassedThrough(t *testing.T) {
	outcomes := map[string]int{}
	everyRun(func(choose func(int) int) {
		// The first key seems the busiest. The other ranges may be behind it, or ahead.
		deleted := 5 + 30*int64(choose(2))
		m := &model{choose: choose, writes: 3, versions: [3][]int64{{20}, {2}, {deleted}}, closed: [3]int64{20, 10 + 20*int64(choose(2)), deleted}}
		m.states = [][3]int64{m.stateAt(deleted + 20)}
		timestamp, ok, err := optimistic(m, false, modelKeys)
		during, othersStill := slices.Clone(m.states), len(m.versions[1])+len(m.versions[2]) == 2
		m.write()
		switch {
		case err != nil, !ok && othersStill:
			t.Fatalf("it failed with the versions %v: %v", m.versions, err)
		case ok && !slices.Contains(during, m.stateAt(timestamp)):
			t.Fatalf("timestamp %d shows %v, and the keys passed through %v", timestamp, m.stateAt(timestamp), during)
		}
		outcomes[fmt.Sprint(ok, len(during) > 1)]++
	})
	if t.Log(outcomes); len(outcomes) != 3 {
		t.Errorf("some outcome was never reached: %v", outcomes)
	}
}

type routed struct {
	Cluster
	ends []string
}

func (r routed) Routes(span keys.Span, limit int) (routes []*seampb.Route) {
	for _, end := range r.ends[:min(limit, len(r.ends))] {
		routes = append(routes, &seampb.Route{Range: &seampb.Descriptor{End: []byte(end)}})
	}
	return routes
}

func TestPiecesTileTheSpansWhateverTheRoutesSay(t *testing.T) {
	span := func(start, end string) keys.Span { return keys.Span{Start: []byte(start), End: []byte(end)} }
	for _, c := range []struct {
		ends  []string
		spans []keys.Span
		want  string
	}{
		{nil, []keys.Span{span("b", "")}, `[["b", "")]`},
		{[]string{"a", "b", "d", "c", "f", "g", ""}, []keys.Span{span("b", "f")}, `[["b", "d") ["d", "f")]`},
		{nil, []keys.Span{span("b", "b\x00"), span("a", "c"), span("b", "b\x00")}, `[["a", "c") ["b", "b\x00")]`},
		{make([]string, narrowRanges+1), []keys.Span{span("", "")}, `[]`},
	} {
		if got := fmt.Sprint(cut(routed{ends: c.ends}, c.spans)); got != c.want {
			t.Errorf("%v is cut at %q into %s, and not %s", c.spans, c.ends, got, c.want)
		}
	}
}

func (*model) IdleAfter(keys.Span) time.Duration { return 0 }
