package etcdapi

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestDeleteIsServedOnlyByALaterOneThatSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d deleteLines
		outcomes, got := make(chan int64), make([]int64, 5)
		call := func(i int) {
			go func() {
				got[i], _ = d.serve(t.Context(), lineName{}, func() (int64, error) {
					if revision := <-outcomes; revision > 0 {
						return revision, nil
					}
					return 0, errUnsure
				})
			}()
			synctest.Wait()
		}
		finish := func(revision int64) {
			outcomes <- revision
			synctest.Wait()
		}
		for i := range 4 {
			call(i)
		}
		finish(10)
		finish(0)
		call(4)
		finish(20)
		finish(30)
		if want := []int64{10, 0, 20, 20, 30}; !slices.Equal(got, want) || len(d.lines) > 0 {
			t.Errorf("the revisions are %v, want %v, and %d lines are left", got, want, len(d.lines))
		}
	})
}

func TestStuckDeleteHoldsUpOnlyItsOwnLineAndNotForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d deleteLines
		stuck := make(chan int64)
		defer close(stuck)
		go d.serve(t.Context(), lineName{}, func() (int64, error) { return <-stuck, nil })
		synctest.Wait()
		expect := func(ctx context.Context, name lineName, want codes.Code) {
			t.Helper()
			if _, err := d.serve(ctx, name, func() (int64, error) { return 1, nil }); status.Code(err) != want {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		patient, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		expect(patient, lineName{}, codes.DeadlineExceeded)
		expect(t.Context(), lineName{}, codes.Unavailable)
		expect(t.Context(), lineName{caller: "another"}, codes.OK)
	})
}
