package transactions

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

var errClocksDisagree = &seampb.Error{
	Code:    seampb.Error_UNAVAILABLE,
	Message: "two machines' clocks disagree on whether the transaction's deadline has passed, and no third is heard",
}

// deadlineInDoubt reports whether a condition on the commit time names a time that one clock has passed, and the cluster's has not.
func (s *Service) deadlineInDoubt(t *seampb.Txn) bool {
	return s.cfg.TimeBounds != nil && slices.ContainsFunc(t.Checks, func(c *seampb.Check) bool {
		if !c.IsOfTime() {
			return false
		}
		now, latest := s.cfg.TimeBounds()
		return now < c.Condition.Number && c.Condition.Number <= latest-seampb.ClockMargin
	})
}
