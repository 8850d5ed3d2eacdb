package certs

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"
)

// revoked names the file of certificates that are no longer trusted. Like ca.crt it is
// believed for being in the folder, so it needs no signature.
const revoked = "revoked"

var errRevoked = errors.New("the certificate was revoked")

// Revoke adds the certificates in a file to the list in their authority's folder, and returns their names.
// It works in no other folder, as a second list would take the place of the first on the nodes.
func Revoke(dir, path string) (names []string, _ error) {
	_, authorities, err := loadAuthority(dir)
	if err != nil {
		return nil, err
	}
	given, err := readFile(path).certificates()
	if err != nil {
		return nil, err
	}
	unlock, err := lock(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	list, err := revokedIn(readFile(certPath(dir, revoked)))
	if err != nil {
		return nil, err
	}
	nodes, _ := readFile(certPath(dir, string(Node))).certificates()
	issuers := slices.Clone(authorities)
	for range given { // the chain may be in any order
		for _, cert := range given {
			if cert.IsCA && !sharesKey(issuers, cert) && issuerOf(cert, issuers) != nil {
				issuers = append(issuers, cert)
			}
		}
	}
	for _, cert := range given {
		name := cert.Subject.CommonName
		switch {
		case cert.IsCA && slices.ContainsFunc(given, func(c *x509.Certificate) bool { return !c.IsCA }):
			continue // it is there as part of a chain
		case sharesKey(authorities, cert):
			return nil, fmt.Errorf("%s is the authority, and revoking it would shut everyone out: replace the authority instead", path)
		case sharesKey(nodes, cert):
			return nil, fmt.Errorf(`%q is the certificate in %s, and revoking it would stop the nodes that share it: first make another with "seam certs", and install that`,
				name, certPath(dir, string(Node)))
		case issuerOf(cert, issuers) == nil:
			return nil, fmt.Errorf("%q was not issued by the authority in %s: give its authority's folder as --dir", name, dir)
		case !sharesKey(list, cert):
			list = append(list, cert)
		}
		names = append(names, name)
	}
	return names, replaceFile(certPath(dir, revoked), encode(list), 0o644)
}

// revokedIn returns what it can of a list even with an error. No file is no list, but an empty one is a copy that failed.
func revokedIn(f pemFile) ([]*x509.Certificate, error) {
	if errors.Is(f.err, fs.ErrNotExist) {
		return nil, nil
	} else if f.err == nil && f.data == "" {
		return nil, fmt.Errorf("%s is empty: copy it again, or delete it if no certificate was ever revoked", f.path)
	}
	return f.certificates()
}

// sharesKey goes by the key, since a holder can alter a signature and keep it valid.
func sharesKey(list []*x509.Certificate, cert *x509.Certificate) bool {
	return slices.ContainsFunc(list, func(c *x509.Certificate) bool {
		return slices.Equal(c.RawSubjectPublicKeyInfo, cert.RawSubjectPublicKeyInfo)
	})
}

// trust is whose certificates are accepted.
type trust struct {
	authorities []*x509.Certificate
	roots       *x509.CertPool
	revoked     []*x509.Certificate
}

// next is the trust after new files. Revocations only grow, so that a list which is damaged, half copied, old or gone lets nobody back in.
func (t trust) next(authorities, list pemFile) (*trust, error) {
	trusted, errTrusted := authorities.certificates()
	if errTrusted == nil {
		t.authorities, t.roots = trusted, x509.NewCertPool()
		for _, ca := range trusted {
			t.roots.AddCert(ca)
		}
	}
	listed, errList := revokedIn(list)
	for _, cert := range t.revoked {
		if sharesKey(listed, cert) {
			continue
		}
		if listed = append(listed, cert); errList == nil && issuerOf(cert, t.authorities) != nil {
			errList = fmt.Errorf("%s no longer has %q, which stays revoked only until a restart", list.path, cert.Subject.CommonName)
		}
	}
	t.revoked = listed
	return &t, cmp.Or(errList, errTrusted)
}

// longestChain is how many certificates a peer may present.
const longestChain = 8

// verify checks a peer's chain as of a time.
func (t *trust) verify(presented []*x509.Certificate, at time.Time, usage x509.ExtKeyUsage) error {
	_, err := t.goodUntil(presented, at, usage)
	return err
}

// goodUntil is verify, and returns when the certificate or an authority above it expires. An intermediate authority is
// used only once it has been verified itself, so no signature is ever checked against a key that a stranger chose.
func (t *trust) goodUntil(presented []*x509.Certificate, at time.Time, usage x509.ExtKeyUsage) (expiry time.Time, _ error) {
	if len(presented) > longestChain {
		return expiry, fmt.Errorf("a chain of %d certificates is too long", len(presented))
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
		return expiry, errRevoked
	}
	for _, chain := range chains {
		if first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry, err
}

// An agreedTime is the cluster's, as of a reading of the machine's clocks.
type agreedTime struct{ was, noted time.Time }

// shutOutFor is how long the cluster's time counts against a node. A wrong one would keep out for good the peers who could correct it.
const shutOutFor = time.Minute

// NoteTime takes the time on which the cluster agrees. That can expire a certificate, but never prolongs one.
// The first also judges again the handshakes that had only the machine's clock.
func (s *Source) NoteTime(agreed time.Time) {
	if s.agreed.Swap(&agreedTime{agreed, time.Now()}) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for w := range s.watchers {
		if opened := agreed.Add(-time.Since(w.opened)); len(w.presented) > 0 && opened.After(w.expiry) {
			delete(s.watchers, w)
			w.drop()
		}
	}
}

// timeFor is when a peer's chain must be valid: the later of the machine's time and the cluster's. A clock that is earlier than our
// own certificate is wrong, and must not shut the node out: it can then tell only that a chain had expired by the time that ours was made.
func (s *Source) timeFor(presented []*x509.Certificate, own *tls.Certificate) time.Time {
	times := []time.Time{time.Now()}
	if times[0].Before(own.Leaf.NotBefore) {
		times = append(times, own.Leaf.NotBefore, presented[0].NotBefore)
	}
	if agreed := s.agreed.Load(); agreed != nil {
		if age := time.Since(agreed.noted); age < shutOutFor || RoleOf(&tls.ConnectionState{PeerCertificates: presented}) != Node {
			times = append(times, agreed.was.Add(age))
		}
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

func (t *trust) isRevoked(cert *x509.Certificate) bool { return sharesKey(t.revoked, cert) }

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
	expiry    time.Time
	opened    time.Time // by the machine's clocks
	closed    time.Time
	drop      func()
}

// Watch calls drop once an open connection's certificate is revoked, or its authority removed. Expiry
// ends no connection. With no state, drop is called at any such change. It must not wait.
func (s *Source) Watch(state *tls.ConnectionState, drop func()) (stop func()) {
	w := &watcher{opened: time.Now(), drop: drop}
	s.mu.Lock()
	defer s.mu.Unlock()
	if state != nil {
		if w.presented = state.PeerCertificates; len(w.presented) > 0 {
			w.since = s.timeFor(w.presented, s.cert)
			w.expiry, _ = s.trust.goodUntil(w.presented, w.since, x509.ExtKeyUsageAny)
		}
		// The files may have changed since the handshake.
		if w.expiry.IsZero() {
			drop()
		} else {
			s.lastOf[w.presented[0].Subject.CommonName] = w
		}
	}
	s.watchers[w] = true
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.watchers, w)
		w.closed, w.drop = time.Now(), nil // lastOf must not keep the connection
	}
}

func (t *trust) keeps(w *watcher) bool {
	return w.presented != nil && t.verify(w.presented, w.since, x509.ExtKeyUsageAny) == nil
}

// dropDistrusted follows a change of trust. The caller holds mu.
func (s *Source) dropDistrusted() {
	maps.DeleteFunc(s.lastOf, func(_ string, w *watcher) bool { return !s.trust.keeps(w) })
	for w := range s.watchers {
		if !s.trust.keeps(w) {
			delete(s.watchers, w)
			w.drop()
		}
	}
}
