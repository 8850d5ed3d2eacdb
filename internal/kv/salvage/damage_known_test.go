//go:build knownbugs

package salvage

import (
	"slices"
	"testing"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Stores 1 and 3 committed entry 11, and 3 is lost. Store 1 can read that entry, but needs a bad page
// to apply it. Store 2 has the page, and its log ends before the part that store 1 can lend.
func TestBadPageCostsNoWriteThatALogStillHas(t *testing.T) {
	if knownbug.Shows(t, "salvaged-log-needs-a-bad-page") { // every time
		return
	}
	all := rangeOf(1, "", "", 5)
	behind := copyOf(all, 2)
	behind.Stages[0].Index, behind.Committed, behind.Usable, behind.Last.Index = 8, 8, 8, 8
	tail := &Source{Store: 1, Range: 1, Tail: true, Lends: []*Entry{{Index: 9, Term: 2}, {Index: 10, Term: 2}, {Index: 11, Term: 2}}}
	plan := Plan([]*Survivor{store(1, copyOf(all, 2, nil)), store(2, behind)}, []*Source{tail})
	if !slices.ContainsFunc(plan, func(s *Source) bool { return s.Through == 11 }) {
		t.Errorf("no key gets the writes of entry 11: %s", summarize(plan))
	}
}
