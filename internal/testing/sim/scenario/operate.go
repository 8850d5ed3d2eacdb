package scenario

import "github.com/seamkv/seam/api/seampb"

func (s *Script) operatorCommand(verb string, a *args) bool {
	switch verb {
	case "force":
		s.printOutcome(a.stoppedNode().Force(a.runningNode()))
	case "remove":
		done := false
		a.node().Remove(func(err error) { s.printOutcome(err); done = true })
		s.RunUntil(waitTimeout, func() bool { return done })
	case "replicas":
		n := a.number()
		s.Insist(func(then func(bool)) { s.SetReplicas(n, then) })
	case "policy":
		policy := &seampb.Policy{Start: a.key(), End: a.key(), Replicas: uint32(a.number())}
		if a.more() {
			policy.LeaderZone = a.word()
		}
		s.Insist(func(then func(bool)) { s.SetPolicy(policy, then) })
	default:
		return false
	}
	return true
}

func (s *Script) printOutcome(err error) {
	if err != nil {
		s.printf("refused: %v", err)
	} else {
		s.printf("removed")
	}
}
