package publicapi_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestNodeTellsTheTimeOnlyWhileItIsSure(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 3})
	await := func(want int) {
		for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			if code, body := c.call("now"); code == want {
				return
			} else if time.Since(began) > time.Minute {
				t.Fatalf("the node answers %d %s, and not %d", code, body, want)
			}
		}
	}
	api := apipb.NewSeamClient(c.Conn(0))
	put, err := api.Put(t.Context(), &apipb.PutRequest{Key: "a", Value: new("")})
	must(t, err)
	await(http.StatusOK)
	if now, err := api.Now(t.Context(), new(apipb.NowRequest)); err == nil && (now.Timestamp < put.Timestamp || now.Timestamp > time.Now().Add(time.Second).UnixNano()) {
		t.Errorf("the time is %d, after a write at %d", now.Timestamp, put.Timestamp)
	}
	c.Stop(1)
	c.Stop(2)
	await(http.StatusServiceUnavailable)
}
