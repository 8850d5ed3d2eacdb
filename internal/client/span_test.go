package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

const fakeKeys = 200

func nthKey(i int) string { return fmt.Sprintf("k%03d", i) }

// filled returns a cluster of fakeKeys keys, perRange to a range. Later ranges
// have later timestamps.
func filled(t *testing.T, perRange int) *fake { return newFake(t, 3).fill(perRange) }

func (f *fake) fill(perRange int) *fake {
	for i := range fakeKeys {
		if i > 0 && i%perRange == 0 {
			f.split(nthKey(i))
		}
		f.put(nthKey(i), value)
	}
	return f
}

// churn makes ranges split, merge and change leaders between any two requests,
// and keys change if writes is set.
func (f *fake) churn(rnd *rand.Rand, writes bool) {
	f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
		key := nthKey(rnd.IntN(fakeKeys))
		switch rnd.IntN(30) {
		case 0, 1:
			f.split(key)
		case 2, 3:
			if i := f.find([]byte(key)); i+1 < len(f.ranges) {
				f.merge(i)
			}
		case 4:
			f.elect(key, uint64(1+rnd.IntN(3)))
		case 5:
			return failure(seampb.Error_UNAVAILABLE)
		case 6, 7:
			if writes && !f.fenced(key) {
				f.put(key, [][]byte{value, nil}[rnd.IntN(2)])
			}
		}
		return nil
	})
}

func randomSpan(rnd *rand.Rand) (span keys.Span) {
	a, b := rnd.IntN(fakeKeys), rnd.IntN(fakeKeys)
	if rnd.IntN(4) > 0 {
		span.Start = []byte(nthKey(min(a, b)))
	}
	if rnd.IntN(4) > 0 {
		span.End = []byte(nthKey(max(a, b)))
	}
	return span
}

// check compares a scan's items with the state at its timestamp, and requires
// that state to hold every write to current that came before began.
func (f *fake) check(span, current keys.Span, limit int, began int64, page Page) (more bool) {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	want := f.keysIn(span, page.Timestamp)
	if more = limit > 0 && len(want) > limit; more {
		want = want[:limit]
	}
	same := slices.EqualFunc(page.Items, want, func(item Item, key string) bool {
		return string(item.Key) == key && item.Modified == f.itemAt(key, page.Timestamp).Modified
	})
	if !same {
		f.t.Fatalf("%v, limit %d: got %d items at %d, want %v", span, limit, len(page.Items), page.Timestamp, want)
	}
	for key, versions := range f.versions {
		for _, v := range versions {
			if current.Contains([]byte(key)) && page.Timestamp < v.Modified && v.Modified <= began {
				f.t.Fatalf("%v, limit %d: missed a write to %s that came before it", span, limit, key)
			}
		}
	}
	return more
}

func TestScansAreSnapshotsWhileRangesChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 5)
		c, ctx, rnd := f.client(Config{}), testContext(t), rand.New(rand.NewPCG(1, 1))
		f.churn(rand.New(rand.NewPCG(2, 2)), true)
		for i := range 240 {
			span, limit := randomSpan(rnd), []int{0, 1, 6, 40}[rnd.IntN(4)]
			var began int64
			f.locked(func() { began = f.put(nthKey(rnd.IntN(fakeKeys)), value) })
			options, current := []ReadOption{Limit(limit)}, span
			switch rnd.IntN(5) {
			case 0:
				options, began = append(options, Recent()), 0
			case 1:
				options = append(options, At(began))
			case 2, 3:
				options = append(options, Snapshot())
			}
			var page Page
			var err error
			switch i % 4 {
			case 0, 1:
				if i%4 == 0 {
					options = append(options, ForPaging())
				}
				if page, err = c.Scan(ctx, span.Start, span.End, options...); page.More && i%4 == 1 {
					current.End = page.Next
				}
			case 2:
				for p, pageErr := range c.Pages(ctx, span.Start, span.End, options...) {
					page.Items, page.Timestamp, err = append(page.Items, p.Items...), p.Timestamp, pageErr
				}
			case 3:
				count, at, err := c.Count(ctx, span.Start, span.End, options[1:]...)
				f.locked(func() {
					if want := len(f.keysIn(span, at)); err != nil || int(count) != want {
						t.Fatalf("%v: counted %d, want %d: %v", span, count, want, err)
					}
				})
				continue
			}
			if err != nil {
				t.Fatal(err)
			}
			if more := f.check(span, current, limit, began, page); i%4 < 2 && page.More != more {
				t.Fatalf("%v, limit %d: More is %v", span, limit, page.More)
			}
		}
	})
}

func TestScansAskNoMoreThanTheyNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 5)
		c, ctx := f.client(Config{}), testContext(t)
		if _, err := c.Ranges(ctx, nil, nil); err != nil {
			t.Fatal(err)
		}
		for _, test := range []struct {
			start, end      string
			limit, requests int
		}{
			{"k010", "k014", 0, 1},
			{"k010", "", 3, 1},
			{"k010", "k014", 2, 1},
			{"k010", "k020", 0, 7},
			{"k010", "", 8, 10},
		} {
			f.sightings()
			if _, err := c.Scan(ctx, []byte(test.start), []byte(test.end), Limit(test.limit)); err != nil {
				t.Fatal(err)
			}
			if seen := len(f.sightings()); seen > test.requests {
				t.Errorf("%+v took %d requests", test, seen)
			}
		}
	})
}

func TestLimitedScanIgnoresLaterRangesThatAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 5)
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if string(req.Key()) >= "k015" {
				return noAnswer
			}
			return nil
		})
		page, err := f.client(Config{}).Scan(testContext(t), nil, nil, At(f.clock), Limit(12))
		if err != nil || len(page.Items) != 12 || string(page.Next) != "k012" {
			t.Fatalf("got %d items and next %q: %v", len(page.Items), page.Next, err)
		}
	})
}

func TestScanStartsOverIfHistoryRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		c, tooOld := f.client(Config{}), 2
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if string(req.Key()) == "k150" && req.Read.Mode == seampb.Read_AT && tooOld > 0 {
				tooOld--
				return failure(seampb.Error_TOO_OLD)
			}
			return nil
		})
		if page, err := c.Scan(testContext(t), nil, nil); err != nil || len(page.Items) != fakeKeys {
			t.Fatalf("got %d items: %v", len(page.Items), err)
		}
		f.locked(func() { tooOld = 100 })
		if _, err := c.Scan(testContext(t), nil, nil); !IsRetryable(err) || errors.Is(err, ErrTooOld) {
			t.Errorf("a current scan gave %v", err)
		}
		seen := 0
		for _, err := range c.Iterate(testContext(t), nil, nil) {
			if err == nil {
				seen++
			} else if !errors.Is(err, ErrTooOld) || seen != 150 {
				t.Errorf("after %d items: %v", seen, err)
			}
		}
	})
}

func TestScanThatFindsNoInstantNamesTheCheaperOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
			f.put("k000", value) // whatever the fences say
			return nil
		})
		c, ctx := f.client(Config{}), testContext(t)
		if _, err := c.Scan(ctx, nil, nil); !errors.Is(err, ErrTooBusy) || !IsRetryable(err) || !strings.Contains(err.Error(), "--snapshot") {
			t.Errorf("a current scan gave %v", err)
		}
		if page, err := c.Scan(ctx, nil, nil, Snapshot()); err != nil || len(page.Items) != fakeKeys {
			t.Errorf("a snapshot scan gave %d items: %v", len(page.Items), err)
		}
	})
}

func TestIterateStopsWhenAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for item, err := range filled(t, 5).client(Config{}).Iterate(testContext(t), nil, nil) {
			if err != nil || string(item.Key) != "k000" {
				t.Errorf("got %q: %v", item.Key, err)
			}
			break
		}
	})
}

func TestDeleteSpanTilesWhileRangesChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(20) {
			f, rnd := filled(t, 3), rand.New(rand.NewPCG(seed, 0))
			span, id := randomSpan(rnd), []string{"", "archive"}[seed%2]
			named := []WriteOption{{}, RequestID(id)}[seed%2]
			f.churn(rnd, false)
			var mu sync.Mutex
			var pieces []Piece
			at, err := f.client(Config{}).DeleteSpan(testContext(t), span.Start, span.End, FromStart(), ToEnd(), named, EachPiece(func(p Piece) error {
				mu.Lock()
				defer mu.Unlock()
				pieces = append(pieces, p)
				return nil
			}))
			if err != nil {
				t.Fatal(err)
			}
			slices.SortFunc(pieces, func(a, b Piece) int { return slices.Compare(a.Start, b.Start) })
			next := span.Start
			for _, p := range pieces {
				if !slices.Equal(p.Start, next) || p.Timestamp > at {
					t.Fatalf("seed %d: %v was deleted at %d in pieces %v", seed, span, at, pieces)
				}
				next = p.End
			}
			f.locked(func() {
				left := f.keysIn(keys.Span{}, at)
				if want := fakeKeys - len(f.keysIn(span, fakeEpoch+fakeKeys)); len(left) != want || len(f.keysIn(span, at)) > 0 {
					t.Fatalf("seed %d: deleting %v left %v", seed, span, left)
				}
			})
			for _, s := range f.sightings() {
				if w := s.req.Write; id != "" && w != nil && !w.Asks && (slices.Equal(w.Key, span.Start) != (string(w.RequestId) == id) || len(w.RequestId) == 0 || !slices.Equal(w.Mutation.End, span.End)) {
					t.Fatalf("seed %d: a named delete of %v depends on the cached routes: %v", seed, span, w)
				}
			}
		}
	})
}

// Its caller may by then have given back what the callback charges, as the etcd API does with its budget.
// DeleteSpan waits on a lock, which would stop the clock of package synctest, so this takes real time.
func TestNoPieceIsReportedAfterDeleteSpanHasReturned(t *testing.T) {
	f := filled(t, 3)
	var running atomic.Int32
	second := make(chan struct{}, fakeKeys)
	_, err := f.warm(Config{}).DeleteSpan(testContext(t), nil, nil, FromStart(), ToEnd(), EachPiece(func(p Piece) error {
		running.Add(1)
		defer running.Add(-1)
		if len(p.Start) == 0 {
			<-second
			return errors.New("enough")
		}
		second <- struct{}{}
		time.Sleep(100 * time.Millisecond)
		return nil
	}))
	if err == nil || running.Load() > 0 {
		t.Errorf("it returned %v while %d pieces were being reported", err, running.Load())
	}
}

func TestOpenEndOfADeleteMustBeAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		c, ctx, key := f.client(Config{}), testContext(t), []byte("k100")
		_, neither := c.DeleteSpan(ctx, nil, nil)
		_, start := c.DeleteSpan(ctx, nil, key, ToEnd())
		_, end := c.DeleteSpan(ctx, key, []byte{}, FromStart())
		for i, err := range []error{neither, start, end} {
			if !errors.Is(err, ErrInvalid) || len(f.sightings()) > 0 {
				t.Errorf("delete %d gave %v", i, err)
			}
		}
	})
}

func TestPartialDeleteSpanIsUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		c := f.client(Config{})
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if string(req.Key()) == "k100" {
				return failure(seampb.Error_INVALID_ARGUMENT)
			}
			return nil
		})
		if _, err := c.DeleteSpan(testContext(t), nil, nil, FromStart(), ToEnd()); !errors.Is(err, ErrUnknownOutcome) || errors.Is(err, ErrInvalid) {
			t.Errorf("a delete that was half done gave %v", err)
		}
		if _, err := c.DeleteSpan(testContext(t), []byte("k100"), []byte("k110")); !errors.Is(err, ErrInvalid) {
			t.Errorf("a delete that did nothing gave %v", err)
		}
	})
}

func TestRangesTileWhileTheyChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 2)
		c := f.client(Config{})
		f.churn(rand.New(rand.NewPCG(3, 3)), false)
		for range 30 {
			ranges, err := c.Ranges(testContext(t), nil, nil)
			if err != nil {
				t.Fatal(err)
			}
			var next []byte
			for i, r := range ranges {
				if !slices.Equal(r.Start, next) || (len(r.End) == 0) != (i == len(ranges)-1) || r.Leader.Addr == "" {
					t.Fatalf("after %q comes %+v", next, r)
				}
				next = r.End
			}
		}
	})
}

func TestMergeNamesItsBoundary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		c, ctx, lost := f.client(Config{}), testContext(t), false
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if req.RangeOp.Kind == seampb.RangeOp_MERGE && !lost {
				lost = true
				f.merge(0)
				return failure(seampb.Error_UNKNOWN_OUTCOME)
			}
			return nil
		})
		if r, err := c.Merge(ctx, nil); err != nil || string(r.End) != "k100" {
			t.Errorf("the merged range ends at %q: %v", r.End, err)
		}
		if _, err := c.Merge(ctx, []byte("z")); !errors.Is(err, ErrRefused) {
			t.Errorf("merging the last range gave %v", err)
		}
	})
}

func TestScanFromFollowersDoesNotMoveTheRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		c, ctx := f.warm(Config{}), testContext(t)
		before := c.routes.Span(keys.Span{}, 0)
		if _, err := c.Scan(ctx, nil, nil, At(f.clock)); err != nil {
			t.Fatal(err)
		}
		if after := c.routes.Span(keys.Span{}, 0); !slices.Equal(before, after) {
			t.Errorf("the routes were %v, and are %v", before, after)
		}
	})
}

func TestScanSaysWhenItIsForALimitedCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, fakeKeys/2)
		c := f.warmUp(f.inside(Host{Limited: func(context.Context) bool { return true }}, Config{}))
		if _, _, err := c.Count(t.Context(), nil, nil); err != nil {
			t.Fatal(err)
		}
		steps := slices.DeleteFunc(f.sightings(), func(s sighting) bool { return s.req.Read.GetFix() == nil })
		if len(steps) == 0 || slices.ContainsFunc(steps, func(s sighting) bool { return !s.req.Read.Fix.Limited }) {
			t.Errorf("not all of its %d steps say so", len(steps))
		}
	})
}

func TestChangeOfARangeThatMayYetHappenIsNotCalledUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		c := f.warm(Config{})
		f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
			if req.RangeOp.GetKind() == seampb.RangeOp_DESCRIBE {
				return nil
			}
			return failure(seampb.Error_UNAVAILABLE)
		})
		_, merge := c.Merge(briefly(t, time.Second), nil)
		key := []byte("k010")
		for _, err := range []error{merge, c.Split(briefly(t, time.Second), key), c.TransferLeader(briefly(t, time.Second), key, 2), c.KeepReplica(briefly(t, time.Second), key, 2)} {
			if !errors.Is(err, ErrUnknownOutcome) || IsRetryable(err) {
				t.Errorf("the error is %v", err)
			}
		}
	})
}

func TestReadWithinTheHistoryFailsOnlyWithARetryableError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		c := f.warm(Config{})
		for _, code := range []seampb.Error_Code{seampb.Error_UNAVAILABLE, seampb.Error_REDIRECT, seampb.Error_OVERLOADED, seampb.Error_UNKNOWN_OUTCOME, seampb.Error_CLOSED} {
			f.play(func(*fakeNode, *seampb.Request) *seampb.Response { return failure(code) })
			_, get := c.Get(briefly(t, time.Second), []byte("k010"), At(1))
			_, scan := c.Scan(briefly(t, time.Second), nil, nil, At(1))
			if !IsRetryable(get) || !IsRetryable(scan) {
				t.Errorf("after %v, a get has %v, and a scan %v", code, get, scan)
			}
		}
	})
}

func TestHalfDoneSpanDeleteSaysWhatEndedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := filled(t, 50)
		c := f.warm(Config{})
		_, err := c.DeleteSpan(testContext(t), []byte("a"), []byte("z"), RequestID("purge"), EachPiece(func(Piece) error { return c.Close() }))
		if !errors.Is(err, ErrUnknownOutcome) || !errors.Is(err, ErrClosed) {
			t.Errorf("the error is %v", err)
		}
	})
}
