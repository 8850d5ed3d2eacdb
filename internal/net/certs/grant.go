package certs

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/base/keys"
)

// A certificate names each prefix that it is limited to in a URI of this scheme, in hexadecimal.
const prefixScheme = "seam-prefix"

// appendOnlyMark comes before an append-only one. Release 0.3 takes that for a limit that cannot be read, and so allows nothing.
const appendOnlyMark = "append-only:"

// A Grant is what a certificate lets its holder do.
type Grant struct {
	Role Role
	// Name is the certificate's common name.
	Name string
	// Prefixes and AppendOnly, if there are any, are those of the only keys that it may use.
	// Under the latter it may read and create keys and do no more, whatever the former say.
	Prefixes, AppendOnly [][]byte
	// Host is set for a connection's.
	Host Host

	doubt *doubt // see Admit
}

// GrantOf reads the certificate that a server verified. Its role is "" if there was none.
func GrantOf(state *tls.ConnectionState) Grant {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Grant{}
	}
	g, _ := grantIn(state.PeerCertificates[0]) // with an error it allows nothing
	return g
}

// grantIn refuses a certificate whose rights make no sense. A role or a limit that cannot be read, or kept, must not be taken for a wider one.
func grantIn(leaf *x509.Certificate) (Grant, error) {
	g := Grant{Role: roleIn(leaf), Name: leaf.Subject.CommonName}
	if err := cmp.Or(checkUnits(leaf), g.readLimits(leaf)); err != nil {
		return Grant{Name: g.Name}, fmt.Errorf("the certificate %q is refused, since %w", g.Name, err)
	}
	return g, nil
}

var roles = []Role{Reader, Client, Admin, Node}

// roleIn returns the first role among the organizational units, or "".
func roleIn(leaf *x509.Certificate) Role {
	for _, unit := range leaf.Subject.OrganizationalUnit {
		if slices.Contains(roles, Role(unit)) {
			return Role(unit)
		}
	}
	return ""
}

// isHolder is true of a certificate that has rights of its own. It must sign no other, even if it says that it may, as openssl's do by default.
func isHolder(cert *x509.Certificate) bool {
	return roleIn(cert) != "" || slices.ContainsFunc(cert.URIs, func(uri *url.URL) bool { return looksLikeLimit(uri.String()) })
}

func isAuthority(cert *x509.Certificate) bool { return cert.IsCA && !isHolder(cert) }

// checkUnits allows other units beside the role, such as a department, unless they look like another role.
func checkUnits(leaf *x509.Certificate) error {
	role, units := roleIn(leaf), leaf.Subject.OrganizationalUnit
	if role == "" {
		return fmt.Errorf("it names no role: its organizational units are %q, and one must be exactly reader, client, admin or node", units)
	}
	for _, unit := range units {
		if like := Role(strings.ToLower(strings.TrimSpace(unit))); like != role && slices.Contains(roles, like) {
			return fmt.Errorf("it names two roles, %q and %q", role, unit)
		}
	}
	return nil
}

var (
	// identitySchemes are those of the URIs by which authorities name a holder. Any other may be a misspelled limit.
	identitySchemes = []string{"spiffe", "urn", "http", "https"}
	looksLikeLimit  = regexp.MustCompile(`(?i)seam.?prefix.*:`).MatchString
)

func (g *Grant) readLimits(leaf *x509.Certificate) error {
	const form = "a limit is a URI such as " + prefixScheme + ":6a2f or " + prefixScheme + ":" + appendOnlyMark + "6a2f, in hexadecimal"
	for _, name := range slices.Concat(leaf.DNSNames, leaf.EmailAddresses, leaf.Subject.OrganizationalUnit) {
		if looksLikeLimit(name) {
			return fmt.Errorf("%q is not among its URIs: %s", name, form)
		}
	}
	for _, uri := range leaf.URIs {
		if slices.Contains(identitySchemes, uri.Scheme) && !looksLikeLimit(uri.String()) {
			continue
		}
		text, isLimit := strings.CutPrefix(uri.String(), prefixScheme+":")
		text, appendOnly := strings.CutPrefix(text, appendOnlyMark)
		switch prefix, err := hex.DecodeString(text); {
		case !isLimit || err != nil || len(prefix) == 0:
			return fmt.Errorf("its URI %q cannot be read: %s", uri, form)
		case g.Role == Admin || g.Role == Node:
			return fmt.Errorf("the role %s cannot be limited to some keys", g.Role)
		case appendOnly:
			g.AppendOnly = append(g.AppendOnly, prefix)
		default:
			g.Prefixes = append(g.Prefixes, prefix)
		}
	}
	return nil
}

func prefixURIs(mark string, prefixes [][]byte) (uris []*url.URL) {
	for _, prefix := range prefixes {
		uris = append(uris, &url.URL{Scheme: prefixScheme, Opaque: mark + hex.EncodeToString(prefix)})
	}
	return uris
}

// Unlimited reports whether the holder may read and write every key.
func (g *Grant) Unlimited() bool { return g.SeesAll() && g.Role != Reader }

// SeesAll reports whether it may read every key, and so may see what names keys, as the console does.
func (g *Grant) SeesAll() bool { return g.Role != "" && len(g.Prefixes)+len(g.AppendOnly) == 0 }

// Allows returns an error unless the holder may read a span, or change it in any way.
func (g *Grant) Allows(span keys.Span, write bool) error {
	if err := g.reaches(span, write); err != nil || !write {
		return err
	}
	for _, prefix := range g.AppendOnly {
		if keys.Prefix(prefix).Overlaps(span) {
			return &denial{g, span, appendOnly, prefix}
		}
	}
	return nil
}

// MayLock returns an error unless the holder may name a span in a transaction, or keep a request ID there. That changes no key.
func (g *Grant) MayLock(span keys.Span) error { return g.reaches(span, true) }

func (g *Grant) reaches(span keys.Span, write bool) error {
	covers := func(prefix []byte) bool {
		return bytes.HasPrefix(span.Start, prefix) && keys.Prefix(prefix).Covers(span)
	}
	switch {
	case g.Role == "" || write && g.Role == Reader:
		return &denial{g: g, span: span, why: readOnly}
	case g.SeesAll() || slices.ContainsFunc(g.Prefixes, covers) || slices.ContainsFunc(g.AppendOnly, covers):
		return nil
	}
	return &denial{g: g, span: span, why: outside}
}

type grantKey struct{}

// WithGrant returns the context of a connection's calls.
func WithGrant(ctx context.Context, g *Grant) context.Context {
	return context.WithValue(ctx, grantKey{}, g)
}

// GrantIn returns the grant of the connection that a call came by.
func GrantIn(ctx context.Context) *Grant { return ctx.Value(grantKey{}).(*Grant) }
