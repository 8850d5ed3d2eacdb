package publicapi

import (
	"context"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/memory"
)

const watchPath = "/v1/watch"

// serveWatch gives a feed as JSON lines, which the gateway cannot do within a process. It returns an error only before the first.
// A feed has no end, so afterwards it breaks the connection, and the caller that resumes is told why.
// Its writes have no deadline, since a slow reader that is dropped within a timestamp can only begin that again.
func (s *service) serveWatch(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	req := new(apipb.WatchRequest)
	if err := runtime.PopulateQueryParameters(req, r.URL.Query(), utilities.NewDoubleArray(nil)); err != nil {
		return invalid("%v", err)
	}
	out, control, begun := newAnswer(w, memory.AccountOf(ctx)), http.NewResponseController(w), false
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("Cache-Control", "no-store")
	err := s.watch(ctx, req, func(resp *apipb.WatchResponse) error {
		out.message, begun = resp, true
		out.send()
		out.write([]byte("\n"))
		return control.Flush()
	})
	if begun {
		panic(http.ErrAbortHandler)
	}
	return err
}
