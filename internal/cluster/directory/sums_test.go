package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// Both tables go on changing before and after they are compared.
func TestTableIsSentOnlyThePartsThatDiffer(t *testing.T) {
	const n = 5 * walkedAtOnce
	numbered := func(i int, term uint64) *seampb.Route {
		r := route(fmt.Sprintf("%06d", i), fmt.Sprintf("%06d", i+1), 1, term, 1)
		r.Range.Id = uint64(1 + i)
		return r
	}
	from, to, random := New(), New(), rand.New(rand.NewPCG(1, 1))
	for i := range n {
		from.Learn(numbered(i, 1))
		to.Learn(numbered(i, 1))
	}
	for term := uint64(2); term < 5; term++ {
		elect := func() {
			for range 10 {
				from.Learn(numbered(random.IntN(n), term))
			}
		}
		elect()
		sums := to.Sums()
		elect()
		shared := from.Compare(sums)
		elect()
		sent := 0
		for at, routes := uint64(0), []*seampb.Route(nil); at < from.Position(); sent += len(routes) {
			routes, at = from.ChangesBeside(shared, at, 100)
			to.LearnAll(slices.Clone(routes))
		}
		same := func(a, b *seampb.Route) bool { return a.Term == b.Term }
		if !slices.EqualFunc(from.Span(keys.Span{}, 0), to.Span(keys.Span{}, 0), same) || sent > 30*routesInPart {
			t.Fatalf("after %d routes were sent for 30 changes, the tables' sums are equal: %v", sent, slices.Equal(from.Sums(), to.Sums()))
		}
	}
	if all, _ := from.ChangesBeside(from.Compare(New().Sums()), 0, 0); len(all) != n {
		t.Errorf("an empty table is sent %d routes of %d", len(all), n)
	}
}
