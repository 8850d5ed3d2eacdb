package restore

// A standby is a restore whose ranges stay loaded and closed, and take a backup's changes in rounds (R78).
// Its one record says up to when every range has them all. A round first raises the record's aim, then loads each
// key's newest change up to there, and then moves the record. To open, the record is frozen, and each range drops
// whatever is later. So opening needs neither the place nor the round's command, and any number of commands may run at once.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/backup"
)

// Want says which round a standby needs.
type Want struct {
	// The round takes it from Since to At, or to a time that the place chooses if that is 0 or no manifest ends there.
	Since, At int64
	// Whole asks for all of the state, as a newer full backup has it. That is also what comes if no changes lead there.
	Whole bool
}

// Round is what a place has for a Want.
type Round struct {
	// Outline is nil if there is nothing new.
	Outline *backup.Manifest
	backup.Reach
	// Whole is set if it has all of the state.
	Whole bool
	Load  func(context.Context, keys.Span) error
}

// Source is a standby's place and its record, here or on its nodes.
type Source interface {
	Next(context.Context, *seampb.Standby, Want) (Round, error)
	// Swap replaces the record if it is at the point of was, and returns it as it is then. With a next of nil it only reads.
	// If through changes, the cluster takes the system records of that time.
	Swap(ctx context.Context, was, next *seampb.Standby, system []*seampb.SystemRecord) (*seampb.Standby, error)
}

// FindRound returns a Loader that lacks its cluster, or one with no image if the place has nothing new.
func FindRound(ctx context.Context, b backup.Bucket, w Want) (l Loader, tail backup.Tail, err error) {
	if tail, err = backup.ReadTail(ctx, b, w.Since); err != nil || w.At == 0 && tail.Latest() == w.Since {
		return l, tail, err
	}
	wantsNewer := w.Whole && w.At == 0
	if w.At != 0 && !tail.Ends(w.At) { // what has been loaded of that round may be of a copy of the cluster
		w.At, w.Whole = 0, true
	}
	if !w.Whole {
		l.Image, err = tail.Changes(ctx, w.At)
	}
	if err == nil && l.Image == nil {
		l.Whole = true
		l.Image, err = backup.Find(ctx, b, w.At)
	}
	if err != nil {
		return l, tail, err
	} else if wantsNewer && l.Base() <= w.Since {
		return l, tail, ErrNoNewerFull
	}
	l.Since, l.Through = w.Since, l.Outline().Timestamp
	return l, tail, nil
}

// ErrNoNewerFull refuses a whole round that would read the same changes as any other.
var ErrNoNewerFull = errors.New("it has no full backup that is newer than the standby")

// Standby keeps a cluster up with a backup, and opens it. It is not safe for concurrent use.
type Standby struct {
	Send   Send
	Source Source
	// From is the place's name, for the record.
	From string
	// Parallel is how many parts or ranges are worked on at once.
	Parallel int
	// CheckFork may refuse a time that could be of a copy of the other cluster.
	CheckFork func(backup.Fork) error
	// Reached is a time that the other cluster may have reached, whatever its place says, or 0.
	Reached int64

	// Record is as it was last seen.
	Record *seampb.Standby
	// doubtful is nil until the ranges have been asked. That was when the backup had the doubt doubtSeen.
	doubtful  *[]keys.Span
	doubtSeen int64
}

// checkEvery is how often an idle standby notes that it has looked.
const checkEvery = 2 * time.Second

// Read renews Record, which is nil if the cluster has none.
func (s *Standby) Read(ctx context.Context) error {
	_, err := s.swap(ctx, nil, nil)
	return err
}

// swap reports whether the record is then at the point of next.
func (s *Standby) swap(ctx context.Context, next *seampb.Standby, system []*seampb.SystemRecord) (bool, error) {
	now, err := s.Source.Swap(ctx, s.Record, next, system)
	if err != nil {
		return false, err
	}
	s.Record = now
	return now.At(next), nil
}

// first describes the first range, and has the cluster's clock. A client's reckoning of that may run ahead.
func (s *Standby) first(ctx context.Context) (*seampb.RestoreStatus, error) {
	return s.Send.ask(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE})
}

// Unproven reports whether a whole round has begun since the standby was last found equal to its backup. The next Step then compares it.
func (s *Standby) Unproven(ctx context.Context) (bool, error) {
	first, err := s.first(ctx)
	return s.unproven(first), err
}

func (s *Standby) unproven(first *seampb.RestoreStatus) bool {
	return first.GetRestoration().GetFloor() > s.Record.Compared
}

// Begin writes the first record, once Run has loaded every range.
func (s *Standby) Begin(ctx context.Context, loaded Config) error {
	status, err := s.first(ctx)
	if err != nil {
		return err
	}
	m := loaded.Manifest
	first := &seampb.Standby{
		From: s.From, Cluster: m.Cluster, Backup: m.ID(), Aim: m.Timestamp, Checked: min(status.Now, m.Timestamp),
		Reached: loaded.Reached, Lead: int64(loaded.Lead),
	}
	_, err = s.swap(ctx, reach(first, m), m.System)
	return err
}

// reach returns a record for the time of an outline.
func reach(r *seampb.Standby, outline *backup.Manifest) *seampb.Standby {
	r.Through, r.Unequal, r.Difference = outline.Timestamp, 0, ""
	for _, span := range outline.Spans {
		r.RequestThreshold, r.CallThreshold = max(r.RequestThreshold, span.RequestThreshold), max(r.CallThreshold, span.CallThreshold)
	}
	return r
}

// Step applies one round, and reports whether the place may have more already. It finishes one that was begun, unless
// whole has it turn to a newer full backup. Call it only while the record follows. After a Difference, no repeat can help.
func (s *Standby) Step(ctx context.Context, whole bool) (more bool, _ error) {
	first, err := s.first(ctx)
	if err != nil {
		return false, err
	} else if first.Restoration.GetFloor() > s.Record.Aim { // another command has gone on
		return true, s.Read(ctx)
	}
	want, asked, unproven := Want{Since: s.Record.Through, Whole: whole}, first.Now, s.unproven(first)
	if !whole && (s.Record.Aim > want.Since || unproven) {
		want.At, want.Whole = s.Record.Aim, unproven
	}
	round, err := s.Source.Next(ctx, s.Record, want)
	if err != nil {
		return false, err
	}
	m, next := round.Outline, s.Record.CloneVT()
	if err := s.CheckFork(round.Fork.Before(max(m.GetTimestamp(), next.Aim))); err != nil {
		return false, err
	}
	if m == nil {
		if next.From == s.From && next.Error == "" && asked-next.Checked < int64(checkEvery) {
			return false, s.Read(ctx)
		}
		next.From, next.Error, next.Checked = s.From, "", asked
		_, err := s.swap(ctx, next, nil)
		return false, err
	} else if m.Cluster != next.Cluster {
		return false, fmt.Errorf("the place has backups of cluster %s, and the standby follows %s", m.Cluster, next.Cluster)
	} else if m.Timestamp < next.Aim {
		return false, fmt.Errorf("the place no longer has the backup of %d, which the standby has begun", next.Aim)
	} else if m.Timestamp == next.Unequal {
		return false, Difference(next.Difference)
	}
	next.From, next.Aim, next.Reached, next.Lead = s.From, m.Timestamp, max(next.Reached, round.Latest), int64(round.Lead)
	if aimed, err := s.swap(ctx, next, nil); err != nil || !aimed {
		return true, err
	}
	err = s.load(ctx, round)
	if found, ok := errors.AsType[Difference](err); ok {
		return true, s.noteDifference(ctx, found)
	} else if err != nil {
		return false, err
	}
	next = reach(next.CloneVT(), m)
	if round.Whole {
		next.Compared = m.Timestamp
	}
	if next.Error, more = "", m.Timestamp < round.Latest; !more {
		next.Checked = asked
	}
	if moved, err := s.swap(ctx, next, m.System); err != nil || !moved {
		return true, err
	}
	return more, s.followDoubt(ctx, m)
}

// noteDifference returns it, unless another command has moved the record, and with it the ranges that were being read.
func (s *Standby) noteDifference(ctx context.Context, found Difference) error {
	next := s.Record.CloneVT()
	next.Unequal, next.Difference, next.Error = next.Aim, string(found), found.Error()
	if noted, err := s.swap(ctx, next, nil); err != nil || !noted {
		return err
	}
	return found
}

func (s *Standby) load(ctx context.Context, round Round) error {
	if round.Whole {
		// It leaves no deletion where a key has no value, so a late load of an earlier round could bring that back.
		// It may bring a salvage's doubt too. Every range takes that, and followDoubt narrows it.
		doubts := round.Outline.Doubts()
		s.doubtful = nil
		err := s.enterAll(ctx, &seampb.RestoreStep{
			Phase: seampb.Restoration_LOADED, Backup: s.Record.Backup, Through: s.Record.Aim, DatedThreshold: doubts.DatedThreshold, Doubt: doubts.Doubt, Intact: doubts.Intact,
		})
		if err != nil {
			return err
		}
	}
	return inParallel(ctx, s.Parallel, divide(round.Outline.Spans, s.Parallel), func(ctx context.Context, p part) error { return round.Load(ctx, p.bounds()) })
}

func (s *Standby) enterAll(ctx context.Context, step *seampb.RestoreStep) error {
	ranges, err := s.Send.Look(ctx, keys.Span{})
	if err != nil {
		return err
	}
	return inParallel(ctx, s.Parallel, ranges, func(ctx context.Context, r *seampb.RestoreStatus) error { return s.Send.enter(ctx, r.Span(), step) })
}

// followDoubt clears the doubt that the other cluster does not have. Only a whole round brings a new one.
func (s *Standby) followDoubt(ctx context.Context, outline *backup.Manifest) error {
	if doubt := outline.Doubts().Doubt; s.doubtful == nil || doubt != s.doubtSeen {
		ranges, err := s.Send.Look(ctx, keys.Span{})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(ranges, func(r *seampb.RestoreStatus) bool { return r.Restoration.GetFloor() > outline.Timestamp }) {
			return nil // a later round may have brought it
		}
		s.doubtful, s.doubtSeen = new(Doubtful(ranges)), doubt
	}
	doubtful := *s.doubtful
	for _, span := range outline.Spans {
		if span.Doubt == 0 && slices.ContainsFunc(doubtful, span.Bounds().Overlaps) {
			s.doubtful = nil
			if _, err := s.Send.ClearDoubt(ctx, span.Bounds()); err != nil {
				return err
			}
		}
	}
	return nil
}

// Note has the record show why a round has failed.
func (s *Standby) Note(ctx context.Context, failure error) error {
	const longest = 500
	next := s.Record.CloneVT()
	next.Error = fmt.Sprintf("%.*s", longest, failure)
	_, err := s.swap(ctx, next, nil)
	return err
}

// Open lets everyone in, with the data of the record's time. It is safe to repeat.
// wall is this machine's clock. The other cluster's lead counts from that, since the loads have moved this cluster's ahead already.
func (s *Standby) Open(ctx context.Context, wall int64) error {
	first, err := s.first(ctx)
	if err != nil {
		return err
	}
	for s.Record.Follows() {
		if err := s.enterState(ctx, seampb.Standby_OPENING); err != nil {
			return err
		}
	}
	r := s.Record
	after := Config{Manifest: &backup.Manifest{Spans: []*backup.Span{{Timestamp: r.Aim}}}, Now: min(wall, first.Now), Reached: r.Reached, Lead: time.Duration(r.Lead)}.historyAfter()
	err = s.enterAll(ctx, &seampb.RestoreStep{
		Phase: seampb.Restoration_REVIEW, Backup: r.Backup, Through: r.Through, Latest: after, RequestThreshold: r.RequestThreshold, CallThreshold: r.CallThreshold,
	})
	if err == nil {
		err = s.Send.Open(ctx, s.Parallel)
	}
	if err != nil {
		return err
	}
	return s.enterState(ctx, seampb.Standby_OPENED)
}

func (s *Standby) enterState(ctx context.Context, state seampb.Standby_State) error {
	next := s.Record.CloneVT()
	next.State, next.Error = state, ""
	if s.Record.Follows() { // later, the ranges may have their time already
		next.Reached = max(next.Reached, s.Reached)
	}
	_, err := s.swap(ctx, next, nil)
	return err
}
