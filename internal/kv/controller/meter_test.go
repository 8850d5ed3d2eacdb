package controller

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/internal/base/keys"
)

func TestHotRangeSplitsOnlyIfThatDividesItsLoad(t *testing.T) {
	rnd := rand.New(rand.NewPCG(1, 1))
	for _, c := range []struct {
		name   string
		key    func(i int) int
		splits bool
	}{
		{"random keys", func(int) int { return rnd.IntN(1000) }, true},
		{"two journals", func(i int) int { return i%2*1e6 + i }, true},
		{"one journal", func(i int) int { return i }, false},
		{"one journal, whose start is seldom read", func(i int) int { return i * min(i%50, 1) }, false},
	} {
		m := &Meter{heat: 1, countedAt: 2 * hotFor}
		m.hot.Store(true)
		for i := range 10_000 {
			m.Count(fmt.Appendf(nil, "%08d", c.key(i)))
		}
		if key := m.busyMedian(keys.Span{}); (key != nil) != c.splits {
			t.Errorf("%s: the key to split at is %q", c.name, key)
		}
	}
}
