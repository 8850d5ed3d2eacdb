package membership

import (
	"testing"

	"github.com/seamkv/seam/internal/kv/placement"
)

func TestOnlyASideThatLooksLikeARunningOriginalServesBesideARecovery(t *testing.T) {
	statuses := map[rune]placement.Status{'+': placement.Live, '-': placement.Silent, 'x': placement.Gone}
	for name, test := range map[string]struct {
		ours    string // the states of stores 0, 1 and so on
		theirs  []uint64
		refuses bool
	}{
		"a copy of the whole cluster":       {"+++", []uint64{0, 1, 2}, false},
		"the same, with two originals down": {"--+++", []uint64{0, 1, 2, 3, 4}, false},
		"a copy of one node that is down":   {"-++", []uint64{0}, false},
		"copies of stores that have left":   {"xxx--+++", []uint64{0, 1, 2}, false},
		"two later nodes":                   {"---++", []uint64{0, 1, 2}, true},
		"later nodes that are the majority": {"---++++", []uint64{0, 1, 2}, true},
		"two newest disks of five":          {"---++", []uint64{0, 1, 2, 3, 4}, true},
	} {
		v, r := new(View), newRoster(place{}, 0)
		for store, state := range test.ours {
			v.Members = append(v.Members, Member{Store: uint64(store), Status: statuses[state]})
		}
		r.otherSides[0] = otherSide{"a", test.theirs}
		if v.SupersededBy = r.supersededBy(v); (v.Refusal() != "") != test.refuses || (len(r.otherSides) > 0) != test.refuses {
			t.Errorf("%s: it says %q, and remembers %v", name, v.Refusal(), r.otherSides)
		}
	}
}
