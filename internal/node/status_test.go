package node_test

import (
	"errors"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	impl "github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
)

func TestTransferIsNotCalledAbsentToACertificateWithAPrefix(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t), t.Context()
	payment := client.NewTxn().Transfer([]byte("bank"), []byte("acct/2"), 5).DeleteSpan([]byte("acct/5"), []byte("acct/7"))
	_, err := connect(t, s.Endpoints(), s.TLS(certs.Admin)).Commit(ctx, payment, client.RequestID("pay-1"))
	must(t, err)
	_, limited := s.issue(certs.Client, []byte("acct/"))
	kv, public := connect(t, s.Endpoints(), limited), apipb.NewSeamClient(dial(t, s.Endpoints()[0], credentials.NewTLS(limited)))
	for key, named := range map[string]bool{"acct/2": true, "acct/6": true, "acct/3": false} {
		if got, err := kv.RequestStatus(ctx, []byte(key), client.RequestID("pay-1")); errors.Is(err, client.ErrInvalid) != named || (got.State == client.RequestAbsent) == named {
			t.Errorf("at %s, the Go client says %v (%v)", key, got, err)
		}
		got, err := public.RequestStatus(ctx, &apipb.RequestStatusRequest{Key: key, RequestId: "pay-1"})
		if (status.Code(err) == codes.InvalidArgument) != named || (err == nil && got.State == apipb.RequestStatusResponse_ABSENT) == named {
			t.Errorf("at %s, the public API says %v (%v)", key, got, err)
		}
	}
}

func TestStatusTellsACertificateWithAPrefixNothingOfOtherKeys(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t), t.Context()
	operator := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	paid, err := operator.Commit(ctx, client.NewTxn().Add([]byte("bank"), 5), client.RequestID("acct/pay"))
	must(t, err)
	_, err = operator.Commit(ctx, client.NewTxn().Transfer([]byte("bank"), []byte("acct/2"), 5), client.RequestID("pay"))
	must(t, err)
	_, limited := s.issue(certs.Client, []byte("acct/"))
	kv := (*impl.Client)(connect(t, s.Endpoints(), limited))
	for _, c := range []struct {
		key, id string
		subject *seampb.Subject
		want    *seampb.RequestStatus
	}{
		{"acct/pay", "", nil, &seampb.RequestStatus{State: client.RequestApplied, Timestamp: paid.Timestamp}},
		{"pay", "", &seampb.Subject{Key: []byte("acct/2")}, &seampb.RequestStatus{State: client.RequestUnknown, NamesKey: true}},
		{"pay", "", &seampb.Subject{Key: []byte("acct/3")}, &seampb.RequestStatus{}},
		{"pay", "", nil, nil},
		{"acct/pay", "", &seampb.Subject{Key: []byte("bank")}, nil},
		{"bank", "fee", &seampb.Subject{Key: []byte("acct/2")}, nil},
		{"bank", "", &seampb.Subject{Key: []byte("acct/2"), Timestamp: paid.Timestamp}, nil},
		{"acct/9", "", &seampb.Subject{Timestamp: paid.Timestamp, Effects: []byte("\x04bank\x00\x01")}, nil},
	} {
		answer := make(chan *seampb.Response, 1)
		w := &seampb.Write{Key: []byte(c.key), RequestId: []byte(c.id), Mutation: new(seampb.Mutation), Asks: true, Subject: c.subject}
		kv.GoStep(&seampb.Request{Write: w}, nil, func(resp *seampb.Response) { answer <- resp })
		if got := <-answer; !got.Request.EqualVT(c.want) {
			t.Errorf("%+v got %v", c, got)
		}
	}
}
