package scenario

import (
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/testing/sim"
)

func (s *Script) timeCommand(verb string, a *args) bool {
	until := func(done func() bool) { require(s.RunUntil(waitTimeout, done), "waited in vain") }
	switch verb {
	case "run":
		s.RunFor(a.duration())
	case "until", "until-no":
		pattern := a.pattern()
		until(func() bool { return len(s.status(pattern)) > 0 == (verb == "until") })
	case "until-held":
		h, n := named(a, s.holds), 1
		if a.more() {
			n = a.number()
		}
		until(func() bool { return h.taken() >= n })
	case "settle":
		s.Settle()
	case "heal":
		for _, name := range slices.Sorted(maps.Keys(s.holds)) {
			s.holds[name].release()
		}
		clear(s.holds)
		s.Heal()
	default:
		return false
	}
	return true
}

func (s *Script) lookCommand(verb string, a *args) bool {
	switch verb {
	case "routes":
		s.LearnRoutes()
	case "status":
		for _, line := range s.status(a.pattern()) {
			s.printf("%s", line)
		}
	case "stats":
		n := a.runningNode()
		for stats := reflect.ValueOf(n.Store().Stats()); a.more(); {
			name := a.word()
			require(stats.FieldByName(name).IsValid(), "there is no statistic %q", name)
			s.printf("%s %s=%v", n.Name, name, stats.FieldByName(name))
		}
	case "staged":
		n := a.node()
		files, _ := n.Staged()
		s.printf("%s has %d staged files", n.Name, files)
	case "kept":
		n := a.node()
		s.printf("%s keeps %v", n.Name, n.Kept())
	case "stored":
		n, key := a.runningNode(), a.key()
		s.printf("%s stores %s=%s", n.Name, key, must(n.Stored(key)))
	case "audit":
		problems := must(a.runningNode().Store().Audit())
		require(len(problems) == 0, "%s", strings.Join(problems, "; "))
	case "compare":
		s.compare(a.runningNode())
	case "rehearse":
		s.Rehearse(a.node())
	default:
		return false
	}
	return true
}

// compare leaves out the replicas that refuse, as those do that wait for their peers.
func (s *Script) compare(n *sim.Node) {
	var calls []*sim.Call
	for _, info := range n.Store().Replicas() {
		if d := info.Route.Range; info.Applied > 0 {
			calls = append(calls, n.Ask(&seampb.Request{Read: &seampb.Read{
				Key: d.Start, End: d.End, Shape: seampb.Read_SCAN, Mode: seampb.Read_AT, Timestamp: info.Closed, Confirmed: true,
			}}))
		}
	}
	for _, call := range calls {
		call.Wait()
	}
	s.Judge()
}

// status returns those of the lines like "A r2 [m,-) live leader" that match.
// They leave out the numbers that any change to the protocol would move.
func (s *Script) status(pattern *regexp.Regexp) (lines []string) {
	for _, n := range s.Nodes {
		if n.Store() == nil {
			lines = append(lines, n.Name+" down")
			continue
		}
		for _, info := range n.Store().Replicas() {
			lines = append(lines, s.describe(n, info))
		}
	}
	return slices.DeleteFunc(lines, func(line string) bool { return !pattern.MatchString(line) })
}

func (s *Script) describe(n *sim.Node, info *seampb.ReplicaInfo) string {
	d := info.Route.GetRange()
	words := []string{n.Name, sim.Bounds(d), info.State}
	if info.Route.GetLeader() == n.ID() {
		words = append(words, "leader")
	}
	if d.OnStore(n.ID()).GetLearner() {
		words = append(words, "learner")
	}
	if info.Disputed {
		words = append(words, "disputed")
	}
	var waiting []string
	for _, id := range info.WaitingFor {
		waiting = append(waiting, s.Named(strconv.FormatUint(id, 10)))
	}
	if slices.Sort(waiting); len(waiting) > 0 {
		words = append(words, "waiting for", strings.Join(waiting, ","))
	}
	return strings.Join(words, " ")
}
