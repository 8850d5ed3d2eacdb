package scenario

func (s *Script) operatorCommand(verb string, a *args) bool {
	switch verb {
	case "force":
		s.printOutcome(a.stoppedNode().Force(a.runningNode()))
	case "remove":
		done := false
		a.node().Remove(func(err error) { s.printOutcome(err); done = true })
		s.RunUntil(waitTimeout, func() bool { return done })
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
