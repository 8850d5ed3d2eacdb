package node_test

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/clientlogic/txn"
	"github.com/seamkv/seam/internal/net/certs"
)

// A stepper sends steps of transactions by hand, as any holder of a certificate can.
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
			if answer.Error == nil || answer.Error.Code == seampb.Error_REFUSED {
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

func TestLimitedClientsHoldIsDecidedWithinItsPrefix(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	root := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	_, guest := s.issue(certs.Client, []byte("guest/"))
	born, err := root.Put(t.Context(), []byte("k"), nil)
	must(t, err)
	s.stepper(guest).send("guest/k", 1, born.Timestamp, &seampb.TxnCommand{Legs: putting("guest/k"), Patience: int64(time.Minute)})
	holds, err := root.Holds(t.Context(), nil, nil)
	if must(t, err); len(holds) != 1 || string(holds[0].Home) != "guest/k" {
		t.Errorf("a Prepare with no home left %v", holds)
	}
}

// A reader lists a transaction's hold, and a client that is limited to "guest/" sends steps under its nonce.
// The transaction's home is even one of that client's keys. It must still happen wholly or not at all.
func TestLimitedClientCannotHalveAnothersTransfer(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	root := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	_, readerConfig := s.issue(certs.Reader)
	_, guestConfig := s.issue(certs.Client, []byte("guest/"))
	reader, guest, payer := connect(t, s.Endpoints(), readerConfig), s.stepper(guestConfig), s.stepper(s.TLS(certs.Client))

	type forgery func(h *seampb.Hold) *seampb.TxnCommand
	for name, c := range map[string]struct{ beforeCommit, afterCommit forgery }{
		"an abort": {beforeCommit: func(*seampb.Hold) *seampb.TxnCommand { return &seampb.TxnCommand{Kind: seampb.TxnCommand_RESOLVE} }},
		"a Commit": {beforeCommit: func(*seampb.Hold) *seampb.TxnCommand { return &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT} }},
		"a hold for the leader to abort": {beforeCommit: func(*seampb.Hold) *seampb.TxnCommand {
			return &seampb.TxnCommand{Legs: putting("guest/bait"), Home: []byte("guest/nowhere")}
		}},
		"a Close": {afterCommit: func(h *seampb.Hold) *seampb.TxnCommand {
			return &seampb.TxnCommand{Kind: seampb.TxnCommand_CLOSE, Closed: []*seampb.Attempt{{Nonce: h.Nonce, Born: h.Born}}, Unrepeated: true}
		}},
	} {
		found := func(key string) bool {
			got, err := root.Get(t.Context(), []byte(key))
			must(t, err)
			return got.Found
		}
		home, held := "guest/"+name, "savings/"+name
		found(held) // so that the client has the time
		born := root.Now()
		vote := payer.send(held, 7, born, &seampb.TxnCommand{Legs: putting(held), Home: []byte(home), Patience: int64(time.Second)})
		holds, err := reader.Holds(t.Context(), []byte(held), []byte(held+"0"))
		must(t, err)
		forge := func(f forgery) {
			if f != nil && len(holds) > 0 {
				guest.send(home, holds[0].Nonce, holds[0].Born, f(holds[0]))
				found("guest/bait") // waits until its hold has been recovered
			}
		}
		forge(c.beforeCommit)
		decision := payer.send(home, 7, born, &seampb.TxnCommand{
			Kind: seampb.TxnCommand_COMMIT, Legs: putting(home), Held: []*seampb.Leg{{Key: []byte(held)}}, Outcome: vote.Txn.Outcome,
		})
		forge(c.afterCommit)
		if done, atHome, elsewhere := decision.Txn.Status == seampb.TxnReply_DONE, found(home), found(held); atHome != done || elsewhere != done {
			t.Errorf("after %s the transaction is %v: written at its home %v, and elsewhere %v", name, decision.Txn.Status, atHome, elsewhere)
		}
	}
}

func TestOnlyANodeMayInquire(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	if answer := s.stepper(s.TLS(certs.Client)).send("k", 7, 1, &seampb.TxnCommand{Kind: seampb.TxnCommand_INQUIRE}); answer.Error == nil {
		t.Errorf("a client's Inquire is answered %v", answer.Txn)
	}
}

// A planner is a coordinator's cluster and caller. It only keeps the step that is sent first.
type planner struct {
	txn.Cluster
	txn.Caller
	step *seampb.TxnCommand
}

func (p *planner) Send(w *seampb.Write, _ func(*seampb.Response, error)) { p.step = w.Txn }
func (*planner) Range([]byte) *seampb.Descriptor                         { return &seampb.Descriptor{Id: 1} }
func (*planner) Now() int64                                              { return 1 }
func (*planner) Mono() time.Duration                                     { return 1 }
func (*planner) Random() uint64                                          { return 1 }
func (*planner) Expired() error                                          { return nil }
func (*planner) Done(*seampb.TxnResult, error)                           {}

// A client that is limited to "journal/" knows just what another's transaction asks for. Under its request
// ID it must neither leave a record that the transaction would take for its own, nor read the true one.
func TestRequestIDTellsALimitedClientNothingOfOtherKeys(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t), t.Context()
	root, alice, id := connect(t, s.Endpoints(), s.TLS(certs.Admin)), []byte("balance/alice"), []byte("journal/17")
	_, config := s.issue(certs.Client, []byte("journal/"))
	_, err := root.Put(ctx, alice, []byte("100"))
	must(t, err)
	payment := &seampb.Txn{RequestId: id, Then: []*seampb.Step{{Kind: seampb.Step_ADD, Key: alice, Delta: -70, WantValue: true}}}
	guess := new(planner)
	txn.New(guess).Run(payment, guess)

	archiver, nonce, scope := s.stepper(config), uint64(0), guess.step.Scope
	forge := func(when string) {
		for _, shown := range []*seampb.Scope{nil, scope, {Digest: scope.Digest, Legs: scope.Legs[1:]}} {
			nonce++
			step := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: guess.step.Legs[1:], Scope: shown}
			if answer := archiver.send(string(id), nonce, root.Now(), step); answer.Error == nil {
				t.Errorf("%s the payment, a step with its request ID and the scope %v is answered %v", when, shown, answer.Txn)
			}
		}
	}
	forge("before")
	if paid, err := root.Transact(ctx, payment); err != nil || paid.Replayed {
		t.Errorf("the payment is answered %v, %v", paid, err)
	}
	forge("after")

	// Its own request IDs work, in one range and across two.
	limited := connect(t, s.Endpoints(), config)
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
