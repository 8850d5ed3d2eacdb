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
	// The round takes it from Since to At, or to a time that the place chooses if that is 0.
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
	if !w.Whole {
		l.Image, err = tail.Changes(ctx, w.At)
	}
	if l.Whole = err == nil && l.Image == nil; l.Whole {
		if l.Image, err = backup.Find(ctx, b, w.At); err == nil && l.Base() <= w.Since && w.At == 0 {
			err = ErrNoNewerFull
		}
	}
	if err == nil {
		l.Through = l.Outline().Timestamp
	}
	return l, tail, err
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
	// Now is the cluster's clock.
	Now func() int64
	// CheckFork may refuse a time that could be of a copy of the other cluster.
	CheckFork func(backup.Fork) error

	// Record is as it was last seen.
	Record *seampb.Standby
	// Latest is the place's latest time, as the last Step saw it.
	Latest int64
	// doubtful is nil until the ranges have been asked.
	doubtful *[]keys.Span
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

// Begin writes the first record, once Run has loaded every range.
func (s *Standby) Begin(ctx context.Context, loaded Config) error {
	m := loaded.Manifest
	first := &seampb.Standby{
		From: s.From, Cluster: m.Cluster, Backup: m.ID(), Aim: m.Timestamp, Checked: min(s.Now(), m.Timestamp),
		Reached: loaded.Reached, Lead: int64(loaded.Lead),
	}
	_, err := s.swap(ctx, reach(first, m), m.System)
	return err
}

// reach returns a record for the time of an outline.
func reach(r *seampb.Standby, outline *backup.Manifest) *seampb.Standby {
	r.Through = outline.Timestamp
	for _, span := range outline.Spans {
		r.RequestThreshold, r.CallThreshold = max(r.RequestThreshold, span.RequestThreshold), max(r.CallThreshold, span.CallThreshold)
	}
	return r
}

// Step applies one round, and reports whether the place may have more already. It finishes one that was begun, unless
// whole has it turn to a newer full backup. Call it only while the record follows.
func (s *Standby) Step(ctx context.Context, whole bool) (more bool, _ error) {
	want, asked := Want{Since: s.Record.Through, Whole: whole}, s.Now()
	if s.Record.Aim > want.Since && !whole {
		want.At = s.Record.Aim
	}
	round, err := s.Source.Next(ctx, s.Record, want)
	if err != nil {
		return false, err
	}
	s.Latest = round.Latest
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
	}
	next.From, next.Aim, next.Reached, next.Lead = s.From, m.Timestamp, max(next.Reached, round.Latest), int64(round.Lead)
	if aimed, err := s.swap(ctx, next, nil); err != nil || !aimed {
		return true, err
	}
	if err := s.load(ctx, round); err != nil {
		return false, err
	}
	next = reach(next.CloneVT(), m)
	if next.Error, more = "", m.Timestamp < round.Latest; !more {
		next.Checked = asked
	}
	if moved, err := s.swap(ctx, next, m.System); err != nil || !moved {
		return true, err
	}
	return more, s.followDoubt(ctx, m)
}

func (s *Standby) load(ctx context.Context, round Round) error {
	if round.Whole { // it leaves no deletion where a key has no value, so a late load of an earlier round could bring that back
		err := s.enterAll(ctx, &seampb.RestoreStep{Phase: seampb.Restoration_LOADED, Backup: s.Record.Backup, Through: s.Record.Aim})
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

// followDoubt clears the doubt that the other cluster has cleared. Only a salvage gives rise to one, so none is ever new.
func (s *Standby) followDoubt(ctx context.Context, outline *backup.Manifest) error {
	if s.doubtful == nil {
		ranges, err := s.Send.Look(ctx, keys.Span{})
		if err != nil {
			return err
		}
		s.doubtful = new(Doubtful(ranges))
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
func (s *Standby) Open(ctx context.Context) error {
	for s.Record.Follows() {
		if err := s.enterState(ctx, seampb.Standby_OPENING); err != nil {
			return err
		}
	}
	r := s.Record
	after := Config{Manifest: &backup.Manifest{Spans: []*backup.Span{{Timestamp: r.Aim}}}, Now: s.Now(), Reached: r.Reached, Lead: time.Duration(r.Lead)}.historyAfter()
	err := s.enterAll(ctx, &seampb.RestoreStep{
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
	_, err := s.swap(ctx, next, nil)
	return err
}
