package publicapi_test

import (
	"context"
	"testing"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// The lock's home is closed for a restore, so the lock lasts.
func TestTransactionThatWaitsDoesNotHideTheOutcomesOfItsBatch(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	must(t, c.client().Split(t.Context(), []byte("z")))
	c.ask(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: []byte("z"), Restore: &seampb.RestoreStep{Phase: seampb.Restoration_CLOSED}}})
	c.ask(&seampb.Request{Write: bystep.New("z", 1).Lock("locked")})
	api, batch := apipb.NewSeamClient(c.Conn(0)), new(apipb.BatchCommitRequest)
	for _, key := range []string{"locked", "free"} {
		put := &apipb.Operation{Kind: &apipb.Operation_Put_{Put: &apipb.Operation_Put{Key: key, Value: new("")}}}
		batch.Transactions = append(batch.Transactions, &apipb.Transaction{Operations: []*apipb.Operation{put}})
	}
	for began := time.Now(); ; { // a busy machine may miss a deadline
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		got, err := api.BatchCommit(ctx, batch)
		if cancel(); err == nil && got.Outcomes[0].Error != nil && got.Outcomes[1].Committed != nil {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the batch got %v, %v", got, err)
		}
	}
}

// The first range is the usual home of a node's session.
func TestClosedRangeIsNoHomeForTheTransactionsOfOpenOnes(t *testing.T) {
	c := start(t, testcluster.Config{Nodes: 1})
	must(t, c.client().Split(t.Context(), []byte("m")))
	c.ask(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: []byte("a"), Restore: &seampb.RestoreStep{Phase: seampb.Restoration_CLOSED}}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.client().Commit(ctx, client.NewTxn().Put([]byte("x"), nil).Put([]byte("y"), nil))
	must(t, err)
}
