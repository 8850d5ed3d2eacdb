package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/kv/snapshot/staging"
	"github.com/seamkv/seam/internal/kv/snapshot/transfer"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// A follower that missed merges gets a snapshot wider than itself, which covers
// neighbors that no longer exist. Installing it goes like this:
//
//  1. Exclusively, so that no apply can change the picture (R14): decide what it
//     subsumes (R15), mark those Destroyed and the target Installing (R5), and give
//     the target all of their keys (R7).
//  2. In the background, in one crash-atomic step: clear those keys, and write the
//     data, the target's records and the others' tombstones (R16). Reads that passed
//     the gate before step 1 finish on what they pinned.
//  3. On the workers: drop the subsumed logs, reset the target's, and go on (R18).

// installer is the store as transfer.Installer.
type installer struct{ *Store }

type installPlan struct {
	target     *replica.Replica
	subsumed   []*replica.Replica
	clear      keys.Span
	attachment apply.Attachment
	// retryUntil is set in a plan that has failed only for want of an answer.
	retryUntil time.Duration
}

func (s installer) Check(h *wire.SnapshotHeader, done func(error)) {
	s.withPlan(h, done, func(installPlan) { s.control.Post(func() { done(nil) }) })
}

func (s installer) Install(h *wire.SnapshotHeader, staged *staging.Snapshot, done func(error)) {
	s.withPlan(h, done, func(plan installPlan) {
		records := plan.target.BeginSnapshot(h, plan.attachment, plan.subsumed)
		s.index.assign(plan.subsumed, holding{Span: plan.clear, Value: plan.target})
		s.runtime.Go(TaskSnapshot, func() {
			if err := staged.Install(plan.clear, records); err != nil {
				s.fail(err)
				return
			}
			s.finish(h, plan)
			s.control.Post(func() { done(nil) })
		})
	})
}

// Compares holds to an objection that the sender may have forgotten. After a verdict, the log says whose data counts.
func (s installer) Compares(h *wire.SnapshotHeader) bool {
	state := rangestate.State{RangeState: h.RangeState}
	return h.Compare || !state.UnderVerdict() && slices.Contains(state.Range.Voters(), s.env.Store) &&
		slices.ContainsFunc(s.index.overlapping(state.Range.Span()), func(held holding) bool { return held.Value.HasContradicted(h) })
}

func (s installer) Witness(h *wire.SnapshotHeader, pinned func(transfer.Witness)) {
	w := s.workerOf(h.RangeState.Range.Id)
	w.Post(func() {
		w.exclusively(func() error {
			attachment, err := apply.DecodeAttachment(h.Attachment)
			found := comparer{attachment.Comparison(h), s.Store, h}
			if err == nil { // or it will not be installed
				for _, held := range s.index.overlapping(h.RangeState.Range.Span()) {
					held.Value.CompareWith(h, found.Comparison)
				}
			}
			pinned(found)
			return nil
		})
	})
}

// comparer holds a snapshot against each replica that it overlaps (R22). Data that cannot be read says nothing against it.
type comparer struct {
	*mvcc.Comparison
	store  *Store
	header *wire.SnapshotHeader
}

func (w comparer) Add(chunk []byte) error {
	if err := w.Comparison.Add(chunk); errors.Is(err, mvcc.ErrDiffers) {
		w.store.env.Logger.Error("a snapshot is refused, as it contradicts this store's data", "error", err)
		for _, held := range w.store.index.overlapping(w.header.RangeState.Range.Span()) {
			w.store.visit([]*replica.Replica{held.Value}, func(r *replica.Replica) { r.NoteObjection(w.header) })
		}
		return err
	} else if err != nil {
		w.store.readFailed(err)
		w.Close()
	}
	return nil
}

// withPlan calls act exclusively if the snapshot can be installed, and refused if not.
// It waits a little for word of the keys that it would clear beyond the snapshot.
func (s installer) withPlan(h *wire.SnapshotHeader, refused func(error), act func(installPlan)) {
	c, w, since := s.control, s.workerOf(h.RangeState.Range.Id), s.runtime.Mono()
	var try func()
	try = func() {
		w.Post(func() {
			w.exclusively(func() error {
				switch plan, err := s.plan(h, since); {
				case err == nil:
					act(plan)
				case w.now < plan.retryUntil:
					pause := min(max(w.now-since, time.Millisecond), peers.Interval)
					c.Post(func() { c.resting = append(c.resting, resting{c.now + pause, try}) })
				default:
					c.Post(func() { refused(err) })
				}
				return nil
			})
		})
	}
	try()
}

func (s installer) plan(h *wire.SnapshotHeader, since time.Duration) (plan installPlan, err error) {
	desc := h.RangeState.Range
	plan.target, plan.clear = s.index.get(desc.Id), desc.Span()
	if plan.target == nil || desc.OnStore(s.env.Store).GetReplica() != h.To || !bytes.Equal(plan.target.View().Start, desc.Start) {
		return plan, errors.New("the store has no such replica")
	}
	if err := plan.target.Raft().WantsSnapshot(h); err != nil {
		return plan, err
	}
	var widest *replica.Replica
	for _, held := range s.index.overlapping(desc.Span()) {
		if keys.CompareEnds(held.End, plan.clear.End) > 0 {
			plan.clear.End, widest = held.End, held.Value
		}
		if held.Value == plan.target {
			continue
		}
		if err := s.maySubsume(h, held.Value, plan); err != nil {
			// One that has missed a split must know whom to ask before it gives up these keys (R16).
			s.env.Directory.Learn(&seampb.Route{Range: desc})
			w := s.workerOf(held.Value.RangeID())
			if w.Post(held.Value.Wake); h.Pressing {
				w.Post(held.Value.Raft().Elector().AskToBePressed)
			}
			return plan, fmt.Errorf("range %d is in the way: %w", held.Value.RangeID(), err)
		}
		plan.subsumed = append(plan.subsumed, held.Value)
	}
	comparer := unheard(desc, plan.subsumed, widest)
	if widest != nil && !widest.Handover().MayClear(desc.End, since) {
		plan.retryUntil = widest.Handover().AnswersDueBy(since)
		return plan, fmt.Errorf("range %d may have the last copy of the keys beyond it", widest.RangeID())
	}
	if comparer != nil {
		plan.retryUntil = comparer.Handover().AnswersDueBy(since)
		return plan, fmt.Errorf("range %d has keys that are yet to be compared", comparer.RangeID())
	}
	plan.attachment, err = apply.DecodeAttachment(h.Attachment)
	return plan, err
}

// unheard returns a replica that must first compare keys which a snapshot would take from it (R22), or nil. They all set about it.
func unheard(desc *seampb.Descriptor, subsumed []*replica.Replica, widest *replica.Replica) (comparer *replica.Replica) {
	for _, r := range subsumed {
		if r.Handover().DroppedUnheard(desc) && !r.Handover().HasTestified(nil) {
			comparer = r
		}
	}
	if widest != nil && !widest.Handover().HasTestified(desc.End) {
		comparer = widest
	}
	return comparer
}

// maySubsume says why a snapshot may not replace a replica that it overlaps, or nil.
func (s installer) maySubsume(h *wire.SnapshotHeader, other *replica.Replica, plan installPlan) error {
	desc, v := h.RangeState.Range, other.View()
	switch {
	case !v.State.HasData():
		return errors.New("it is being installed")
	case !desc.Span().Contains(v.Start):
		return errors.New("it starts before the snapshot")
	case v.RangeState.Range.Generation >= desc.Generation:
		return errors.New("it is newer than the snapshot")
	}
	// Its left neighbor comes before it, so is in the plan by now if it ever will be.
	if left := other.PinnedBy(); left != nil && left != plan.target && !slices.Contains(plan.subsumed, left) {
		return fmt.Errorf("range %d has yet to apply its merge", left.RangeID())
	}
	return nil
}

func (s installer) finish(h *wire.SnapshotHeader, plan installPlan) {
	desc := h.RangeState.Range
	s.installed.Add(1)
	s.subsumed.Add(uint64(len(plan.subsumed)))
	s.env.Logger.Info("snapshot installed", "range", desc.Id, "index", h.Progress.Index, "subsumed", len(plan.subsumed))
	for _, r := range plan.subsumed {
		s.workerOf(r.RangeID()).Post(func() { s.clear(r) })
	}
	s.workerOf(desc.Id).Post(func() {
		s.index.assign(nil, holding{Span: desc.Span(), Value: plan.target})
		plan.target.FinishSnapshot(h)
	})
}
