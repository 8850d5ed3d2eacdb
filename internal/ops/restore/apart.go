package restore

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/storage/backup"
)

// ErrMistakable means that a client could take the new cluster and the salvaged one for each other.
var ErrMistakable = errors.New("if the old cluster's lost nodes came back, clients could mix the two clusters")

// CheckApart requires that no client's configuration fits both the salvaged cluster and a new one. Not every
// client checks a cluster's ID, so that takes other certificate authorities or, without TLS, other addresses.
func CheckApart(old *backup.Salvage, addresses []string, authorities [][]byte) error {
	for _, ca := range authorities {
		if slices.ContainsFunc(old.GetAuthorities(), func(other []byte) bool { return bytes.Equal(ca, other) }) {
			return fmt.Errorf(`this cluster trusts the old one's certificate authority, and %w: make its certificates with "seam certs" in a new folder`, ErrMistakable)
		}
	}
	if len(authorities) > 0 || len(old.GetAuthorities()) > 0 {
		return nil
	}
	for _, addr := range addresses {
		if slices.ContainsFunc(old.GetAddresses(), func(other string) bool { return canonical(addr) == canonical(other) }) {
			return fmt.Errorf("%s was an address of the old cluster, and %w: found this one at new addresses", addr, ErrMistakable)
		}
	}
	return nil
}

func canonical(addr string) string {
	if port, ok := strings.CutPrefix(strings.ToLower(addr), "localhost:"); ok {
		return "127.0.0.1:" + port
	}
	return strings.ToLower(addr)
}
