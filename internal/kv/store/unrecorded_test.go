package store

import (
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/directory"
)

// The keys are cut in six. Each part is a gap, a range elsewhere, or one that has a voter here, in every way.
func TestReadinessPassesOverAnyGaps(t *testing.T) {
	const gap, elsewhere, here, kinds = 0, 1, 2, 3
	bounds := [][]byte{nil, {'b'}, {'d'}, {'f'}, {'h'}, {'j'}, nil}
	parts := len(bounds) - 1
	for layout := range 729 {
		s, last := new(Store), -1
		s.index.init()
		s.env.Store, s.env.Directory = here, directory.New()
		for i, rest := 0, layout; i < parts; i, rest = i+1, rest/kinds {
			if kind := rest % kinds; kind != gap {
				members := []*seampb.Member{{Store: uint64(kind), Replica: 1}}
				s.env.Directory.Learn(&seampb.Route{Range: &seampb.Descriptor{Id: uint64(i + 1), Generation: 1, Start: bounds[i], End: bounds[i+1], Members: members}})
				if kind == here {
					last = i
				}
			}
		}
		for i := range parts {
			for _, from := range [][]byte{bounds[i], {'a' + 2*byte(i)}} { // the part's first key, and a later one
				s.unrecorded.remain, s.unrecorded.from = true, from
				if got := s.UnrecordedAsFarAsKnown(); got > 0 != (last >= i) {
					t.Fatalf("layout %d from %q: %d are unrecorded, and the last voter here is of part %d", layout, from, got, last)
				}
			}
		}
	}
}

func TestGapThatIsPassedIsNotLookedAtAgain(t *testing.T) {
	gaps := gapsAhead{{End: []byte("b")}, {Start: []byte("d"), End: []byte("f")}, {Start: []byte("h")}}
	for _, c := range []struct {
		key    string
		inside bool
		left   int
	}{{"", true, 3}, {"b", false, 2}, {"d", true, 2}, {"e", true, 2}, {"f", false, 1}, {"z", true, 1}} {
		if inside := gaps.advanceTo([]byte(c.key)); inside != c.inside || len(gaps) != c.left {
			t.Errorf("%q is in a gap: %t, and %d are left", c.key, inside, len(gaps))
		}
	}
}
