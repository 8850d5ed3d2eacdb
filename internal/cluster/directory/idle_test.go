package directory

import (
	"fmt"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func hiding() *Table {
	t := New()
	t.HideIdleLeaders(true)
	t.Sums()
	return t
}

func TestHiddenLeadersAreNoNewsAndNoDifference(t *testing.T) {
	const n = 1000
	numbered := func(i int, term uint64) *seampb.Route {
		r := route(fmt.Sprintf("%06d", i), fmt.Sprintf("%06d", i+1), 1, term, term)
		r.Range.Id = uint64(1 + i)
		return r
	}
	own, other, open := hiding(), hiding(), New()
	for i := range n {
		own.Learn(numbered(i, 1))
		other.Learn(numbered(i, 1))
	}
	position := own.Position()
	for i := range n {
		own.LearnOfIdle(numbered(i, 3))
		own.LearnOfIdle(numbered(i, 2))
		open.LearnOfIdle(numbered(i, 1))
		open.LearnOfIdle(numbered(i, 3))
	}
	if news, _ := own.Changes(position, 0); len(news) > 0 || own.Lookup([]byte("000007")).Leader != 3 || own.Len() != n {
		t.Errorf("it has %d changes, and the route %v", len(news), own.Lookup([]byte("000007")))
	}
	if sent, _ := own.ChangesBeside(own.Compare(other.Sums()), 0, 0); len(sent) > 0 {
		t.Errorf("a new neighbor is sent %d routes", len(sent))
	}
	if own.HideIdleLeaders(false); !slices.Equal(own.Sums(), open.Sums()) || open.Position() != 2*n {
		t.Error("its sums have not followed its leaders, or a table that hides none has hidden some")
	}
}

func TestHiddenLeaderHidesNoDescriptor(t *testing.T) {
	table := hiding()
	table.Learn(route("a", "z", 1, 1, 1))
	position := table.Position()
	table.LearnOfIdle(route("a", "m", 2, 1, 1))
	table.LearnOfIdle(route("a", "m", 2, 2, 2))
	table.LearnOfIdle(route("a", "z", 1, 2, 2)) // only a part of it is left
	news, _ := table.Changes(position, 0)
	if len(news) != 2 || news[0].Range.Generation != 2 || news[0].Leader != 2 || table.Lookup([]byte("b")) != news[0] {
		t.Errorf("the news is %v", news)
	}
}
