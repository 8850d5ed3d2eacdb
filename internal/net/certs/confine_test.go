package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"net/url"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func TestAppendOnlyIsNeverTakenForMore(t *testing.T) {
	grantOf := func(role Role) (Grant, *url.URL) {
		cert := templateOf(Grant{Role: role, AppendOnly: [][]byte{[]byte("j/")}})
		uri, _ := url.Parse(cert.URIs[0].String())
		cert.URIs[0] = uri
		return GrantOf(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert}}), uri
	}
	g, uri := grantOf(Client)
	if _, err := hex.DecodeString(uri.Opaque); uri.Scheme != "seam-prefix" || err == nil {
		t.Errorf("release 0.3 would not refuse %v", uri)
	} else if g.SeesAll() || g.Allows(keys.Only([]byte("k")), false) == nil || g.Allows(keys.Only([]byte("j/1")), false) != nil {
		t.Errorf("the grant is %+v", g)
	}
	if creates, err := g.Creates([]byte("j/1")); err != nil || !creates {
		t.Errorf("a put creates: %v, %v", creates, err)
	}
	for _, role := range []Role{Admin, Node} {
		if g, _ := grantOf(role); g.Role != "" {
			t.Errorf("an append-only %s is taken for a %s", role, g.Role)
		}
	}
}

func TestRefusalSaysWhenTheRequestIDIsOutside(t *testing.T) {
	g := Grant{Role: Client, Prefixes: [][]byte{[]byte("acct/")}}
	for key, blamed := range map[string]bool{"acct/1": true, "other": false} {
		err := g.ConfineTxn(&seampb.Txn{RequestId: []byte("rent"), Then: []*seampb.Step{{Kind: seampb.Step_PUT, Key: []byte(key)}}})
		if err == nil || strings.Contains(err.Error(), "request ID") != blamed {
			t.Errorf("a put of %q gives %v", key, err)
		}
	}
}
