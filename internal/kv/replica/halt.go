package replica

import (
	"fmt"
	"time"
)

// A replica that meets an entry it cannot apply, such as one from a newer version of
// Seam, halts. Skipping the entry would make it differ from the others, and stopping the
// store would take every other range with it. So it keeps its data and its log, and to
// its range it is as if its node were down: it serves, votes and acknowledges nothing.
//
// Nothing on disk says so. A node that is started again tries the entry again.

// haltedCheck is how often a halted replica looks whether its range has moved on without it.
const haltedCheck = 5 * time.Second

// halt stops applying at once, and the rest when the round is over.
func (r *Replica) halt(index uint64, why error) {
	if r.halted != "" {
		return
	}
	r.halted = fmt.Sprintf("entry %d: %v", index, why)
	r.logger().Error("this replica cannot apply an entry, and has stopped; upgrade the node, or remove it", "entry", index, "err", why)
	r.host.Post(func() {
		if r.raft != nil {
			r.stopRaft()
			r.stayHalted()
		}
	})
}

// stayHalted takes the place of running Raft.
func (r *Replica) stayHalted() {
	r.host.LogBatch().SetMeta(r.log, r.meta) // so that a restart gets as far
	r.log.Release(r.log.LastIndex())
	r.publish()
	r.releaseCalls()
	r.wakeIn(haltedCheck)
}

func (r *Replica) tickHalted() {
	r.collectIfObsolete()
	r.wakeIn(haltedCheck)
}
