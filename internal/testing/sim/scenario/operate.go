package scenario

import (
	"errors"
	"time"

	"github.com/seamkv/seam/internal/ops/inquiry"
	"github.com/seamkv/seam/internal/testing/sim"
)

func (s *Script) operatorCommand(verb string, a *args) bool {
	switch verb {
	case "force":
		s.printOutcome(a.stoppedNode().Force(a.runningNode()))
	case "remove":
		done := false
		a.node().Remove(func(err error) { s.printOutcome(err); done = true })
		s.RunUntil(waitTimeout, func() bool { return done })
	case "recover-once":
		s.recoverOnce(a.nodes(), a.runningNode(), true)
	case "recover":
		lost, via := a.nodes(), a.runningNode()
		for round := 0; !s.recoverOnce(lost, via, round == 0); round++ {
			require(round < 20, "the recovery does not end")
			s.RunFor(time.Second)
		}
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

// recoverOnce reports whether there is nothing more to try.
func (s *Script) recoverOnce(lost []*sim.Node, via *sim.Node, show bool) bool {
	plan, err := s.Recover(via, lost)
	if err != nil && !errors.Is(err, inquiry.ErrUnsettled) {
		s.printOutcome(err)
		return true
	}
	if show {
		s.printPlan(plan)
	}
	return len(plan.Losses) == 0
}

func (s *Script) printPlan(plan *inquiry.Recovery) {
	for _, loss := range plan.Losses {
		switch d := loss.Survivor.GetRoute().GetRange(); {
		case d == nil:
			s.printf("%v starts empty", loss.Span)
		case loss.Remnant != "":
			s.printf("%v from a remnant on %d", loss.Span, loss.Store)
		case loss.Until() < loss.Survivor.Closed:
			s.printf("%v from %v on %d, up to a vote", loss.Span, d.Span(), loss.Store)
		default:
			s.printf("%v from %v on %d", loss.Span, d.Span(), loss.Store)
		}
	}
	for _, stake := range plan.Stakes {
		s.printf("%v may lose a write", stake.Span)
	}
	for _, d := range plan.Doubts {
		state, legs := "undecided", []string{}
		if d.Committed != 0 {
			state = "committed"
		}
		for _, l := range d.Legs {
			legs = append(legs, string(l.Key))
		}
		s.printf("may not stay whole: %s, with home %s and legs %v", state, d.Home, legs)
	}
}
