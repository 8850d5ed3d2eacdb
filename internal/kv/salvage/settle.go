package salvage

import (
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
			d.Nonce, d.Born, d.Home, d.RequestID = a.nonce, a.born, a.home, a.requestID()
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
	all := map[id]*attempt{}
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
			if a := find(d.Nonce, d.Born, d.Home); a.committed == nil || len(d.Home) > 0 {
				a.committed = d
			}
		}
		for _, l := range p.Attempts.GetLogged() {
			find(l.Decision.Nonce, l.Decision.Born, l.Decision.Home).logged = l
		}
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
	if slices.ContainsFunc(a.holds, func(h *seampb.Hold) bool {
		return stores(h.Leg) && (home != Support_SOUND || s.parts.At(h.Leg.Key).Source.Doubtful())
	}) {
		return s.drop(a)
	}
	return nil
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

// refute cuts each doubtful tail at the first Commit that cannot have been committed, and reports whether it has cut any.
// A committed attempt holds its request ID until it has recorded it (R32), so the records must have been sought.
func refute(parts []examined) (cut bool) {
	s := newSettlement(parts)
	for _, a := range gather(parts) {
		id := a.logged.GetRequestId()
		if id == nil || a.committed != nil || slices.ContainsFunc(a.held(), isID) {
			continue
		}
		home, atID := s.parts.At(a.home).Source, s.parts.At(id)
		if home.Doubtful() && atID.Source.Support >= Support_UNRECORDED && a.born > atID.Attempts.GetRequestThreshold() {
			home.Support, home.Reason = Support_MINORITY, "its best replica has a deposed leader's log"
			home.Refuted, cut = min(cmp.Or(home.Refuted, a.logged.Index), a.logged.Index), true
		}
	}
	return cut
}

func isID(l *seampb.Leg) bool { return l.Name != nil }

// requestID returns nil if the attempt has none of its caller's, or it is not known.
func (a *attempt) requestID() []byte {
	for _, l := range append(a.held(), a.logged.GetLegs()...) {
		if isID(l) && !l.Name.Generated {
			return l.Key
		}
	}
	return a.logged.GetRequestId()
}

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
			if p.Value.Source.Support < Support_UNRECORDED && !seen {
				d.Unseen = append(d.Unseen, l)
				break
			}
		}
	}
	return d
}

// drop leaves the attempt's holds to be dropped, and has a retry told that its outcome is unknown.
func (s settlement) drop(a *attempt) *Doubt {
	d := &Doubt{Fate: Undecided, Applied: a.logged.GetLegs(), Dropped: a.held()}
	if id := a.requestID(); id != nil {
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
