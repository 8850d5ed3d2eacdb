package coordinator

import (
	"time"

	"github.com/seamkv/seam/internal/txn/steps"
)

// A Timeline says where a transaction has waited. It is only for the log.
type Timeline struct {
	// These are times of the cluster's Mono, or 0 if it did not get so far.
	Admitted, Ran, Committed time.Duration
	// Lacked is the last key for whose lock a batch passed it over, and Slowest the last whose part applied.
	Lacked, Slowest []byte
	// Home is that of its Commit.
	Home []byte
}

// Timeline is for a transaction that is done. The words say what last kept it from its locks, if anything did but their ranges.
func (t *Transaction) Timeline() (_ *Timeline, obstacle string) {
	switch {
	case t.refusal == steps.Busy:
		obstacle = "another coordinator"
	case t.refusal == steps.Fenced:
		obstacle = "a scan"
	case t.claimed:
		obstacle = "a transaction with a span"
	case t.attempt == 0 && t.computes && t.passes > 1:
		obstacle = "a computed key"
	}
	return &t.timeline, obstacle
}
