package store

import (
	"strconv"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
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

func TestReturningStoreAppliesItsBacklogOverManyRounds(t *testing.T) {
	t.Parallel()
	testBacklogTakesTurns(t, 48, 5*time.Second, false)
}

// The absence is too short to be noticed, so all the entries wait in the inbox.
func TestFollowerReadsDoNotPutAWholeBacklogInOneRound(t *testing.T) {
	t.Parallel()
	testBacklogTakesTurns(t, 120, 0, true)
}

// A worker that finds the buffers full runs the flush itself, if no task has begun to.
func TestBacklogsLeaveNoRoundWaitingForAFlush(t *testing.T) {
	t.Parallel()
	c, away := leaveBehind(t, 300, 5*time.Second, func(s *settings.Settings) { s.LogMaxBytes, s.LogMaxEntries = 64<<20, 1000 })
	var tasks []func()
	away.engineStalled, away.paused = &tasks, false
	want, before := applied(c.stores[0]), away.env.Engine.Metrics().Flushes
	c.run(3 * time.Second)
	if flushes := away.env.Engine.Metrics().Flushes - before; flushes > 0 || !away.env.Engine.FlushIsLate() {
		t.Errorf("its rounds waited for %d flushes, and applied %d entries of %d", flushes, applied(away), want)
	}
	away.engineStalled, c.tasks = nil, append(c.tasks, tasks...)
	if !c.runUntil(time.Minute, func() bool { return applied(away) >= want }) {
		t.Errorf("after the flush it applied %d entries of %d", applied(away), want)
	}
}

// entriesEach is how many each range has had without the store that leaveBehind returns.
const entriesEach = 40

func rangeKey(i int) string { return "k" + strconv.Itoa(i) }

// leaveBehind returns a store that is paused, and has missed writes to so many ranges.
func leaveBehind(t *testing.T, ranges int, absence time.Duration, tune ...func(*settings.Settings)) (*stepped, *steppedStore) {
	c := newStepped(t, tune...)
	for i := range ranges {
		if !c.runUntil(time.Minute, func() bool { return c.ask(split(rangeKey(i))) }) {
			t.Fatal("a split failed")
		}
	}
	c.run(time.Second)
	away := c.stores[2]
	away.paused = true
	c.run(absence)
	for range entriesEach {
		for i := range ranges {
			for _, s := range c.stores[:2] {
				s.Submit([]*seampb.Request{c.plainPut(rangeKey(i), "v")}, responder(func(*seampb.Response) {}))
			}
		}
		c.run(5 * time.Millisecond)
	}
	return c, away
}

func applied(s *steppedStore) (sum uint64) {
	for _, r := range s.index.all() {
		sum += r.View().Applied()
	}
	return sum
}

func testBacklogTakesTurns(t *testing.T, ranges int, absence time.Duration, read bool) {
	c, away := leaveBehind(t, ranges, absence)
	want, most := applied(c.stores[0]), uint64(0)
	for end := c.now + time.Minute; applied(away) < want && c.now < end; { // its leaders have many rounds for each of its own
		before := applied(away)
		for i := 0; read && i < ranges; i++ {
			request := &seampb.Request{Read: &seampb.Read{Key: []byte(rangeKey(i)), Mode: seampb.Read_AT, Timestamp: c.stores[0].Now()}}
			away.Submit([]*seampb.Request{request}, responder(func(*seampb.Response) {}))
		}
		away.paused = false
		c.run(time.Millisecond)
		away.paused, most = true, max(most, applied(away)-before)
		c.run(30 * time.Millisecond)
	}
	limit := uint64(len(away.workers) * (backlogEntries + 2*entriesEach))
	if read { // as many again may go before the line
		limit *= 2
	}
	if applied(away) < want || most > limit || most < backlogEntries {
		t.Errorf("it applied %d entries of %d, and %d at once", applied(away), want, most)
	}
}
