package certs

import (
	"cmp"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A Listed certificate is one that a folder has.
type Listed struct {
	Grant
	// Authority is true of one that signs others. It has no role.
	Authority bool
	// File has the certificate.
	File string
	// Expiry is the certificate's, or its authority's if that comes first.
	Expiry time.Time
	// State is "valid", "expired", "revoked", "refused" for being Senseless, or "untrusted" if the folder's authorities do not vouch for it.
	State string
	// Senseless says why its rights make no sense, if they do not.
	Senseless error
}

// List returns each certificate in a folder and in those directly inside it, once, with the first to expire first.
// It returns what it can even with an error.
func List(dir string) (all []Listed, _ error) {
	t, err := trust{}.trusting(readFile(certPath(dir, authority)))
	if err != nil {
		return nil, err
	}
	list, err := readList(readFile(certPath(dir, revoked)))
	t, _ = t.revoking(list.entries, nil)
	paths, unlisted := certFiles(dir, true)
	// A holder's own file is the better one to name, and the list of revoked ones the worst.
	rank := map[string]int{issuedDir: 1}
	slices.SortStableFunc(paths, func(a, b string) int {
		return cmp.Compare(rank[filepath.Base(filepath.Dir(a))], rank[filepath.Base(filepath.Dir(b))])
	})
	seen := map[string]bool{}
	add := func(path string, chain []*x509.Certificate) {
		for i, cert := range chain {
			if !seen[string(cert.Raw)] {
				seen[string(cert.Raw)] = true
				all = append(all, t.describe(path, chain[i:min(len(chain), i+longestChain)]))
			}
		}
	}
	for _, path := range paths {
		chain, unread := readFile(path).certificates()
		add(path, chain)
		err = errors.Join(err, unread)
	}
	add(certPath(dir, revoked), t.revoked)
	slices.SortStableFunc(all, func(a, b Listed) int { return a.Expiry.Compare(b.Expiry) })
	return all, errors.Join(err, unlisted)
}

func certFiles(dir string, descend bool) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	var inside []string
	for _, e := range entries {
		path := filepath.Join(dir, e.Name())
		if e.Type() == fs.ModeDir && descend {
			found, unlisted := certFiles(path, false)
			inside, err = append(inside, found...), errors.Join(err, unlisted)
		} else if !e.IsDir() && filepath.Ext(path) == ".crt" && path != certPath(dir, revoked) {
			paths = append(paths, path)
		}
	}
	return append(paths, inside...), err
}

func (t *trust) describe(path string, chain []*x509.Certificate) Listed {
	cert := chain[0]
	l := Listed{Grant: Grant{Name: cert.Subject.CommonName}, Authority: isAuthority(cert) || sharesKey(t.authorities, cert), File: path, Expiry: cert.NotAfter, State: "valid"}
	if !l.Authority {
		l.Grant, l.Senseless = grantIn(cert)
	}
	expiry, err := t.goodUntil(chain, time.Now(), x509.ExtKeyUsageAny)
	invalid, _ := errors.AsType[x509.CertificateInvalidError](err)
	switch {
	case err == nil && l.Senseless != nil:
		l.State, l.Expiry = "refused", expiry
	case err == nil:
		l.Expiry = expiry
	case errors.Is(err, errRevoked) || t.revoked.end(cert):
		l.State = "revoked"
	case invalid.Reason == x509.Expired && time.Now().After(invalid.Cert.NotAfter):
		l.State, l.Expiry = "expired", invalid.Cert.NotAfter
	default:
		l.State = "untrusted"
	}
	return l
}
