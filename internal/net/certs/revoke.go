package certs

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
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
		case isAuthority(cert) && slices.ContainsFunc(given, func(c *x509.Certificate) bool { return !isAuthority(c) }):
			continue // it is there as part of a chain
		case sharesKey(authorities, cert):
			return nil, fmt.Errorf("%s is the authority, and revoking it would shut everyone out: replace the authority instead", path)
		case sharesKey(nodes, cert):
			return nil, fmt.Errorf(`%q has the key of %s, and revoking it would stop the nodes that share it: first make another with "seam certs", and install that`,
				name, certPath(dir, string(Node)))
		case issuerOf(cert, issuers) == nil:
			return nil, fmt.Errorf("%q was not issued by the authority in %s: give its authority's folder as --dir", name, dir)
		}
		for !lists(list, cert) { // an authority takes two blocks if the first passes for the chain of the last holder
			list = append(list, cert)
		}
		names = append(names, name)
	}
	return names, replaceFile(certPath(dir, revoked), encode(list), 0o644)
}

func lists(list []*x509.Certificate, cert *x509.Certificate) bool {
	entries, _ := withoutChains(list)
	return entries.end(cert)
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

// withoutChains leaves out each authority that directly follows a certificate which it signed, as it does in its holder's file.
func withoutChains(list []*x509.Certificate) (entries, chains revocations) {
	for i, cert := range list {
		if i > 0 && !sameKey(list[i-1], cert) && list[i-1].CheckSignatureFrom(cert) == nil {
			chains = append(chains, cert)
		} else {
			entries = append(entries, cert)
		}
	}
	return revocationsOf(entries), revocationsOf(chains)
}

func sameKey(a, b *x509.Certificate) bool { return byKey(a, b) == 0 }

func sharesKey(list []*x509.Certificate, cert *x509.Certificate) bool {
	return slices.ContainsFunc(list, func(c *x509.Certificate) bool { return sameKey(c, cert) })
}

// revocations end every certificate of their keys. They are in the order of those, with one for each.
type revocations []*x509.Certificate

func byKey(a, b *x509.Certificate) int {
	return bytes.Compare(a.RawSubjectPublicKeyInfo, b.RawSubjectPublicKeyInfo)
}

func revocationsOf(lists ...[]*x509.Certificate) revocations {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, byKey)
	return slices.CompactFunc(all, sameKey)
}

func (r revocations) end(cert *x509.Certificate) bool {
	_, found := slices.BinarySearchFunc(r, cert, byKey)
	return found
}

func (r revocations) sum() []byte {
	h := sha256.New()
	for _, entry := range r {
		h.Write(entry.RawSubjectPublicKeyInfo)
	}
	return h.Sum(nil)
}

// Revocations returns all that are in force, as Learn and LoadNode take them.
func (s *Source) Revocations() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return encode(s.trust.revoked)
}

// RevocationSum is equal on two nodes if their revocations are. changed is closed once it is out of date.
func (s *Source) RevocationSum() (sum []byte, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sum, s.sumChanged
}

// Learn adds another node's revocations, and has ended their connections when it returns.
func (s *Source) Learn(theirs []byte) error {
	if len(theirs) == 0 {
		return nil
	}
	entries, err := pemFile{path: "a peer's list of revocations", data: string(theirs)}.certificates()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.adopt(revocationsOf(entries))
	return nil
}

// RevokeChains is for a node that last ran release 0.4, which took every block of the list for a revocation. None of those may come back.
// It names the authorities that it revokes.
func (s *Source) RevokeChains() (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := s.ownChain(s.cert, s.trust)
	chains := slices.DeleteFunc(slices.Clone(s.list.chains), func(c *x509.Certificate) bool { return sharesKey(own, c) })
	for _, cert := range chains {
		names = append(names, cert.Subject.CommonName)
	}
	s.adopt(chains)
	return names
}

// adopt runs under mu.
func (s *Source) adopt(entries revocations) {
	if t, _ := s.trust.revoking(entries, s.ownChain(s.cert, s.trust)); len(t.revoked) > len(s.trust.revoked) {
		s.setTrust(t)
	}
}

// PassedOver names the authorities that the list has only as part of a holder's chain.
func (s *Source) PassedOver() (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, cert := range s.list.chains {
		if !s.trust.revoked.end(cert) {
			names = append(names, cert.Subject.CommonName)
		}
	}
	return names
}

// A revokedList is revoked.crt as it was last read.
type revokedList struct {
	path            string
	entries, chains revocations
}

// readList returns what it can even with an error, but then no authority, since the holder before it may be what is lost.
func readList(f pemFile) (revokedList, error) {
	all, err := revokedIn(f)
	l := revokedList{path: f.path}
	l.entries, l.chains = withoutChains(all)
	if err != nil {
		l.entries = slices.DeleteFunc(l.entries, isAuthority)
	}
	return l, err
}

// check returns an error if the list may not say what its writer meant, or lacks a revocation that is in force and still matters.
// It verifies no signature, since handshakes wait for it.
func (l revokedList) check(t *trust, own []*x509.Certificate) error {
	for _, cert := range l.chains {
		if !t.revoked.end(cert) && !sharesKey(own, cert) {
			return fmt.Errorf("%s has the authority %q only after a certificate that it signed, so it is not revoked: put it first to revoke it, or else take it out", l.path, cert.Subject.CommonName)
		}
	}
	issuers := slices.Concat(t.authorities, own, l.chains)
	for _, cert := range t.revoked {
		issued := func(ca *x509.Certificate) bool { return bytes.Equal(ca.RawSubject, cert.RawIssuer) }
		if !l.entries.end(cert) && !l.chains.end(cert) && time.Now().Before(cert.NotAfter) && slices.ContainsFunc(issuers, issued) {
			return fmt.Errorf("%s lacks %q, which stays revoked: copy the whole list there", l.path, cert.Subject.CommonName)
		}
	}
	return nil
}

func (s *Source) checkNotRevoked(state tls.ConnectionState) error {
	const together = 100 * time.Millisecond // a client's open connections share one reading of the files
	s.mu.Lock()
	defer s.mu.Unlock()
	if !state.HandshakeComplete || time.Since(s.rechecked) > together {
		_ = s.reload() // on failure the last good files stay
		s.rechecked = time.Now()
	}
	if slices.ContainsFunc(state.PeerCertificates, s.trust.revoked.end) {
		return errRevoked
	}
	return nil
}
