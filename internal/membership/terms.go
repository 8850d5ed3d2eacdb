package membership

import (
	"bytes"
	"crypto/sha256"
	"strings"
)

// A node in no cluster shows its terms in every hello. Both sides of a greeting judge by
// them, so a cluster knows beforehand whether the node would join.

// terms returns nil for a process that is in a cluster.
func (s *Protocol) terms() *Terms {
	if s.identity != nil {
		return nil
	}
	return &Terms{Cluster: s.self.Cluster, Seeds: digestOf(s.self.Seeds), Claimant: s.lobby.promise.GetFounder()}
}

// digestOf stands in for a --join list, which may be too long for a hello.
func digestOf(seeds []string) []byte {
	if len(seeds) == 0 {
		return nil
	}
	sum := sha256.Sum256([]byte(strings.Join(seeds, ",")))
	return sum[:]
}

// allow reports whether the node may join a cluster, should its seeds lead there.
func (t *Terms) allow(id *Identity) bool { return t.GetCluster() == "" || t.Cluster == id.Cluster }

// metBy reports whether the node joins a cluster that comes looking for it.
func (t *Terms) metBy(caller uint64, g *Greeting) bool {
	if t.GetCluster() != "" {
		return t.allow(g.Identity)
	}
	seeds := t.GetSeeds()
	if len(seeds) == 0 {
		seeds = digestOf([]string{g.Dialed})
	}
	return bytes.Equal(seeds, digestOf(g.Seeds)) || caller == t.GetClaimant()
}

// withoutKey names a cluster, and lets nobody in.
func (id *Identity) withoutKey() *Identity {
	return &Identity{Cluster: id.Cluster, History: id.History}
}
