package membership

import (
	"errors"
	"fmt"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/placement"
)

// Each store gossips the newest version that it can run at, and the cluster's version as it knows it.
// Whoever sees that all can run at a higher one raises that, and the highest wins. A node uses a
// version only once its folder names it, so an older build will not open what a newer has written.

// ErrVersion is why a build will not run in a cluster. It sets nothing aside, as another build can.
var ErrVersion = errors.New("this build of Seam cannot run at the cluster's version")

// Versions are those that a process can run at.
type Versions struct{ Oldest, Newest version.Version }

// check passes 0, which is the version of no cluster.
func (v Versions) check(cluster version.Version) error {
	switch {
	case cluster > v.Newest:
		return fmt.Errorf("%w, %d, but only up to %d: upgrade it, or raise node.max-version", ErrVersion, cluster, v.Newest)
	case cluster != 0 && max(cluster, version.Salvage) < v.Oldest:
		return fmt.Errorf("%w, %d, but only from %d on: upgrade every node to a build between them first", ErrVersion, cluster, v.Oldest)
	}
	return nil
}

// Upgrade raises the version that is agreed, if a store has done so or all can, and reports whether it has.
// A store that is down holds the cluster back until it is removed, but not one that was wiped.
func (s *Protocol) Upgrade(v *View) bool {
	agreed, least := s.agreed, s.self.Versions.Newest
	if len(v.Members) == 1 && s.identity.GetFounder() != s.self.Store {
		return false // it has lost its list of peers
	}
	for _, m := range v.Members {
		if m.Status != placement.Gone && !m.Displaced && m.Store != s.self.Store {
			agreed, least = max(agreed, m.Facts.GetClusterVersion()), min(least, m.Facts.GetNewestVersion())
		}
	}
	if agreed = min(max(agreed, least), s.self.Versions.Newest); s.identity == nil || agreed <= s.agreed {
		return false
	}
	s.agreed = agreed
	s.mustSave()
	return true
}

// checkVersion stops the node if a peer shows that the cluster's version has left it behind. A peer
// that is behind is no such proof: it may not have heard yet.
func (m *Membership) checkVersion(p Peer) {
	m.mu.Lock()
	kin := m.protocol.kin(p)
	m.mu.Unlock()
	if theirs := p.Credentials.GetClusterVersion(); kin && theirs > m.cfg.Self.Versions.Newest && m.vet(p) == nil {
		m.fence.Do(func() { m.fenced <- m.cfg.Self.Versions.check(theirs) })
	}
}
