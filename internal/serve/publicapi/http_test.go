package publicapi_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/serve/publicapi"
)

func TestRequestThatFindsNoMemoryIsCountedAsShed(t *testing.T) {
	t.Parallel()
	pool := memory.NewPool(1<<10, 1)
	account := pool.Open("test", false, func() {}, time.Now())
	h, err := publicapi.Handler(nil, nil, func(r *http.Request) (context.Context, error) { return memory.WithAccount(r.Context(), account), nil })
	if err != nil {
		t.Fatal(err)
	}
	for shed, want := range []int{http.StatusBadRequest, http.StatusTooManyRequests} {
		got := httptest.NewRecorder()
		h.ServeHTTP(got, httptest.NewRequest(http.MethodPost, "/v1/put", strings.NewReader(strings.Repeat("x", 1+shed<<20))))
		if got.Code != want || pool.Shed() != uint64(shed) {
			t.Errorf("it got %d, and %d were counted; want %d and %d", got.Code, pool.Shed(), want, shed)
		}
	}
}
