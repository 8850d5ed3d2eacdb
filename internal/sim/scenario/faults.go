package scenario

import (
	"fmt"
	"slices"

	"github.com/seamkv/seam/internal/sim"
)

// A hold is anything that "release" ends. It has a rule, work or neither.
type hold struct {
	release func()
	rule    *sim.Rule
	work    *sim.Hold
}

func (h hold) taken() int {
	if h.rule != nil {
		return h.rule.Matched
	}
	require(h.work != nil, "it holds nothing")
	return h.work.Held()
}

func (a *args) rule() *sim.Rule {
	rule := named(a, a.s.holds).rule
	require(rule != nil, "it holds no packets")
	return rule
}

func (s *Script) holdCommand(verb string, a *args) bool {
	switch verb {
	case "hold", "drop", "stall", "pause", "cut":
		name := a.word()
		s.holds[name] = s.newHold(verb, a)
	case "release":
		name := a.words
		named(a, s.holds).release()
		delete(s.holds, name[0])
	case "step":
		h := named(a, s.holds)
		require(h.rule != nil && h.rule.Step() || h.work != nil && h.work.Step(), "nothing is held")
	case "discard":
		a.rule().Discard()
	case "show":
		for _, p := range a.rule().Held() {
			s.printf("%v", p)
		}
	default:
		return false
	}
	return true
}

func (s *Script) newHold(verb string, a *args) (h hold) {
	switch verb {
	case "hold", "drop":
		pattern, take := a.pattern(), s.Hold
		if verb == "drop" {
			take = s.Drop
		}
		h.rule = take(func(p sim.Packet) bool { return pattern.MatchString(p.String()) })
		h.release = h.rule.Release
	case "stall":
		n, what := a.node(), a.word()
		h.work = n.Hold(func(w sim.Work) bool { return w.Task == what || fmt.Sprint("loop", w.Loop) == what })
		h.release = h.work.Release
	case "pause":
		h.work = a.node().Pause()
		h.release = h.work.Release
	case "cut":
		from, oneWay, to := a.nodes(), a.skip(">"), a.nodes()
		h.release = s.Cut(from, to)
		if !oneWay {
			there, back := h.release, s.Cut(to, from)
			h.release = func() { there(); back() }
		}
	}
	return h
}

func (a *args) crash() sim.Crash {
	kinds, word := []sim.Crash{sim.Kill, sim.LoseWrites, sim.PowerLoss}, a.word()
	i := slices.IndexFunc(kinds, func(k sim.Crash) bool { return k.String() == word })
	require(i >= 0, "%q is not one of %v", word, kinds)
	return kinds[i]
}

func (a *args) stoppedNode() *sim.Node {
	n := a.node()
	require(n.Store() == nil, "%s is running", n.Name)
	return n
}

func (s *Script) nodeCommand(verb string, a *args) bool {
	switch verb {
	case "crash":
		nodes, kind := a.nodes(), a.crash()
		for _, n := range nodes {
			n.Crash(kind)
		}
	case "crash-at":
		a.node().CrashAt(a.number(), a.crash(), true)
	case "start":
		for _, n := range a.nodes() {
			n.Start()
		}
	case "join":
		s.printf("%s joined", s.Add().Name)
	case "backup":
		n := a.node()
		s.backups[n] = n.Backup()
	case "restore":
		n := a.stoppedNode()
		require(s.backups[n] != nil, "%s has no backup", n.Name)
		n.Restore(s.backups[n])
	case "wipe":
		a.stoppedNode().Wipe()
	case "retire":
		a.node().Retire()
	case "leave":
		a.node().Leaving = true
	case "drain":
		a.node().Draining = true
	case "skew":
		n := a.node()
		n.Skew = a.duration()
	default:
		return false
	}
	return true
}
