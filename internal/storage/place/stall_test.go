package place

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

// A trickle sends a few bytes slowly, and then ends its answer or stalls.
type trickle struct{ stalls bool }

func (s trickle) RoundTrip(req *http.Request) (*http.Response, error) {
	r, w := io.Pipe()
	context.AfterFunc(req.Context(), func() { w.CloseWithError(req.Context().Err()) })
	go func() {
		for range 4 {
			time.Sleep(stalledAfter / 2)
			_, _ = w.Write([]byte("x"))
		}
		if !s.stalls {
			_ = w.Close()
		}
	}()
	return &http.Response{Body: r, ContentLength: -1}, nil
}

func TestAnswerThatStallsFailsAndOneThatIsSlowDoesNot(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			_, err := wholeAnswers{trickle{stalls}}.RoundTrip(&http.Request{Method: http.MethodGet})
			if (err != nil) != stalls || stalls && !mayPass(minio.ErrorResponse{}, err) {
				t.Errorf("it stalls: %t, and ends in %v", stalls, err)
			}
		})
	}
}
