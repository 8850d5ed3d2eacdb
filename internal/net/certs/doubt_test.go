package certs

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"
)

func TestCallerIsInDoubtUntilItsCertificateIsSurelyInDate(t *testing.T) {
	dir, _ := generated(t)
	node, errNode := Load(dir, Node)
	caller, errCaller := Load(dir, Client)
	if errNode != nil || errCaller != nil {
		t.Fatal(errNode, errCaller)
	}
	state := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{caller.cert.Leaf}}
	for _, behind := range []time.Duration{0, 30 * year} {
		var known bool
		g := node.Admit(state, func() (time.Time, bool) { return time.Now().Add(behind), known })
		if !g.InDoubt() {
			t.Error("the machine's own clock cleared it")
		}
		for _, known = range []bool{true, false} { // the verdict outlasts the word
			if g.InDoubt() != (behind > 0) {
				t.Errorf("with a clock %v behind, in doubt: %v", behind, g.InDoubt())
			}
		}
	}
}
