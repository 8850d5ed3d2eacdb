package server

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
)

func TestTheSlowestFeedShowsUntilItsReportsStop(t *testing.T) {
	var r feedReports
	for _, step := range []struct{ second, reported, want int64 }{{1, 9, 9}, {2, 3, 9}, {7, 4, 9}, {12, 2, 4}, {30, 1, 1}} {
		if got := r.note(time.Duration(step.second)*time.Second, &seampb.Feed{Lag: step.reported}); got.Lag != step.want {
			t.Errorf("%+v: got %v", step, got)
		}
	}
}

func TestCallerReportsOnlyOnFeedsThatItMayRead(t *testing.T) {
	ctx := certs.WithGrant(t.Context(), &certs.Grant{Role: certs.Reader, Prefixes: [][]byte{[]byte("p/")}})
	for span, want := range map[[2]string]bool{{"p/", "p0"}: true, {"p/a", "p/b"}: true, {"", ""}: false, {"p/", ""}: false, {"p/", "q"}: false, {"a", "b"}: false} {
		s := &Server{epoch: time.Now()}
		s.noteFeed(ctx, &seampb.Feed{Start: []byte(span[0]), End: []byte(span[1]), Lag: 1})
		if got := s.feeds.now != nil; got != want {
			t.Errorf("a report on %q is taken: %v", span, got)
		}
	}
}
