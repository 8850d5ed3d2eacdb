package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// A cluster's version rises in two steps, which gossip carries, and in both of which the highest wins:
//
//  1. An operator raises the version of one folder, and every other follows. Older builds now refuse them.
//  2. Whoever sees that all the folders have that version raises the cluster's. Only then is it used.
//
// So no store is sent what a build that still opens its folder could not read.
//
// A build raises a folder from before its oldest version as it opens it, and writes that version's formats at once.
// Until the cluster has that version, it therefore speaks only to builds that have done the same. The cluster has it
// only once every store can run at it: a build that hears of a version beyond its own stops, and one node
// with the wrong program must not stop the rest.

// ErrVersion is why a build will not run in a cluster. It sets nothing aside, as another build can.
var ErrVersion = errors.New("this build of Seam cannot run at the cluster's version")

var errOtherRelease = errors.New("two nodes cannot run at one version")

// Versions are those that a process can run at.
type Versions struct{ Oldest, Newest version.Version }

func (v Versions) check(cluster version.Version) error {
	if cluster > v.Newest {
		return fmt.Errorf("%w, %d, but only up to %d: use a newer release, or raise node.max-version if it is set", ErrVersion, cluster, v.Newest)
	}
	return nil
}

// sharesVersion fails unless both processes can run at the cluster's version, as far as either knows it.
func (s *Protocol) sharesVersion(p Peer) error {
	c := p.Credentials
	at, ours, theirs := max(s.agreed, c.GetClusterVersion()), s.self.Versions, Versions{c.GetOldestVersion(), c.GetNewestVersion()}
	switch {
	case at < ours.Oldest && theirs.Oldest < ours.Oldest:
		return fmt.Errorf("%w: the cluster is at version %d, where release %s at %s cannot run beside the earlier release at %s: "+
			"stop that node, and start it with the new program (see docs/upgrading.md)", errOtherRelease, at, version.Release, s.self.Addr, p.Addr)
	case at > min(ours.Newest, theirs.Newest), at < theirs.Oldest && ours.Oldest < theirs.Oldest:
		return fmt.Errorf("%w: the cluster is at version %d, while %s runs at %d to %d, and %s at %d to %d",
			errOtherRelease, at, s.self.Addr, ours.Oldest, ours.Newest, p.Addr, theirs.Oldest, theirs.Newest)
	}
	return nil
}

func (s *Protocol) recallVersions(r *Records) {
	s.required, s.savedRequired, s.agreed, s.roster.version = r.Version, r.Version, r.ClusterVersion, r.ClusterVersion
	s.raise(0, 0)
}

// raise reports whether the folder's version or the cluster's has risen.
func (s *Protocol) raise(folder, cluster version.Version) bool {
	cluster = min(cluster, s.self.Versions.Newest)
	folder = min(max(folder, cluster, s.self.Versions.Oldest), s.self.Versions.Newest)
	if folder <= s.required && cluster <= s.agreed {
		return false
	}
	s.required, s.agreed = max(s.required, folder), max(s.agreed, cluster)
	s.mustSave()
	return true
}

// mayReturn reports whether a store has a say in the version. One that is down has, but not one that was wiped.
func (m Member) mayReturn() bool { return m.Status != placement.Gone && !m.Displaced }

// BeginUpgrade takes the first step to the newest version that any store can run at, and returns that.
// A store that is down may since have been given an older build, so all must be up.
func (s *Protocol) BeginUpgrade(v *View) (to version.Version, _ error) {
	for _, m := range v.Members {
		if m.mayReturn() {
			to = max(to, m.Facts.GetNewestVersion())
		}
	}
	if to <= s.agreed {
		return s.agreed, nil
	} else if len(v.Members) == 1 && s.identity.GetFounder() != s.self.Store {
		return 0, errors.New("this node has yet to hear from the others")
	}
	for _, m := range v.Members {
		switch name := fmt.Sprintf("store %d at %q", m.Store, m.Facts.GetAddr()); {
		case !m.mayReturn():
		case m.Status != placement.Live:
			return 0, fmt.Errorf(`%s is down: start it with the new program, or remove it with "seam node remove --force"`, name)
		case m.Facts.GetNewestVersion() < to:
			return 0, fmt.Errorf("%s cannot run at version %d: restart it with the new program, and without node.max-version", name, to)
		}
	}
	s.raise(to, 0)
	return to, nil
}

// Upgrade follows the other stores' versions, and takes the second step. It reports whether anything has risen.
func (s *Protocol) Upgrade(v *View) bool {
	folder, cluster, least, able := s.required, s.agreed, s.savedRequired, s.self.Versions.Oldest
	for _, m := range v.Members {
		if m.mayReturn() && m.Store != s.self.Store {
			folder, cluster = max(folder, m.Facts.GetFolderVersion()), max(cluster, m.Facts.GetClusterVersion())
			least = min(least, m.Facts.GetFolderVersion())
			able = min(able, m.Facts.GetNewestVersion())
		}
	}
	return s.identity != nil && s.raise(folder, max(cluster, least, able))
}

// BeginUpgrade is that of the Protocol, and returns once the folder has the version.
func (m *Membership) BeginUpgrade() (version.Version, error) {
	view := m.rollCall()
	m.mu.Lock()
	to, err := m.protocol.BeginUpgrade(view)
	m.mu.Unlock()
	if err != nil {
		return 0, err
	}
	return to, m.saveVital()
}

// rollCall returns the view, with what each store says of itself now, since gossip may be out of date. One that does not answer is silent.
func (m *Membership) rollCall() *View {
	view := *m.View()
	view.Members = slices.Clone(view.Members)
	var all errgroup.Group
	all.SetLimit(surveyWidth)
	for i := range view.Members {
		if member := &view.Members[i]; member.mayReturn() && member.Store != m.self.store {
			all.Go(func() error {
				ctx, cancel := context.WithTimeout(m.ctx, seedTimeout)
				defer cancel()
				if p, err := m.reach(ctx, member.Store, member.Facts.GetAddr()); err != nil {
					member.Status = max(member.Status, placement.Silent)
				} else {
					member.Status = placement.Live
					member.Facts = &Facts{Addr: member.Facts.GetAddr(), NewestVersion: p.Credentials.GetNewestVersion()}
				}
				return nil
			})
		}
	}
	_ = all.Wait()
	return &view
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
