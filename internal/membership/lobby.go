package membership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A node with an empty folder has only its command line to say where it belongs. That a
// cluster comes looking at its address proves nothing, since addresses are reused. It
// joins
//
//   - the cluster that most of its seeds are in;
//   - one that comes looking, if that was given the very same seeds, as it is when the
//     seeds themselves have been wiped;
//   - the one whose founder it has promised to wait for;
//   - or, if it was given a cluster's ID, that cluster by any of these ways, and no other.
const (
	// noticeTime is how long a node must have been up before it takes part in a
	// founding, so that the peers it had before it was wiped can find it.
	noticeTime = time.Second
	// noticeRounds is how many calls it must have had the time to answer meanwhile. A peer needs about three.
	noticeRounds = 20
)

// lobby is what a node knows before it is in a cluster.
type lobby struct {
	opened time.Time
	// roundsLeft counts down the noticeRounds.
	roundsLeft int
	// visitors are the addresses of those in no cluster who greeted, and when they last did.
	visitors map[string]time.Time
	// promise is the founding that the node has agreed to, or nil. attempt is its own, or 0 (promise.go).
	promise *Promise
	attempt uint64
	// unsought is set if no cluster had come looking when the promise was made.
	unsought bool
	// suitor is a cluster that has called, and knows all the node's seeds as its own. It is no less so for falling silent.
	suitor string
}

func (l *lobby) tooNew(now time.Time) bool { return now.Sub(l.opened) < noticeTime || l.roundsLeft > 0 }

func (l *lobby) claim(founder Peer, attempt uint64, now time.Time) bool {
	if l.tooNew(now) || l.boundToOther(founder.Store, attempt) {
		return false
	}
	l.promise, l.unsought = &Promise{Founder: founder.Store, Addr: founder.Addr, Attempt: attempt}, l.suitor == ""
	return true
}

func (l *lobby) boundToOther(founder, attempt uint64) bool {
	return l.promise != nil && (l.promise.Founder != founder || l.promise.Attempt != attempt)
}

// contacts returns the seeds and the recent visitors.
func (s *Protocol) contacts(now time.Time) []string {
	maps.DeleteFunc(s.lobby.visitors, func(_ string, at time.Time) bool { return now.Sub(at) > greetingTimeout })
	return slices.Concat(s.self.Seeds, slices.Sorted(maps.Keys(s.lobby.visitors)))
}

// Address fills in a greeting for the peer that was found at an address.
func (s *Protocol) Address(g *Greeting, p Peer, dialed string) {
	switch {
	case s.kin(p):
		g.Yours = s.record(p.Store)
		if slices.Contains(s.self.Company, dialed) {
			s.found[dialed] = p.Store
		}
	case p.Cluster == "" && s.identity != nil && s.fenced == nil:
		g.Identity, g.Seeds, g.Dialed = s.identity.withoutKey(), s.self.Seeds, dialed
		if s.hospitable() && p.Credentials.GetTerms().metBy(s.self.Store, g) {
			s.letIn(p)
			g.Identity = s.identity
		}
		for _, r := range s.Records() {
			if r.Facts != nil && !r.gone() {
				g.Addrs = append(g.Addrs, r.Facts.Addr)
			}
		}
	case s.foreign(p) && slices.Contains(s.self.Seeds, dialed):
		g.Dialed = dialed
	}
}

// letIn comes before a peer is told the cluster's identity. A founder must remember
// that it has done so, or its next incarnation would begin another history. Its
// surveys then wait for that peer, so one whose terms rule the cluster out is not told.
func (s *Protocol) letIn(p Peer) {
	if len(s.roster.entries) == 1 {
		s.hear(&Record{Store: p.Store, Facts: &Facts{Version: 1, Addr: p.Addr}})
		s.vital = s.roster.position
	}
}

// Visit notes a greeting, and reports whether the node should join the cluster that it offers.
func (s *Protocol) Visit(p Peer, g *Greeting, now time.Time) (join bool) {
	if s.identity != nil {
		return false
	}
	if g.Identity.GetCluster() == "" || g.Identity.Founding {
		if p.Cluster == "" {
			s.lobby.visitors[p.Addr] = now
		}
		return false
	}
	seeds := s.self.Seeds
	if len(seeds) == 0 {
		seeds = []string{g.Dialed}
	}
	unknown := func(addr string) bool { return !slices.Contains(g.Seeds, addr) && !slices.Contains(g.Addrs, addr) }
	if s.self.Cluster == "" && !slices.ContainsFunc(seeds, unknown) {
		s.lobby.suitor = g.Identity.Cluster
	}
	return g.Identity.complete() && s.terms().metBy(p.Store, g)
}

// Welcome answers a greeting.
func (s *Protocol) Welcome(p Peer, g *Greeting, now time.Time) *Welcome {
	w := new(Welcome)
	switch {
	case s.identity == nil && !g.Wait:
		w.Contacts, w.SoughtBy, w.Attempt, w.TooNew = s.contacts(now), s.self.Cluster, s.lobby.attempt, s.lobby.tooNew(now)
		bound := s.lobby.boundToOther(p.Store, g.Attempt)
		if bound {
			w.PromisedTo = s.lobby.promise.Addr
		}
		// A cluster that calls after a claim is likely the claimant's own. A rival founder is
		// refused its claim anyway, and by waiting will learn which it is.
		if s.lobby.suitor != "" && !(s.lobby.unsought && bound) {
			w.SoughtBy = s.lobby.suitor
		}
		w.ClaimGranted = g.Claim && s.lobby.claim(p, g.Attempt, now)
	case s.identity == nil:
	case p.Cluster == "" && s.hospitable() && p.Credentials.GetTerms().allow(s.identity):
		s.letIn(p)
		w.Identity = s.identity
	default:
		w.Identity = s.identity.withoutKey()
		if s.kin(p) {
			w.Yours = s.record(p.Store)
		}
	}
	return w
}

// Grants reports whether the answer to a claim lets the founder go on, or why it must give up.
func (w *Welcome) Grants(force bool) (bool, error) {
	switch {
	case w.Identity != nil:
		return false, ErrInCluster
	case w.SoughtBy != "" && !force:
		return false, fmt.Errorf("%w, %s: to rejoin it, name one of its running nodes in --join", ErrSought, w.SoughtBy)
	}
	return w.ClaimGranted, nil
}

// An Offer is a seed's answer to a node in no cluster. Its identity is nil if the seed is in none.
type Offer struct {
	From     uint64
	Identity *Identity
}

var errNoOffer = errors.New("no --join node is in a cluster that this node may join")

// Choose picks the cluster that most of the seeds are in. One of their addresses may have
// passed to a node of another.
func (s Self) Choose(offers []Offer) (best Offer, err error) {
	type history struct {
		cluster string
		id      uint64
		lineage string
	}
	votes, tied := map[history]map[uint64]bool{}, false
	most := 0
	for _, o := range offers {
		if !o.Identity.complete() || o.Identity.Cluster != cmp.Or(s.Cluster, o.Identity.Cluster) {
			continue
		}
		h := history{o.Identity.Cluster, o.Identity.History, fmt.Sprint(o.Identity.Lineage)}
		if votes[h] == nil {
			votes[h] = map[uint64]bool{}
		} else if votes[h][o.From] {
			continue
		}
		if votes[h][o.From] = true; len(votes[h]) >= most {
			best, tied, most = o, len(votes[h]) == most, len(votes[h])
		}
	}
	switch {
	case most == 0:
		return Offer{}, errNoOffer
	case tied:
		return Offer{}, errors.New("the --join nodes are in different clusters: correct the list, or use --cluster")
	}
	return best, nil
}
