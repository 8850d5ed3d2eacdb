package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// In a round a follower can log four times as much as it applies.
func TestSlowFollowersHoldFewUnappliedEntries(t *testing.T) {
	t.Parallel()
	const writes, callers, valueSize, bound = 160, 32, 256 << 10, 10 << 20
	c := newStepped(t)
	c.run(time.Second)
	leader, followers := c.stores[0], c.stores[1:]
	var sent, open, done int
	var most int64
	finished := c.runUntil(time.Minute, func() bool {
		for range min(callers-open, writes-done-open) {
			sent, open = sent+1, open+1
			request := put("a", strconv.Itoa(sent))
			request.Write.Mutation.Value = make([]byte, valueSize)
			leader.Submit([]*seampb.Request{request}, responder(func(r *seampb.Response) {
				if open--; r.Error == nil {
					done++
				}
			}))
		}
		for _, s := range followers {
			most = max(most, s.env.Log.Unreleased())
			for loop := range s.due {
				s.due[loop] = c.now.Truncate(10 * time.Millisecond)
				if s.due[loop] < c.now {
					s.due[loop] += 10 * time.Millisecond
				}
			}
		}
		return done == writes && followers[0].env.Log.Unreleased()+followers[1].env.Log.Unreleased() == 0
	})
	if !finished || most > bound {
		t.Errorf("%d of %d writes were done, and a follower held %d KiB of them", done, writes, most>>10)
	}
}
