package publicapi_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/serve/meter"
	"github.com/seamkv/seam/internal/serve/publicapi"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func (c *caller) ask(req *seampb.Request) {
	c.t.Helper()
	stream, err := seampb.NewKVClient(c.Conn(0)).Stream(c.t.Context())
	must(c.t, err)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		must(c.t, stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{req}}))
		batch, err := stream.Recv()
		if must(c.t, err); batch.Responses[0].Error == nil {
			return
		}
	}
	c.t.Fatalf("%v was never served", req)
}

func (c *caller) client() *client.Client {
	kv, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(c.t, err)
	c.t.Cleanup(func() { kv.Close() })
	return kv
}

// A range that is closed for a restore ends no session, so a lock with its home there lasts as if that were lost.
func TestWritesThatWaitLeaveRoomForOthersAnswers(t *testing.T) {
	c, api := startSmallest(t)
	must(t, c.client().Split(t.Context(), []byte("z")))
	c.ask(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: []byte("z"), Restore: &seampb.RestoreStep{Phase: seampb.Restoration_CLOSED}}})
	c.ask(&seampb.Request{Write: bystep.New("z", 1).Lock("locked")})
	reading := func(key string) *apipb.Transaction {
		return &apipb.Transaction{Operations: []*apipb.Operation{{Kind: &apipb.Operation_Get_{Get: &apipb.Operation_Get{Key: key}}}}}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var waiters sync.WaitGroup
	defer waiters.Wait()
	defer cancel()
	for i := range 40 {
		waiters.Go(func() {
			for ctx.Err() == nil {
				if i%2 == 0 {
					_, _ = api.Commit(ctx, reading("locked"))
				} else {
					_, _ = api.Delete(ctx, &apipb.DeleteRequest{Key: "locked", ReturnPrevious: true})
				}
			}
		})
	}
	time.Sleep(time.Second) // only so that they ask for their rooms first
	for served := 0; served < 20; {
		if _, err := api.Commit(ctx, reading(fmt.Sprint("free", served))); err == nil {
			served++
		} else if ctx.Err() != nil {
			t.Fatalf("only %d transactions of other keys were served", served)
		}
	}
}

// A package gives each attempt half a second, and sends those that have failed with the next ones.
func TestBriefBatchGetsPastTransactionsThatWait(t *testing.T) {
	c, api := startSmallest(t)
	must(t, c.client().Split(t.Context(), []byte("z")))
	c.ask(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: []byte("z"), Restore: &seampb.RestoreStep{Phase: seampb.Restoration_CLOSED}}})
	c.ask(&seampb.Request{Write: bystep.New("z", 1).Lock("locked")})
	batch := new(apipb.BatchCommitRequest)
	for _, key := range append(slices.Repeat([]string{"locked"}, 40), "free") {
		batch.Transactions = append(batch.Transactions, &apipb.Transaction{Operations: []*apipb.Operation{{Kind: &apipb.Operation_Get_{Get: &apipb.Operation_Get{Key: key}}}}})
	}
	for began := time.Now(); time.Since(began) < time.Minute; {
		ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
		answer, err := api.BatchCommit(ctx, batch)
		if cancel(); err == nil && answer.Outcomes[40].GetCommitted() != nil {
			return
		}
	}
	t.Error("the transaction of another key was never served")
}

// deadlines is a response that ends its request once it has two lines, and keeps the deadline of its writes.
type deadlines struct {
	*httptest.ResponseRecorder
	end  context.CancelFunc
	last time.Time
}

func (d *deadlines) SetWriteDeadline(at time.Time) error {
	d.last = at
	return nil
}

func (d *deadlines) Flush() {
	if strings.Count(d.Body.String(), "\n") > 1 {
		d.end()
	}
}

// A reader that is dropped within a timestamp has no position to resume from, so a slow one would never get through.
func TestFeedOverHTTPHasNoDeadline(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	account := memory.NewPool(1<<30, 1).Open("test", false, func() {}, time.Now())
	handler, err := publicapi.Handler(c.client(), new(meter.Transactions), func(r *http.Request) (context.Context, error) {
		return certs.WithGrant(memory.WithAccount(r.Context(), account), &certs.Grant{Role: certs.Client}), nil
	})
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w := &deadlines{ResponseRecorder: httptest.NewRecorder(), end: cancel}
	defer func() {
		if ended := recover(); ended != http.ErrAbortHandler || !w.last.IsZero() {
			t.Errorf("the feed ended with %v, and had the deadline %v: %s", ended, w.last, w.Body)
		}
	}()
	handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/watch?prefix=a", nil))
}

func TestAnswerOverHTTPOutlastsTheServersWriteTimeout(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	account := memory.NewPool(1<<30, 1).Open("test", false, func() {}, time.Now())
	handler, err := publicapi.Handler(c.client(), new(meter.Transactions), func(r *http.Request) (context.Context, error) {
		return certs.WithGrant(memory.WithAccount(r.Context(), account), &certs.Grant{Role: certs.Client}), nil
	})
	must(t, err)
	server := httptest.NewUnstartedServer(handler)
	server.Config.WriteTimeout = time.Nanosecond
	server.Start()
	defer server.Close()
	resp, err := server.Client().Post(server.URL+"/v1/add", "application/json", strings.NewReader(`{"key":"a","amount":1,"request_id":"x"}`))
	if must(t, err); resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
		t.Errorf("got %v", resp.Status)
	}
}
