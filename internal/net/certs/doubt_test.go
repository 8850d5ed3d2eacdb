package certs

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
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

func TestCallerInDoubtIsServedOnlyByANodeThatHasListenedInVain(t *testing.T) {
	_, node := generated(t)
	leaf := node.cert.Leaf
	for name, c := range map[string]struct {
		heardAfter, behind, waits time.Duration
		first, later              error
	}{
		"in date":              {time.Second, 0, time.Second, nil, nil},
		"expired":              {time.Second, 2 * time.Hour, time.Second, errExpired, errExpired},
		"in date, and cut off": {time.Minute, 0, listenFor, nil, nil},
		"expired, and cut off": {time.Minute, 2 * time.Hour, listenFor, nil, errExpired},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(leaf.NotAfter) - time.Hour)
			started := time.Now()
			node.ExpectTime()
			g := node.Admit(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}},
				func() (time.Time, bool) { return time.Now().Add(c.behind), time.Since(started) >= c.heardAfter })
			first, waited := g.Screen(t.Context()), time.Since(started)
			time.Sleep(time.Minute)
			if later := g.Screen(t.Context()); first != c.first || waited != c.waits || later != c.later {
				t.Errorf("%s: %v after %v, and later %v", name, first, waited, later)
			}
		})
	}
}

func TestCertificateExpiresWithItsAuthority(t *testing.T) {
	dir, _ := generated(t)
	reissue(t, dir, authority, -time.Hour, time.Hour)
	node, err := Load(dir, Node)
	if err != nil {
		t.Fatal(err)
	}
	state, now, kept := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{node.cert.Leaf}}, time.Now().Add(2*time.Hour), true
	g := node.Admit(state, func() (time.Time, bool) { return now, true })
	defer node.Watch(state, func() { kept = false })()
	if node.NoteTime(now); !g.InDoubt() || kept {
		t.Errorf("in doubt: %v, and kept: %v", g.InDoubt(), kept)
	}
}

func TestIdleCallerIsJudgedByATimeThatItsNodeNoLongerHears(t *testing.T) {
	for _, behind := range []time.Duration{0, 30 * year} {
		_, node := generated(t)
		g := node.Admit(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{node.cert.Leaf}}, func() (time.Time, bool) { return time.Time{}, false })
		if node.NoteTime(time.Now().Add(behind)); g.InDoubt() != (behind > 0) {
			t.Errorf("with a clock %v behind, in doubt: %v", behind, g.InDoubt())
		}
	}
}
