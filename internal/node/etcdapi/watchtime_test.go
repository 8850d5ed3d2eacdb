package etcdapi

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The start may come from a node whose clock is ahead of this one's.
func TestWatchIsConfirmedJustBeforeItsStartWhateverTheClockSays(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		start := f.Now() + int64(time.Second)
		if at := f.dial().create(watchOf("a", "", start)).Header.Revision; at != start-1 {
			t.Errorf("a watch from %d is confirmed at %d", start, at)
		}
	})
}

func TestProgressWaitsForTheWatchedRangesAndNoOthers(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s, other := f.dial(), f.dial()
		s.create(watchOf("a", "", 0))
		other.create(watchOf("b", "", 0))
		f.stuck.Store("a")
		f.lost.Store("a")
		written := f.write(1, "a")
		s.askProgress()
		if resp := s.within(time.Minute); resp != nil {
			t.Fatalf("got %v ahead of the write at %d", resp, written)
		}
		other.askProgress()
		if resp := other.next(); resp.WatchId != noWatch || resp.Header.Revision < written {
			t.Errorf("the watch of a healthy range got %v", resp)
		}
		if resp := s.create(watchOf("c", "", 0)); !resp.Created || resp.Canceled {
			t.Errorf("a new watch got %v", resp)
		}
		f.stuck.Store("")
		f.lost.Store("")
		s.expect(0, written, 1)
		if resp := s.next(); len(resp.Events) > 0 || resp.Header.Revision < written {
			t.Errorf("got %v, want progress", resp)
		}
	})
}

func TestWatchOfALostRangeHoldsUpNoOtherAndMissesNothing(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		f.write(1, "z")
		f.lost.Store("z")
		f.unsure.Store(true)
		s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watchOf("z", "", 0)}}
		if resp := s.within(time.Minute); resp != nil {
			t.Fatalf("a node that is unsure of the time said %v", resp)
		}
		f.unsure.Store(false)
		if resp := s.next(); !resp.Created || resp.Canceled {
			t.Fatalf("got %v", resp)
		}
		elsewhere := f.write(1, "z")
		s.create(watchOf("a", "", 0))
		s.expect(1, f.write(1, "a"), 1)
		f.lost.Store("")
		s.expect(0, elsewhere, 1)
	})
}

func TestNewWatchOutlastsAShortageOfMemory(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		connection := f.pool.Open("client", false, func() {}, time.Now())
		if !connection.Take(fakePool) {
			t.Fatal("the pool is not empty")
		}
		f.overloaded.Store(true)
		time.AfterFunc(time.Second, func() { f.overloaded.Store(false) })
		time.AfterFunc(3*time.Second, func() { connection.Release(fakePool) })
		s := f.streamOn(connection)
		if resp := s.create(watchOf("a", "", 0)); resp.Canceled {
			t.Fatalf("got %v", resp)
		}
		s.expect(0, f.write(1, "a"), 1)
	})
}

func TestManyWatchesGetPastALargeRevision(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.watches.node.MaxResponse = 24 << 20
		var streams []*fakeStream
		for i := range exactTopics {
			streams = append(streams, f.dial())
			streams[i].create(watchOf("a", fmt.Sprint("z", i), 0))
		}
		synctest.Wait()
		before, revision := f.opened.Load(), f.write(1<<20, strings.Split("abcdefghijk", "")...)
		got := make(chan int)
		for _, s := range streams {
			go func() {
				resp := s.within(time.Minute)
				got <- len(resp.GetEvents())
			}()
		}
		for range streams {
			if events := <-got; events != 11 {
				t.Errorf("a watch got %d events of the revision %d", events, revision)
			}
		}
		if opened := f.opened.Load() - before; opened > 2*exactTopics {
			t.Errorf("%d readers opened %d feeds", exactTopics, opened)
		}
	})
}

func TestNodeThatIsUnsureOfTheTimeSaysSo(t *testing.T) {
	t.Parallel()
	node := Node{SureTime: func() int64 { return 0 }, IDs: func() (_, _ uint64) { return 1, 1 }, DiskBytes: func() int64 { return 0 }}
	s := &maintenanceServer{c: new(fakeFeed), node: node}
	if resp, err := s.Status(t.Context(), nil); err != nil || len(resp.Errors) == 0 {
		t.Errorf("the status is %v, %v", resp, err)
	}
	if resp, err := s.Alarm(t.Context(), &pb.AlarmRequest{}); err != errUnsure {
		t.Errorf("the alarms are %v, %v", resp, err)
	}
	if resp, err := (&kvServer{node: node}).Compact(t.Context(), &pb.CompactionRequest{Revision: 1}); err != errUnsure {
		t.Errorf("a compaction gives %v, %v", resp, err)
	}
}
