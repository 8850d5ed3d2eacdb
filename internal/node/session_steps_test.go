package node_test

import (
	"crypto/tls"
	"errors"
	"testing"

	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A stepper sends steps of transactions by hand.
type stepper struct {
	t       *testing.T
	streams []seampb.KV_StreamClient
}

func (s *secured) stepper(config *tls.Config) stepper {
	c := stepper{t: s.t}
	for _, addr := range s.Endpoints() {
		stream, err := seampb.NewKVClient(dial(s.t, addr, credentials.NewTLS(config))).Stream(s.t.Context())
		must(s.t, err)
		c.streams = append(c.streams, stream)
	}
	return c
}

// send returns the leader's answer, or a refusal that is final.
func (c stepper) send(req *seampb.Request) (answer *seampb.Response) {
	c.t.Helper()
	eventually(c.t, "a step to be answered", func() bool {
		for _, stream := range c.streams {
			must(c.t, stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{req}}))
			for answer = nil; answer == nil; {
				batch, err := stream.Recv()
				if must(c.t, err); len(batch.Responses) > 0 {
					answer = batch.Responses[0]
				}
			}
			if answer.Error == nil || answer.Error.Code == seampb.Error_REFUSED || answer.Error.Code == seampb.Error_INVALID_ARGUMENT {
				return true
			}
		}
		return false
	})
	return answer
}

// A node locks a key, and callers of every other role send steps of its session, which they can list.
func TestOnlyANodeMaySendSteps(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	root := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	_, guest := s.issue(certs.Client, []byte("guest/"))
	key, node := []byte("guest/k"), s.stepper(s.TLS(certs.Node))
	session := &seampb.Session{Home: key, Nonce: 7}
	request := func(step *seampb.SessionStep) *seampb.Request {
		step.Session = session
		return &seampb.Request{Write: &seampb.Write{Key: key, Step: step}}
	}
	session.Opened = node.send(request(&seampb.SessionStep{Kind: seampb.SessionStep_OPEN})).Timestamp
	locked := node.send(request(&seampb.SessionStep{Locks: steps.AppendLock(nil, steps.Lock{Extent: steps.Extent{Key: key}})}))
	if locked.Error != nil {
		t.Fatalf("a node's Lock is answered %v", locked)
	}
	paidAt := seampb.CommitFrom(locked.Timestamp + 1)
	put := steps.AppendChange(nil, steps.Change{Timestamp: paidAt, Value: []byte("paid"), Writes: 1})
	parts := steps.AppendPart(nil, steps.Part{Extent: steps.Extent{Key: key}, Grant: locked.Timestamp, Through: paidAt, Changes: put})
	forged := []*seampb.Request{{Reminder: &seampb.Reminder{Session: session, Parts: parts}}}
	for kind := range seampb.SessionStep_Kind_name {
		forged = append(forged, request(&seampb.SessionStep{Kind: seampb.SessionStep_Kind(kind), Parts: parts, Batch: 1}))
	}
	for role, config := range map[string]*tls.Config{"a guest": guest, "a client": s.TLS(certs.Client), "an admin": s.TLS(certs.Admin)} {
		caller := s.stepper(config)
		for _, req := range forged {
			if answer := caller.send(req); answer.Error.GetCode() != seampb.Error_REFUSED {
				t.Fatalf("%s sent %v, and is answered %v", role, req, answer)
			}
		}
	}
	if got, err := root.Get(t.Context(), []byte("guest/k")); err != nil || got.Found {
		t.Errorf("a write that was never committed left %q, %v", got.Value, err)
	}
}

// A client that is limited to "journal/" knows just what another's transaction asks for. Under its request
// ID it must not read the record.
func TestRequestIDTellsALimitedClientNothingOfOtherKeys(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t), t.Context()
	root, alice, id := connect(t, s.Endpoints(), s.TLS(certs.Admin)), []byte("balance/alice"), []byte("journal/17")
	_, config := s.issue(certs.Client, []byte("journal/"))
	_, err := root.Put(ctx, alice, []byte("100"))
	must(t, err)
	payment := &seampb.Txn{RequestId: id, Then: []*seampb.Step{{Kind: seampb.Step_ADD, Key: alice, Delta: -70, WantValue: true}}}
	if paid, err := root.Transact(ctx, payment); err != nil || paid.Replayed {
		t.Errorf("the payment is answered %v, %v", paid, err)
	}
	limited := connect(t, s.Endpoints(), config)
	if got, err := limited.Commit(ctx, client.NewTxn().Get(id), client.RequestID(string(id))); !errors.Is(err, client.ErrRequestIDReused) {
		t.Errorf("another transaction with the payment's ID is answered %v, %v", got, err)
	}

	// Its own request IDs work, in one range and across two.
	for _, own := range []string{"journal/18", "journal/19"} {
		for _, repeat := range []bool{false, true} {
			if got, err := limited.Commit(ctx, client.NewTxn().Add([]byte("journal/count"), 1), client.RequestID(own)); err != nil || got.Replayed != repeat {
				t.Errorf("the limited client's own transaction is answered %v, %v", got, err)
			}
		}
		must(t, root.Split(ctx, []byte("journal/c")))
	}
	if _, err := limited.Transact(ctx, payment); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the limited client's repeat of the payment ends in %v", err)
	}
}
