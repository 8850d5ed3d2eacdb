package membership

import (
	"errors"
	"fmt"
	"slices"
)

// Backups of a cluster's folders can be started together, and go on as a cluster of their own:
// a fork. It has the original's name, stores and ranges, so one admitted node of it could oust
// the originals, have them declared gone, or clear their replicas.
//
// Only an incarnation that is known already is known to be no part of a fork. Any other process
// is vetted before it is admitted or believed, by the endings that it would bring: the stores that
// it counts as gone, and the incarnations that it counts as over. The evidence is each store's
// count of syncs, which only grows: a tenure that left an incarnation at a lower count than that
// was heard to reach began on an old copy.

// forkCopies is how many copies can commit by themselves: a range's wide quorum (R19).
const forkCopies = 3

// ErrFork is why a process that comes from copies of this cluster is kept out.
var ErrFork = errors.New("it comes from copies of this cluster's folders")

// Knows reports whether a peer is in the incarnation that the roster has for its store, with its list of peers.
func (s *Protocol) Knows(p Peer) bool {
	return s.remembers(p) && s.record(p.Store).Tenure.Incarnation == p.Credentials.GetTenure().GetIncarnation()
}

// remembers reports whether a peer has kept its list of peers since it was last known. One that
// has lost it has had nothing to vet by, and may have taken the side of a fork.
func (s *Protocol) remembers(p Peer) bool {
	known := s.record(p.Store).Tenure
	return known != nil && known.Memory == p.Credentials.GetTenure().GetMemory()
}

// blank reports whether the process knows no other store's tenure, and so has nothing to vet by.
func (s *Protocol) blank() bool {
	for store, e := range s.roster.entries {
		if store != s.self.Store && e.Tenure != nil {
			return false
		}
	}
	return true
}

// Endings returns what the process would tell a peer of who is gone, and who runs each store.
func (s *Protocol) Endings() (endings []*Record) {
	for _, r := range s.Records() {
		reached := &Facts{Addr: r.Facts.GetAddr(), Incarnation: r.Facts.GetIncarnation(), Usage: &Usage{Syncs: r.Facts.GetUsage().GetSyncs()}}
		endings = append(endings, &Record{Store: r.Store, Mark: r.Mark, Tenure: r.Tenure, Facts: reached, Lost: r.Lost, Trusts: r.Trusts})
	}
	return endings
}

// A Claim is that a store has ended, or has only one process. It is false if another answers for the store.
type Claim struct {
	Store uint64
	// Addr is where the store was last known to be.
	Addr      string
	successor *Tenure
}

// RefutedBy returns an error unless the claim allows for the process that answered for its store.
func (c Claim) RefutedBy(p Peer) error {
	if c.successor != nil && c.successor.Incarnation == p.Credentials.GetTenure().GetIncarnation() {
		return nil
	}
	return fmt.Errorf("%w: it has given up store %d, which is running at %s", ErrFork, c.Store, c.Addr)
}

// Vet fails if a peer's endings show it to be part of a fork. Otherwise it returns the claims that
// the caller must put to their stores, before it admits or believes the peer.
//
// An heir is a known store that has restarted with all that it was heard to have. What an operator
// told it counts, as does its word that this process was ousted.
func (s *Protocol) Vet(p Peer, endings []*Record) (claims []Claim, err error) {
	if s.blank() {
		return nil, nil
	}
	s.overhear(p, endings)
	if s.kin(p) && s.shownOld(endings) {
		s.defect(endings)
		return nil, nil
	}
	if !s.kin(p) && !slices.ContainsFunc(endings, func(r *Record) bool { return r.Tenure != nil && s.record(r.Store).Tenure != nil }) {
		return nil, errors.New("it knows no store that this node knows, so nothing shows whether it comes from copies")
	}
	peer := s.record(p.Store)
	stray := peer.Tenure != nil && !peer.leadsTo(p.Credentials.GetTenure())
	heir := s.remembers(p) && !stray && !peer.gone()
	copies, rivals, gone, restored := 0, 0, 0, false
	restores := s.kin(p) && !s.reliedOnAny(endings) // is set while every copy is one that the peer's side has merely taken in
	witness := heir && restores
	for _, r := range endings {
		known := s.record(r.Store)
		if known.Tenure == nil {
			continue
		}
		claim, doubted := Claim{Store: r.Store, Addr: known.Facts.GetAddr()}, false
		if known.outlived(r.Tenure) && !known.Tenure.ends(r.Tenure) {
			restores = restores && r.Store != s.self.Store && known.tookIn(r)
			restored = restored || r.Store == p.Store
			if r.Store == s.self.Store && !r.Tenure.ends(s.tenure) {
				rivals++ // which ousts nobody, and is how a restored disk sees its own lost past
			} else {
				copies, claim.successor, doubted = copies+1, r.Tenure, true
			}
		}
		if r.gone() && !known.gone() && !heir {
			gone++
			if r.Mark.Disowned { // which no store that runs can be
				claim.successor, doubted = nil, true
			}
		}
		switch {
		case !doubted:
		case witness && known.displaced(r):
		case r.Store != s.self.Store:
			claims = append(claims, claim)
		case !heir && s.couldKnowAnHeir():
			return nil, claim.RefutedBy(s.Peer())
		}
	}
	if restores {
		copies, stray = 0, stray && !restored
	}
	if !heir && (copies+rivals >= forkCopies || (copies > 0 || stray) && gone > 0 || s.markedApart(endings, restores)) {
		return nil, fmt.Errorf("%w, which may have committed by themselves", ErrFork)
	}
	return claims, nil
}

// shownOld reports whether a peer has heard this store go on from where its disk ends, before the process
// has admitted anybody. All that it would vet by is then out of date, and it has nothing of its own to protect.
func (s *Protocol) shownOld(endings []*Record) bool {
	left := s.tenure.ended(s.connected)
	i := slices.IndexFunc(endings, func(r *Record) bool { return r.Store == s.self.Store })
	if left == nil || i < 0 {
		return false
	}
	reached := endings[i].reached(left.Incarnation)
	rebooted := reached == left.Syncs && !s.tenure.accountsFor(endings[i].Tenure)
	return rebooted || reached > left.Syncs
}

// defect takes the side of a peer that was not vetted, and may be a copy's. So the process
// gives up its own list of peers, and is no longer anybody's heir.
func (s *Protocol) defect(endings []*Record) {
	s.tenure = s.tenure.CloneVT()
	s.tenure.Memory = s.self.Boot
	s.succeed(s.tenure)
	s.Hear(endings...)
	s.mustSave()
}

// couldKnowAnHeir is false for a process that stopped before it had saved any peer's tenure.
// It must believe a stranger, or it would never hear that it was ousted.
func (s *Protocol) couldKnowAnHeir() bool {
	return slices.ContainsFunc(s.Records(), func(r *Record) bool { return r.Store != s.self.Store && r.Tenure != nil && !r.gone() })
}

// markedApart reports whether an operator declared some store gone to a process that had no part in
// this cluster: an old copy, one that has ended, or a store that is gone itself. That is how such a
// process is recovered, and its rebuilt ranges would outrank the real ones even if the stores
// that it names are gone here too. A copy that was merely taken in does not count, if restores says that all were.
func (s *Protocol) markedApart(endings []*Record, restores bool) bool {
	theirs := make(map[uint64]*Record, len(endings))
	for _, r := range endings {
		theirs[r.Store] = r
	}
	return slices.ContainsFunc(endings, func(r *Record) bool {
		known, by := s.record(r.Store), s.record(r.Mark.GetBy())
		if !r.gone() || by.Tenure == nil || r.Mark.EqualVT(known.Mark) {
			return false
		}
		if by.Tenure.ended(r.Mark.ByIncarnation) != nil {
			return !known.gone() // it may have been ousted by then
		}
		unheardOf := r.Mark.ByIncarnation != by.Tenure.Incarnation
		if by.gone() && theirs[by.Store].GetMark().GetKind() != Mark_GONE {
			return unheardOf || !known.gone()
		}
		return unheardOf && !by.leadsTo(theirs[by.Store].GetTenure()) && !(restores && by.tookIn(theirs[by.Store]))
	})
}

// displaced reports whether theirs is of a copy which has given way to the known holder. Its own side knew it
// to be old, so took nothing from it on trust, and the holder has the newer disk and the copy's address.
func (r *Record) displaced(theirs *Record) bool {
	copied := theirs.Tenure
	if theirs.Facts.GetIncarnation() != copied.Incarnation || theirs.Facts.GetAddr() == "" ||
		r.Facts.GetIncarnation() != r.Tenure.Incarnation || r.Facts.GetAddr() != theirs.Facts.Addr || copied.ends(r.Tenure) {
		return false
	}
	held, lost := syncsOf(r.Tenure.Ended), syncsOf(theirs.Lost)
	return slices.ContainsFunc(copied.Ended, func(e *Ended) bool {
		return e.Syncs > 0 && e.Syncs < held[e.Incarnation] && (e.Syncs < lost[e.Incarnation] || e.Syncs <= copied.RewoundAt)
	})
}

// leadsTo reports whether t is shown to be the known tenure, or to follow it with all that it had.
func (r *Record) leadsTo(t *Tenure) bool { return t.accountsFor(r.Tenure) && !r.outlived(t) }

// outlived reports whether the store went on from a state that t descends from, by another line.
func (r *Record) outlived(t *Tenure) bool {
	if t.GetIncarnation() == r.Tenure.Incarnation {
		return false
	}
	// A copy of a machine that was off has all the syncs of the incarnation that it shares with its original.
	siblings := !t.ends(r.Tenure) && !r.Tenure.ends(t)
	known := syncsOf(r.Tenure.Ended)
	return slices.ContainsFunc(t.GetEnded(), func(left *Ended) bool {
		syncs, shared := known[left.Incarnation]
		if siblings && shared {
			return true
		}
		if left.Incarnation == r.Tenure.Incarnation && left.Incarnation == r.Facts.GetIncarnation() {
			return left.Syncs < r.Facts.GetUsage().GetSyncs()
		}
		return left.Syncs < syncs
	})
}
