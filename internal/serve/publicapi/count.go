package publicapi

import (
	"net/http"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/serve/meter"
)

// count takes the answer to a transaction. Its coordinator logs a slow one that it has answered, since only that knows where it waited.
func (s *service) count(requestID *string, e *apipb.Error, took time.Duration) {
	o := outcomeFor(e)
	if s.meter.Count(o, took); o >= meter.Unavailable && took >= s.meter.SlowAfter() {
		var id []byte
		if requestID != nil {
			id = []byte(*requestID)
		}
		s.meter.NoteSlow(id, o, took, func() []any { return []any{"err", e.Message} })
	}
}

func outcomeFor(e *apipb.Error) meter.Outcome {
	switch status := codesOf[e.GetReason()].http; {
	case e == nil:
		return meter.Applied
	case status == http.StatusUnprocessableEntity:
		return meter.Declined
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		return meter.Unavailable
	case status >= http.StatusInternalServerError:
		return meter.Unknown
	}
	return meter.Invalid
}
