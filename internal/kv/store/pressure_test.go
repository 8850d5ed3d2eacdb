package store

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/storeenv"
)

// slowJob has steps of a millisecond.
type slowJob struct {
	c             *stepped
	steps, closed int
}

func (j *slowJob) Step() (bool, error) { j.c.now += time.Millisecond; j.steps++; return false, nil }
func (j *slowJob) Close()              { j.closed++ }

func TestBackgroundWorkYieldsButNeverStops(t *testing.T) {
	for _, c := range []struct {
		delay       time.Duration
		least, most int
	}{
		{0, 400, 1000},
		{4 * idlePace.easy, 150, 260},
		{time.Hour, 50, 65},
	} {
		cluster := newStepped(t)
		s, job := cluster.stores[0], &slowJob{c: cluster}
		press := func() bool { s.control.pressure.note(c.delay); return false }
		cluster.runUntil(2*time.Second, press)
		s.jobs[storeenv.Idle].run(s.Store, job)
		cluster.runUntil(time.Second, press)
		if job.steps < c.least || job.steps > c.most {
			t.Errorf("with the foreground waiting %v, a job took %d steps in a second", c.delay, job.steps)
		}
		if cluster.close(); job.closed != 1 {
			t.Errorf("the job was closed %d times", job.closed)
		}
	}
}

func TestLargeReadsAwaitingConfirmationAreBounded(t *testing.T) {
	const size, flood = 1 << 20, 100
	c := newStepped(t)
	s, write := c.stores[0], put("key", "id")
	write.Write.Mutation.Value = []byte(strings.Repeat("v", size))
	if !c.ask(write) {
		t.Fatal("the write failed")
	}
	for _, end := range []func(){c.runTasks, s.confirmer.Abandon} {
		refused := 0
		for range flood {
			s.Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte("key")}}}, responder(func(r *seampb.Response) {
				if r.Error.GetCode() == seampb.Error_OVERLOADED {
					refused++
				}
			}))
		}
		_, limit := s.confirmer.Held()
		if held := int64(flood-refused) * size; held != limit {
			t.Errorf("%d bytes were held, with a limit of %d", held, limit)
		}
		end()
		if held, _ := s.confirmer.Held(); held != 0 {
			t.Errorf("%d bytes are still counted", held)
		}
	}
}
