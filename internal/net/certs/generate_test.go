package certs

import (
	"os"
	"path/filepath"
	"testing"
)

func TestIssuedFolderHoldsOneCertificate(t *testing.T) {
	roles := []Role{Admin, Client, Reader}
	dir, _ := generated(t)
	for _, first := range roles {
		out := t.TempDir()
		if err := Issue(dir, out, Grant{Role: first, Name: "reports"}); err != nil {
			t.Fatal(err)
		}
		for _, second := range roles {
			if Issue(dir, out, Grant{Role: second, Name: "reports"}) == nil {
				t.Errorf("a folder that was issued for the role %s took a certificate for the role %s", first, second)
			}
		}
	}
}

func TestRenewalNeverReplacesAnAuthority(t *testing.T) {
	for _, lost := range [][]string{{"ca.crt"}, {"ca.key"}, {"ca.crt", "ca.key"}} {
		dir, _ := generated(t)
		for _, name := range lost {
			os.Remove(filepath.Join(dir, name))
		}
		before := readFile(keyPath(dir, "node")).data
		if err := Generate(dir, nil); err == nil || readFile(keyPath(dir, "node")).data != before {
			t.Errorf("a renewal without %s: %v", lost, err)
		}
	}
}

func TestEitherAuthoritySignsWhileBothAreTrusted(t *testing.T) {
	old, next := newAuthority(t), newAuthority(t)
	both := asSaved["no final newline"](readFile(certPath(old.dir, authority)).data) + readFile(certPath(next.dir, authority)).data
	for _, a := range []issuer{old, next} {
		save(t, certPath(a.dir, authority), both)
	}
	for _, a := range []issuer{old, next} {
		a.holders = []string{"ann"}
		if err := Issue(a.dir, filepath.Join(a.dir, "ann"), Grant{Role: Client, Name: "ann"}); err != nil {
			t.Fatal(err)
		}
		if a.admitted(old.node()) != "ann" || a.admitted(next.node()) != "ann" {
			t.Error("a node that trusts both authorities refuses a certificate of one")
		}
	}
}
