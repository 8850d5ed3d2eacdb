package system

import "testing"

// The model has two keys, whose ranges split and merge, a pin that comes and goes, and four times.
// A leader may act on any copy that ever existed, however old, so a state holds what each has allowed.
type model struct {
	horizon, pin int8 // pin is 0 if there is none
	covers       [2]bool
	merged       bool
	threshold    [2]int8
	// allowed is the highest limit that a copy has shown for each key, and allowedBoth for their merged span.
	allowed     [2]int8
	allowedBoth int8
}

type rules struct{ spans, checkAtCreation, checkAtMerge bool }

const lastTime = 4

func (m model) limit(key int) int8 {
	if m.covers[key] {
		return min(m.horizon, m.pin)
	}
	return m.horizon
}

func (m model) next(r rules) (states []model) {
	step := func(change func(*model)) {
		n := m
		change(&n)
		n.allowed = [2]int8{max(n.allowed[0], n.limit(0)), max(n.allowed[1], n.limit(1))}
		n.allowedBoth = max(n.allowedBoth, min(n.limit(0), n.limit(1)))
		states = append(states, n)
	}
	step(func(n *model) { n.pin, n.covers = 0, [2]bool{} })
	step(func(n *model) { n.merged = false })
	if later := max(m.threshold[0], m.threshold[1]); !r.checkAtMerge || later <= m.allowedBoth {
		step(func(n *model) { n.merged, n.threshold = true, [2]int8{later, later} })
	}
	for at := int8(1); at <= lastTime; at++ {
		step(func(n *model) { n.horizon = max(n.horizon, at) })
		for _, covers := range [][2]bool{{true, true}, {true, false}, {false, true}} {
			if m.pin == 0 && (r.spans || covers[0] == covers[1]) && (!r.checkAtCreation || at >= m.horizon) {
				step(func(n *model) { n.pin, n.covers = at, covers })
			}
		}
		if m.merged && at <= m.allowedBoth {
			step(func(n *model) { n.threshold = [2]int8{max(n.threshold[0], at), max(n.threshold[1], at)} })
		}
		for key := range 2 {
			if !m.merged && at <= m.allowed[key] {
				step(func(n *model) { n.threshold[key] = max(n.threshold[key], at) })
			}
		}
	}
	return states
}

func TestModelOfPinsWithMerges(t *testing.T) {
	for r, safe := range map[rules]bool{
		{checkAtCreation: true}:              true,
		{}:                                   false,
		{spans: true, checkAtCreation: true}: false,
		{spans: true, checkAtCreation: true, checkAtMerge: true}: true, // as built
	} {
		seen, broken := map[model]bool{{}: true}, 0
		for queue := []model{{}}; len(queue) > 0; queue = queue[1:] {
			m := queue[0]
			if m.covers[0] && m.threshold[0] > m.pin || m.covers[1] && m.threshold[1] > m.pin {
				broken++
			}
			for _, n := range m.next(r) {
				if !seen[n] {
					seen[n], queue = true, append(queue, n)
				}
			}
		}
		if t.Logf("%+v: %d states, %d with a broken pin", r, len(seen), broken); (broken == 0) != safe {
			t.Errorf("%+v: expected safe to be %v", r, safe)
		}
	}
}
