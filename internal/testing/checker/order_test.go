package checker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// Moving operations in time makes some keys illegal, and leaves others legal.
func TestFindsOrderAgreesWithTheGeneralSearch(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(1000) {
		h, rng := modelHistory(seed, 200), rand.New(rand.NewPCG(seed, 1))
		for _, k := range byKey(new(Verdict).checkReads(time.Time{}, h.Ops)) {
			if k.makeSteps(); !k.resolveAdds() || !k.resolvePuts() {
				t.Fatalf("seed %d: %v", seed, k.violations)
			}
			ops := k.currentOps()
			op, by := &ops[rng.IntN(len(ops))], rng.Int64N(80)-40
			op.Call, op.Return = op.Call-max(by, 0)-20, op.Return-max(by, 0)
			legal := porcupine.CheckOperations(registerModel, ops)
			if verdicts[legal]++; findsOrder(ops) != legal {
				t.Fatalf("seed %d, key %s: the general search says %v", seed, k.name, legal)
			}
		}
	}
	if verdicts[true] < 300 || verdicts[false] < 300 {
		t.Errorf("too few of one kind: %v", verdicts)
	}
}

func TestHundredsOfOverlappingOperationsAreDecided(t *testing.T) {
	h := modelHistory(1, 3000)
	h.Ops = slices.DeleteFunc(h.Ops, func(op *Op) bool { return op.Kind == Add })
	for _, op := range h.Ops {
		op.Rows = slices.DeleteFunc(op.Rows, func(r Row) bool { return r.Key == "n" })
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for _, op := range h.Ops {
		if !op.Final {
			op.Call, op.Return = op.Call-time.Duration(rng.IntN(300)), op.Return+time.Duration(rng.IntN(300))
		}
	}
	if v := Judge(h, time.Second); !v.OK() {
		t.Fatal(report(v))
	}
}

// The model's histories are nearly legal. These are arbitrary, and full of ties in time.
func TestFindsOrderAcceptsNothingThatTheGeneralSearchRefuses(t *testing.T) {
	rng, values := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "b"}
	for trial := range 50_000 {
		ops := make([]porcupine.Operation, 1+rng.IntN(7))
		for i := range ops {
			s, call := &step{certain: rng.IntN(8) > 0, writes: rng.IntN(2) == 0, value: values[rng.IntN(3)], ts: rng.Int64N(6)}, rng.Int64N(8)
			if !s.writes || rng.IntN(3) == 0 {
				s.seen = &Row{Value: values[rng.IntN(3)]}
			}
			ops[i] = porcupine.Operation{Input: s, Call: call, Return: call + rng.Int64N(4)}
		}
		if findsOrder(ops) && !porcupine.CheckOperations(registerModel, ops) {
			t.Fatalf("it ordered history %d, which is illegal", trial)
		}
	}
}
