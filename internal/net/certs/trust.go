package certs

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// trust is whose certificates are accepted. It is never modified.
type trust struct {
	authorities []*x509.Certificate
	roots       *x509.CertPool
	// revoked only grows, so that a list which is damaged, half copied, old or gone lets nobody back in.
	revoked revocations
}

// trusting keeps the earlier authorities if the file cannot be read in full.
func (t trust) trusting(authorities pemFile) (*trust, error) {
	trusted, err := authorities.certificates()
	if err == nil {
		t.authorities, t.roots = trusted, x509.NewCertPool()
		for _, ca := range trusted {
			t.roots.AddCert(ca)
		}
	}
	return &t, err
}

// revoking adds revocations. If one would end a node's own chain, the other nodes have probably been told the same, and
// would all shut each other out. So it then adds none that is a node's or an authority's, and says why.
func (t trust) revoking(entries revocations, own []*x509.Certificate) (_ *trust, heldBack error) {
	if i := slices.IndexFunc(own, entries.end); i >= 0 {
		heldBack = fmt.Errorf("%q has a key of this node's own chain, so no new revocation of a node or an authority is in force: take it off the list, or install a certificate with another key",
			own[i].Subject.CommonName)
		entries = slices.DeleteFunc(slices.Clone(entries), func(c *x509.Certificate) bool { return isAuthority(c) || roleIn(c) == Node || sharesKey(own, c) })
	}
	t.revoked = revocationsOf(t.revoked, entries)
	return &t, heldBack
}

// longestChain is how many certificates a peer may present.
const longestChain = 8

// verify checks a peer's chain as of a time, and that its rights make sense.
func (t *trust) verify(presented []*x509.Certificate, at time.Time, usage x509.ExtKeyUsage) error {
	if _, err := t.goodUntil(presented, at, usage); err != nil {
		return err
	}
	_, err := grantIn(presented[0])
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
	if err == nil && slices.ContainsFunc(slices.Concat(chains...), t.revoked.end) {
		return expiry, errRevoked
	}
	for _, chain := range chains {
		for i := 1; i < len(chain)-1; i++ {
			if isHolder(chain[i]) {
				return expiry, fmt.Errorf("it was signed by %q, which has a role or a prefix, and so cannot be an intermediate authority", chain[i].Subject.CommonName)
			}
		}
		if first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry, err
}
