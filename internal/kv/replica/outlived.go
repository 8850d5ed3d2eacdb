package replica

import "fmt"

// outlived stops the store if its range has changed without its only voter, which
// proves that the disk is an old copy. Call it on a serving leader.
func (r *Replica) outlived() bool {
	applied := r.state == Live && len(r.changes) == 0 // or a learner may have been quicker
	if !applied || r.members().Voters().Len() > 1 || r.superseded(r.meta.Start, r.desc().Generation) == nil {
		return false
	}
	r.host.Fail(fmt.Errorf("%w: range %d has gone on without this copy of the disk", ErrCorrupt, r.rangeID))
	return true
}
