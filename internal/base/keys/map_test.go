package keys

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestMapAgreesWithAModelAndShrinks(t *testing.T) {
	const n = 2000
	key := func(i int) []byte { return fmt.Appendf(nil, "%04d", i) }
	m, model, rnd := NewMap[int](), make([]int, n), rand.New(rand.NewPCG(1, 2))
	for step := 1; step <= 3000; step++ {
		longest := 3
		if step > 2500 {
			longest = 400
		}
		from := rnd.IntN(n)
		to := min(from+1+rnd.IntN(longest), n)
		m = m.Assign(Span{key(from), key(to)}, step)
		for i := from; i < to; i++ {
			model[i] = step
		}
		if step%100 != 0 {
			continue
		}
		for i, want := range model {
			var each [2]int
			if m.AtEach([][]byte{key(0), key(i)}, each[:]); each != [2]int{m.At(key(0)), want} {
				t.Fatalf("AtEach found %v at key %d, which has %d", each, i, want)
			}
			if before := m.Before(key(i + 1)); m.At(key(i)) != want || before.Value != want || !before.Contains(key(i)) {
				t.Fatalf("step %d: key %d does not have %d", step, i, want)
			}
		}
	}
	if len(m.leaves) > 4 {
		t.Errorf("%d leaves are left", len(m.leaves))
	}
}
