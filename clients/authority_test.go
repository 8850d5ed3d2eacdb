//go:build clients

package clients

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
)

// A company's root has signed the cluster's authority, and the list has some other certificate.
func TestAuthorityNeedNotBeARoot(t *testing.T) {
	eachManual(t, func(m manual) {
		read := func(name string) []byte {
			data, err := os.ReadFile(filepath.Join(m.certs, name))
			must(m.t, err)
			return data
		}
		block, _ := pem.Decode(read("ca.crt"))
		authority, err := x509.ParseCertificate(block.Bytes)
		must(m.t, err)
		rootKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		must(m.t, err)
		signed, err := x509.CreateCertificate(rand.Reader, authority, &x509.Certificate{Subject: pkix.Name{CommonName: "company"}}, authority.PublicKey, rootKey)
		must(m.t, err)
		folder := m.t.TempDir()
		for name, data := range map[string][]byte{
			"ca.crt": pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), "revoked.crt": read("admin.crt"),
			"client.crt": read("client.crt"), "client.key": read("client.key"),
		} {
			must(m.t, os.WriteFile(filepath.Join(folder, name), data, 0o600))
		}
		m.certs = folder
		m.ok(0, m.sweeper)
	})
}
