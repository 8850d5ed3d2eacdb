package certs

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"net/url"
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
	g := Grant{Role: RoleOf(state)}
	if g.Role == "" {
		return g
	}
	leaf := state.PeerCertificates[0]
	g.Name = leaf.Subject.CommonName
	for _, uri := range leaf.URIs {
		if uri.Scheme != prefixScheme {
			continue
		}
		text, appendOnly := strings.CutPrefix(uri.Opaque, appendOnlyMark)
		prefix, err := hex.DecodeString(text)
		switch {
		case err != nil || len(prefix) == 0, appendOnly && (g.Role == Admin || g.Role == Node):
			return Grant{Name: g.Name} // a limit that cannot be read, or kept, must not be taken for none
		case appendOnly:
			g.AppendOnly = append(g.AppendOnly, prefix)
		default:
			g.Prefixes = append(g.Prefixes, prefix)
		}
	}
	return g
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
