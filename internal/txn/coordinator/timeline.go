package coordinator

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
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

// A trail is what a timeline is made from. Every transaction leaves one, so it has only the hashes of keys.
type trail struct {
	admitted, ran, committed time.Duration
	lacked, slowest          uint32
	session                  *seampb.Session
}

// keyOf returns nil for a piece of a span, and for a computed key that was not written.
func (t *Transaction) keyOf(hash uint32) []byte {
	for i := range t.uses {
		if hash != 0 && t.uses[i].hash == hash && !t.plan.Legs[i].IsComputed() {
			return t.plan.Legs[i].Key
		}
	}
	for _, key := range t.outcome.GetKeys() {
		if hashOf(key) == hash {
			return key
		}
	}
	return nil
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
	r := &t.trail
	return &Timeline{r.admitted, r.ran, r.committed, t.keyOf(r.lacked), t.keyOf(r.slowest), r.session.GetHome()}, obstacle
}
