package store

import (
	"time"

	"github.com/seamkv/seam/internal/kv/replica"
)

const (
	// A round applies the backlogs of followers until it has taken so many entries.
	backlogEntries = 256
	// A store whose backlogs have had to wait for so long is lagging.
	laggingAfter = 200 * time.Millisecond
	// While a flush is late, the line looks again after so long.
	flushPoll = 5 * time.Millisecond
)

// backlogs is the line of followers that have much to apply (journal/decisions/coming-back.md).
//
// A store that was away has thousands. In one round they would take seconds, in which it
// acknowledged nothing and installed no snapshot, and after which it would be avoided as slow.
type backlogs struct {
	line    []*replica.Replica
	waiting map[*replica.Replica]bool
	// since is when the line was last empty, and dueAt when it next wants a round.
	since, dueAt time.Duration
}

// join reports whether a replica is in the line, where it belongs.
func (b *backlogs) join(r *replica.Replica, now time.Duration) bool {
	if !r.Raft().HasBacklog() {
		return false
	}
	b.add(r, now)
	return true
}

func (b *backlogs) add(r *replica.Replica, now time.Duration) {
	if b.waiting == nil {
		b.waiting = map[*replica.Replica]bool{}
	}
	if len(b.line) == 0 {
		b.since = now
	}
	if !b.waiting[r] {
		b.line, b.waiting[r] = append(b.line, r), true
	}
}

// take returns those whose turn it is. None has one while a flush is late: a backlog fills the buffers
// faster than they are flushed, and would leave every request waiting for the flush to end.
func (b *backlogs) take(now time.Duration, flushIsLate bool) (to []*replica.Replica) {
	if flushIsLate {
		b.dueAt = now + flushPoll
		return nil
	}
	b.dueAt = now
	for entries := uint64(0); len(b.line) > 0 && entries < backlogEntries; {
		r := b.line[0]
		b.line[0], b.line = nil, b.line[1:]
		delete(b.waiting, r)
		to, entries = append(to, r), entries+r.Raft().Log().Backlog()
	}
	return to
}

func (b *backlogs) lagging(now time.Duration) bool {
	return len(b.line) > 0 && now >= b.since+laggingAfter
}
