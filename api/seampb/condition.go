package seampb

// Known reports whether the condition is there, and has a target and a relation that exist.
func (c *Condition) Known() bool {
	return c != nil && c.Target >= Condition_VALUE && c.Target <= Condition_MODIFIED &&
		c.Relation >= Condition_EQUAL && c.Relation <= Condition_GREATER
}
