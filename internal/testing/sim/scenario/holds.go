package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/testing/sim"
)

// A hold is anything that "release" ends. It has a rule, work or neither.
type hold struct {
	release func()
	rule    *sim.Rule
	work    *sim.Hold
	steps   *sim.StepRule

	// seen is the packets that the rule has matched, and texts the distinct parts
	// of them that did.
	seen  []sim.Packet
	texts []string
	// passing is set once the rule takes no more.
	passing bool
}

func (h *hold) taken() int {
	if h.work != nil {
		return h.work.Held()
	}
	if h.steps != nil {
		return h.steps.Held()
	}
	return len(h.seen)
}

func (a *args) packets() *hold {
	h := named(a, a.s.holds)
	require(h.rule != nil, "it is not about packets")
	return h
}

func (s *Script) holdCommand(verb string, a *args) bool {
	switch verb {
	case "hold", "drop", "watch", "stall", "pause", "hush", "cut", "partition", "firewall", "delay", "deafen", "twin", "slow", "evict":
		name := a.word()
		require(s.holds[name] == nil, "%q is in use", name)
		s.holds[name] = s.newHold(verb, a)
	case "release":
		for a.more() {
			name := a.words[0]
			named(a, s.holds).release()
			delete(s.holds, name)
		}
	case "step":
		h := named(a, s.holds)
		require(h.rule != nil && h.rule.Step() || h.work != nil && h.work.Step(), "nothing is held")
	case "pass":
		named(a, s.holds).passing = true
	case "discard":
		a.packets().rule.Discard()
	case "repeat":
		h := a.packets()
		require(len(h.seen) > 0, "it has seen nothing")
		for _, p := range h.seen {
			s.Repeat(p)
		}
	case "show":
		for _, text := range a.packets().texts {
			s.printf("%s", text)
		}
	case "count":
		name := a.words
		s.printf("%s: %d", name[0], len(a.packets().texts))
	default:
		return false
	}
	return true
}

func (s *Script) newHold(verb string, a *args) *hold {
	h := &hold{}
	switch verb {
	case "hold", "drop", "watch":
		pattern, take := a.pattern(), s.Hold
		if verb == "drop" {
			take = s.Drop
		}
		h.rule = take(func(p sim.Packet) bool {
			if h.passing {
				return false
			}
			matches := pattern.FindAllStringSubmatch(p.String(), -1)
			if matches != nil {
				h.note(p, matches)
			}
			return matches != nil && verb != "watch"
		})
		h.release = h.rule.Release
	case "delay", "deafen", "twin":
		keeping := map[string]sim.Keeping{"delay": sim.KeepStep, "deafen": sim.KeepAnswer, "twin": sim.KeepFirstCopy}[verb]
		pattern := a.pattern()
		h.steps = s.HoldSteps(keeping, func(text string) bool { return !h.passing && pattern.MatchString(text) })
		h.release = h.steps.Release
	case "stall":
		n, what := a.node(), a.word()
		h.work = n.Hold(func(w sim.Work) bool { return w.Task == what || fmt.Sprint("loop", w.Loop) == what })
		h.release = h.work.Release
	case "pause":
		h.work = a.node().Pause()
		h.release = h.work.Release
	case "hush":
		n := a.node()
		n.Hush(uint64(a.number()))
		h.release = func() { n.Hush(0) }
	case "slow":
		h.release = s.Slow(a.node(), a.duration())
	case "evict":
		h.release = a.node().Evict(keys.Span{Start: a.key(), End: a.key()})
	case "firewall":
		h.release = s.Firewall(a.node())
	case "cut", "partition":
		from, oneWay, to, cut := a.nodes(), a.skip(">"), a.nodes(), s.Cut
		if verb == "partition" {
			cut = s.Partition
		}
		h.release = cut(from, to)
		if !oneWay {
			there, back := h.release, cut(to, from)
			h.release = func() { there(); back() }
		}
	}
	return h
}

func (h *hold) note(p sim.Packet, matches [][]string) {
	p.Batch = p.Batch.CloneVT()
	h.seen = append(h.seen, p)
	for _, match := range matches {
		groups := match[min(1, len(match)-1):]
		if text := strings.Join(strings.Fields(strings.Join(groups, " ")), " "); !slices.Contains(h.texts, text) {
			h.texts = append(h.texts, text)
		}
	}
}
