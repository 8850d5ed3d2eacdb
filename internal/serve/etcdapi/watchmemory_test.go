package etcdapi

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/memory"
)

func TestStalledWatchersLeaveMemoryToSpare(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		for range 10 {
			f.dial().create(watchOf("a", "", 0))
		}
		for range 200 {
			f.write(100<<10, "a")
		}
		if time.Sleep(time.Second); f.pool.Used() > fakePool/4 {
			t.Errorf("they hold %d bytes of %d", f.pool.Used(), fakePool)
		}
	})
}

func TestStalledWatcherStopsPayingForASharedFeed(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		stalled, quick := f.dial(), f.dial()
		stalled.create(watchOf("a", "", 0))
		time.Sleep(time.Second)
		quick.create(watchOf("a", "", 0))
		for range 40 {
			quick.expect(0, f.write(1<<20, "a"), 1)
		}
		if f.payer.Load() != memory.AccountOf(quick.ctx) {
			t.Error("the feed has only as much room as the stalled connection")
		}
	})
}

func TestWatchOutlastsAnOverloadOrIsSentElsewhere(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		s.create(watchOf("a", "", 0))
		time.Sleep(2 * overloadPatience)
		f.overloaded.Store(true)
		time.Sleep(overloadPatience / 2)
		f.overloaded.Store(false)
		s.expect(0, f.write(1, "a"), 1)
		f.overloaded.Store(true)
		if time.Sleep(2 * overloadPatience); len(s.ended) == 0 || status.Code(<-s.ended) != codes.Unavailable {
			t.Error("the stream has not ended with Unavailable, after which etcd's client resumes")
		}
	})
}

func TestSharedFeedShrinksWithItsRange(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		for i := range exactTopics {
			s.create(watchOf(fmt.Sprint(i), "", 0))
		}
		s.create(watchOf("c", "", 0))
		f.split.Store(true)
		s.expect(exactTopics, f.write(1, "c"), 1)
		f.stuck.Store("x")
		stuck := time.Now()
		time.Sleep(time.Second)
		if s.expect(exactTopics, f.write(1, "c"), 1); time.Since(stuck) >= stallAfter {
			t.Error("the watch went on only once its feed was found to have stalled")
		}
	})
}
