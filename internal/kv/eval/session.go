package eval

import (
	"bytes"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A session's home decides its batches, and touches no key for that (R25, R30). One that it knows nothing of has ended.

// maxEndBytes bounds the reply to an End, unless that has only one part.
const maxEndBytes = 512 << 10

// step applies all of a step but its Unlocks.
func (a *attempt) step(out *seampb.Response) (err error) {
	var reply *seampb.StepReply
	if out != nil {
		reply = new(seampb.StepReply)
	}
	var room [96]byte
	step := a.w.Step
	session := locks.AppendSession(room[:0], step.Session)
	switch step.Kind {
	case seampb.SessionStep_EXCHANGE:
		if len(step.Locks) > 0 {
			err = a.lock(session, reply)
		}
		if reply != nil && err == nil {
			reply.Start, reply.End = a.bounds.Start, a.bounds.End
			err = a.auditParts(reply)
		}
	case seampb.SessionStep_OPEN:
		a.open()
	case seampb.SessionStep_COMMIT:
		if !a.commit(session) && reply != nil {
			reply.Status = seampb.StepReply_ENDED
		}
	case seampb.SessionStep_END:
		if a.s.Locks = a.s.Locks.Without(func(r *locks.Record) bool { return r.Kind() == locks.Open && r.Of(session) }); reply != nil {
			a.finishing(session, reply)
		}
	case seampb.SessionStep_FORGET:
		a.s.Locks = a.s.Locks.Without(func(r *locks.Record) bool {
			return (r.Kind() == locks.Open || r.Kind() == locks.Batch) && r.Of(session)
		})
	}
	if out != nil {
		out.Timestamp, out.Step = a.s.Closed, reply
	}
	return err
}

// open names the session by a timestamp that its home never has again.
func (a *attempt) open() {
	a.s.Closed = a.proposed.after(a.s.Closed)
	named := a.w.Step.Session.CloneVT()
	named.Opened = a.s.Closed
	a.s.Locks = a.s.Locks.With(locks.New(locks.Open, locks.AppendSession(nil, named), 0, nil, nil, a.proposed.Applied))
}

// commit reports whether the batch has committed, now or before.
func (a *attempt) commit(session locks.Session) bool {
	step, open := a.w.Step, false
	for _, r := range a.s.Locks.Records() {
		if r.Kind() == locks.Batch && r.Of(session) && uint64(r.Number) == step.Batch {
			return true
		}
		open = open || r.Kind() == locks.Open && r.Of(session)
	}
	if open {
		a.s.Locks = a.s.Locks.Without(func(r *locks.Record) bool {
			return r.Kind() == locks.Batch && r.Of(session) && uint64(r.Number) < step.Batch && !slices.Contains(step.Unfinished, uint64(r.Number))
		}).With(locks.New(locks.Batch, session, int64(step.Batch), step.Parts, nil, a.proposed.Applied))
	}
	return open
}

// finishing gives each lock that an End asks about the parts that the home keeps for it, or else a bare one.
// A span may have several, if a split came between its Lock and a copy of that.
func (a *attempt) finishing(session locks.Session, reply *seampb.StepReply) {
	asked := a.w.Step.Parts
	grants := map[int64]bool{}
	for p := range steps.Parts(asked) {
		grants[p.Grant] = true
	}
	var points, spans []steps.Part
	for r := range a.s.Locks.Each(locks.Batch) {
		if !r.Of(session) {
			continue
		}
		if session.Legacy() {
			reply.Decision = r.Legacy
			for p := range steps.Parts(asked) {
				p.Through = r.Number
				reply.Parts = steps.AppendPart(reply.Parts, p)
			}
			return
		}
		for p := range steps.Parts(r.List) {
			if grants[p.Grant] && p.IsSpan() {
				spans = append(spans, p)
			} else if grants[p.Grant] {
				points = append(points, p)
			}
		}
	}
	byKey := func(a, b steps.Part) int { return bytes.Compare(a.Key, b.Key) }
	slices.SortFunc(points, byKey)
	for lock := range steps.Parts(asked) {
		before, kept := len(reply.Parts), spans
		if !lock.IsSpan() {
			first, _ := slices.BinarySearchFunc(points, lock, byKey)
			kept = points[first:]
		}
		for _, p := range kept {
			if !lock.IsSpan() && !p.Meets(lock.Extent) {
				break
			} else if p.Grant != lock.Grant || !p.Meets(lock.Extent) {
				continue
			} else if len(reply.Parts) > 0 && len(reply.Parts)+len(p.Changes) > maxEndBytes {
				return
			}
			reply.Parts = steps.AppendPart(reply.Parts, p)
		}
		if len(reply.Parts) == before {
			reply.Parts = steps.AppendPart(reply.Parts, steps.Part{Extent: lock.Extent, Grant: lock.Grant})
		}
	}
}

func validateStep(w *seampb.Write) *seampb.Error {
	step := w.Step
	switch exchange := step.Kind == seampb.SessionStep_EXCHANGE; {
	case step.Kind < seampb.SessionStep_EXCHANGE || step.Kind > seampb.SessionStep_FORGET || step.Session == nil:
		return invalid("the step is of no known kind, or has no session")
	case !exchange && !bytes.Equal(w.Key, step.Session.Home), len(step.Session.Home) > maxBound:
		return invalid("the step is not sent to its session's home, or that is no key")
	case len(step.Locks) > 0 && !exchange, step.Session.Legacy && (len(step.Locks) > 0 || step.Kind == seampb.SessionStep_OPEN):
		return invalid("the step cannot take locks")
	}
	if err := steps.Check(step); err != nil {
		return invalid("the step is not one that a coordinator makes: %v", err)
	}
	return validateSpan(w.Key, nil)
}
