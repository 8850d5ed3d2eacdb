package server

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/arena"
)

// slowStore takes a while over each read, and counts those that it is at work on.
type slowStore struct {
	fakeStore
	takes  time.Duration
	inside atomic.Int64
}

func (s *slowStore) Submit(reqs []arena.Request, to Responder) {
	s.inside.Add(1)
	defer s.inside.Add(-1)
	time.Sleep(s.takes)
	s.fakeStore.Submit(reqs, to)
}

type answers chan *seampb.Response

func (a answers) Respond(resp *seampb.Response) { a <- resp }

func TestFewGoroutinesReadAtOnceWhileValuesAreLarge(t *testing.T) {
	t.Parallel()
	const callers = 100
	for name, c := range map[string]struct {
		value           int
		pause, takes    time.Duration
		atOnce, refused int64
	}{
		"small values":        {value: largeValue - 1, takes: time.Millisecond, atOnce: callers},
		"large values":        {value: 1 << 20, takes: time.Millisecond, atOnce: leastPlaces},
		"long after the last": {value: 1 << 20, pause: largeMemory, takes: time.Millisecond, atOnce: callers},
		"a store that hangs":  {value: 1 << 20, takes: time.Minute, atOnce: leastPlaces, refused: callers - leastPlaces},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := New(Config{Directory: directory.New(), Memory: memory.PlanFor(memory.Smallest), Logger: slog.New(slog.DiscardHandler)})
				defer s.Stop(t.Context())
				store, got := &slowStore{fakeStore: fakeStore{value: make([]byte, c.value)}, takes: c.takes}, make(answers, callers)
				s.Attach(store, nil)
				read := func() { s.Submit(t.Context(), batchOf(1, false).Requests, got) }
				read()
				<-got
				time.Sleep(c.pause)
				for range callers {
					go read()
				}
				synctest.Wait()
				atOnce, refused := store.inside.Load(), int64(0)
				for range callers {
					if (<-got).Error.GetCode() == seampb.Error_OVERLOADED {
						refused++
					}
				}
				if atOnce != c.atOnce || refused != c.refused {
					t.Errorf("%d read at once and %d were refused, want %d and %d", atOnce, refused, c.atOnce, c.refused)
				}
			})
		})
	}
}
