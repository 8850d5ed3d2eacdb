package rangestate

import "github.com/seamkv/seam/internal/kv/wire"

// A consistency check that finds a difference ends in one of two ways (R22).
//
// If two replicas agree independently, the third is named in the log as diverged. From
// then on it serves nothing and passes nothing on, whoever leads and whatever restarts, and
// the range neither splits nor merges. It still votes, since its log is not in doubt. It
// is replaced once it has written its data to a file, in case the two were wrong after all.
//
// Otherwise the range is disputed. Any replica may be the only right one, so none sends a
// snapshot or is moved. That lasts until they agree again, or until one of their stores is
// gone or leaving, which is how an operator says whom to doubt. A leaving one is then named as
// diverged, so that its data is kept.

// Checkable reports whether a verdict could be given now.
func (s State) Checkable() bool { return !s.Reshaping() && s.Diverged == 0 }

func (s State) judge(c *wire.Change) State {
	if !s.expectedBy(c) || !s.Checkable() {
		return s
	}
	next := s.edit()
	next.Diverged, next.Disputed = c.Diverged, c.Diverged == 0 && c.Dispute == wire.Change_OPEN
	return next
}
