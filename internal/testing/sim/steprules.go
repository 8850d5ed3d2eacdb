package sim

import "slices"

// Keeping is what a StepRule keeps back.
type Keeping int

const (
	// KeepStep delays the step, and KeepAnswer what its sender hears.
	KeepStep Keeping = iota
	KeepAnswer
	// KeepFirstCopy has the sender go on as if the step's first copy had been lost. What it sends then is "X retry".
	KeepFirstCopy
)

// A StepRule holds steps of transactions, by a text such as "X unlock b": who sends which, to what key.
// A store's are sent in its node's name.
type StepRule struct {
	c       *Cluster
	keeping Keeping
	match   func(string) bool
	held    []func()
}

// HoldSteps lasts until it is released.
func (c *Cluster) HoldSteps(keeping Keeping, match func(text string) bool) *StepRule {
	c.txns.rules = append(c.txns.rules, &StepRule{c: c, keeping: keeping, match: match})
	return c.txns.rules[len(c.txns.rules)-1]
}

// Held returns how many it has.
func (r *StepRule) Held() int { return len(r.held) }

// Release lets them all go on.
func (r *StepRule) Release() {
	r.c.txns.rules = slices.DeleteFunc(r.c.txns.rules, func(o *StepRule) bool { return o == r })
	for _, resume := range r.held {
		r.c.After(0, resume)
	}
	r.held = nil
}

func (c *Cluster) stepRule(keeping Keeping, text string) *StepRule {
	for _, r := range c.txns.rules {
		if r.keeping == keeping && r.match(text) {
			return r
		}
	}
	return nil
}

func (c *Cluster) keepStep(keeping Keeping, text string, resume func()) {
	if r := c.stepRule(keeping, text); r != nil {
		r.held = append(r.held, resume)
	} else {
		resume()
	}
}
