package seampb

// Known reports whether the condition is there, and is one that a key can meet.
func (c *Condition) Known() bool {
	return c != nil && c.Target >= Condition_VALUE && c.Target <= Condition_MODIFIED &&
		c.Relation >= Condition_EQUAL && c.Relation <= Condition_GREATER
}

// IsOfTime reports whether the check tests the transaction's timestamp, and so names no key.
func (c *Check) IsOfTime() bool { return c.GetCondition().GetTarget() == Condition_COMMIT_TIME }
