package admission

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Only the clocks show what a write spent before it reached its range: in earlier attempts, in the network or in an inbox.
// They differ a little, and a caller's may be quite wrong.
const leastUnseen, mostUnseen = 10 * time.Millisecond, time.Minute

// noteSlow tells of the single writes in an applied entry that have taken request.slow-after.
func (q *Queue) noteSlow(p *Proposal) {
	if q.env.OnSlowWrite == nil {
		return
	}
	commit, slow := q.host.Now()-p.at, q.env.Settings().SlowAfter
	for i := range p.calls {
		c := &p.calls[i]
		w, queue := c.Request.Write, p.at-c.since
		client := time.Duration(p.writes.Proposed-w.GetBorn()) - queue
		if client < leastUnseen || client > mostUnseen {
			client = 0
		}
		if client+queue+commit >= slow && w.Kind() == seampb.MutationWrite {
			q.env.OnSlowWrite(w, c.waiting != nil, client, queue, commit)
		}
	}
}
