package scenario

import (
	"fmt"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

// transact starts a transaction in a process of its own, or in another's. Its home is the first key that it writes.
func (s *Script) transact(name string, a *args) *sim.Call {
	txn, by := new(seampb.Txn), s.NewCoordinator(name)
	for steps := &txn.Then; a.more(); {
		switch verb := a.word(); verb {
		case "id":
			txn.RequestId = []byte(a.word())
		case "if":
			txn.Checks = append(txn.Checks, &seampb.Check{Key: s.knownKey(a), Condition: &seampb.Condition{Value: []byte(a.word())}})
		case "if-empty":
			absent := &seampb.Condition{Target: seampb.Condition_VERSION}
			txn.Checks = append(txn.Checks, &seampb.Check{Key: a.key(), End: a.key(), Condition: absent})
		case "on":
			by = a.node().Coordinator()
		case "by":
			by = s.callers[a.word()]
			require(by != nil, "no such process has begun")
		case "else":
			steps = &txn.Otherwise
		default:
			*steps = append(*steps, s.step(verb, a))
		}
	}
	// Which keys share a range decides what is sent, so it must not be left to stale routes.
	s.LearnRoutes()
	s.callers[name] = by
	return by.Transact(txn, 10*waitTimeout, nil)
}

func (s *Script) step(verb string, a *args) *seampb.Step {
	switch verb {
	case "get":
		return &seampb.Step{Key: s.knownKey(a), WantValue: true}
	case "put":
		return &seampb.Step{Kind: seampb.Step_PUT, Key: s.knownKey(a), Value: fmt.Append(nil, a.number())}
	case "delete-span":
		return &seampb.Step{Kind: seampb.Step_DELETE, Key: a.key(), End: a.key()}
	}
	require(verb == "add", "a transaction has no step %q", verb)
	step := &seampb.Step{Kind: seampb.Step_ADD, Key: s.knownKey(a), Delta: int64(a.number())}
	if a.skip("floor") {
		step.Floor = new(int64(a.number()))
	}
	return step
}

// awaitDecision waits until a coordinator has heard that its transaction has committed.
func (s *Script) awaitDecision(call *sim.Call) {
	s.RunUntil(waitTimeout, func() bool { return call.Decision != nil })
	require(call.Decision != nil && call.Decision.Declined() == nil && len(call.Decision.Failed) == 0, "the decision is {%v}", call.Decision)
	s.last = call.Decision.Timestamp
	s.printf("committed")
}

func describeResult(r *seampb.TxnResult) string {
	words := []string{"committed"}
	if d := r.Decline; d != nil {
		words = []string{fmt.Sprintf("declined: %s has %d", d.Key, d.Counter)}
	} else if !r.Branch.Succeeded {
		words = append(words, "otherwise")
	}
	for _, step := range r.Branch.Steps {
		if step.Before.GetValue() != nil {
			words = append(words, fmt.Sprintf("read %s", step.Before.Value))
		}
	}
	if r.Replayed {
		words = append(words, "replayed")
	}
	return strings.Join(words, ", ")
}

func describeLock(l *seampb.Lock) string {
	if l.End != nil {
		return fmt.Sprintf("%s..%s", l.Key, l.End)
	}
	return string(l.Key)
}
