package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/internal/cluster/placement"
)

// A range's only voter can bring in other stores without anybody's help. An old copy of its disk has
// never heard of them, so its survey (R19) would not ask them. Two things lie outside the folder, and
// are not rolled back with it: the command line, and what the machine knows of the folder's files.
//
// So a sole voter that has not proved its disk goes on only if every --join address has led to a store
// that its survey asks, and its folder is not known to be a copy. Otherwise it waits, or is salvaged.

// Doubt says why a sole voter may not trust a survey of the stores in a view, or returns "".
func (s *Protocol) Doubt(v *View) string {
	if s.copied {
		return "its data folder is a copy, or has lost its list of peers"
	}
	return s.Unmet(v)
}

// Unmet is the part of Doubt that is about --join. A range's first two voters go by it too, if neither has proved its disk.
func (s *Protocol) Unmet(v *View) string {
	asked := func(m Member) bool { return m.Store != s.self.Store && m.Status != placement.Gone }
	missing := slices.DeleteFunc(slices.Clone(s.self.Company), func(addr string) bool {
		if s.found[addr] == s.self.Store { // a name for several nodes may lead elsewhere next time
			return slices.ContainsFunc(v.Members, asked)
		}
		m, known := v.Member(s.found[addr])
		return known && asked(m)
	})
	if len(missing) == 0 {
		return ""
	}
	return fmt.Sprintf("no member of its cluster has answered at %s", strings.Join(missing, ", "))
}

// joinIncomplete reports whether an image of the founder's disk, from when the cluster had one node or two, would pass Unmet.
// An address that no member advertises may be a name for several.
func (s *Protocol) joinIncomplete(v *View) bool {
	if s.identity.GetFounder() != s.self.Store {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(v.Members), func(m Member) bool { return m.Store == s.self.Store || m.Status == placement.Gone })
	switch company := s.self.Company; {
	case len(company) >= min(len(others), 2):
		return false
	case len(company) == 1:
		return slices.ContainsFunc(others, func(m Member) bool { return m.Facts.GetAddr() == company[0] })
	}
	return true
}

// Doubtful reports whether a sole voter, or one of a range's first two, must wait.
func (s *Protocol) Doubtful(v *View, sole bool) bool { return sole && s.copied || s.Unmet(v) != "" }

// Recorded notes that every range of the store has recorded its incarnation, so that it no
// longer matters where the folder came from.
func (s *Protocol) Recorded() {
	if s.copied {
		s.copied = false
		s.roster.position++
	}
	if left := s.left; left != nil {
		s.left = nil
		s.hear(&Record{Store: s.self.Store, Trusts: []*Trust{{Incarnation: left.Incarnation, Syncs: left.Syncs, Kind: Trust_NEEDLESS}}})
	}
}

// hospitable is false for a copy that knows no other store. It may be about to yield to its
// cluster, and a node that joined it would keep the two apart for good.
func (s *Protocol) hospitable() bool {
	return s.fenced == nil && (!s.copied || len(s.roster.entries) > 1)
}

// Doubt is the Protocol's, for the present view.
func (m *Membership) Doubt() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.Doubt(m.View())
}

// Doubtful is the Protocol's, for the present view.
func (m *Membership) Doubtful(sole bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.protocol.Doubtful(m.View(), sole)
}

// Recorded is the Protocol's.
func (m *Membership) Recorded() {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.roster.position
	m.protocol.Recorded()
	m.followUp(before)
}
