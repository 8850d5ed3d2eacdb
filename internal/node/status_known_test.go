//go:build knownbugs

package node_test

import (
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestTransferIsNotCalledAbsentToACertificateWithAPrefix(t *testing.T) {
	if knownbug.Shows(t, "prefix-client-is-told-absent") { // every time
		return
	}
	s, ctx, payee, id := startSecured(t), t.Context(), []byte("acct/2"), client.RequestID("pay-1")
	_, err := connect(t, s.Endpoints(), s.TLS(certs.Admin)).Commit(ctx, client.NewTxn().Transfer([]byte("acct/1"), payee, 5), id)
	must(t, err)
	_, limited := s.issue(certs.Client, []byte("acct/"))
	if got, err := connect(t, s.Endpoints(), limited).RequestStatus(ctx, payee, id); err == nil && got.State == client.RequestAbsent {
		t.Error("a transfer that was paid is absent")
	}
}
