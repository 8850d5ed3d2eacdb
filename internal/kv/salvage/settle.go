package salvage

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A transaction is acknowledged only once all its Unlocks have applied, so sound spans have all its writes, whatever
// became of its home. What is left to settle is the locks (R37). Each takes the part that its home has kept for it, or is dropped.

// examined is a part, and what its source shows of the sessions that were under way.
type examined struct {
	*Part
	Sessions *Sessions
}

// Fate is what a salvage did with some of a session's work that it cannot vouch for.
type Fate int

const (
	// Undecided locks may have had parts in a batch that committed. They were dropped.
	Undecided Fate = iota
	// Presumed batches were applied, by a Commit in the tail of a majority that has an unrecorded disk.
	Presumed
	// Partial transactions have committed, and some of their writes may have been lost with a majority.
	Partial
)

// A Doubt is something that the operator must look into.
type Doubt struct {
	Fate    Fate
	Session *seampb.Session
	// RequestIDs are those that are known to be among its keys.
	RequestIDs [][]byte
	// Applied and Dropped are the parts that are known to be in the files, and known not to be. Unseen
	// ones may have been lost. A part is bare if nobody knows what it would have written.
	Applied, Dropped, Unseen []steps.Part
}

// session is all that the parts show of one.
type session struct {
	*seampb.Session
	id      locks.Session
	held    []*held
	batches []*Batch
}

// held is one lock.
type held struct {
	steps.Lock
	grant int64
	in    examined
	// applied is set once it has been given a part.
	applied bool
}

// settlement has the parts by their keys.
type settlement struct {
	parts *keys.Map[examined]
	// until is later than every transaction that has left a trace.
	until int64
}

// settleAll fills in how the locks end, in some parts that tile the keys. It returns what is in doubt, oldest
// first, and the batches that it would apply if it had proof of them. It may be called again once those have been sought.
func settleAll(parts []examined) (doubts []*Doubt, unproven []*Batch) {
	s := settlement{parts: keys.NewMap[examined]()}
	for _, p := range parts {
		p.Unlocks, p.Unknown, p.Dropped = nil, nil, nil
		s.parts, s.until = s.parts.Assign(p.Source.Span(), p), max(s.until, p.Sessions.GetClosed()+1)
		for _, b := range p.Sessions.GetBatches() {
			s.until = max(s.until, steps.Latest(b.Step.Parts)+1)
		}
	}
	for _, p := range parts {
		p.Until = s.until
	}
	for _, session := range gather(parts) {
		var found []*Doubt
		home := s.parts.At(session.Home).Source.Support
		for _, b := range session.batches {
			switch {
			case b.Committed || home == Support_SOUND || proven(b, parts):
				found = append(found, s.apply(session, b, false))
			case home == Support_UNRECORDED:
				found, unproven = append(found, s.apply(session, b, true)), append(unproven, b)
			default: // a deposed leader's Commit, after which the session may have ended, and its transactions run again
				unproven = append(unproven, b)
			}
		}
		for _, d := range append(found, s.drop(session, home)) {
			if d != nil {
				d.Session, doubts = session.Session, append(doubts, d)
			}
		}
	}
	return doubts, unproven
}

func gather(parts []examined) []*session {
	all := map[string]*session{}
	find := func(named *seampb.Session) *session {
		id := locks.AppendSession(nil, named)
		if all[string(id)] == nil {
			all[string(id)] = &session{Session: named, id: id}
		}
		return all[string(id)]
	}
	for _, p := range parts {
		for _, h := range p.Sessions.GetHeld() {
			s := find(h.Session)
			for l := range steps.Locks(h.Locks) {
				s.held = append(s.held, &held{Lock: l, grant: h.Grant, in: p})
			}
		}
		for _, b := range p.Sessions.GetBatches() {
			s := find(b.Step.Session)
			s.batches = append(s.batches, b)
		}
	}
	for _, s := range all {
		slices.SortStableFunc(s.held, func(a, b *held) int { return bytes.Compare(a.Key, b.Key) })
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *session) int { return cmp.Or(cmp.Compare(a.Opened, b.Opened), bytes.Compare(a.id, b.id)) })
}

// proven reports whether some source has one of a batch's writes. No Unlock is sent before its batch has committed.
func proven(b *Batch, parts []examined) bool {
	return slices.ContainsFunc(parts, func(p examined) bool {
		return slices.ContainsFunc(p.Sessions.GetProven(), func(o *seampb.SessionStep) bool { return o.Batch == b.Step.Batch && o.Session.EqualVT(b.Step.Session) })
	})
}

// heldFor returns the locks that a part would release.
func (s *session) heldFor(p steps.Part) (found []*held) {
	first, _ := slices.BinarySearchFunc(s.held, p.Key, func(h *held, key []byte) int { return bytes.Compare(h.Key, key) })
	for _, h := range s.held[first:] {
		if p.Before(h.Key) {
			break
		} else if (h.grant == p.Grant || s.Legacy) && p.Covers(h.Extent) {
			found = append(found, h)
		}
	}
	return found
}

// apply gives a batch's parts to their locks.
func (s settlement) apply(session *session, b *Batch, presumed bool) *Doubt {
	d, unlocks, lost := &Doubt{Fate: Presumed}, map[*Part]*seampb.SessionStep{}, map[int64]bool{}
	for p := range steps.Parts(b.Step.Parts) {
		locked := session.heldFor(p)
		for _, h := range locked {
			if unlocks[h.in.Part] == nil {
				unlocks[h.in.Part] = &seampb.SessionStep{Session: session.Session, Decision: b.Step.Decision}
				h.in.Unlocks = append(h.in.Unlocks, unlocks[h.in.Part])
			}
			h.applied, unlocks[h.in.Part].Parts = true, steps.AppendPart(unlocks[h.in.Part].Parts, p)
		}
		// Nothing has shown a presumed batch's writes, so a lock that is gone was dropped, or its disk is an old copy.
		missing := presumed && len(locked) == 0 && changes(p, func(c steps.Change) bool { return c.Kind == steps.Put || c.Kind == steps.Add || c.Kind == steps.Record })
		if !missing && (len(p.Changes) == 0 && !session.Legacy || !s.mayLack(p, locked)) {
			d.Applied = append(d.Applied, p)
			continue
		}
		d.Fate, d.Unseen = Partial, append(d.Unseen, p)
		s.mark(p, changes(p, isRecord), changes(p, func(c steps.Change) bool { return c.Kind == steps.Add }))
		for c := range p.Each() {
			lost[c.Timestamp] = true
		}
	}
	if !presumed && d.Fate != Partial {
		return nil
	}
	if !presumed && !session.Legacy { // all of a transaction's changes have its timestamp, though others may too
		d.Applied = slices.DeleteFunc(d.Applied, func(p steps.Part) bool { return !changes(p, func(c steps.Change) bool { return lost[c.Timestamp] }) })
	}
	for _, p := range slices.Concat(d.Applied, d.Unseen) {
		if changes(p, isRecord) || session.Legacy && slices.ContainsFunc(session.heldFor(p), (*held).isID) {
			d.RequestIDs = append(d.RequestIDs, p.Key)
		}
	}
	return d
}

// mark has a repeat told that its outcome is unknown, if it wrote under a lock whose part may be lost, or that was on its request ID.
// Among the parts that it lists as dropped, only that of an add lock has a Through.
func (s settlement) mark(p steps.Part, isID, adds bool) {
	dropped := steps.Part{Grant: p.Grant}
	if adds {
		dropped.Through = p.Grant + 1
	}
	for at := range s.parts.Overlapping(p.Span()) {
		dropped.Extent, _ = p.Clip(at.Span)
		if at.Value.Dropped = steps.AppendPart(at.Value.Dropped, dropped); isID {
			at.Value.Unknown = append(at.Value.Unknown, p.Key)
		}
	}
}

func isRecord(c steps.Change) bool { return c.Kind == steps.Record }

// changes reports whether a part has one that matches.
func changes(p steps.Part, match func(steps.Change) bool) bool {
	return slices.ContainsFunc(slices.Collect(p.Each()), match)
}

// mayLack reports whether some source that was taken from a minority has neither a part's lock, nor all writes up to its time.
func (s settlement) mayLack(p steps.Part, locked []*held) bool {
	for at := range s.parts.Overlapping(p.Span()) {
		from := at.Value.Source
		if from.Support < Support_UNRECORDED && from.Complete < p.Through &&
			!slices.ContainsFunc(locked, func(h *held) bool { return h.in.Source == from }) {
			return true
		}
	}
	return false
}

func (h *held) isID() bool { return h.Flags&steps.WantsRecord != 0 }

// drop deals with the locks that have no part. A home keeps a part until it
// has applied (R30), so one is in doubt only if its home or its own span may have missed a step.
func (s settlement) drop(session *session, home Support) *Doubt {
	if session.Legacy && len(session.Home) == 0 { // adds that have committed, and are written once the rest have ended
		return nil
	}
	d := &Doubt{Fate: Undecided}
	for _, h := range session.held {
		least := min(home, h.in.Source.Support)
		if h.applied || least == Support_SOUND {
			continue
		}
		bare := steps.Part{Extent: h.Extent, Grant: h.grant}
		if d.Dropped = append(d.Dropped, session.intended(bare)); h.isID() {
			d.RequestIDs = append(d.RequestIDs, h.Key)
		}
		// Unless a disk was restored, it has not committed. The span's doubt stops a retry until the operator has ruled that out.
		// An old hold may share its key with others that have, and a mark would doubt those for good.
		if untilCleared := least == Support_UNRECORDED && h.in.Source.Doubtful(); !untilCleared || !session.Legacy {
			s.mark(bare, h.isID() && !untilCleared, h.Flags&steps.Adds != 0)
		}
	}
	if len(d.Dropped) == 0 {
		return nil
	}
	return d
}

// intended returns what some batch that was not applied has for a lock, or else the bare part.
func (s *session) intended(bare steps.Part) steps.Part {
	for _, b := range s.batches {
		for p := range steps.Parts(b.Step.Parts) {
			if p.Grant == bare.Grant && p.Covers(bare.Extent) {
				return p
			}
		}
	}
	return bare
}
