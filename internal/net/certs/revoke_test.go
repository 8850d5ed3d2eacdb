package certs

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// An issuer is an authority's folder, with one inside it for each holder.
type issuer struct {
	t       *testing.T
	dir     string
	holders []string
}

func newAuthority(t *testing.T, holders ...string) issuer {
	dir, _ := generated(t)
	for _, name := range holders {
		if err := Issue(dir, filepath.Join(dir, name), Grant{Role: Client, Name: name}); err != nil {
			t.Fatal(err)
		}
	}
	return issuer{t, dir, holders}
}

func (a issuer) cert(holder string) string { return certPath(filepath.Join(a.dir, holder), "client") }

func (a issuer) revoke(holder string) {
	a.t.Helper()
	if _, err := Revoke(a.dir, a.cert(holder)); err != nil {
		a.t.Error(err)
	}
}

func (a issuer) node() *Source {
	a.t.Helper()
	s, err := Load(a.dir, Node)
	if err != nil {
		a.t.Fatal(err)
	}
	return s
}

// admitted names the holders whom a node lets in.
func (a issuer) admitted(node *Source) string {
	var names []string
	for _, name := range a.holders {
		chain, err := readFile(a.cert(name)).certificates()
		if err != nil {
			a.t.Fatal(err)
		}
		if _, t := node.current(); t.verify(chain, time.Now(), x509.ExtKeyUsageClientAuth) == nil {
			names = append(names, name)
		}
	}
	return strings.Join(names, " ")
}

func TestRunningNodeTakesNoRevocationBack(t *testing.T) {
	a := newAuthority(t, "ann", "bob", "eve")
	path := certPath(a.dir, revoked)
	a.revoke("ann")
	older := readFile(path).data
	a.revoke("bob")
	whole, node := readFile(path).data, a.node()
	for name, spoil := range map[string]func(){
		"an older list": func() { save(t, path, older) },
		"an empty list": func() { save(t, path, "") },
		"no list":       func() { os.Remove(path) },
	} {
		spoil()
		if _, err := node.Check(); err == nil || a.admitted(node) != "eve" {
			t.Errorf("with %s, the node admits %q, and reports %v", name, a.admitted(node), err)
		}
		save(t, path, whole)
		if _, err := node.Check(); err != nil {
			t.Errorf("after %s was put right: %v", name, err)
		}
	}
}

func TestOtherDamageHoldsUpNoRevocation(t *testing.T) {
	for _, spoiled := range []string{"node.key", "ca.crt", "revoked.crt"} {
		a := newAuthority(t, "ann", "bob")
		node := a.node()
		a.revoke("ann")
		path := filepath.Join(a.dir, spoiled)
		save(t, path, readFile(path).data+"-----BEGIN CERTIFICATE-----\nMII")
		if _, err := node.Check(); err == nil || a.admitted(node) != "bob" {
			t.Errorf("with a damaged %s, the node admits %q, and reports %v", spoiled, a.admitted(node), err)
		}
	}
}

func TestEveryCertificateOfAFileIsRevokedButItsAuthority(t *testing.T) {
	a, joined := newAuthority(t, "ann", "bob", "eve"), filepath.Join(t.TempDir(), "joined.crt")
	save(t, joined, readFile(a.cert("ann")).data+readFile(certPath(a.dir, authority)).data+readFile(a.cert("bob")).data)
	if names, err := Revoke(a.dir, joined); err != nil || strings.Join(names, " ") != "ann bob" || a.admitted(a.node()) != "eve" {
		t.Errorf("revoked %q (%v), and a node admits %q", names, err, a.admitted(a.node()))
	}
}

func TestRevocationsAtOnceAreAllKept(t *testing.T) {
	a := newAuthority(t, "a", "b", "c", "d", "e", "f")
	var all sync.WaitGroup
	for _, name := range a.holders {
		all.Go(func() { a.revoke(name) })
	}
	if all.Wait(); a.admitted(a.node()) != "" {
		t.Errorf("a node admits %q", a.admitted(a.node()))
	}
}

func TestSlipInARevocationChangesNothing(t *testing.T) {
	a, other := newAuthority(t, "ann"), newAuthority(t, "bob")
	chain := filepath.Join(t.TempDir(), "chain.pem")
	save(t, chain, readFile(other.cert("bob")).data+readFile(certPath(other.dir, authority)).data)
	for name, c := range map[string]struct{ dir, file string }{
		"of another's chain":     {a.dir, chain},
		"of another authority":   {a.dir, certPath(other.dir, authority)},
		"in the holder's folder": {filepath.Join(a.dir, "ann"), a.cert("ann")},
		"in an empty folder":     {t.TempDir(), a.cert("ann")},
		"of another authority's": {a.dir, other.cert("bob")},
		"of the authority":       {a.dir, certPath(filepath.Join(a.dir, "ann"), authority)},
		"of the nodes'":          {a.dir, certPath(a.dir, "node")},
		"of a key":               {a.dir, keyPath(a.dir, "client")},
	} {
		if _, err := Revoke(c.dir, c.file); err == nil || firstPresent(c.dir, revoked) != "" {
			t.Errorf("a revocation %s: %v", name, err)
		}
	}
}

func TestListBehindALinkIsKeptThereAndMissedWhenItIsGone(t *testing.T) {
	a, shared := newAuthority(t, "ann", "bob", "lock"), filepath.Join(t.TempDir(), "revoked.crt")
	a.revoke("ann")
	path := certPath(a.dir, revoked)
	if err := errors.Join(os.Rename(path, shared), os.Symlink(shared, path)); err != nil {
		t.Fatal(err)
	}
	a.revoke("bob")
	if list, err := readFile(shared).certificates(); len(list) != 2 {
		t.Errorf("the list has %d certificates: %v", len(list), err)
	}
	os.Remove(shared)
	if _, err := Load(a.dir, Node); err == nil || !strings.Contains(err.Error(), shared) {
		t.Errorf("a node starts without its list, or does not name it: %v", err)
	}
	if _, err := Revoke(a.dir, a.cert("lock")); err == nil {
		t.Error("a new list was begun")
	}
}
