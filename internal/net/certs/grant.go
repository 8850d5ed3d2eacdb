package certs

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"net/url"
	"slices"

	"github.com/seamkv/seam/internal/base/keys"
)

// A certificate names each prefix that it is limited to in a URI of this scheme, in hexadecimal.
const prefixScheme = "seam-prefix"

// A Grant is what a certificate lets its holder do.
type Grant struct {
	Role Role
	// Name is the certificate's common name.
	Name string
	// Prefixes, if there are any, are those of the only keys that it may use.
	Prefixes [][]byte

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
		prefix, err := hex.DecodeString(uri.Opaque)
		if err != nil || len(prefix) == 0 {
			return Grant{Name: g.Name} // a limit that cannot be read must not be taken for none
		}
		g.Prefixes = append(g.Prefixes, prefix)
	}
	return g
}

func prefixURIs(prefixes [][]byte) (uris []*url.URL) {
	for _, prefix := range prefixes {
		uris = append(uris, &url.URL{Scheme: prefixScheme, Opaque: hex.EncodeToString(prefix)})
	}
	return uris
}

// Unlimited reports whether the holder may read and write every key.
func (g *Grant) Unlimited() bool { return g.SeesAll() && g.Role != Reader }

// SeesAll reports whether it may read every key, and so may see what names keys, as the console does.
func (g *Grant) SeesAll() bool { return g.Role != "" && len(g.Prefixes) == 0 }

// Allows returns an error unless the holder may read a span, or write it.
func (g *Grant) Allows(span keys.Span, write bool) error {
	switch {
	case g.Role == "" || write && g.Role == Reader:
		return fmt.Errorf("the certificate of %q does not allow writes", g.Name)
	case g.SeesAll() || slices.ContainsFunc(g.Prefixes, func(prefix []byte) bool {
		return bytes.HasPrefix(span.Start, prefix) && keys.Prefix(prefix).Covers(span)
	}):
		return nil
	}
	return fmt.Errorf("the certificate of %q allows only the keys that begin with one of %q", g.Name, g.Prefixes)
}

type grantKey struct{}

// WithGrant returns the context of a connection's calls.
func WithGrant(ctx context.Context, g *Grant) context.Context {
	return context.WithValue(ctx, grantKey{}, g)
}

// GrantIn returns the grant of the connection that a call came by.
func GrantIn(ctx context.Context) *Grant { return ctx.Value(grantKey{}).(*Grant) }
