package keys

import (
	"bytes"
	"fmt"
	"maps"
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
	if m.height > 1 || len(m.root.children) > 4 {
		t.Errorf("%d leaves are left, under %d levels", len(m.root.children), m.height)
	}
}

func TestDeepMapAgreesWithAModelAndShrinks(t *testing.T) {
	const n = 100_000
	key := func(i int) []byte {
		if i == 0 || i == n {
			return nil
		}
		return fmt.Appendf(nil, "%06d", i)
	}
	m, model, rnd := NewMap[int](), make([]int, n), rand.New(rand.NewPCG(3, 4))
	step := 0
	var older *Map[int]
	pieces := map[int]int{} // by value, as Diff has told
	assign := func(times, longest int) {
		for range times {
			step++
			from := rnd.IntN(n)
			to := min(from+1+rnd.IntN(longest), n)
			m = m.Assign(Span{key(from), key(to)}, step)
			for i := from; i < to; i++ {
				model[i] = step
			}
		}
		m.Diff(older, func(value, delta int) { pieces[value] += delta })
		older = m
		i, untold := 0, maps.Clone(pieces)
		for p := range m.Overlapping(Span{}) {
			untold[p.Value]--
			if !bytes.Equal(p.Start, key(i)) || m.At(p.Start) != model[i] || p.Value != model[i] || m.Before(p.End).Value != p.Value {
				t.Fatalf("step %d: the piece at key %d is %v", step, i, p)
			}
			for i++; !bytes.Equal(p.End, key(i)); i++ {
				if model[i] != p.Value {
					t.Fatalf("step %d: key %d is in %v", step, i, p)
				}
			}
		}
		if maps.DeleteFunc(untold, func(_, n int) bool { return n == 0 }); i != n || len(untold) > 0 {
			t.Fatalf("step %d: the pieces end at key %d, and Diff is wrong about %d values", step, i, len(untold))
		}
	}
	if assign(40_000, 1); m.height != 2 {
		t.Fatalf("it has %d levels of branches", m.height)
	}
	looked := 0
	if m.Assign(Span{key(500), key(501)}, -1).Diff(m, func(int, int) { looked++ }); looked > 4*leafSize {
		t.Errorf("Diff looks at %d pieces for one change", looked)
	}
	for _, longest := range []int{100, 100, 1000, 1000, 10_000, 30_000, n} {
		assign(30, longest)
	}
	if m.height > 1 {
		t.Errorf("%d levels of branches are left", m.height)
	}
}
