// Package certs makes and loads a cluster's certificates. They live in one
// folder: ca.crt, and ROLE.crt with ROLE.key for each role. Only the commands need
// ca.key. A certificate's role is its organizational unit. revoked.crt, if it is there,
// lists the certificates that are no longer trusted.
package certs

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// Role is what the holder of a certificate may do.
type Role string

const (
	// Client reads and writes data.
	Client Role = "client"
	// Reader only reads it.
	Reader Role = "reader"
	// Admin may also change ranges and nodes, and take profiles.
	Admin Role = "admin"
	// Node may do what a client may, and take part in the cluster.
	Node Role = "node"
)

const (
	authority = "ca"
	// authorityName begins the name of one that Seam has made.
	authorityName = "seam authority "
	// issuedDir has a copy of each certificate that Issue made. No holder's folder is named with a dot by default.
	issuedDir = ".issued"
	year      = 365 * 24 * time.Hour
	// backdate lets machines whose clocks are behind accept a new certificate.
	backdate = 24 * time.Hour
	// DefaultTTL is how long a certificate lasts unless another time is asked for.
	DefaultTTL = 5 * year
)

// backdated is a comment in each certificate that Seam makes, of the kind that openssl shows.
var backdated = func() pkix.Extension {
	text, _ := asn1.MarshalWithParams("Seam has backdated this certificate by a day", "ia5")
	return pkix.Extension{Id: asn1.ObjectIdentifier{2, 16, 840, 1, 113730, 1, 13}, Value: text}
}()

// Generate writes a certificate for each role into dir, replacing any there. The
// node's is valid for hosts and for loopback. It keeps the folder's authority if
// there is one, so running it again renews certificates or adds hosts.
// A certificate that it replaces is kept, as ROLE.oldN.crt.
func Generate(dir string, hosts []string) error { return GenerateFor(DefaultTTL, dir, hosts) }

// GenerateFor is Generate with certificates that last for ttl.
func GenerateFor(ttl time.Duration, dir string, hosts []string) error {
	node := templateOf(Grant{Role: Node, Name: "seam node"})
	node.ExtKeyUsage = append(node.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	if err := addHosts(node, hosts); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	unlock, err := lock(dir)
	if err != nil {
		return err
	}
	defer unlock()
	ca, err := ensureAuthority(dir)
	if err != nil {
		return err
	}
	for _, role := range []Role{Node, Admin, Client} {
		template := node
		if role != Node {
			template = templateOf(Grant{Role: role, Name: "seam " + string(role)})
		}
		template.NotAfter = time.Now().Add(ttl)
		if err := keepOld(dir, string(role)); err != nil {
			return err
		}
		if err := issue(dir, string(role), template, ca); err != nil {
			return err
		}
	}
	return nil
}

// keepOld copies a certificate, if it is there, to a number above those that are kept. It stays valid once it is replaced, and cannot be revoked without its file.
func keepOld(dir, name string) error {
	cert, err := os.ReadFile(certPath(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	var highest int
	for _, file := range files {
		var n int
		if _, err := fmt.Sscanf(file.Name(), name+".old%d", &n); err == nil {
			highest = max(highest, n)
		}
	}
	return replaceFile(certPath(dir, fmt.Sprintf("%s.old%d", name, highest+1)), cert, 0o644)
}

// Issue makes one more certificate with the authority in dir. It fills the folder out with all that its holder needs.
func Issue(dir, out string, g Grant) error { return IssueFor(DefaultTTL, dir, out, g) }

// IssueFor is Issue with a certificate that lasts for ttl. The authority keeps a copy, by which it can be listed and revoked.
func IssueFor(ttl time.Duration, dir, out string, g Grant) error {
	ca, authorities, err := loadAuthority(dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(out, 0o700); err != nil {
		return err
	}
	unlock, err := lock(out)
	if err != nil {
		return err
	}
	defer unlock()
	// Another role's key would go to the holder too, and a certificate that was replaced could not be revoked.
	if path := firstPresent(out, string(Client), string(Admin), string(Node)); path != "" {
		return fmt.Errorf("%s is there already: revoke that certificate and delete its folder, or use another folder", path)
	} else if _, err := os.Lstat(keyPath(out, authority)); err == nil {
		return fmt.Errorf("%s is an authority's folder, and not one to hand out", out)
	}
	name := string(Client)
	if g.Role == Admin {
		name = string(Admin)
	}
	if err := replaceFile(certPath(out, authority), encode(authorities), 0o644); err != nil {
		return err
	}
	template := templateOf(g)
	template.NotAfter = time.Now().Add(ttl)
	if err := os.MkdirAll(filepath.Join(dir, issuedDir), 0o700); err != nil {
		return err
	}
	if err := issue(out, name, template, ca); err != nil {
		return err
	}
	made := readFile(certPath(out, name))
	return cmp.Or(made.err, replaceFile(certPath(filepath.Join(dir, issuedDir), rand.Text()[:12]), []byte(made.data), 0o644))
}

func templateOf(g Grant) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: g.Name, OrganizationalUnit: []string{string(g.Role)}},
		URIs:        append(prefixURIs("", g.Prefixes), prefixURIs(appendOnlyMark, g.AppendOnly)...),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		NotAfter:    time.Now().Add(DefaultTTL),
	}
}

// ensureAuthority makes an authority only where it replaces nothing.
func ensureAuthority(dir string) (*tls.Certificate, error) {
	if firstPresent(dir, authority, string(Node), string(Admin), string(Client)) == "" {
		template := &x509.Certificate{
			Subject:  pkix.Name{CommonName: authorityName + rand.Text()[:8]},
			KeyUsage: x509.KeyUsageCertSign,
			NotAfter: time.Now().Add(20 * year),
			IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		if err := issue(dir, authority, template, nil); err != nil {
			return nil, err
		}
	}
	ca, _, err := loadAuthority(dir)
	return ca, err
}

// loadAuthority returns the authority whose key is in dir, and all that are trusted there. They are several while one is replaced.
func loadAuthority(dir string) (ca *tls.Certificate, trusted []*x509.Certificate, err error) {
	trusted, err = readFile(certPath(dir, authority)).certificates()
	if err == nil {
		key := readFile(keyPath(dir, authority))
		for i := range trusted {
			if ca, err = withKey(trusted[i:i+1], key); err == nil {
				return ca, trusted, nil
			}
		}
	}
	return nil, nil, fmt.Errorf("%s is not the folder of an authority, with its ca.crt and ca.key: %w", dir, err)
}

// issue writes a new key and its certificate, signed by ca or else by itself.
func issue(dir, name string, template *x509.Certificate, ca *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, signer := template, crypto.PrivateKey(key)
	if ca != nil {
		parent, signer = ca.Leaf, ca.PrivateKey
	}
	template.NotBefore, template.ExtraExtensions = time.Now().Add(-backdate), []pkix.Extension{backdated}
	cert, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return fmt.Errorf("making the %s certificate: %w", name, err)
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyPath(dir, name), "PRIVATE KEY", der, 0o600); err != nil {
		return err
	}
	return writePEM(certPath(dir, name), "CERTIFICATE", cert, 0o644)
}

func writePEM(path, kind string, der []byte, mode os.FileMode) error {
	return replaceFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode)
}
