package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"net/url"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/version"
)

type hostAt version.Version

func (h hostAt) Version() version.Version        { return version.Version(h) }
func (hostAt) NoteRefusal(string, func() string) {}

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
	for v, want := range map[version.Version]error{0: ErrVersionUnknown, version.Four - 1: ErrNotUpgraded, version.Four: nil} {
		g.Host = hostAt(v)
		if creates, err := g.Creates([]byte("j/1")); !errors.Is(err, want) || creates != (want == nil) {
			t.Errorf("at version %d: %v, %v", v, creates, err)
		}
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
