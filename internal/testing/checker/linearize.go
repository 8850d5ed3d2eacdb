package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// register is the state of one key in the sequential model.
type register struct {
	value string
	// ts is the newest timestamp written, which only rises.
	ts int64
	// spare counts the deletes with unknown outcomes that have begun and not
	// been needed yet. Spending one only when a step finds the key absent loses
	// no linearization, and saves trying each of them at every point.
	spare int
}

var registerModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, _ any) (bool, any) {
		r, s := state.(register), input.(*step)
		if !s.certain {
			r.spare++
			return true, r
		}
		if s.seen != nil && s.seen.Value != r.value {
			if s.seen.Value != "" || r.spare == 0 {
				return false, r
			}
			r.value, r.spare = "", r.spare-1
		}
		if s.writes {
			if s.ts != 0 && s.ts <= r.ts {
				return false, r
			}
			r.value, r.ts = s.value, max(r.ts, s.ts)
		}
		return true, r
	},
}

// checkLinearizable looks for one order of the key's writes and current reads
// that agrees with real time, with every answer and with the timestamps.
func (k *key) checkLinearizable(timeout time.Duration) {
	ops := k.currentOps()
	if findsOrder(ops) {
		return
	}
	switch porcupine.CheckOperationsTimeout(registerModel, ops, timeout) {
	case porcupine.Unknown:
		k.fail(Undecided, fmt.Sprintf("no linearization of %d operations was found or ruled out in %v", len(ops), timeout))
	case porcupine.Illegal:
		_, info := porcupine.CheckOperationsVerbose(registerModel, ops, timeout)
		k.explainIllegal(ops, info)
	}
}

func (k *key) currentOps() (ops []porcupine.Operation) {
	for _, s := range k.steps {
		if !s.op.isCurrent() {
			continue
		}
		op := porcupine.Operation{Input: s, Call: int64(s.call), Return: int64(s.ret)}
		if !s.certain {
			op.Return = op.Call
		}
		ops = append(ops, op)
	}
	return ops
}

// explainIllegal shows the end of the longest order that works, and the steps
// that none of them could go on to.
func (k *key) explainIllegal(ops []porcupine.Operation, info porcupine.LinearizationInfo) {
	const shown = 4
	var longest []int
	for _, orders := range info.PartialLinearizations() {
		for _, order := range orders {
			if len(order) > len(longest) {
				longest = order
			}
		}
	}
	placed := map[int]bool{}
	var evidence []*Op
	state := registerModel.Init()
	for n, i := range longest {
		placed[i] = true
		s := ops[i].Input.(*step)
		_, state = registerModel.Step(state, s, nil)
		if n >= len(longest)-shown {
			evidence = append(evidence, s.op)
		}
	}
	var stuck []*step
	for i, op := range ops {
		if !placed[i] {
			stuck = append(stuck, op.Input.(*step))
		}
	}
	slices.SortFunc(stuck, func(a, b *step) int { return cmp.Compare(a.ret, b.ret) })
	what := fmt.Sprintf("after the first %d operations below it holds %v, and the next cannot follow",
		len(evidence), Row{Value: state.(register).value})
	if stuck[0].seen != nil {
		what += fmt.Sprintf(": that one saw %v", stuck[0].seen)
	}
	for _, s := range stuck[:min(shown, len(stuck))] {
		evidence = append(evidence, s.op)
	}
	k.fail(Linearizable, what, evidence...)
}
