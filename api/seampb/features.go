package seampb

import "slices"

// A node must never pass over a guard that it does not know. Those of release 0.3 refuse an unknown target of a condition,
// or kind of placeholder, but ignore an unknown field of a transaction. Later ones refuse that too.

// WhyNotUpgraded refuses a request that needs cluster version 4.
const WhyNotUpgraded = "a condition on the commit time, a maximum, a computed key or a wide add needs release 0.4 on every node, and then \"seam upgrade\""

// NeedsVersionFour reports whether the transaction has anything that release 0.3 does not know.
func (t *Txn) NeedsVersionFour() bool {
	needs := func(s *Step) bool {
		return s != nil && (s.Ceiling != nil || s.Wide != nil || s.ComputesKey() || s.Nested.NeedsVersionFour())
	}
	return t != nil && (slices.ContainsFunc(t.Checks, (*Check).IsOfTime) || slices.ContainsFunc(t.Then, needs) || slices.ContainsFunc(t.Otherwise, needs))
}

// AnyTime is a check that always holds, and that a node of release 0.3 refuses. It must not be changed.
var AnyTime = &Check{Condition: &Condition{Target: Condition_COMMIT_TIME, Relation: Condition_GREATER}}

// HasUnknownFields reports whether the transaction, or one of its own checks or steps, was decoded with fields that this build does not know.
func (t *Txn) HasUnknownFields() bool {
	unknown := len(t.unknownFields)
	for _, c := range t.Checks {
		if c.GetCondition() != nil {
			unknown += len(c.unknownFields) + len(c.Condition.unknownFields)
		}
	}
	for _, steps := range [...][]*Step{t.Then, t.Otherwise} {
		for _, s := range steps {
			if s != nil {
				unknown += len(s.unknownFields)
				if s.Wide != nil {
					unknown += len(s.Wide.unknownFields)
				}
				for _, h := range s.Placeholders {
					if h != nil {
						unknown += len(h.unknownFields)
					}
				}
			}
		}
	}
	return unknown > 0
}

// MaxLeastVersion leaves a key's versions room to count on.
const MaxLeastVersion = 1 << 62

// WhyNoRevival refuses a write that revives, before cluster version 5.
const WhyNoRevival = "a write that sets a key's version needs release 0.5 on every node, and then \"seam upgrade\""

// Revives reports whether some mutation of the write sets a version or a time of creation.
func (w *Write) Revives() bool {
	for m := w.GetMutation(); m != nil; m = m.Otherwise {
		if m.LeastVersion != 0 || m.Created != 0 {
			return true
		}
	}
	return false
}
