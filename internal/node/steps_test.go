package node_test

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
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
func (c stepper) send(key string, nonce uint64, born int64, step *seampb.TxnCommand) (answer *seampb.Response) {
	c.t.Helper()
	w := &seampb.Write{Key: []byte(key), Nonce: nonce, Born: born, Mutation: &seampb.Mutation{}, Txn: step}
	eventually(c.t, "a step to be answered", func() bool {
		for _, stream := range c.streams {
			must(c.t, stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{{Write: w}}}))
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

func putting(key string) []*seampb.Leg {
	return []*seampb.Leg{{Key: []byte(key), Report: seampb.Leg_VALUE, Writes: []*seampb.LegWrite{{Kind: seampb.Step_PUT, Value: []byte("paid")}}}}
}

// A node holds a key, and callers of every other role send steps under its attempt's nonce, which they can list.
func TestOnlyANodeMaySendSteps(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	root := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	_, guest := s.issue(certs.Client, []byte("guest/"))
	born, legs := root.Now(), putting("guest/k")
	vote := s.stepper(s.TLS(certs.Node)).send("guest/k", 7, born, &seampb.TxnCommand{Legs: legs, Home: []byte("guest/home"), Patience: int64(time.Second)})
	if vote.Error != nil {
		t.Fatalf("a node's Prepare is answered %v", vote)
	}
	for role, config := range map[string]*tls.Config{"a guest": guest, "a client": s.TLS(certs.Client), "an admin": s.TLS(certs.Admin)} {
		caller := s.stepper(config)
		for kind := range seampb.TxnCommand_Kind_name {
			step := &seampb.TxnCommand{Kind: seampb.TxnCommand_Kind(kind), Outcome: vote.Txn.Outcome}
			if answer := caller.send("guest/k", 7, born, step); answer.Error.GetCode() != seampb.Error_REFUSED {
				t.Fatalf("the %v of %s is answered %v", step.Kind, role, answer)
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
