package server

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestTheSlowestFeedShowsUntilItsReportsStop(t *testing.T) {
	var r feedReports
	for _, step := range []struct{ second, reported, want int64 }{{1, 9, 9}, {2, 3, 9}, {7, 4, 9}, {12, 2, 4}, {30, 1, 1}} {
		if got := r.note(time.Duration(step.second)*time.Second, &seampb.Feed{Lag: step.reported}); got.Lag != step.want {
			t.Errorf("%+v: got %v", step, got)
		}
	}
}
