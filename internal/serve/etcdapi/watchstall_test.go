package etcdapi

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
)

func (f *fakeFeed) Reach(ctx context.Context, span keys.Span) error {
	for f.lost.Load() != "" && span.Contains([]byte(f.lost.Load().(string))) {
		if !sleep.For(ctx, 50*time.Millisecond) {
			return client.ErrUnavailable
		}
	}
	return nil
}

func (f *fakeFeed) Locks(ctx context.Context, start, end []byte) (locks []*seampb.Lock, _ error) {
	span := keys.Span{Start: start, End: end}
	if err := f.Reach(ctx, span); err != nil {
		return nil, err
	} else if stuck := []byte(f.stuck.Load().(string)); len(stuck) > 0 && span.Contains(stuck) {
		locks = append(locks, &seampb.Lock{Key: stuck, Age: int64(time.Minute)})
	}
	return locks, nil
}

func TestNewWatchesOfALostRangeDelayNoOther(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.lost.Store("z")
		for range 3 * presentsAtOnce {
			f.dial().requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watchOf("z", "", 0)}}
		}
		synctest.Wait()
		s := f.dial()
		s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: watchOf("a", "", 0)}}
		if resp := s.within(time.Second); !resp.GetCreated() || resp.Canceled {
			t.Errorf("got %v", resp)
		}
	})
}

func TestLockHoldsUpNoWatchOfOtherKeysThatSharesItsFeed(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		others, locked, s := f.dial(), f.dial(), f.dial()
		for i := range exactTopics {
			others.create(watchOf(fmt.Sprint("other", i), "", 0))
		}
		locked.create(watchOf("b", "", 0))
		s.create(watchOf("a", "", 0))
		s.create(watchOf("c", "", 0))
		f.stuck.Store("b")
		time.Sleep(time.Second)
		before, held := f.write(1, "a"), f.write(1, "b")
		time.Sleep(2 * stallAfter)
		s.expect(0, before, 1)
		s.expect(1, f.write(1, "c"), 1)
		f.stuck.Store("")
		locked.expect(0, held, 1)
	})
}

func TestWatchOfASilentRangeSoonLeavesOnlyANodeThatIsOutnumbered(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.dial().create(watchOf("a", "", 0))
		f.dial().create(watchOf("z", "", 0))
		f.stuck.Store("z")
		f.lost.Store("z")
		for _, want := range []int{2, 1} {
			if time.Sleep(2 * leaveAfter); f.watches.Count() != want {
				t.Errorf("%d watches are open, want %d", f.watches.Count(), want)
			}
			f.outnumbered.Store(true)
		}
	})
}

// The node reaches most others, but not one watched range. The stream's other watch has been idle for longer than the history.
func TestWatchOfARangeOnTheSmallSideLeavesTheLargerSide(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		s.create(watchOf("a", "", 0))
		time.Sleep(allHistory{}.Kept())
		s.create(watchOf("z", "", 0))
		f.stuck.Store("z")
		f.lost.Store("z")
		s.expectDismissal(f.Now())
	})
}

func TestIdleWatchIsToldWhereToResume(t *testing.T) {
	for _, end := range []func(*fakeFeed){func(f *fakeFeed) { close(f.stop) }, func(f *fakeFeed) { f.cutOff.Store(true) }} {
		withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
			s := f.dial()
			s.create(watchOf("a", "", 0))
			if resp := s.within(allHistory{}.Kept()); resp != nil {
				t.Fatalf("it got %v unasked", resp)
			}
			end(f)
			s.expectDismissal(f.Now() - int64(time.Second))
		})
	}
}

// expectDismissal takes progress for the first watch alone, and then the stream's end.
func (s *fakeStream) expectDismissal(atLeast int64) {
	s.t.Helper()
	if resp := s.next(); resp.WatchId != 0 || resp.Canceled || resp.Header.Revision < atLeast {
		s.t.Errorf("got %v, want progress to %d", resp, atLeast)
	}
	if synctest.Wait(); len(s.ended) == 0 || status.Code(<-s.ended) != codes.Unavailable {
		s.t.Error("the stream has not ended with Unavailable")
	}
}
