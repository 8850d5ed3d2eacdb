package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/controller"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

func shortKeeps(s *settings.Settings) { s.HistoryKeep, s.RequestKeep = time.Second, time.Second }

// occupy gives a queue endless jobs, and returns them.
func (s *steppedStore) occupy(urgency storeenv.Urgency, n int) (jobs []*slowJob) {
	for range n {
		job := &slowJob{c: s.c}
		s.workers[0].Background(urgency, func() storeenv.Job { return job })
		jobs = append(jobs, job)
	}
	return jobs
}

// underPressure is runUntil for a store whose foreground waits for very long.
func (s *steppedStore) underPressure(limit time.Duration, done func() bool) bool {
	return s.c.runUntil(limit, func() bool { s.control.pressure.note(time.Hour); return done() })
}

// The store is at its peak, and its slot for idle work has a long queue, for which the job stands.
func TestOverdueGarbageIsCollectedUnderPressure(t *testing.T) {
	const keep = time.Second
	for _, busy := range []int{0, 1} {
		c := newStepped(t, func(s *settings.Settings) { s.HistoryKeep = keep })
		s := c.stores[0]
		s.occupy(storeenv.Idle, busy)
		for i := range 10 {
			write := put("k", fmt.Sprint(i))
			write.Write.Mutation.Value = []byte(strings.Repeat("v", 10_000))
			c.served(write)
		}
		garbage := func() int64 { r := c.info(s, 1); return r.StoredBytes - r.LiveBytes }
		made := garbage()
		if !s.underPressure(30*keep, func() bool { return garbage() < made/2 }) {
			t.Errorf("behind %d jobs, %d of %d bytes are left after thirty times history.keep", busy, garbage(), made)
		}
	}
}

func TestExpiredRequestIDsAreCollectedUnderPressure(t *testing.T) {
	c := newStepped(t, func(s *settings.Settings) { s.RequestKeep = time.Second })
	s := c.stores[0]
	s.occupy(storeenv.Idle, 1)
	for i := range 20 {
		c.served(put(fmt.Sprint(i), fmt.Sprint(i)))
	}
	records := func() int64 { r := c.info(s, 1); return r.StoredBytes - r.LiveBytes }
	made := records()
	if !s.underPressure(30*time.Second, func() bool { return records() < made/2 }) {
		t.Errorf("%d of %d bytes are left after thirty times request.keep", records(), made)
	}
}

func TestLateCollectionsStopRestingAndTakeMoreSlots(t *testing.T) {
	for _, urgency := range []storeenv.Urgency{storeenv.Forgetting, storeenv.Collecting, storeenv.Reclaiming} {
		c := newStepped(t, shortKeeps)
		s, never := c.stores[0], func() bool { return false }
		patience := controller.Patience(s.env.Settings(), urgency)
		s.underPressure(2*time.Second, never)
		jobs := s.occupy(urgency, 2*len(s.workers))
		begun := func() (n int) {
			for _, job := range jobs {
				n += min(job.steps, 1)
			}
			return n
		}

		s.underPressure(patience/8, never)
		if most := int(patience/8/time.Millisecond/s.jobs[urgency].pace.parts) + 1; begun() != 1 || jobs[0].steps > most {
			t.Errorf("urgency %d: with time to spare %d jobs began, and the first took %d steps", urgency, begun(), jobs[0].steps)
		}
		s.underPressure(patience, never)
		rested := s.Stats().Rested
		s.underPressure(patience, never)
		if stats := s.Stats(); begun() != len(s.workers)+1 || stats.Rested != rested || stats.CollectionDelay < 2*patience {
			t.Errorf("urgency %d: %v late, %d jobs have begun, and they rested for %v", urgency, stats.CollectionDelay, begun(), stats.Rested-rested)
		}
	}
}

// stuckJob takes its steps in no time, until it is let go.
type stuckJob struct{ over *bool }

func (j stuckJob) Step() (bool, error) { return *j.over, nil }
func (j stuckJob) Close()              {}

func TestWritersAreSlowedWhileCollectionsCannotKeepUp(t *testing.T) {
	const every, period = 50 * time.Millisecond, 10 * time.Second
	c := newStepped(t, func(s *settings.Settings) { s.HistoryKeep = time.Second })
	s, over := c.servingStore(), false
	for range len(s.workers) + 1 {
		s.workers[0].Background(storeenv.Collecting, func() storeenv.Job { return stuckJob{&over} })
	}
	count := 0
	writesInPeriod := func() (n int) {
		for end := c.now + period; c.now < end; n++ {
			count++
			write, answered, next := put("key", fmt.Sprint(count)), false, c.now+every
			write.Write.Mutation.Value = make([]byte, 10_000)
			s.Submit([]*seampb.Request{write}, responder(func(r *seampb.Response) {
				if answered = true; r.Error != nil {
					t.Errorf("write %d failed: %v", count, r.Error)
				}
			}))
			if !c.runUntil(period, func() bool { return answered && c.now >= next }) {
				t.Fatalf("write %d was not answered", count)
			}
		}
		return n
	}

	var counts []int
	for range 9 {
		counts = append(counts, writesInPeriod())
	}
	const offered = int(period / every)
	if counts[2] < offered || counts[8] > offered/3 {
		t.Errorf("of %d writes in each period, the range took %v", offered, counts)
	}
	over = true
	if writesInPeriod(); writesInPeriod() < offered {
		t.Error("the writers are still slowed after the collection")
	}
}
