package etcdapi

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const largeKeys = "abcdefghijklmnopqrstuvwxy"

// beginLarge returns a stream that has had the first fragment of a revision, which its node cannot hold.
func (f *fakeFeed) beginLarge() *fakeStream {
	f.watches.node.MaxResponse = 8 << 20
	s, r := f.dial(), watchOf("a", "z", 0)
	r.Fragment = true
	s.create(r)
	before, large := f.write(1, "k"), f.write(1<<20, strings.Split(largeKeys, "")...)
	s.expect(0, before, 1)
	s.expect(0, large, 1)
	return s
}

func TestWatchGetsPastARevisionOfAnySize(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s, got := f.beginLarge(), "a"
		after := f.write(1, "k")
		f.overloaded.Store(true)
		time.AfterFunc(leaveAfter/2, func() { f.overloaded.Store(false) })
		for more := true; more; {
			resp := s.next()
			if got, more = got+string(resp.Events[0].Kv.Key), resp.Fragment; f.pool.Used() > 2*largeBytes {
				t.Fatalf("it holds %d bytes", f.pool.Used())
			} else if len(got) == len(largeKeys)/2 {
				time.Sleep(2 * leaveAfter) // a slow client is no silent feed
			}
		}
		if s.expect(0, after, 1); got != largeKeys {
			t.Errorf("it got %q", got)
		}
	})
}

func TestLargeRevisionThatCannotBeFinishedEndsItsStream(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.beginLarge()
		f.write(1, "k")
		time.Sleep(time.Second)
		f.stuck.Store("y")
		for resp := s.within(2 * leaveAfter); resp != nil; resp = s.within(2 * leaveAfter) {
			if !resp.Fragment {
				t.Fatal("the revision was called whole")
			}
		}
		if len(s.ended) == 0 || status.Code(<-s.ended) != codes.Unavailable {
			t.Error("the stream has not ended with Unavailable, after which etcd's client resumes")
		}
	})
}

func TestCrowdAtALargeRevisionTakesTurns(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.watches.node.MaxResponse = 8 << 20
		r := watchOf("a", "z", f.Now()+1)
		r.Fragment = true
		for range fakePool / largeBytes { // which never read
			f.dial().create(r)
		}
		revision := f.write(1<<20, strings.Split("abcdefg", "")...)
		if time.Sleep(leaveAfter / 2); f.pool.Used() > fakePool/3 {
			t.Errorf("they hold %d bytes of %d, which their feeds need", f.pool.Used(), fakePool)
		}
		s := f.dial()
		s.create(r)
		s.expect(0, revision, 1)
	})
}

func TestIdleWatchesAreToldWhereToResumeBeforeALargeRevision(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.watches.node.MaxResponse = 8 << 20
		s, r := f.dial(), watchOf("a", "z", 0)
		r.Fragment = true
		s.create(r)
		s.create(watchOf("zz", "", 0))
		time.Sleep(allHistory{}.Kept() + 32*time.Microsecond - 1) // the revision is round, as a range's are
		large := f.write(1<<20, strings.Split("abcdefg", "")...)
		var told [2]int64
		for resp := s.next(); len(resp.Events) == 0; resp = s.next() {
			told[resp.WatchId] = resp.Header.Revision
		}
		if min(told[0], told[1]) < large-int64(time.Second) || float64(told[0]) >= float64(large) { // scripts keep them in doubles
			t.Errorf("if revision %d failed, they would resume after %d", large, told)
		}
	})
}

func TestLargeRevisionKeepsTheNextOutOfItsOutbox(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.beginLarge()
		f.watches.mu.Lock()
		for w := range f.watches.readers[topic{start: "a", end: "z"}][0].watches {
			if w.stream.takeRoom(fakePool / 2) {
				t.Error("the outbox counts as empty, and takes what the large revision's feed needs")
			}
		}
		f.watches.mu.Unlock()
		for s.next().Fragment {
		}
	})
}
