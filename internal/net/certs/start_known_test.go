//go:build knownbugs

package certs

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestExpiredCertificateIsRefusedByANodeThatHearsNoOtherClock(t *testing.T) {
	if knownbug.Shows(t, "expired-gets-in-at-start") {
		return
	}
	_, node := generated(t)
	unheard := func() (time.Time, bool) { return time.Now().Add(30 * year), false } // so far behind is the machine's clock
	if g := node.Admit(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{node.cert.Leaf}}, unheard); g.Screen(t.Context()) == nil {
		t.Error("it got in")
	}
}
