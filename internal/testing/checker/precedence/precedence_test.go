package precedence

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Random graphs are judged against a search of every order.
func TestAgreesWithTryingEveryOrder(t *testing.T) {
	rnd, verdicts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for trial := range 20_000 {
		var g Graph[int]
		n := 2 + rnd.IntN(5)
		calls, returns, edges := make([]int64, n), make([]int64, n), map[[2]int]bool{}
		for i := range n {
			calls[i] = rnd.Int64N(8)
			returns[i] = calls[i] + rnd.Int64N(8)
			g.Add(i, calls[i], returns[i])
		}
		for range rnd.IntN(n + 2) {
			if a, b := rnd.IntN(n), rnd.IntN(n); a != b {
				edges[[2]int{a, b}] = true
				g.Order(Op(a), Op(b))
			}
		}
		precedes := func(a, b int) bool { return edges[[2]int{a, b}] || returns[a] < calls[b] }
		var orderable func(left []int) bool
		orderable = func(left []int) bool {
			return len(left) == 0 || slices.ContainsFunc(left, func(first int) bool {
				rest := slices.DeleteFunc(slices.Clone(left), func(i int) bool { return i == first })
				return !slices.ContainsFunc(rest, func(i int) bool { return precedes(i, first) }) && orderable(rest)
			})
		}
		legal, chain := orderable(rnd.Perm(n)), g.Contradiction()
		if verdicts[legal]++; legal != (chain == nil) {
			t.Fatalf("graph %d: the search says %v, and the contradiction is %v", trial, legal, chain)
		}
		for i, op := range chain {
			if !precedes(op, chain[(i+1)%len(chain)]) {
				t.Fatalf("graph %d: %v is no contradiction", trial, chain)
			}
		}
	}
	if verdicts[true] < 2000 || verdicts[false] < 2000 {
		t.Errorf("too few of one kind: %v", verdicts)
	}
}
