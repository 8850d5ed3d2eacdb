package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
)

// revoked names the file of certificates that are no longer trusted. Like ca.crt it is
// believed for being in the folder, so it needs no signature.
const revoked = "revoked"

var errRevoked = errors.New("the certificate was revoked")

// Revoke adds the certificate in a file to the folder's list, and returns its name.
func Revoke(dir, path string) (name string, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	certs, err := parseAll(data)
	if err != nil || len(certs) == 0 {
		return "", fmt.Errorf("%s holds no certificate", path)
	}
	list, err := readRevoked(dir)
	if err != nil {
		return "", err
	}
	list = append(list, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certs[0].Raw})...)
	return certs[0].Subject.CommonName, replaceFile(certPath(dir, revoked), list, 0o644)
}

func readRevoked(dir string) ([]byte, error) {
	data, err := os.ReadFile(certPath(dir, revoked))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// parseAll fails on a file that was cut short, which would otherwise revoke too little.
func parseAll(data []byte) (certs []*x509.Certificate, _ error) {
	block, rest := pem.Decode(data)
	for ; block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if slices.Contains(rest, '-') {
		return nil, errors.New("a certificate is incomplete")
	}
	return certs, nil
}

// trust is whose certificates are accepted.
type trust struct {
	roots   *x509.CertPool
	revoked []*x509.Certificate
}

// longestChain is how many certificates a peer may present.
const longestChain = 8

// verify checks a peer's chain as of a time. An intermediate authority is used only once it has
// been verified itself, so no signature is ever checked against a key that a stranger chose.
func (t *trust) verify(presented []*x509.Certificate, at time.Time, usage x509.ExtKeyUsage) error {
	if len(presented) > longestChain {
		return fmt.Errorf("a chain of %d certificates is too long", len(presented))
	}
	options := x509.VerifyOptions{Roots: t.roots, Intermediates: x509.NewCertPool(), CurrentTime: at, KeyUsages: []x509.ExtKeyUsage{usage}}
	for rest, before := slices.Clone(presented[1:]), 0; len(rest) != before; {
		before = len(rest)
		rest = slices.DeleteFunc(rest, func(cert *x509.Certificate) bool {
			_, err := cert.Verify(options)
			if err == nil {
				options.Intermediates.AddCert(cert)
			}
			return err == nil
		})
	}
	chains, err := presented[0].Verify(options)
	if err == nil && slices.ContainsFunc(slices.Concat(chains...), t.isRevoked) {
		err = errRevoked
	}
	return err
}

// timeFor is when a peer's chain must be valid. A clock that is earlier than our own certificate is wrong, and must
// not shut the node out: it can then tell only that a chain had expired by the time that ours was made.
func timeFor(presented []*x509.Certificate, own *tls.Certificate) time.Time {
	switch now, issued := time.Now(), own.Leaf.NotBefore; {
	case !now.Before(issued):
		return now
	case presented[0].NotBefore.After(issued):
		return presented[0].NotBefore
	default:
		return issued
	}
}

// isRevoked goes by the key, since a holder can alter a signature and keep it valid.
func (t *trust) isRevoked(cert *x509.Certificate) bool {
	return slices.ContainsFunc(t.revoked, func(r *x509.Certificate) bool {
		return slices.Equal(r.RawSubjectPublicKeyInfo, cert.RawSubjectPublicKeyInfo)
	})
}

func (s *Source) checkNotRevoked(state tls.ConnectionState) error {
	const together = 100 * time.Millisecond // a client's open connections share one reading of the files
	s.mu.Lock()
	defer s.mu.Unlock()
	if !state.HandshakeComplete || time.Since(s.rechecked) > together {
		_ = s.reload() // on failure the last good files stay
		s.rechecked = time.Now()
	}
	if slices.ContainsFunc(state.PeerCertificates, s.trust.isRevoked) {
		return errRevoked
	}
	return nil
}

// A watcher is an open connection.
type watcher struct {
	presented []*x509.Certificate
	since     time.Time
	drop      func()
}

// Watch calls drop once an open connection's certificate is revoked, or its authority removed. Expiry
// ends no connection. With no state, drop is called at any such change. It must not wait.
func (s *Source) Watch(state *tls.ConnectionState, drop func()) (stop func()) {
	w := &watcher{drop: drop}
	s.mu.Lock()
	defer s.mu.Unlock()
	if state != nil {
		if w.presented = state.PeerCertificates; len(w.presented) > 0 {
			w.since = timeFor(w.presented, s.cert)
		}
		// The files may have changed since the handshake.
		if !s.trust.keeps(w) {
			drop()
		}
	}
	s.watchers[w] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.watchers, w)
	}
}

func (t *trust) keeps(w *watcher) bool {
	return w.presented != nil && t.verify(w.presented, w.since, x509.ExtKeyUsageAny) == nil
}

// dropDistrusted follows a change of trust. The caller holds mu.
func (s *Source) dropDistrusted() {
	for w := range s.watchers {
		if !s.trust.keeps(w) {
			delete(s.watchers, w)
			w.drop()
		}
	}
}
