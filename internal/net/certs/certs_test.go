package certs

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func generated(t *testing.T, hosts ...string) (string, *Source) {
	t.Helper()
	dir := t.TempDir()
	if err := Generate(dir, hosts); err != nil {
		t.Fatal(err)
	}
	node, err := Load(dir, Node)
	if err != nil {
		t.Fatal(err)
	}
	return dir, node
}

// handshake returns the role that the server saw.
func handshake(t *testing.T, server *Source, client *tls.Config, host string) (Role, error) {
	t.Helper()
	l, err := tls.Listen("tcp", "127.0.0.1:0", server.Server(tls.RequireAndVerifyClientCert))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	raw, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	client = client.Clone()
	client.ServerName = host
	dialed := make(chan error, 1)
	go func() { dialed <- tls.Client(raw, client).Handshake() }()
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	err = errors.Join(conn.(*tls.Conn).Handshake(), <-dialed)
	state := conn.(*tls.Conn).ConnectionState()
	return RoleOf(&state), err
}

func clientOf(t *testing.T, dir string, prefer ...Role) *tls.Config {
	t.Helper()
	cfg, err := ClientTLS(dir, prefer...)
	if err != nil {
		t.Fatal(err)
	}
	return cfg
}

func TestEachCertificateCarriesItsRole(t *testing.T) {
	dir, node := generated(t, "db1:7000")
	for _, want := range []Role{Client, Admin, Node} {
		if got, err := handshake(t, node, clientOf(t, dir, want), "db1"); got != want || err != nil {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
	os.Remove(keyPath(dir, "admin"))
	if got, err := handshake(t, node, clientOf(t, dir, Admin, Client), "localhost"); got != Client || err != nil {
		t.Errorf("without the admin's key: got %q, %v", got, err)
	}
}

func TestStrangersAreRefused(t *testing.T) {
	dir, node := generated(t)
	_, stranger := generated(t)
	if _, err := handshake(t, node, node.Peer(), "any-proxy"); err != nil {
		t.Errorf("a peer: %v", err)
	}
	impostor, _ := Load(dir, Admin)
	for name, c := range map[string]struct {
		server *Source
		client *tls.Config
	}{
		"a host that is not named": {node, clientOf(t, dir)},
		"no client certificate":    {node, &tls.Config{InsecureSkipVerify: true}},
		"a foreign client":         {node, &tls.Config{InsecureSkipVerify: true, GetClientCertificate: stranger.clientCertificate}},
		"a foreign server":         {stranger, node.Peer()},
		"an admin as a server":     {impostor, node.Peer()},
	} {
		if _, err := handshake(t, c.server, c.client, "elsewhere"); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	dir, node := generated(t)
	client := clientOf(t, dir)
	if err := Generate(dir, []string{"added"}); err != nil {
		t.Fatal(err)
	}
	if _, err := handshake(t, node, client, "added"); err != nil {
		t.Fatalf("after renewal: %v", err)
	}
	os.WriteFile(keyPath(dir, "node"), []byte("half written"), 0o600)
	if _, err := handshake(t, node, client, "added"); err != nil {
		t.Fatalf("with a broken key on disk: %v", err)
	}
}

func TestCheckReportsARenewalThatCannotBeLoaded(t *testing.T) {
	dir := t.TempDir()
	if err := Generate(dir, nil); err != nil {
		t.Fatal(err)
	}
	source, err := Load(dir, Node)
	if err != nil {
		t.Fatal(err)
	}
	expiry, err := source.Check()
	if err != nil || time.Until(expiry) < 365*24*time.Hour {
		t.Fatalf("a new certificate: expires %v, %v", expiry, err)
	}
	os.WriteFile(keyPath(dir, string(Node)), nil, 0o600)
	if still, err := source.Check(); err == nil || !still.Equal(expiry) {
		t.Errorf("without its key: expires %v, %v", still, err)
	}
}

func TestRevokedCertificateFailsTheHandshake(t *testing.T) {
	dir, holder := t.TempDir(), t.TempDir()
	if err := errors.Join(Generate(dir, nil), Issue(dir, holder, Grant{Role: Client, Name: "alice"})); err != nil {
		t.Fatal(err)
	}
	source, _ := Load(dir, Node)
	config, _ := ClientTLS(holder)
	config.ServerName = "localhost"
	for _, revoked := range []bool{false, true} {
		near, far := net.Pipe()
		go io.Copy(io.Discard, tls.Client(near, config))
		if err := tls.Server(far, source.Server(tls.RequireAndVerifyClientCert)).Handshake(); errors.Is(err, errRevoked) != revoked || !revoked && err != nil {
			t.Errorf("revoked is %v, and the handshake gave %v", revoked, err)
		}
		far.Close()
		if names, err := Revoke(dir, certPath(holder, "client")); !slices.Equal(names, []string{"alice"}) || err != nil {
			t.Fatal(names, err)
		}
	}
}

func TestChainsAreVerifiedInAnyOrderUpToALength(t *testing.T) {
	dir, node := generated(t)
	authorityOf := func(name string) *x509.Certificate {
		return &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign, NotAfter: time.Now().Add(year), IsCA: true, BasicConstraintsValid: true,
		}
	}
	made := func(name string, template *x509.Certificate, by *tls.Certificate) *tls.Certificate {
		err := issue(dir, name, template, by)
		cert, loadErr := tls.LoadX509KeyPair(certPath(dir, name), keyPath(dir, name))
		if err != nil || loadErr != nil {
			t.Fatal(err, loadErr)
		}
		return &cert
	}
	upper := made("upper", authorityOf("upper"), made(authority, authorityOf("root"), nil))
	lower, forged := made("lower", authorityOf("lower"), upper), made("forged", authorityOf("lower"), nil)
	alice, mallory := made("alice", templateOf(Grant{Role: Reader}), lower), made("mallory", templateOf(Grant{Role: Reader}), forged)
	for name, c := range map[string]struct {
		chain    []*tls.Certificate
		accepted bool
	}{
		"in order":       {[]*tls.Certificate{alice, lower, upper}, true},
		"out of order":   {[]*tls.Certificate{alice, upper, forged, lower}, true},
		"with a gap":     {[]*tls.Certificate{alice, lower}, false},
		"a forged link":  {[]*tls.Certificate{mallory, forged, lower, upper}, false},
		"with much else": {append([]*tls.Certificate{alice, lower, upper}, slices.Repeat([]*tls.Certificate{forged}, longestChain)...), false},
	} {
		shown := &tls.Certificate{PrivateKey: c.chain[0].PrivateKey}
		for _, cert := range c.chain {
			shown.Certificate = append(shown.Certificate, cert.Certificate...)
		}
		client := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return shown, nil }}
		if role, err := handshake(t, node, client, "localhost"); (err == nil) != c.accepted || c.accepted && role != Reader {
			t.Errorf("%s: %q, %v", name, role, err)
		}
	}
}

// A hello is free to repeat, and the server computes with the curve that it names before it knows who sent it.
func TestStrangerCannotChooseACostlyCurve(t *testing.T) {
	dir, node := generated(t)
	for curve, accepted := range map[tls.CurveID]bool{
		tls.X25519MLKEM768: true, tls.X25519: true, tls.CurveP256: true, tls.CurveP384: false, tls.SecP384r1MLKEM1024: false, tls.CurveP521: false,
	} {
		client, err := ClientTLS(dir)
		if err != nil {
			t.Fatal(err)
		}
		client.CurvePreferences = []tls.CurveID{curve}
		if _, err := handshake(t, node, client, "localhost"); (err == nil) != accepted {
			t.Errorf("%v: %v", curve, err)
		}
	}
}

func TestCertificateThatIsNotGoodNowGetsNoRoleAtAnyVersion(t *testing.T) {
	dir, node := generated(t)
	ca, err := ensureAuthority(dir)
	if err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*x509.Certificate) (by *tls.Certificate){
		"good":        func(*x509.Certificate) *tls.Certificate { return ca },
		"self-signed": func(*x509.Certificate) *tls.Certificate { return nil },
		"expired":     func(c *x509.Certificate) *tls.Certificate { c.NotAfter = time.Now().Add(-time.Minute); return ca },
		"a server's": func(c *x509.Certificate) *tls.Certificate {
			c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
			return ca
		},
		"a node's issue": func(*x509.Certificate) *tls.Certificate { return node.cert },
	} {
		template := templateOf(Grant{Role: Admin})
		by := spoil(template)
		err := issue(dir, "shown", template, by)
		shown, loadErr := tls.LoadX509KeyPair(certPath(dir, "shown"), keyPath(dir, "shown"))
		if err != nil || loadErr != nil {
			t.Fatal(err, loadErr)
		}
		shown.Certificate = append(shown.Certificate, node.cert.Certificate...)
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			client := &tls.Config{
				MaxVersion: version, InsecureSkipVerify: true,
				GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &shown, nil },
			}
			if _, err := handshake(t, node, client, "localhost"); (err == nil) != (name == "good") {
				t.Errorf("%s, at %s: %v", name, tls.VersionName(version), err)
			}
		}
	}
}

// reissue makes a role's certificate, or the authority's, valid only between two times from now.
func reissue(t *testing.T, dir, name string, from, until time.Duration) {
	t.Helper()
	ca, errCA := ensureAuthority(dir)
	old, err := tls.LoadX509KeyPair(certPath(dir, name), keyPath(dir, name))
	if err := errors.Join(errCA, err); err != nil {
		t.Fatal(err)
	}
	old.Leaf.NotBefore, old.Leaf.NotAfter = time.Now().Add(from), time.Now().Add(until)
	der, err := x509.CreateCertificate(rand.Reader, old.Leaf, ca.Leaf, old.Leaf.PublicKey, ca.PrivateKey)
	if err := errors.Join(err, writePEM(certPath(dir, name), "CERTIFICATE", der, 0o644)); err != nil {
		t.Fatal(err)
	}
}

func TestNodeWhoseClockIsYearsBehindStillKnowsItsPeers(t *testing.T) {
	dir, _ := generated(t)
	reissue(t, dir, authority, year, 20*year)
	reissue(t, dir, string(Client), year, 2*year) // it expired before the node's was made
	reissue(t, dir, string(Node), 3*year, 8*year)
	reissue(t, dir, string(Admin), 4*year, 9*year)
	node, err := Load(dir, Node)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := handshake(t, node, node.Peer(), "localhost"); err != nil {
		t.Errorf("a peer: %v", err)
	}
	for role, good := range map[Role]bool{Admin: true, Client: false} {
		caller := clientOf(t, dir, role)
		caller.InsecureSkipVerify = true // its own clock is right
		if _, err := handshake(t, node, caller, "localhost"); (err == nil) != good {
			t.Errorf("the %s: %v", role, err)
		}
	}
	peer := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{node.cert.Leaf}}
	node.Watch(peer, func() { t.Error("a peer's connection was dropped") })()
}

func TestNodeWhoseClockIsPastExpiryGetsInOnceItIsPutRight(t *testing.T) {
	dir, _ := generated(t)
	node, err := Load(dir, Node)
	if err != nil {
		t.Fatal(err)
	}
	peer := tls.ConnectionState{PeerCertificates: []*x509.Certificate{node.cert.Leaf}}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(node.cert.Leaf.NotAfter) + time.Hour)
		if node.Peer().VerifyConnection(peer) == nil {
			t.Error("a certificate that may have expired was accepted")
		}
	})
	if _, err := handshake(t, node, node.Peer(), "localhost"); err != nil {
		t.Errorf("with its clock put right: %v", err)
	}
}

func TestCertificateThatEitherClockCallsExpiredIsRefused(t *testing.T) {
	dir, _ := generated(t)
	load := func(until time.Duration) *Source {
		reissue(t, dir, string(Node), -time.Hour, until)
		node, err := Load(dir, Node)
		if err != nil {
			t.Fatal(err)
		}
		return node
	}
	leaf := load(year).cert.Leaf
	node, peer := load(2*year), tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}
	server, _ := node.Server(tls.RequireAndVerifyClientCert).GetConfigForClient(nil)
	for name, c := range map[string]struct {
		own, agreed, later time.Duration // the first two count from the expiry
		good               bool
	}{
		"both are before it":                   {-time.Hour, -time.Hour, time.Hour, true},
		"the peers' clocks are behind":         {time.Second, -time.Hour, 0, false},
		"its own is behind":                    {-time.Hour, time.Second, 0, false},
		"its own is behind, and it lost touch": {-time.Hour, -time.Second, 2 * time.Second, false},
		"theirs may have been put right since": {-time.Hour, time.Hour, 2 * time.Minute, true},
	} {
		synctest.Test(t, func(*testing.T) {
			time.Sleep(time.Until(leaf.NotAfter) + c.own)
			node.NoteTime(leaf.NotAfter.Add(c.agreed))
			time.Sleep(c.later)
			kept := true
			node.Watch(&peer, func() { kept = false })()
			if out, in := node.Peer().VerifyConnection(peer), server.VerifyConnection(peer); (out == nil) != c.good || (in == nil) != c.good || kept != c.good {
				t.Errorf("%s: it dials with %v, accepts with %v, and kept is %v", name, out, in, kept)
			}
		})
	}
}

func TestWordOfTheTimeEndsTheConnectionsOfAnExpiredCertificate(t *testing.T) {
	dir, _ := generated(t)
	caller, err := Load(dir, Client)
	if err != nil {
		t.Fatal(err)
	}
	leaf := caller.cert.Leaf
	state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}
	for past, good := range map[time.Duration]bool{-time.Second: true, time.Second: false, 3 * time.Second: false} {
		node, err := Load(dir, Node)
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(leaf.NotAfter) - 24*time.Hour)
			kept := true
			defer node.Watch(&state, func() { kept = false })()
			defer node.Watch(nil, func() { t.Error("a connection with no certificate was dropped") })()
			time.Sleep(2 * time.Second)
			if node.NoteTime(leaf.NotAfter.Add(past)); kept != good {
				t.Errorf("%v past its expiry, a connection of 2 s is kept: %v", past, kept)
			}
			if time.Sleep(time.Hour); !node.timeFor(state.PeerCertificates, node.cert).After(leaf.NotAfter) {
				t.Error("the word has lapsed for a client")
			}
			if node.DropExpired(); kept {
				t.Error("a connection outlived its certificate on a node that has lost touch")
			}
		})
	}
}

func TestMachinesClockAloneEndsNoConnection(t *testing.T) {
	_, node := generated(t)
	leaf := node.cert.Leaf
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(leaf.NotBefore) + time.Hour)
		defer node.Watch(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}}, func() { t.Error("it was dropped") })()
		time.Sleep(time.Until(leaf.NotAfter) + time.Hour)
		node.DropExpired()
		node.NoteTime(leaf.NotAfter.Add(-time.Hour))
	})
}

func TestLatestReplacedCertificateHasTheHighestNumber(t *testing.T) {
	dir := t.TempDir()
	for i := range 4 {
		if i == 3 {
			os.Remove(certPath(dir, "node.old1"))
		}
		if err := Generate(dir, nil); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := os.Stat(certPath(dir, "node.old3")); err != nil {
		t.Error(err)
	}
}

func TestRenewalKeepsWhatItReplacesSoThatThatCanBeRevoked(t *testing.T) {
	dir, want := t.TempDir(), map[string][]byte{}
	for _, old := range []string{".old1", ".old2", ""} {
		if err := Generate(dir, nil); err != nil {
			t.Fatal(err)
		}
		for _, role := range []string{"node", "admin", "client"} {
			want[role+old], _ = os.ReadFile(certPath(dir, role))
		}
	}
	for name, cert := range want {
		if got, err := os.ReadFile(certPath(dir, name)); err != nil || string(got) != string(cert) {
			t.Errorf("%s is not the certificate that was issued: %v", name, err)
		}
	}
}
