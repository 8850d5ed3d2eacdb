package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Stores 2 and 3 committed a write while the clocks were ahead. The replica that is asked has missed that.
func TestOnlyWhatNoMajorityHasLoggedIsTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const written = fakeEpoch + int64(time.Hour)
		one, both := [][]uint64{{1, 2, 3}}, [][]uint64{{1, 2, 3}, {3, 4, 5}}
		for name, test := range map[string]struct {
			at   int64
			sets [5][][]uint64
			want error
		}{
			"committed":          {written, [5][][]uint64{one, one, one}, nil},
			"later":              {written + 1, [5][][]uint64{one, one, one}, ErrFuture},
			"a majority is down": {written + 1, [5][][]uint64{both, both, both}, ErrUnavailable},
		} {
			f, c := withMarks(t, [5]int64{1: written, 2: written}, test.sets)
			f.locked(func() { f.clock = written })
			f.failWith(seampb.Error_FUTURE)
			if _, err := c.Get(testContext(t), key, At(test.at)); !errors.Is(err, test.want) {
				t.Errorf("%s: got %v, want %v", name, err, test.want)
			}
		}
	})
}

func TestOneNodeIsNotBelievedAboutTheFuture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const written = fakeEpoch + int64(time.Hour)
		one := [][]uint64{{1, 2, 3}}
		for at, want := range map[int64]error{written: ErrUnavailable, written + 1: ErrFuture} {
			f, c := withMarks(t, [5]int64{1: written, 2: written}, [5][][]uint64{one, one, one})
			f.failWith(seampb.Error_FUTURE)
			f.sightings()
			if _, err := c.Get(testContext(t), key, At(at), OnNode(f.nodes[0].addr)); !errors.Is(err, want) {
				t.Errorf("a read %d after the write got %v, want %v", at-written, err, want)
			}
			if seen := f.sightings(); len(seen) != 1 || seen[0].store != 1 {
				t.Errorf("the read went to %v", seen)
			}
		}
	})
}

func TestQuestionThatIsLateOnceIsAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for late, want := range map[int]error{1: nil, 2: ErrUnavailable} {
			f := newFake(t, 1)
			c := f.warm(Config{})
			f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
				if late--; late >= 0 {
					return &seampb.Response{Error: &seampb.Error{Code: seampb.Error_BAD_BIRTH, GoodBirth: f.clock}}
				}
				return &seampb.Response{Request: &seampb.RequestStatus{State: seampb.RequestStatus_ABSENT}}
			})
			if got, err := c.RequestStatus(testContext(t), key, RequestID("rent")); !errors.Is(err, want) || err == nil && got.State != RequestAbsent {
				t.Errorf("got %v, %v; want the error %v", got, err, want)
			}
		}
	})
}

func TestIDIsNotAbsentAtAKeyWhileATransactionMayHaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for code, retryable := range map[seampb.Error_Code]bool{seampb.Error_UNAVAILABLE: true, seampb.Error_REFUSED: false} {
			f := newFake(t, 1)
			c := f.warm(Config{})
			f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
				if len(req.Write.RequestId) == 0 {
					return failure(code)
				}
				return &seampb.Response{Request: &seampb.RequestStatus{State: RequestAbsent}}
			})
			if got, err := c.RequestStatus(testContext(t), key, RequestID("rent")); got.State != RequestUnknown || IsRetryable(err) != retryable {
				t.Errorf("where the ID's own range says %v, got %v, %v", code, got, err)
			}
		}
	})
}
