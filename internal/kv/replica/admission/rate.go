package admission

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
)

const (
	// timePerWrite is a little more than the least that a write adds to its range's time.
	timePerWrite = time.Second / seampb.MostCommitsPerSecond
	// burstAllowed is how far the writes may get ahead of that rate before the next must wait.
	burstAllowed = 100 * time.Millisecond
)

// writeRate keeps a range from using up timestamps faster than time passes, which would drag the cluster's clock ahead.
// It counts writes, and not the range's lead, or a reader of the future could hold them all back.
type writeRate struct{ paidAt time.Duration }

func (r *writeRate) note(now time.Duration, writes int) {
	r.paidAt = max(r.paidAt, now) + time.Duration(writes)*timePerWrite
}

// next is when more writes may be proposed.
func (r *writeRate) next() time.Duration { return r.paidAt - burstAllowed }

// AtItsRate reports whether a write would have to wait for that.
func (q *Queue) AtItsRate() bool { return q.host.Now() < q.rate.next() }
