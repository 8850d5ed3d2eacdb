package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	versions "github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// lookEvery is how often a standby looks for a new manifest.
	lookEvery = 300 * time.Millisecond
	// A round whose files have failed it roundTries times in a row gives way to a newer full backup, if there is one.
	roundTries = 3
	// openPatience is how long "seam open" tries a place that fails it. A command that follows may get on meanwhile.
	openPatience = 10 * time.Second
)

// standbyJSON is the part of status that is about a standby.
type standbyJSON struct {
	From        string  `json:"from"`
	FromCluster string  `json:"from_cluster"`
	Timestamp   stamp   `json:"timestamp"`
	Lag         float64 `json:"lag_seconds"`
	Behind      float64 `json:"behind_seconds"`
	Opening     bool    `json:"opening,omitempty"`
	Error       string  `json:"error,omitempty"`
	trouble     string
}

func describeStandby(r *seampb.Standby, now int64) *standbyJSON {
	if r == nil {
		return nil
	}
	ago := func(at int64) float64 { return time.Duration(max(now-at, 0)).Round(100 * time.Millisecond).Seconds() }
	return &standbyJSON{r.From, r.Cluster, stamp(r.Through), ago(r.Through), ago(r.Checked), !r.Follows(), r.Error, admin.StandbyTrouble(r, now)}
}

func (s *standbyJSON) writeStatus(w io.Writer) {
	if s == nil {
		return
	}
	fmt.Fprintf(w, "Standby of %s, as of %s, which is %.1fs ago. ", s.From, clockTime(int64(s.Timestamp)), s.Lag)
	fmt.Fprintln(w, cmp.Or(s.trouble, fmt.Sprintf("It had all of the backup %.1fs ago.", s.Behind)))
}

// openedJSON is the result of "seam open" on a standby, and of the command that followed until then.
type openedJSON struct {
	Cluster     string `json:"cluster"`
	FromCluster string `json:"from_cluster"`
	Timestamp   stamp  `json:"timestamp"`
	openJSON
}

// A follower takes a standby through its rounds.
type follower struct {
	*restore.Standby
	nodes *admin.Standby
	// refused counts the rounds in a row that the files have failed, and failure is the last that says why.
	refused int
	failure error
}

// newFollower reads the cluster's record. The place is the one that this names, unless from is given.
func (s *session) newFollower(ctx context.Context, c *client.Client, from string, o restoreOptions) (*follower, error) {
	nodes, err := s.admin.Standby(ctx, from, o.identities)
	if err != nil {
		return nil, err
	}
	f := &follower{nodes: nodes, Standby: &restore.Standby{Send: toLeaders(c), Source: nodes, Parallel: nodes.Parallel()}}
	f.CheckFork = func(fork backup.Fork) error {
		if fork == 0 || o.pastFork {
			return nil
		}
		return fmt.Errorf("%w or pass --past-fork; if not, this standby is of no use", fork.Err())
	}
	err = f.Read(ctx)
	f.From = cmp.Or(from, f.Record.GetFrom())
	nodes.From = f.From
	return f, err
}

// step applies a round, or waits a little for one. Record is then fresh, if the cluster answers.
func (f *follower) step(ctx context.Context) error {
	whole := f.refused >= roundTries && f.refused%2 == 1
	more, err := f.Step(ctx, whole)
	switch {
	case err == nil:
		f.refused, f.failure = 0, nil
	case f.Read(ctx) == nil && !f.Record.Follows():
		return nil
	case differs(err):
		return err
	case !whole:
		f.failure = err
	}
	if err != nil && !admin.MayPass(err) && !client.IsRetryable(err) {
		f.refused++
	}
	if !more {
		sleep.For(ctx, lookEvery<<min(f.refused/roundTries, 4))
	}
	return cmp.Or(ctx.Err(), f.failure)
}

func differs(err error) bool {
	_, found := errors.AsType[restore.Difference](err)
	return found
}

// follow is "seam restore --follow".
func (s *session) follow(ctx context.Context, c *client.Client, from string, o restoreOptions) error {
	if status, err := s.admin.Status(ctx); err != nil {
		return err
	} else if status.Version < uint32(versions.Four) {
		return fmt.Errorf(`a standby needs cluster version %d: see "seam upgrade"`, versions.Four)
	}
	f, err := s.newFollower(ctx, c, from, o)
	if err == nil && f.Record == nil {
		err = s.beginStandby(ctx, f, o)
	} else if err == nil && !f.Record.Follows() {
		err = errors.New(`"seam open" has ended this standby, and another needs a new cluster`)
	}
	if err != nil {
		return err
	}
	warned, said, steps := false, "", s.steps()
	f.nodes.Unheld = func(err error) {
		if err != nil && !warned {
			warned = true
			fmt.Fprintf(s.err, "warning: a prune may delete files that the standby has yet to read, since no node can mark them: %v\n", err)
		}
	}
	fmt.Fprintf(s.err, "The standby has cluster %s as of %s, and follows %s until \"seam open\".\n", f.Record.Cluster, clockTime(f.Record.Through), from)
	for worked := false; f.Record.Follows(); {
		switch err := f.step(ctx); {
		case ctx.Err() != nil:
			return fmt.Errorf("%w; the standby is at %s, and goes on when you run the command again", ctx.Err(), clockTime(f.Record.Through))
		case err == nil:
			worked, said = true, ""
			steps.say(fmt.Sprintf("following: as of %s, %v ago", clockTime(f.Record.Through), time.Duration(max(c.Now()-f.Record.Through, 0)).Round(100*time.Millisecond)))
		case differs(err):
			return err
		case !worked && f.refused > roundTries: // the command itself may be wrong
			return err
		case (worked || f.refused == 0) && err.Error() != said:
			steps.bar.clear()
			fmt.Fprintf(s.err, "warning: a round has failed, and will be tried again: %v\n", err)
			if f.Note(ctx, err) == nil {
				said = err.Error()
			}
		}
	}
	steps.bar.clear()
	// The opening may have been interrupted, and this command reports only what is so.
	if err := f.Open(ctx, time.Now().UnixNano()); err != nil {
		return fmt.Errorf(`the standby is being opened, and follows no more: %w`, err)
	}
	return s.printOpened(ctx, f)
}

// beginStandby loads the place's latest time, or goes on with the one that an earlier run chose.
func (s *session) beginStandby(ctx context.Context, f *follower, o restoreOptions) error {
	loaders, err := s.admin.FindLoaders(ctx, f.From, 0, o.identities...)
	if err != nil {
		return err
	} else if loaders.Manifest.Salvage != nil {
		return invalid(errors.New("the place has a salvage, which does not grow: restore it without --follow"))
	}
	begun, _, err := f.Send.Begun(ctx, loaders.Manifest)
	if begun != 0 {
		loaders, err = s.admin.FindLoaders(ctx, f.From, begun, o.identities...)
	}
	if err == nil {
		err = f.CheckFork(backup.Fork(loaders.Fork))
	}
	if err != nil {
		return err
	}
	cfg, _, err := s.load(ctx, f.Send, loaders, o)
	if err != nil {
		return err
	}
	return f.Begin(ctx, cfg)
}

// openStandby reports false if the cluster has never been one.
func (s *session) openStandby(ctx context.Context, c *client.Client, o restoreOptions) (bool, error) {
	f, err := s.newFollower(ctx, c, "", o)
	if err != nil || f.Record == nil {
		return false, err
	}
	if !o.asItIs {
		reached := f.Record.Through
		slow := time.AfterFunc(2*openPatience, func() {
			advice := "if that place is lost, interrupt this and pass --as-it-is"
			if status, err := s.admin.Status(ctx); err == nil && status.Full > 0 {
				advice = "the standby's disks are full, so make room on them, or interrupt this and pass --as-it-is"
			}
			fmt.Fprintf(s.err, "still applying what %s has after %s; %s\n", f.From, clockTime(reached), advice)
		})
		err := f.catchUp(ctx)
		slow.Stop()
		if differs(err) {
			return true, fmt.Errorf("%w, or restore the backup into a new cluster. To open this one with what it had at %s, pass --as-it-is", err, clockTime(f.Record.Through))
		} else if err != nil {
			return true, fmt.Errorf("the standby is still closed, since its place may have more than it has applied: %w; to give up the writes after %s, pass --as-it-is",
				err, clockTime(f.Record.Through))
		}
	}
	f.Reached = o.reached()
	if err := f.Open(ctx, time.Now().UnixNano()); err != nil {
		return true, fmt.Errorf("%w; run the command again to go on", err)
	}
	if err := s.stopOld(ctx, f.From, f.Record.Cluster, o); err != nil {
		return true, err
	}
	if f.Record.Unequal != 0 {
		fmt.Fprintf(s.err, "warning: the standby differs from its later backup in %s, and may have wrong values\n", f.Record.Difference)
	}
	const lookWithin = 3 * time.Second // the place may be lost
	soon, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	later, _ := f.nodes.Survey(soon, f.Record)
	if later.Latest > f.Record.Through {
		fmt.Fprintf(s.err, "warning: the place has backups up to %s, so the old cluster went on after this one's time: stop its nodes if they still run\n", clockTime(later.Latest))
	}
	s.warn(later.Doubts)
	_ = f.nodes.Release(soon, f.Record) // it lapses anyway
	if err := f.checkReached(); err != nil {
		return true, err
	}
	return true, s.printOpened(ctx, f)
}

// checkReached fails if the opening began without the time that --ahead asks for. A prompt repeat of one command passes.
func (f *follower) checkReached() error {
	const repeatWithin = time.Minute
	if f.Record.Reached >= min(f.Reached, max(f.Reached-int64(repeatWithin), time.Now().UnixNano())) {
		return nil
	}
	return errors.New(`this cluster is open, but --ahead has changed nothing, since only the first "seam open" sets the time; unless that had it too, discard every checkpoint and revision of the old cluster`)
}

// catchUp returns once the standby has all that the place had when it was called. It looks there itself, so no clock decides.
// A command that follows may apply the rounds, and then this one needs no identity.
func (f *follower) catchUp(ctx context.Context) error {
	if !f.Record.Follows() {
		return nil
	}
	surveyed := f.Record.Through
	place, err := f.survey(ctx)
	if err != nil {
		return err
	}
	for stuck := (stall{since: time.Now()}); f.Record.Follows(); {
		if unproven, err := f.Unproven(ctx); err != nil {
			return err
		} else if !unproven && f.Record.Through >= place.Latest {
			break
		}
		was := f.Record
		switch err := f.step(ctx); {
		case differs(err), ctx.Err() != nil:
			return cmp.Or(err, ctx.Err())
		case !f.Record.At(was):
			stuck = stall{since: time.Now()}
		default:
			stuck.note(err)
		}
		if time.Since(stuck.since) > openPatience {
			return stuck.cause(place.Latest)
		}
	}
	if f.Record.Follows() && f.Record.Through != surveyed { // only now can a loss at the end of the place show
		place, err = f.survey(ctx)
	}
	return cmp.Or(err, f.CheckFork(place.Fork.Before(f.Record.Through)))
}

// A stall is a run of steps that have not moved the record. One that finds nothing new does not end the failure of another.
type stall struct {
	since   time.Time
	failure error
}

func (s *stall) note(err error) { s.failure = cmp.Or(err, s.failure) }

func (s *stall) cause(latest int64) error {
	return cmp.Or(s.failure, fmt.Errorf("one node sees a backup of %s there, and the others do not", clockTime(latest)))
}

func (f *follower) survey(ctx context.Context) (backup.Reach, error) {
	for began := time.Now(); ; {
		place, err := f.nodes.Survey(ctx, f.Record)
		if err == nil || time.Since(began) > openPatience || !sleep.For(ctx, lookEvery) {
			return place, err
		}
	}
}

// stopOld follows the opening, so that the old cluster is never stopped for one that does not serve.
func (s *session) stopOld(ctx context.Context, place, cluster string, o restoreOptions) error {
	if !o.stopOld {
		return nil
	} else if err := s.admin.MarkReplaced(ctx, place, cluster); err != nil {
		return fmt.Errorf("this cluster is open, but the old one has not been told: %w; stop its nodes, or create an empty file %q in %s", err, backup.ReplacedMark(cluster), place)
	}
	fmt.Fprintf(s.err, "The old cluster refuses applications once its backup has seen the mark in %s. Nothing here shows that it has: one that does not follow looks only at its next run, and release 0.4 never does.\n", place)
	return nil
}

func (s *session) printOpened(ctx context.Context, f *follower) (err error) {
	result := openedJSON{Cluster: f.nodes.Cluster(), FromCluster: f.Record.Cluster, Timestamp: stamp(f.Record.Through)}
	if result.openJSON, err = describeOpening(ctx, f.Send); err != nil {
		return err
	}
	return s.printApplied(result, "The standby has cluster %s as of %s.\n%s", result.FromCluster, clockTime(f.Record.Through), result.advice())
}
