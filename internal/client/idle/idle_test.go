package idle

import (
	"math/rand/v2"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// Stretches from before and after a split or a merge overlap, and so may a leader's busy spans.
func TestRunsAndTheRestTileTheSpan(t *testing.T) {
	const letters = "abcdefghijkl"
	for seed := range uint64(2000) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		anySpan := func() keys.Span {
			from := rnd.IntN(len(letters))
			to := from + 1 + rnd.IntN(min(len(letters)-from, 5))
			return keys.Span{Start: []byte(letters[from : from+min(from, 1)]), End: []byte(letters[to:min(to+1, len(letters))])}
		}
		span := anySpan()
		if seed%2 == 0 {
			span = keys.Span{}
		}
		answer, isIdle, isSettled := &seampb.Idle{Store: 1}, map[byte]bool{}, map[byte]bool{}
		for digest := range uint64(rnd.IntN(8)) {
			s, busy := anySpan(), []keys.Span{anySpan(), anySpan()}[:rnd.IntN(3)]
			said := &seampb.Stretch{Start: s.Start, End: s.End, Digest: digest, Voters: []uint64{1}, Ranges: 1, Led: uint32(min(rnd.IntN(5), 1)), DatedThreshold: rnd.Int64N(2)}
			for _, b := range busy {
				said.Busy = append(said.Busy, b.Start, b.End)
			}
			answer.Stretches = append(answer.Stretches, said)
			for _, k := range []byte(letters) {
				settled := said.Led == 1 && s.Contains([]byte{k})
				isSettled[k] = isSettled[k] || settled
				isIdle[k] = isIdle[k] || settled && holding(busy, k) == 0
			}
		}
		tally := NewTally(span)
		for i, said := range answer.Stretches {
			tally.Take(&seampb.Idle{Store: uint64(i), Stretches: []*seampb.Stretch{said}})
			tally.Complete() // which keeps what it has found
		}
		runs, complete := tally.Runs(), true
		var idle []keys.Span
		for _, r := range runs {
			idle = append(idle, r.Span)
		}
		part := anySpan()
		for _, k := range []byte(letters) {
			if holding(runs.Within(part), k)+holding(runs.Rest(part), k) != holding([]keys.Span{part}, k) {
				t.Fatalf("seed %d: %c is wrong in the parts of %v, by %v", seed, k, part, idle)
			}
			within := holding([]keys.Span{span}, k)
			if n := holding(idle, k); n+holding(runs.Rest(span), k) != within || n == 1 && !isIdle[k] {
				t.Fatalf("seed %d: %c is wrong in %v of %v, from %v", seed, k, idle, span, answer)
			}
			complete = complete && (within == 0 || isSettled[k])
		}
		if tally.Complete() != complete {
			t.Fatalf("seed %d: complete is not %v for %v, from %v", seed, complete, span, answer)
		}
	}
}

func holding(spans []keys.Span, key byte) (n int) {
	for _, s := range spans {
		if s.Contains([]byte{key}) {
			n++
		}
	}
	return n
}
