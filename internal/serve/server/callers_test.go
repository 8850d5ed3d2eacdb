package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"slices"
	"testing"
	"time"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/rpc"
)

// seat returns the context of a new connection under a certificate.
func (f *fixture) seat(serial int64) (_ context.Context, leave func()) {
	return f.Seat(&net.TCPAddr{}, &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{SerialNumber: big.NewInt(serial)}}})
}

func TestConnectingAnewBuysNoShareAndTakesNoneAway(t *testing.T) {
	f := newFixture(t, 0)
	write := []*seampb.Request{{Write: &seampb.Write{Key: make([]byte, 1<<10)}}}
	admitted := func(serial int64) bool {
		ctx, leave := f.seat(serial)
		defer f.callers.forget(time.Now().Add(time.Hour))
		defer leave()
		return f.admit(f.callerIn(ctx), f.budget.price(arena.Outside(write...)), true, true, make(responses, 1)) != nil
	}
	for admitted(1) {
		if used := f.budget.used.Load(); used > (memory.Overdraft+1)*testBudget {
			t.Fatalf("one certificate has %d bytes in flight", used)
		}
	}
	if !admitted(2) {
		t.Error("another certificate was refused")
	}
}

func TestLargeRequestStaysChargedWhenItsFellowsAreAnswered(t *testing.T) {
	f := newFixture(t, 0)
	reqs := batchOf(100, true).Requests
	reqs[0].Write.Key = make([]byte, 1<<20)
	f.Submit(t.Context(), reqs, make(responses, len(reqs)))
	answerLarge := <-f.fake.writes
	for len(f.fake.writes) > 0 {
		(<-f.fake.writes)()
	}
	if used := f.budget.used.Load(); used < 1<<20 {
		t.Errorf("it is charged %d bytes", used)
	}
	answerLarge()
	f.expectNothingHeld()
}

func TestFieldThatComesTwiceKeepsNoBuffer(t *testing.T) {
	first, _ := (&seampb.Read{Key: make([]byte, 8<<10)}).MarshalVT()
	second, _ := (&seampb.Read{Key: []byte("k")}).MarshalVT()
	var read seampb.Read
	if err := (codec{}).Decode(append(first, second...), &read); err != nil || string(read.Key) != "k" || cap(read.Key) > maxSurplus {
		t.Errorf("the key is %q, in %d bytes: %v", read.Key, cap(read.Key), err)
	}
}

// Most clusters' scans come from such callers, so this decides whether wide ones get through a fault.
func TestNodeAndCallersWithoutCertificatesAreUnlimited(t *testing.T) {
	f := newFixture(t, 0)
	ctx, leave := f.Seat(&net.TCPAddr{}, nil)
	defer leave()
	for _, who := range []*caller{f.self, f.callerIn(ctx)} {
		if !(&ticket{caller: who}).Unlimited() {
			t.Error("a caller that may write every key is taken to be limited")
		}
	}
}

// It would be charged for its bytes, and keep thirty times as many for as long as it waits.
func TestSmallNestedRequestIsWeighedByItsParts(t *testing.T) {
	const compares = 2000
	inner := &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{Key: []byte("k")}}, compares)}
	data, _ := codec{}.Append(nil, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}})
	if weight, err := (codec{}).Weigh(data, new(pb.TxnRequest)); err != nil || weight < compares*int64(unsafe.Sizeof(pb.Compare{})) {
		t.Errorf("%d compares in %d bytes weigh %d: %v", compares, len(data), weight, err)
	}
}

// handed is a stream that has one batch, and then stays open.
type handed struct {
	seampb.KV_StreamServer
	ctx   context.Context
	batch chan *seampb.RequestBatch
}

func (h handed) Context() context.Context       { return h.ctx }
func (handed) Send(*seampb.ResponseBatch) error { return nil }

func (h handed) Recv() (*seampb.RequestBatch, error) {
	select {
	case batch := <-h.batch:
		return batch, nil
	case <-h.ctx.Done():
		return nil, h.ctx.Err()
	}
}

// hand serves one batch from a caller with a grant.
func (f *fixture) hand(who *caller, grant certs.Grant, batch *seampb.RequestBatch) *memory.Account {
	account := f.pool.Open("", false, func() {}, time.Now())
	ctx := memory.WithAccount(certs.WithGrant(context.WithValue(f.Context(), callerKey{}, who), &grant), account)
	conn := handed{nil, rpc.WithTurns(ctx, who.processors), make(chan *seampb.RequestBatch, 1)}
	conn.batch <- batch
	go f.Stream(conn)
	return account
}

func TestMoreStreamsBuyALimitedCallerNoMoreProcessors(t *testing.T) {
	f := newFixture(t, 0)
	guest, other := newCaller(false), newCaller(false)
	for range cap(guest.processors) { // its other streams are at work
		guest.processors <- struct{}{}
	}
	account := f.hand(guest, certs.Grant{Role: certs.Client}, batchOf(1, true))
	f.hand(other, certs.Grant{Role: certs.Client}, batchOf(1, true))
	(<-f.fake.writes)()
	for account.Held() == 0 && len(f.fake.writes) == 0 { // a batch that waits is charged
		time.Sleep(time.Millisecond)
	}
	if len(f.fake.writes) > 0 {
		t.Fatal("a request reached the store without a turn")
	}
	<-guest.processors
	(<-f.fake.writes)()
}

// ticketStore hands the test each request's ticket.
type ticketStore struct {
	*fakeStore
	tickets chan *ticket
}

func (s ticketStore) Submit(reqs []arena.Request, to Responder) {
	for range reqs {
		s.tickets <- to.(*ticket)
	}
}

// Otherwise one etcd caller could use up, at a range's leader, the shares of all that use the same node.
func TestCallsThatANodePassesOnCountAsTheirLimitedCallers(t *testing.T) {
	for role, want := range map[certs.Role]int{certs.Node: 3, certs.Client: 1} {
		f := newFixture(t, 0)
		store := ticketStore{f.fake, make(chan *ticket, 5)}
		f.Attach(store, nil)
		batch, sender := batchOf(5, true), f.callers.enter("sender", true)
		for i, serial := range []string{"a", "b", "sender", "a", "b"} {
			batch.Requests[i].Tag |= uint64(f.callers.enter(serial, false).share) << seampb.ShareShift
		}
		f.hand(sender, certs.Grant{Role: role}, batch)
		callers := map[any]bool{}
		for range 5 {
			ticket := <-store.tickets
			if callers[ticket.Certificate()] = true; ticket.Unlimited() != (ticket.caller == sender) {
				t.Errorf("from a %s, a limited caller's call is unlimited", role)
			}
		}
		if len(callers) != want {
			t.Errorf("from a %s, the calls count as those of %d callers; want %d", role, len(callers), want)
		}
	}
}
