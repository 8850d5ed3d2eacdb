package certs

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Source is one role's certificate, the authority and the revocations, as they are on disk at
// each handshake. While the certificate and its key do not fit, as in the middle of a
// renewal, it keeps the last that did. That holds up no change of trust.
type Source struct {
	dir  string
	role Role
	// agreed is nil until NoteTime.
	agreed atomic.Pointer[agreedTime]

	mu    sync.Mutex
	files [4]pemFile // as they were last read
	err   error      // what was wrong with them
	cert  *tls.Certificate
	trust *trust
	list  revokedList
	// heldBack says why some of the list is not in force.
	heldBack   error
	sum        []byte
	sumChanged chan struct{}
	watchers   map[*watcher]bool
	// lastOf has the last connection that each name opened.
	lastOf map[string]*watcher
	// expiry is the certificate's, or its authority's if that comes first.
	expiry time.Time
	// rechecked is when the files were last read for a client's connection.
	rechecked time.Time
	// listenUntil is set by ExpectTime.
	listenUntil time.Time
}

// Load reads the files of a role.
func Load(dir string, role Role) (*Source, error) { return load(dir, role, nil) }

// LoadNode is Load for a node that has kept what Revocations returned before. What is damaged of that, it learns again.
func LoadNode(dir string, kept []byte) (*Source, error) {
	entries, _ := pemFile{data: string(kept)}.certificates()
	return load(dir, Node, entries)
}

func load(dir string, role Role, kept []*x509.Certificate) (*Source, error) {
	s := &Source{
		dir: dir, role: role, trust: &trust{revoked: revocationsOf(kept)}, sumChanged: make(chan struct{}),
		watchers: map[*watcher]bool{}, lastOf: map[string]*watcher{},
	}
	if err := s.reload(); err != nil {
		return nil, fmt.Errorf("loading the %s certificate: %w", role, err)
	}
	return s, nil
}

func (s *Source) reload() error {
	name := string(s.role)
	files := [...]pemFile{readFile(certPath(s.dir, authority)), readFile(certPath(s.dir, revoked)), readFile(certPath(s.dir, name)), readFile(keyPath(s.dir, name))}
	unchanged := func(from, to int) bool {
		return slices.EqualFunc(files[from:to], s.files[from:to], func(a, b pemFile) bool {
			return a.path == b.path && a.data == b.data && fmt.Sprint(a.err) == fmt.Sprint(b.err)
		})
	}
	if unchanged(0, len(files)) {
		return s.err
	}
	t, errTrust := s.trust.trusting(files[0])
	cert, errCert := s.usablePair(files[2], files[3], t)
	if errCert == nil {
		s.cert = cert
	}
	list, errList := readList(files[1])
	t, s.heldBack = t.revoking(list.entries, s.ownChain(s.cert, t))
	if !unchanged(0, 2) || len(t.revoked) > len(s.trust.revoked) {
		s.setTrust(t)
	}
	s.files, s.list, s.err = files, list, cmp.Or(errList, errTrust, errCert)
	if s.cert != nil {
		s.expiry = s.cert.Leaf.NotAfter
		if issuer := issuerOf(s.cert.Leaf, t.authorities); issuer != nil && issuer.NotAfter.Before(s.expiry) {
			s.expiry = issuer.NotAfter
		}
	}
	return s.err
}

// usablePair refuses a certificate of its own that the nodes would, since only here can its holder be told why.
func (s *Source) usablePair(certFile, keyFile pemFile, t *trust) (*tls.Certificate, error) {
	cert, err := keyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	switch g, err := grantIn(cert.Leaf); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", certFile.path, err)
	case s.role == Node && g.Role != Node:
		return nil, fmt.Errorf("%s has the role %s, and not %s", certFile.path, g.Role, Node)
	case slices.ContainsFunc(s.ownChain(cert, t), t.revoked.end):
		return nil, fmt.Errorf("%s: %w, so install another", certFile.path, errRevoked)
	}
	return cert, nil
}

// ownChain returns a node's certificate with the authorities above it, and nil for another role's.
func (s *Source) ownChain(cert *tls.Certificate, t *trust) []*x509.Certificate {
	if s.role != Node || cert == nil {
		return nil
	}
	chain, _ := x509.ParseCertificates(slices.Concat(cert.Certificate...)) // they were parsed as they were read
	for _, ca := range t.authorities {
		if slices.ContainsFunc(chain, func(c *x509.Certificate) bool { return c.CheckSignatureFrom(ca) == nil }) {
			chain = append(chain, ca)
		}
	}
	return chain
}

// issuerOf returns the authority that signed leaf and lasts longest, or nil.
func issuerOf(leaf *x509.Certificate, authorities []*x509.Certificate) (issuer *x509.Certificate) {
	for _, ca := range authorities {
		if leaf.CheckSignatureFrom(ca) == nil && (issuer == nil || ca.NotAfter.After(issuer.NotAfter)) {
			issuer = ca
		}
	}
	return issuer
}

// Check returns when the certificate in use stops being accepted, and why the files on
// disk are not in use, if they are not.
func (s *Source) Check() (expiry time.Time, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	err = s.reload()
	if err == nil && s.heldBack != nil {
		err = fmt.Errorf("%s: %w", s.list.path, s.heldBack)
	} else if err == nil {
		err = s.list.check(s.trust, s.ownChain(s.cert, s.trust))
	}
	return s.expiry, err
}

func (s *Source) current() (*tls.Certificate, *trust) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.reload() // on failure the last good files stay
	return s.cert, s.trust
}

// Authorities returns the SHA-256 of the public key of each authority that is trusted.
func (s *Source) Authorities() (sums [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, ca := range s.trust.authorities {
		sum := sha256.Sum256(ca.RawSubjectPublicKeyInfo)
		sums = append(sums, sum[:])
	}
	return sums
}

// Names reports whether the certificate is valid for a host name or an IP address.
func (s *Source) Names(host string) bool {
	cert, _ := s.current()
	return cert.Leaf.VerifyHostname(host) == nil
}

// cheapCurves leaves out P-384 and P-521, with which a stranger's hello costs 4 and 15 times as much.
var cheapCurves = []tls.CurveID{tls.X25519MLKEM768, tls.SecP256r1MLKEM768, tls.X25519, tls.CurveP256}

// Server returns the configuration of a port that offers the given protocols. A caller's certificate
// is always verified, and with tls.VerifyClientCertIfGiven a caller need not show one.
func (s *Source) Server(auth tls.ClientAuthType, protocols ...string) *tls.Config {
	// crypto/tls only asks for the certificate. Its own verification costs whatever a stranger likes.
	ask := tls.RequireAnyClientCert
	if auth == tls.VerifyClientCertIfGiven {
		ask = tls.RequestClientCert
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		cert, t := s.current()
		return &tls.Config{
			Certificates: []tls.Certificate{*cert}, ClientCAs: t.roots, ClientAuth: ask,
			NextProtos: protocols, MinVersion: tls.VersionTLS12, SessionTicketsDisabled: true, CurvePreferences: cheapCurves,
			VerifyConnection: func(state tls.ConnectionState) error {
				if len(state.PeerCertificates) == 0 {
					return nil
				}
				if err := t.verify(state.PeerCertificates, s.timeFor(state.PeerCertificates, cert), x509.ExtKeyUsageClientAuth); err != nil {
					return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
				}
				return nil
			},
		}, nil
	}}
}

// Peer returns the configuration with which one node dials another. It checks
// the role in place of the host name: nodes trust each other alike, and a node's
// advertised address may be a proxy's.
func (s *Source) Peer() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: s.clientCertificate,
		InsecureSkipVerify:   true, // replaced by VerifyConnection
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.HandshakeComplete { // only the cluster's time ends a connection, by Watch
				return s.checkNotRevoked(state)
			}
			cert, t := s.current()
			if err := t.verify(state.PeerCertificates, s.timeFor(state.PeerCertificates, cert), x509.ExtKeyUsageAny); err != nil {
				return err
			}
			if RoleOf(&state) != Node {
				return errors.New("the peer's certificate is not a node's")
			}
			return nil
		},
	}
}

func (s *Source) clientCertificate(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	cert, _ := s.current()
	return cert, nil
}

// ClientTLS returns a client's configuration, with the first of the roles whose
// key is in dir. With no roles it tries Client and then Admin.
func ClientTLS(dir string, prefer ...Role) (*tls.Config, error) {
	if len(prefer) == 0 {
		prefer = []Role{Client, Admin}
	}
	i := slices.IndexFunc(prefer, func(role Role) bool {
		_, err := os.Stat(keyPath(dir, string(role)))
		return err == nil
	})
	s, err := Load(dir, prefer[max(i, 0)])
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12, RootCAs: s.trust.roots, GetClientCertificate: s.clientCertificate,
		VerifyConnection: s.checkNotRevoked,
	}, nil
}

// RoleOf returns the role of the certificate on a connection that a Source's configuration accepted, or "" if there was none.
func RoleOf(state *tls.ConnectionState) Role {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	return roleIn(state.PeerCertificates[0])
}
