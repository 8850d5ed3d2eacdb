package coordinator

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A leader asks before it ends a session, and is told to go ahead if it could free its locks sooner than the session. No answer depends on that (R33).

const (
	// A leader that keeps reminding of a lock, and has not been reached for unreachedAfter, may end the session.
	unreachedAfter = 5 * time.Second
	// So may one whose scan waits for a Commit which has been on its way to another node for strayAfter.
	strayAfter = 10 * time.Millisecond
)

// Remind answers a leader that has old locks of a session, and reports whether they will be seen to. Advance must follow.
func (c *Coordinator) Remind(r *seampb.Reminder) (keep bool) {
	all := c.sessions()
	i := slices.IndexFunc(all, func(s *session) bool {
		return r.Session.GetNonce() == s.id.Nonce && (s.id.Opened == 0 || r.Session.Opened == s.id.Opened)
	})
	if i < 0 {
		return false
	}
	s := all[i]
	c.now = c.cluster.Mono()
	for p := range steps.Parts(r.Parts) {
		l := s.seeTo(p)
		if l == nil && p.IsSpan() && s.mayHaveReleased(p) {
			continue
		} else if l == nil {
			s.lose()
			return false
		} else if s.store == 0 && s.waited(l) >= s.stretch(silentAfter) {
			s.sendOn()
			return false
		} else if r.Overdue && (s.now >= l.excusedUntil || s != c.session) || r.Awaited && s.strays(l) {
			return false
		}
	}
	return true
}

// mayHaveReleased reports whether the reminder of a span that the session does not have may have crossed the Unlock.
// It has not, if a leader speaks of that grant again.
func (s *session) mayHaveReleased(lock steps.Part) bool {
	if i := s.pieces.from(lock.Key); i < len(s.pieces) && s.pieces[i].Meets(lock.Extent) && !s.reaches(s.pieces[i]) {
		return false
	}
	maps.DeleteFunc(s.unknownSpans, func(_ int64, at time.Duration) bool { return s.now-at > s.stretch(unreachedAfter) })
	first, seen := s.unknownSpans[lock.Grant]
	if !seen {
		s.unknownSpans[lock.Grant] = s.now
	}
	return !seen || s.now-first < s.patience()
}

// sendOn is for an unfit node that a leader can call, and that cannot get its own steps through. Its callers go on at another node,
// unless they could not safely repeat. The session stays, and releases what it can, in case it is the home that is away.
func (s *session) sendOn() {
	for _, t := range s.active {
		t.fail(errUnfit)
	}
	for _, b := range s.batches {
		for _, t := range b.run {
			if t.mayRepeat() {
				t.fail(errUnfit)
			}
		}
	}
}

// seeTo returns the slot that will release a lock, which a late copy of a step may have taken. It returns nil if only the session's end can.
func (s *session) seeTo(lock steps.Part) *slot {
	if lock.IsSpan() {
		for _, l := range s.pieces[s.pieces.from(lock.Key):] {
			if !l.Meets(lock.Extent) {
				break
			} else if l.inUse() && s.reaches(l) {
				return l
			}
		}
		return nil
	}
	l := s.slotOf(hashOf(lock.Key), bytes.Clone(lock.Key))
	if !l.inUse() {
		l.grant, s.news = lock.Grant, true
		s.giveUp(l)
	}
	if !s.reaches(l) {
		return nil
	}
	return l
}

func (s *session) reaches(l *slot) bool {
	return l.flight == nil || s.now-l.flight.sent < s.stretch(unreachedAfter)
}

// waited is how long the Commit or the Exchange that a lock waits for has been under way.
func (s *session) waited(l *slot) time.Duration {
	switch {
	case s.awaitsCommit(l):
		return s.now - s.atHome
	case l.flight != nil:
		return s.now - l.flight.sent
	}
	return 0
}

func (s *session) awaitsCommit(l *slot) bool { return l.batch != nil && l.batch == s.committing }

// strays reports whether a lock's Commit is slow to reach another node, so that an End may overtake it. None can
// overtake one to the node's own range, which the next session has as its home. So scans cannot end one after another.
func (s *session) strays(l *slot) bool {
	return s.awaitsCommit(l) && s.waited(l) >= s.stretch(strayAfter) && !s.cluster.Leads(s.id.Home)
}
