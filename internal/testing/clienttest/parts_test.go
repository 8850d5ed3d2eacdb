package clienttest

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	impl "github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/testing/testcluster"
	"github.com/seamkv/seam/internal/txn/steps"
)

// sendStep sends one over a connection, as a coordinator does to a range that another node leads.
func sendStep(t *testing.T, c *client.Client, w *seampb.Write) *seampb.Response {
	t.Helper()
	answer := make(chan *seampb.Response, 1)
	(*impl.Client)(c).GoStep(&seampb.Request{Write: w}, nil, func(resp *seampb.Response) { answer <- resp })
	resp := <-answer
	if resp.Error != nil {
		t.Fatal(resp.Error)
	}
	return resp
}

// A part that finds no lock puts its range in doubt, as a salvage does. The record's own range is sound.
func TestStatusIsUnknownWhereARepeatIs(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, id, payment := t.Context(), client.RequestID(string(key("a"))), client.NewTxn().Transfer(key("a"), key("z"), 5)
	paid := must(c.Commit(ctx, payment, id))
	must(c.Add(ctx, key("z"), 1))
	if got := must(c.TransactionStatus(ctx, id)); got.State != client.RequestApplied || !must(c.Commit(ctx, payment, id)).Replayed {
		t.Fatalf("with nothing lost, its status is %v", got)
	}
	sendStep(t, c, bystep.New("home", 1).Unlock(bystep.Part(string(key("y")), paid.Timestamp-1, bystep.Put(paid.Timestamp, "lost"))))
	_, err := c.Commit(ctx, payment, id)
	if got := must(c.TransactionStatus(ctx, id)); got.State != client.RequestUnknown || err == nil {
		t.Errorf("its repeat got %v, and its status is %v", err, got)
	}
}

// patientBooks is for calls of many megabytes, which take seconds under the race detector.
func patientBooks(t *testing.T) *client.Client {
	c := must(client.New(client.Config{Endpoints: testcluster.Start(t, testcluster.Config{Nodes: 1}).Endpoints(), Insecure: true, Timeout: 2 * time.Minute}))
	t.Cleanup(func() { c.Close() })
	return c
}

func TestTransactionMayBeAtAllItsLimitsAtOnce(t *testing.T) {
	t.Parallel()
	c := patientBooks(t)
	ctx, request := t.Context(), &seampb.Txn{RequestId: []byte("largest")}
	for i := range client.MaxLegs {
		step := &seampb.Step{Kind: seampb.Step_PUT, Key: fmt.Appendf(nil, "%0*d", client.MaxKeySize, i)}
		if request.Then = append(request.Then, step); i >= 4 {
			step.Value = make([]byte, 21<<10)
			continue
		}
		must(c.Put(ctx, step.Key, bytes.Repeat([]byte("v"), 1020<<10)))
		if step.Kind, step.WantValue = seampb.Step_READ, i < 2; i >= 2 {
			step.Kind = seampb.Step_TOUCH
		}
	}
	for _, repeat := range []bool{false, true} {
		if got := must(c.Transact(ctx, request)); got.Decline != nil || got.Replayed != repeat || len(got.Branch.Steps[1].Before.Value) != 1020<<10 {
			t.Fatalf("it was declined (%v), or replayed (%v)", got.Decline, got.Replayed)
		}
	}
	if got := must(c.TransactionStatus(ctx, client.RequestID("largest"))); got.State != client.RequestApplied {
		t.Errorf("its status is %v", got)
	}
}

func TestLargestCommitReachesAHomeThatAnotherNodeLeads(t *testing.T) {
	t.Parallel()
	c := patientBooks(t)
	at := must(c.Put(t.Context(), []byte("home"), nil)).Timestamp
	var parts []steps.Part
	for i := range 8 {
		parts = append(parts, bystep.Part(fmt.Sprint(i), at-1, bystep.Put(at, string(make([]byte, 1<<20-8<<10)))))
	}
	if got := sendStep(t, c, bystep.New("home", 1).Commit(1, parts...)); got.Step.Status != seampb.StepReply_ENDED {
		t.Errorf("a session that was never opened got %v", got)
	}
}
