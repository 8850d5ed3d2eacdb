package certs

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// Source is one role's certificate, the authority and the revocations, as they are on disk at
// each handshake. While the files do not fit together, as in the middle of a
// renewal, it keeps the last that did.
type Source struct {
	dir  string
	role Role

	mu       sync.Mutex
	files    [4]string // the contents that cert and trust came from
	cert     *tls.Certificate
	trust    *trust
	watchers map[*watcher]bool
	// expiry is the certificate's, or its authority's if that comes first.
	expiry time.Time
	// rechecked is when the files were last read for a client's connection.
	rechecked time.Time
}

// Load reads the files of a role.
func Load(dir string, role Role) (*Source, error) {
	s := &Source{dir: dir, role: role, watchers: map[*watcher]bool{}}
	if err := s.reload(); err != nil {
		return nil, fmt.Errorf("loading the %s certificate: %w", role, err)
	}
	return s, nil
}

func (s *Source) reload() error {
	list, err := readRevoked(s.dir)
	if err != nil {
		return err
	}
	files := [4]string{3: string(list)}
	name := string(s.role)
	for i, path := range []string{certPath(s.dir, authority), certPath(s.dir, name), keyPath(s.dir, name)} {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		files[i] = string(data)
	}
	if s.cert != nil && files == s.files {
		return nil
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(files[0])) {
		return fmt.Errorf("%s holds no certificate", certPath(s.dir, authority))
	}
	cert, err := tls.X509KeyPair([]byte(files[1]), []byte(files[2]))
	if err != nil {
		return err
	}
	t := &trust{roots: roots}
	if t.revoked, err = parseAll(list); err != nil {
		return fmt.Errorf("%s: %w", certPath(s.dir, revoked), err)
	}
	changed := files[0] != s.files[0] || files[3] != s.files[3]
	if s.files, s.cert, s.trust, s.expiry = files, &cert, t, cert.Leaf.NotAfter; changed {
		s.dropDistrusted()
	}
	if issuer := issuerOf(cert.Leaf, []byte(files[0])); issuer != nil && issuer.NotAfter.Before(s.expiry) {
		s.expiry = issuer.NotAfter
	}
	return nil
}

// issuerOf returns the authority in a PEM file that signed leaf and lasts longest, or nil.
func issuerOf(leaf *x509.Certificate, authorities []byte) (issuer *x509.Certificate) {
	for block, rest := pem.Decode(authorities); block != nil; block, rest = pem.Decode(rest) {
		ca, err := x509.ParseCertificate(block.Bytes)
		if err == nil && leaf.CheckSignatureFrom(ca) == nil && (issuer == nil || ca.NotAfter.After(issuer.NotAfter)) {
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
	for block, rest := pem.Decode([]byte(s.files[0])); block != nil; block, rest = pem.Decode(rest) {
		if ca, err := x509.ParseCertificate(block.Bytes); err == nil {
			sum := sha256.Sum256(ca.RawSubjectPublicKeyInfo)
			sums = append(sums, sum[:])
		}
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
				if err := t.verify(state.PeerCertificates, timeFor(state.PeerCertificates, cert), x509.ExtKeyUsageClientAuth); err != nil {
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
			if state.HandshakeComplete { // expiry ends no connection
				return s.checkNotRevoked(state)
			}
			cert, t := s.current()
			if err := t.verify(state.PeerCertificates, timeFor(state.PeerCertificates, cert), x509.ExtKeyUsageAny); err != nil {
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

// RoleOf returns the role of the certificate on a connection that a Source's configuration
// accepted, or "" if there was none. A certificate that names no role is a client's.
func RoleOf(state *tls.ConnectionState) Role {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	for _, unit := range state.PeerCertificates[0].Subject.OrganizationalUnit {
		if role := Role(unit); role == Node || role == Admin || role == Reader {
			return role
		}
	}
	return Client
}
