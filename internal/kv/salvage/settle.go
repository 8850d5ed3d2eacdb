package salvage

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// examined is a part, and what its source shows of the attempts that were under way.
type examined struct {
	*Part
	Attempts *Attempts
}

// Fate is what a salvage did with an attempt that it cannot vouch for.
type Fate int

const (
	// Undecided attempts may have committed. Their holds were dropped.
	Undecided Fate = iota
	// Presumed attempts were applied, by a Commit in the tail of a majority that has an unrecorded disk.
	Presumed
	// Partial attempts have committed, and some of their writes may have been lost with a majority.
	Partial
)

// A Doubt is an attempt that the operator must look into.
type Doubt struct {
	Fate  Fate
	Nonce uint64
	Born  int64
	Home  []byte
	// RequestID is nil if it has none, or that is not known.
	RequestID []byte
	// Applied and Dropped are the legs that are known to be in the files, and known not to be.
	// Unseen are those of the rest, as far as their keys are known, that may have been lost.
	Applied, Dropped, Unseen []*seampb.Leg
}

// attempt is all that the parts show of one.
type attempt struct {
	nonce uint64
	born  int64
	home  []byte
	holds []*seampb.Hold
	// committed is proof of its decision, and logged is a decision without proof.
	committed *seampb.Decision
	logged    *Logged
	// resolved are the keys of the holds that it has ended in tails.
	resolved []*seampb.Leg
	// requestID is nil if it has none of its caller's, or that is not known.
	requestID []byte
}

// settlement has the parts by their keys.
type settlement struct{ parts *keys.Map[examined] }

func newSettlement(parts []examined) settlement {
	s := settlement{keys.NewMap[examined]()}
	for _, p := range parts {
		s.parts = s.parts.Assign(p.Source.Span(), p)
	}
	return s
}

// settleAll fills in how the holds end, in some parts that tile the keys (R37). It returns the attempts in doubt, oldest first.
// It may be called again once more proofs have been added.
func settleAll(parts []examined) (doubts []*Doubt) {
	s := newSettlement(parts)
	for _, p := range parts {
		p.Apply, p.Unknown = nil, nil
	}
	for _, a := range gather(parts) {
		if d := s.settle(a); d != nil {
			d.Nonce, d.Born, d.Home, d.RequestID = a.nonce, a.born, a.home, a.requestID
			doubts = append(doubts, d)
		}
	}
	return doubts
}

func gather(parts []examined) []*attempt {
	type id struct {
		nonce uint64
		born  int64
	}
	all, requestIDs := map[id]*attempt{}, map[uint64][]byte{}
	find := func(nonce uint64, born int64, home []byte) *attempt {
		a := all[id{nonce, born}]
		if a == nil {
			a = &attempt{nonce: nonce, born: born}
			all[id{nonce, born}] = a
		}
		if len(home) > 0 {
			a.home = home
		}
		return a
	}
	for _, p := range parts {
		for _, h := range p.Attempts.GetHolds() {
			a := find(h.Nonce, h.Born, h.Home)
			a.holds = append(a.holds, h)
		}
		for _, d := range p.Attempts.GetCommitted() {
			a := find(d.Nonce, d.Born, d.Home)
			if a.committed == nil || len(d.Home) > 0 {
				a.committed = d
			}
			if len(d.Home) == 0 {
				a.resolved = append(a.resolved, d.Held...)
			}
		}
		for _, l := range p.Attempts.GetLogged() {
			find(l.Decision.Nonce, l.Decision.Born, l.Decision.Home).logged = l
			if l.RequestId != nil {
				requestIDs[l.Decision.Nonce] = l.RequestId
			}
		}
		maps.Copy(requestIDs, p.Attempts.GetRequestIds())
	}
	for _, a := range all {
		a.requestID = requestIDs[a.nonce]
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *attempt) int { return cmp.Or(cmp.Compare(a.born, b.born), cmp.Compare(a.nonce, b.nonce)) })
}

func (s settlement) settle(a *attempt) *Doubt {
	if len(a.home) == 0 { // a Resolve is all that is left of it
		return nil
	}
	home := s.parts.At(a.home).Source.Support
	switch {
	case a.committed != nil, a.logged != nil && home == Support_SOUND:
		if d := s.apply(a, Partial); len(d.Unseen) > 0 {
			return d
		}
		return nil
	case a.logged != nil && home == Support_UNRECORDED:
		return s.apply(a, Presumed)
	case a.logged != nil: // a deposed leader's Commit may have been barred, and its transaction tried again
		return s.drop(a)
	}
	// A home keeps a decision until every hold is resolved (R30). A doubtful span may have missed either step.
	least := home
	for _, l := range a.held() {
		least = min(least, s.parts.At(l.Key).Source.Support)
	}
	switch id := a.requestID; {
	case least == Support_SOUND || !slices.ContainsFunc(a.held(), stores):
		return nil
	case least == Support_UNRECORDED && id != nil && s.parts.At(id).Source.Doubtful():
		// It has not committed, unless a disk was restored. The span's doubt stops a retry until the operator has ruled that out.
		return &Doubt{Fate: Undecided, Dropped: a.held()}
	}
	return s.drop(a)
}

// stores reports whether applying a leg may change anything.
func stores(l *seampb.Leg) bool { return len(l.Writes) > 0 || l.Name != nil }

// held returns the legs of the attempt's holds.
func (a *attempt) held() (legs []*seampb.Leg) {
	for _, h := range a.holds {
		legs = append(legs, h.Leg)
	}
	return legs
}

// refute cuts each doubtful tail at the first Commit that cannot have been committed, or that might pay twice, and reports whether it has cut any.
// A committed attempt holds its request ID until it has recorded it (R32), so the records must have been sought.
func refute(parts []examined) (cut bool) {
	s, all := newSettlement(parts), gather(parts)
	for _, a := range all {
		if a.logged == nil || a.committed != nil {
			continue
		}
		home := s.parts.At(a.home).Source
		if home.Doubtful() && s.lacksItsID(a) {
			home.Support, home.Reason = Support_MINORITY, "its best replica has a deposed leader's log"
		} else if home.Support > Support_MINORITY || !slices.ContainsFunc(all, a.mayBeRepeatedBy) {
			continue
		}
		home.Refuted, cut = min(cmp.Or(home.Refuted, a.logged.Index), a.logged.Index), true
	}
	return cut
}

// lacksItsID reports whether a majority shows that the request ID of a logged attempt is not held by it.
func (s settlement) lacksItsID(a *attempt) bool {
	id := a.logged.RequestId
	if id == nil || slices.ContainsFunc(a.held(), isID) {
		return false
	}
	atID := s.parts.At(id)
	return atID.Source.Support >= Support_UNRECORDED && a.born > atID.Attempts.GetRequestThreshold()
}

// mayBeRepeatedBy reports whether another attempt may be of the same transaction, and would write a key that a's logged Commit has written.
func (a *attempt) mayBeRepeatedBy(other *attempt) bool {
	if other == a || other.committed == nil && other.logged == nil || other.requestID != nil && !bytes.Equal(other.requestID, a.requestID) {
		return false
	}
	theirs := slices.Concat(other.held(), other.resolved, other.logged.GetLegs())
	return slices.ContainsFunc(a.logged.Legs, func(l *seampb.Leg) bool { return stores(l) && slices.ContainsFunc(theirs, l.Meets) })
}

func isID(l *seampb.Leg) bool { return l.Name != nil }

// apply gives the attempt's decision to its holds.
func (s settlement) apply(a *attempt, fate Fate) *Doubt {
	decision := cmp.Or(a.committed, a.logged.GetDecision())
	for _, h := range a.holds {
		if p := s.parts.At(h.Leg.Key); len(p.Apply) == 0 || p.Apply[len(p.Apply)-1] != decision {
			p.Apply = append(p.Apply, decision)
		}
	}
	d := &Doubt{Fate: fate, Applied: append(a.held(), a.logged.GetLegs()...)}
	atHome := cmp.Or(a.logged.GetDecision(), decision)
	others := atHome.Held
	if len(atHome.Home) == 0 { // the home's source may have missed the Commit
		others = []*seampb.Leg{{Key: a.home}}
	}
	for _, l := range others {
		for p := range s.parts.Overlapping(spanOf(l)) {
			seen := slices.ContainsFunc(a.holds, func(h *seampb.Hold) bool { return p.Contains(h.Leg.Key) && h.Leg.Meets(l) })
			if from := p.Value.Source; from.Support < Support_UNRECORDED && from.Complete < decision.Outcome.GetTimestamp() && !seen {
				d.Unseen = append(d.Unseen, l)
				break
			}
		}
	}
	if len(d.Unseen) > 0 {
		d.Fate = Partial
		return s.leaveUnknown(a, d)
	}
	return d
}

// drop leaves the attempt's holds to be dropped.
func (s settlement) drop(a *attempt) *Doubt {
	return s.leaveUnknown(a, &Doubt{Fate: Undecided, Applied: a.logged.GetLegs(), Dropped: a.held()})
}

// leaveUnknown has a retry told that its outcome is unknown.
func (s settlement) leaveUnknown(a *attempt, d *Doubt) *Doubt {
	if id := a.requestID; id != nil {
		p := s.parts.At(id)
		p.Unknown = append(p.Unknown, &Unknown{RequestId: id, Nonce: a.nonce})
	}
	return d
}

func spanOf(l *seampb.Leg) keys.Span {
	if l.IsSpan() {
		return keys.Span{Start: l.Key, End: l.End}
	}
	return keys.Only(l.Key)
}
