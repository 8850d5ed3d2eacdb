package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// A signed is a certificate of an operator's own authority. Its chain leaves out the root.
type signed struct {
	*x509.Certificate
	key   crypto.Signer
	chain []*x509.Certificate
}

// sign makes a root if by is nil, and a new key if key is.
func sign(t *testing.T, template x509.Certificate, by *signed, key crypto.Signer) *signed {
	t.Helper()
	if key == nil {
		key, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	if template.NotBefore.IsZero() {
		template.NotBefore = time.Now().Add(-time.Hour)
	}
	if template.NotAfter.IsZero() {
		template.NotAfter = time.Now().Add(year)
	}
	parent := by
	if by == nil {
		parent = &signed{Certificate: &template, key: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, &template, parent.Certificate, key.Public(), parent.key)
	cert, bad := x509.ParseCertificate(der)
	if err := errors.Join(err, bad); err != nil {
		t.Fatal(err)
	}
	if by == nil {
		return &signed{cert, key, nil}
	}
	return &signed{cert, key, append([]*x509.Certificate{cert}, by.chain...)}
}

func signer(name string) x509.Certificate {
	return x509.Certificate{Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true}
}

func holder(name string, units ...string) x509.Certificate {
	return x509.Certificate{Subject: pkix.Name{CommonName: name, OrganizationalUnit: units}}
}

func (s *signed) install(t *testing.T, dir string, as Role) {
	der, _ := x509.MarshalPKCS8PrivateKey(s.key)
	if err := writePEM(keyPath(dir, string(as)), "PRIVATE KEY", der, 0o600); err != nil {
		t.Fatal(err)
	}
	save(t, certPath(dir, string(as)), string(encode(s.chain)))
}

// A site has a root, one intermediate for the nodes and another for the clients, and a running node.
type site struct {
	t                         *testing.T
	dir                       string
	root, nodes, clients, own *signed
	node                      *Source
}

func newSite(t *testing.T) *site {
	s := &site{t: t, dir: t.TempDir(), root: sign(t, signer("root"), nil, nil)}
	s.nodes, s.clients = sign(t, signer("nodes"), s.root, nil), sign(t, signer("clients"), s.root, nil)
	s.own = sign(t, holder("own", "node"), s.nodes, nil)
	save(t, certPath(s.dir, authority), string(encode([]*x509.Certificate{s.root.Certificate})))
	s.own.install(t, s.dir, Node)
	s.restart(nil)
	return s
}

func (s *site) restart(kept []byte) {
	s.t.Helper()
	node, err := LoadNode(s.dir, kept)
	if err != nil {
		s.t.Fatal(err)
	}
	s.node = node
}

// list replaces revoked.crt, and returns what the node then reports.
func (s *site) list(certs ...*x509.Certificate) error {
	save(s.t, certPath(s.dir, revoked), string(encode(certs)))
	_, err := s.node.Check()
	return err
}

func (s *site) verdict(on *signed) error {
	_, t := s.node.current()
	return t.verify(on.chain, time.Now(), x509.ExtKeyUsageAny)
}

func (s *site) expectAdmitted(when, want string, all ...*signed) {
	s.t.Helper()
	var names []string
	for _, cert := range all {
		if s.verdict(cert) == nil {
			names = append(names, cert.Subject.CommonName)
		}
	}
	if got := strings.Join(names, " "); got != want {
		s.t.Errorf("%s, the node admits %q, and should %q", when, got, want)
	}
}

func TestSenselessRightsAreRefusedWithTheCause(t *testing.T) {
	s := newSite(t)
	for _, c := range []struct{ units, uri, dns, cause string }{
		{units: "payments,reader", uri: "spiffe://example.org/seam/reports"},
		{units: "client", uri: "seam-prefix:append-only:6A2F"},
		{units: "", cause: "no role"},
		{units: "Reader", cause: `"Reader"`},
		{units: "auditor", cause: "no role"},
		{units: "reader,admin", cause: "two roles"},
		{units: "client,Reader", cause: "two roles"},
		{units: "admin", uri: "seam-prefix:6a2f", cause: "cannot be limited"},
		{units: "node", uri: "seam-prefix:6a2f", cause: "cannot be limited"},
		{units: "node", uri: "seam-prefix:append-only:6a2f", cause: "cannot be limited"},
		{units: "client", uri: "seam-prefix:j/", cause: "hexadecimal"},
		{units: "client", uri: "seam-prefix:6a#2f", cause: "hexadecimal"},
		{units: "client", uri: "seam-prefix://6a2f", cause: "hexadecimal"},
		{units: "client", uri: "seam-prefix:appendonly:6a2f", cause: "hexadecimal"},
		{units: "client", uri: "seam-perfix:6a2f", cause: "seam-perfix"},
		{units: "client", uri: "prefix:6a2f", cause: "cannot be read"},
		{units: "client", uri: "6a2f", cause: "cannot be read"},
		{units: "client", uri: "urn:seam-prefix:6a2f", cause: "cannot be read"},
		{units: "client", dns: "seam-prefix:6a2f", cause: "not among its URIs"},
	} {
		template := holder("ann", strings.FieldsFunc(c.units, func(r rune) bool { return r == ',' })...)
		if uri, _ := url.Parse(c.uri); c.uri != "" {
			template.URIs = []*url.URL{uri}
		}
		template.DNSNames = strings.Fields(c.dns)
		cert := sign(t, template, s.clients, nil)
		cert.install(t, s.dir, Client)
		_, atHolder := ClientTLS(s.dir)
		all, _ := List(s.dir)
		listed := all[slices.IndexFunc(all, func(l Listed) bool { return l.Name == "ann" })]
		for where, err := range map[string]error{"the node": s.verdict(cert), "the holder": atHolder, "the listing": listed.Senseless} {
			if (err == nil) != (c.cause == "") || err != nil && !strings.Contains(err.Error(), c.cause) {
				t.Errorf("%+v: %s says %v", c, where, err)
			}
		}
		if g := GrantOf(&tls.ConnectionState{PeerCertificates: cert.chain}); (g.Role == "") != (c.cause != "") || (listed.State == "refused") != (c.cause != "") {
			t.Errorf("%+v: it is granted %+v, and listed as %s", c, g, listed.State)
		}
	}
}

func TestHoldersChainIsNotRevokedWithIt(t *testing.T) {
	s := newSite(t)
	leaver, stayer := sign(t, holder("leaver", "client"), s.clients, nil), sign(t, holder("stayer", "client"), s.clients, nil)
	if err := s.list(append(leaver.chain, s.root.Certificate)...); err == nil || !strings.Contains(err.Error(), `"clients"`) || !slices.Contains(s.node.PassedOver(), "clients") {
		t.Errorf("the node reports %v, and has passed over %q", err, s.node.PassedOver())
	}
	s.expectAdmitted("with the leaver's whole file listed", "stayer own", leaver, stayer, s.own)

	whole := string(encode(leaver.chain))
	save(t, certPath(s.dir, revoked), whole[:100]+whole[110:])
	s.expectAdmitted("with the leaver's block damaged", "stayer own", leaver, stayer, s.own)

	s.list(leaver.Certificate)
	der, _ := x509.MarshalPKCS8PrivateKey(s.root.key)
	file := certPath(t.TempDir(), "clients")
	save(t, file, string(encode(s.clients.chain)))
	errKey := writePEM(keyPath(s.dir, authority), "PRIVATE KEY", der, 0o600)
	if _, err := Revoke(s.dir, file); err != nil || errKey != nil {
		t.Fatal(err, errKey)
	}
	s.expectAdmitted("once the command has revoked the intermediate", "own", leaver, stayer, s.own)
}

func TestListCannotShutTheClusterOutOfItself(t *testing.T) {
	for _, slip := range []string{"its own", "its intermediate", "the root"} {
		s := newSite(t)
		peer, thief, leaver := sign(t, holder("peer", "node"), s.nodes, nil), sign(t, holder("thief", "node"), s.nodes, nil), sign(t, holder("leaver", "client"), s.clients, nil)
		s.list(thief.Certificate)
		wrong := map[string]*signed{"its own": s.own, "its intermediate": s.nodes, "the root": s.root}[slip]
		if err := s.list(wrong.Certificate, thief.Certificate, peer.Certificate, leaver.Certificate); err == nil || !strings.Contains(err.Error(), "own chain") {
			t.Errorf("with %s listed, the node reports %v", slip, err)
		}
		s.expectAdmitted("with "+slip+" listed", "own peer", s.own, peer, thief, leaver)
		s.restart(s.node.Revocations())
		if err := s.node.Learn(encode([]*x509.Certificate{wrong.Certificate})); err != nil {
			t.Error(err)
		}
		s.expectAdmitted("after a restart with "+slip+" listed", "own peer", s.own, peer, thief, leaver)
		if err := s.list(thief.Certificate, leaver.Certificate); err != nil {
			t.Errorf("with the list put right: %v", err)
		}
	}
}

func TestNodeNeverTakesUpARevokedCertificate(t *testing.T) {
	s := newSite(t)
	next := sign(t, holder("next", "node"), s.nodes, nil)
	s.list(s.own.Certificate)
	next.install(t, s.dir, Node)
	s.expectAdmitted("once it has another certificate", "next", s.own, next)
	s.own.install(t, s.dir, Node)
	os.Remove(certPath(s.dir, revoked))
	if _, err := s.node.Check(); !errors.Is(err, errRevoked) || !s.node.cert.Leaf.Equal(next.Certificate) {
		t.Errorf("given the old one again, it uses %q and reports %v", s.node.cert.Leaf.Subject.CommonName, err)
	}
	if _, err := LoadNode(s.dir, s.node.Revocations()); !errors.Is(err, errRevoked) {
		t.Errorf("it starts with the old one: %v", err)
	}
}

func TestRevocationEndsEveryCertificateOfAKeyButTheNodesOwn(t *testing.T) {
	s := newSite(t)
	old := sign(t, holder("old", "client"), s.clients, nil)
	renewal := holder("renewed", "client")
	renewal.NotBefore = time.Now().Add(-time.Minute)
	renewed, peer := sign(t, renewal, s.clients, old.key), sign(t, holder("peer", "node"), s.nodes, s.own.key)
	peer.install(t, s.dir, Node)
	if err := s.list(old.Certificate, s.own.Certificate); err == nil {
		t.Error("the node does not report that it spares its own key")
	}
	s.expectAdmitted("with the old ones listed", "peer", old, renewed, peer)
}

func TestHolderCannotSignForMoreRights(t *testing.T) {
	s := newSite(t)
	template := signer("reader")
	template.Subject.OrganizationalUnit = []string{"reader"}
	reader := sign(t, template, s.clients, nil)
	s.expectAdmitted("with a reader that may sign", "reader", reader, sign(t, holder("forged", "admin"), reader, nil))
}

func TestCertificateOfRelease04IsDueInItsLastQuarter(t *testing.T) {
	_, node := generated(t)
	leaf := *node.cert.Leaf
	leaf.Extensions = nil
	if expiry := leaf.NotBefore.Add(backdate + 8*time.Hour); expiry.Sub(dueFor(&leaf, expiry)) != 2*time.Hour {
		t.Errorf("one of 8 hours is due for %v", expiry.Sub(dueFor(&leaf, expiry)))
	}
}

func TestAnotherAuthoritysCertificateIsDueInItsLastQuarter(t *testing.T) {
	s := newSite(t)
	for _, life := range []time.Duration{time.Hour, 24*time.Hour + time.Minute, 48 * time.Hour} {
		template := holder("own", "node")
		template.NotBefore = time.Now().Add(-time.Minute)
		template.NotAfter = template.NotBefore.Add(life)
		sign(t, template, s.nodes, nil).install(t, s.dir, Node)
		if expiry, err := s.node.Check(); err != nil || expiry.Sub(s.node.Due()) != life/4 {
			t.Errorf("one of %v is due for %v: %v", life, expiry.Sub(s.node.Due()), err)
		}
	}
}
