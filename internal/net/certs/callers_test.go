package certs

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallerCountsUntilItRenewsOrStaysAwayOrIsRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		dir, node := generated(t)
		connect := func(name string, ttl time.Duration) (file string, stop func()) {
			out := t.TempDir()
			if err := IssueFor(ttl, dir, out, Grant{Role: Client, Name: name}); err != nil {
				t.Fatal(err)
			}
			chain, _ := readFile(certPath(out, "client")).certificates()
			return certPath(out, "client"), node.Watch(&tls.ConnectionState{PeerCertificates: chain}, func() {})
		}
		expect := func(when string, left, untilDue time.Duration) {
			t.Helper()
			switch all := node.Callers(); {
			case left == 0 && len(all) == 0:
			case len(all) != 1 || time.Until(all[0].Expiry) != left || time.Until(all[0].Due) != untilDue:
				t.Fatalf("%s, at %v, the callers are %v", when, time.Now(), all)
			}
		}
		defer node.Watch(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{node.cert.Leaf}}, func() {})()
		defer node.Watch(&tls.ConnectionState{}, func() {})()
		expect("with a peer and a stranger", 0, 0)
		_, stopOld := connect("ann", 8*time.Hour)
		_, stopNew := connect("ann", 365*day)
		expect("while both are in use", 8*time.Hour, 6*time.Hour)
		stopOld()
		time.Sleep(2 * day)
		stopNew()
		time.Sleep(day)
		expect("a day after its last connection", 362*day, 332*day)
		time.Sleep(day)
		expect("after two", 0, 0)

		file, stop := connect("bob", day)
		stop()
		expect("with another", day, 18*time.Hour)
		if _, err := Revoke(dir, file); err != nil {
			t.Fatal(err)
		}
		node.Check()
		expect("once that is revoked", 0, 0)
	})
}

func TestListTellsExpiredFromUntrusted(t *testing.T) {
	dir, _ := generated(t)
	foreign, _ := generated(t)
	reissue(t, dir, string(Client), -2*time.Hour, -time.Hour)
	if err := replaceFile(certPath(dir, "admin"), []byte(readFile(certPath(foreign, "admin")).data), 0o644); err != nil {
		t.Fatal(err)
	}
	all, err := List(dir)
	want := map[Role]string{Client: "expired", Admin: "untrusted", Node: "valid", "": "valid"}
	for _, c := range all {
		if c.State != want[c.Role] {
			t.Errorf("%s is %s", c.File, c.State)
		}
	}
	if len(all) != len(want) || err != nil {
		t.Errorf("listed %d: %v", len(all), err)
	}
}
