package etcdapi

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/client"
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
		start := s.create(watchOf("a", "", 0)).Header.Revision + 1
		other.create(watchOf("b", "", 0))
		f.stuck.Store("a")
		f.lost.Store("a")
		written := f.write(1, "a")
		s.askProgress()
		for range 60 {
			if resp := s.within(time.Second); resp != nil {
				t.Fatalf("got %v ahead of the write at %d", resp, written)
			} else if len(s.ended) == 0 {
				continue
			} else if err := <-s.ended; status.Code(err) != codes.Unavailable {
				t.Fatalf("no client resumes after %v", err)
			}
			s = f.dial()
			s.create(watchOf("a", "", start))
			s.askProgress()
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
		created := s.within(startWithin + time.Second)
		if ended := s.next(); !created.GetCreated() || created.Canceled || ended.WatchId != created.WatchId || ended.CompactRevision == 0 {
			t.Fatalf("got %v, and then %v", created, ended)
		}
		s.create(watchOf("a", "", 0))
		s.expect(1, f.write(1, "a"), 1)
		f.lost.Store("")
		// A client that lost its stream between the two resumes at one of these.
		for _, start := range []int64{created.Header.Revision, created.Header.Revision + 1} {
			if resp := s.create(watchOf("z", "", start)); !resp.Canceled || !strings.Contains(resp.CancelReason, "compacted") {
				t.Errorf("a watch that resumed at %d got %v", start, resp)
			}
		}
	})
}

func TestNewWatchWaitsOutAShortSilence(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		f.overloaded.Store(true)
		s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watchOf("z", "", 0)}}
		if resp := s.within(2 * askWithin); resp != nil {
			t.Fatalf("got %v before its range had answered", resp)
		}
		f.overloaded.Store(false)
		s.next()
		s.expect(0, f.write(1, "z"), 1)
	})
}

func TestWatchOfAHealthyRangeStartsBehindManyOfALostOne(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.lost.Store("z")
		var s *fakeStream
		for _, key := range strings.Repeat("z", 3*presentsAtOnce) + "a" {
			s = f.dial()
			s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watchOf(string(key), "", 0)}}
			synctest.Wait()
		}
		s.within(4 * askWithin)
		s.expect(0, f.write(1, "a"), 1)
	})
}

// The range serves out of this node's reach, on machines whose time is a minute behind.
func TestWatchOfASilentRangeGetsEveryWriteAfterItsConfirmation(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		f.lost.Store("z")
		s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watchOf("z", "", 0)}}
		if resp := s.within(4 * askWithin); resp == nil || resp.Canceled {
			return // it has promised nothing
		}
		written := f.Now() - int64(time.Minute)
		f.mu.Lock()
		f.changes = append(f.changes, client.Change{Item: client.Item{Key: []byte("z"), Modified: written}})
		f.mu.Unlock()
		f.lost.Store("")
		later := f.write(1, "z")
		if resp := s.next(); !resp.Canceled && resp.Header.Revision != written {
			t.Errorf("of the writes at %d and %d, the watch first got %v", written, later, resp)
		}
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

func TestWatchIsNotCompactedWithTheReaderThatItHasJoined(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s, kept := f.dial(), f.Now()
		f.collected.Store(kept)
		f.unsure.Store(true) // so the reader cannot yet give up
		s.create(watchOf("a", "", kept-near/2))
		s.create(watchOf("a", "", kept+1))
		f.unsure.Store(false)
		if resp := s.next(); resp.WatchId != 0 || resp.CompactRevision == 0 {
			t.Fatalf("got %v", resp)
		}
		s.expect(1, f.write(1, "a"), 1)
	})
}
