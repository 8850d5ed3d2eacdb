// Package restore fills an empty cluster from a backup's files, and opens it (R39).
//
// It keeps no state. Each range's phase says how far it has got, and every step is safe to repeat, so
// a restore that was interrupted is simply run again. It reads no clock, and starts goroutines only if
// Config.Parallel says so, which lets the simulator run it.
package restore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/storage/backup"
)

// These leave the cluster as it was.
var (
	ErrForgetful   = errors.New("the cluster has already forgotten request IDs as recent as the backup's, so a repeat could apply twice; restore into a new one")
	ErrNotEmpty    = errors.New("the cluster is not empty, and a restore needs a new one")
	ErrOtherBackup = errors.New("the cluster holds another backup, or part of one, and a restore needs a new cluster")
	ErrRestored    = errors.New("the cluster is not empty: it has already been restored from these files, and is open")
)

// ErrStandby and ErrNoStandby refuse to go on with a restore in the other way than it began.
var (
	ErrStandby   = errors.New(`the cluster is a standby: pass --follow to go on, or run "seam open"`)
	ErrNoStandby = errors.New("the cluster has begun a restore that does not follow, and a standby needs a new cluster")
	// ErrCollected leaves the cluster as it was.
	ErrCollected = errors.New(`the cluster has held keys, and collected their history since the backup's time: run "seam backup" again first, or use a new cluster`)
)

// clocksMayDiffer is the most that the caller's clock may move the cluster's.
const clocksMayDiffer = time.Minute

// maxPartBytes bounds the work that is lost with a node. Smaller parts would read the same changes more often.
const maxPartBytes = 64 << 20

// Files reads a backup, here or on a node.
type Files interface {
	Verify(context.Context, keys.Span) (*backup.Count, error)
	Load(context.Context, keys.Span) error
}

// Nodes are the new cluster's. One that has held data serves its own past while it is cut off, so it must hear of the restore.
type Nodes interface {
	// Require fails unless all that must hear can do so now.
	Require(context.Context) error
	// Announce follows the clearing of every range. It returns once no node can serve what they held before.
	Announce(context.Context) error
}

// Config is what a restore works with. All but the first three are optional.
type Config struct {
	// Manifest is the outline of what is restored.
	Manifest *backup.Manifest
	Send     Send
	Files    Files
	// Now is the caller's clock. History must begin after the writes that were lost, and only clocks
	// can say when those were. So this is a second opinion on the cluster's.
	Now int64
	// Reached is the latest time in the backup's place. The old cluster got that far, whatever the clocks say.
	Reached int64
	// Lead is how far the old cluster's time was ahead of the clocks. It may have served until now.
	Lead time.Duration
	// Standby has Run end once the ranges are loaded. They then take a Standby's rounds.
	Standby bool
	// Nodes is needed if the cluster may have held data.
	Nodes Nodes
	// Parallel is how many parts are worked on at once.
	Parallel int
	// Prepare runs once the ranges are split, and before they are loaded.
	Prepare func(context.Context) error
	// Progress is called by one goroutine at a time.
	Progress func(step string, done, total int)
}

// longestCarry bounds how far the old cluster's later times move the new one's. Any further, and they are of a jump
// of the clocks that the restore is to undo. The new cluster refuses them as the future for as long.
const longestCarry = 2 * time.Hour

// historyAfter returns the time after which the new cluster's history begins.
func (cfg Config) historyAfter() int64 {
	latest := max(cfg.Manifest.Latest(), cfg.Now)
	if cfg.Reached-latest > int64(longestCarry) {
		return latest
	}
	if cfg.GuessesLead() || cfg.Reached > cfg.Now && cfg.Lead <= longestCarry {
		latest = max(latest, cfg.Now+int64(cfg.Lead))
	}
	return max(latest, cfg.Reached)
}

// longestGuess is less than the error in files' times that have been read in another time zone.
const longestGuess = 10 * time.Minute

// GuessesLead reports whether the new cluster's time is set ahead on the word of a lead that may be one wrong clock's.
func (cfg Config) GuessesLead() bool {
	return cfg.Reached <= cfg.Now && 0 < cfg.Lead && cfg.Lead <= longestGuess
}

// LeavesBehind reports whether the old cluster gave out timestamps that the new one will give out again one day.
func (cfg Config) LeavesBehind() bool { return cfg.Reached > cfg.historyAfter() }

type run struct {
	Config
	id uint64
	// announced is set if an earlier run got past that step.
	announced bool
	// recalls is the time of the backup's oldest request ID, or doubt about them.
	recalls int64
	// lapsed is when the last of those that the cluster has forgotten ceased to be owed. An earlier call cannot rely on its records.
	lapsed int64
}

// Run returns with the cluster open or, if the files are a salvage's, serving administrators. It counts what that holds.
func Run(ctx context.Context, cfg Config) (*backup.Count, error) {
	r := run{Config: cfg, id: cfg.Manifest.ID()}
	ranges, err := r.Send.Look(ctx, keys.Span{})
	if err != nil {
		return nil, err
	}
	if err := r.judge(ctx, ranges); err != nil {
		return nil, err
	}
	if ahead := time.Duration(r.Now - ranges[0].Now); ahead > clocksMayDiffer {
		return nil, fmt.Errorf("this machine's clock is %v ahead of the cluster's: set the wrong one", ahead.Round(time.Second))
	}
	count, err := r.verify(ctx)
	if err != nil {
		return nil, err
	}
	r.recalls = cmp.Or(count.RecordsSince, math.MaxInt64)
	for _, s := range r.Manifest.Spans {
		if s.Doubt > s.RequestThreshold {
			r.recalls = min(r.recalls, s.Doubt)
		}
	}
	r.announced = slices.ContainsFunc(ranges, func(s *seampb.RestoreStatus) bool { return s.Phase() >= seampb.Restoration_LOADED })
	if spans := unloaded(r.Manifest.Spans, ranges); len(spans) > 0 {
		for _, step := range []func(context.Context, []*backup.Span) error{r.requireNodes, r.begin, r.announce, r.split, r.load} {
			if err := step(ctx, spans); err != nil {
				return nil, err
			}
		}
	}
	if r.Standby {
		return count, nil
	}
	return count, r.finish(ctx)
}

// A part is neighboring spans that one node works on.
type part []*backup.Span

func (p part) bounds() keys.Span { return keys.Span{Start: p[0].Start, End: p[len(p)-1].End} }

func (p part) bytes() (n int64) {
	for _, s := range p {
		n += s.PlainBytes()
	}
	return n
}

// divide makes parts enough to keep every node busy.
func divide(spans []*backup.Span, parallel int) (parts []part) {
	enough, size := min(part(spans).bytes()/int64(2*max(parallel, 1)), maxPartBytes), int64(0)
	for i, s := range spans {
		if size += s.PlainBytes(); i == 0 || size > enough || !bytes.Equal(s.Start, spans[i-1].End) {
			parts, size = append(parts, nil), s.PlainBytes()
		}
		parts[len(parts)-1] = append(parts[len(parts)-1], s)
	}
	return parts
}

// judge refuses a cluster that cannot take the backup. It reopens what an earlier run had closed in vain.
func (r *run) judge(ctx context.Context, ranges []*seampb.RestoreStatus) error {
	open := true
	for _, s := range ranges {
		if err := otherRestore(s, r.id, r.Standby); err != nil {
			return err
		} else if s.Occupied {
			return r.abandon(ctx, notEmpty(s))
		}
		open = open && s.Phase() == seampb.Restoration_OPEN
	}
	if open {
		return ErrRestored
	}
	return nil
}

// otherRestore fails if a range has begun with another backup, or in the other way.
func otherRestore(s *seampb.RestoreStatus, id uint64, standby bool) error {
	switch {
	case s.Phase() < seampb.Restoration_LOADING:
	case s.Restoration.Standby && !standby:
		return ErrStandby
	case s.Restoration.Backup != id:
		return ErrOtherBackup
	case standby && !s.Restoration.Standby && s.Phase() != seampb.Restoration_OPEN:
		return ErrNoStandby
	}
	return nil
}

func notEmpty(occupied *seampb.RestoreStatus) error {
	return fmt.Errorf("%w: there are keys or transactions in %v", ErrNotEmpty, occupied.Span())
}

func (r *run) abandon(ctx context.Context, why error) error {
	ranges, err := r.Send.Look(ctx, keys.Span{})
	for _, s := range ranges {
		if err == nil && s.Phase() == seampb.Restoration_CLOSED {
			_, err = r.Send.walk(ctx, s.Span(), seampb.RangeOp_RESTORE, &seampb.RestoreStep{Phase: seampb.Restoration_NONE}, nil)
		}
	}
	if err != nil {
		return fmt.Errorf("%w; run the command again, which reopens any range that it has closed: %w", why, err)
	}
	return why
}

// unloaded returns the spans of which some range is not yet loaded.
func unloaded(spans []*backup.Span, ranges []*seampb.RestoreStatus) (left []*backup.Span) {
	ranges = slices.DeleteFunc(slices.Clone(ranges), func(s *seampb.RestoreStatus) bool { return s.Phase() >= seampb.Restoration_LOADED })
	for _, s := range spans {
		for len(ranges) > 0 && !keys.Before(s.Start, ranges[0].End) {
			ranges = ranges[1:]
		}
		if len(ranges) > 0 && ranges[0].Span().Overlaps(s.Bounds()) {
			left = append(left, s)
		}
	}
	return left
}

// verify comes first, so that bad files leave the cluster fit for good ones.
func (r *run) verify(ctx context.Context) (*backup.Count, error) {
	var mu sync.Mutex
	total, parts := new(backup.Count), divide(r.Manifest.Spans, r.Parallel)
	count := r.counter("checking the files", len(parts))
	return total, inParallel(ctx, r.Parallel, parts, func(ctx context.Context, p part) error {
		defer count(1)
		n, err := r.Files.Verify(ctx, p.bounds())
		mu.Lock()
		defer mu.Unlock()
		total.Add(n)
		return err
	})
}

func (r *run) requireNodes(ctx context.Context, _ []*backup.Span) error {
	if r.Nodes == nil || r.announced {
		return nil
	}
	return r.Nodes.Require(ctx)
}

func (r *run) announce(ctx context.Context, _ []*backup.Span) error {
	if r.Nodes == nil || r.announced {
		return nil
	}
	return r.Nodes.Announce(ctx)
}

// begin clears no range until all are closed and empty, and can hold the request IDs that are still owed. The first range decides between two backups.
func (r *run) begin(ctx context.Context, _ []*backup.Span) error {
	if err := r.enterAll(ctx, seampb.Restoration_CLOSED); err != nil {
		return err
	}
	ranges, err := r.Send.Look(ctx, keys.Span{})
	if err != nil {
		return err
	}
	for _, s := range ranges { // a closed one forgets no more, and none can take back what it has forgotten
		if r.Standby && s.Phase() == seampb.Restoration_CLOSED && s.GcThreshold > r.Manifest.Timestamp {
			return r.abandon(ctx, ErrCollected)
		} else if s.RequestThreshold < r.recalls {
			continue
		}
		keep, age := r.Manifest.RequestKeep, s.Now-s.RequestThreshold
		if s.Phase() == seampb.Restoration_CLOSED && (keep == 0 || age < keep) {
			return r.abandon(ctx, ErrForgetful)
		} else if keep != 0 {
			r.lapsed = max(r.lapsed, s.RequestThreshold+min(keep, age))
		}
	}
	return r.enterAll(ctx, seampb.Restoration_LOADING)
}

func (r *run) enterAll(ctx context.Context, phase seampb.Restoration_Phase) error {
	step := &seampb.RestoreStep{Phase: phase, Backup: r.id, Latest: r.historyAfter()}
	if r.Standby {
		step.Through = r.Manifest.Timestamp
	}
	err := r.Send.enter(ctx, keys.Span{}, step)
	if stuck, ok := errors.AsType[stuckError](err); ok && stuck.status.Occupied {
		return r.abandon(ctx, notEmpty(stuck.status))
	}
	return err
}

// split gives each span a range. It halves the keyspace again and again, so that many leaders share the work.
func (r *run) split(ctx context.Context, _ []*backup.Span) error {
	spans := r.Manifest.Spans
	order := make([]int, len(spans)-1)
	for i := range order {
		order[i] = i + 1
	}
	slices.SortStableFunc(order, func(a, b int) int { return bits.TrailingZeros(uint(b)) - bits.TrailingZeros(uint(a)) })
	count := r.counter("splitting ranges", len(order))
	err := inParallel(ctx, r.Parallel, order, func(ctx context.Context, i int) error {
		defer count(1)
		return r.Send.split(ctx, spans[i].Start)
	})
	if err != nil || r.Prepare == nil {
		return err
	}
	return r.Prepare(ctx)
}

func (r *run) load(ctx context.Context, spans []*backup.Span) error {
	parts := divide(spans, r.Parallel)
	count := r.counter("loading", len(parts))
	return inParallel(ctx, r.Parallel, parts, func(ctx context.Context, p part) error {
		defer count(1)
		if err := r.Files.Load(ctx, p.bounds()); err != nil {
			return err
		}
		return inParallel(ctx, min(r.Parallel, len(p)), p, func(ctx context.Context, s *backup.Span) error {
			return r.Send.enter(ctx, s.Bounds(), &seampb.RestoreStep{
				Phase: seampb.Restoration_LOADED, Backup: r.id, Doubtful: s.Doubtful, Doubt: s.Doubt, Intact: s.Intact,
				RequestThreshold: s.RequestThreshold, CallThreshold: max(s.CallThreshold, r.lapsed), DatedThreshold: s.DatedThreshold,
			})
		})
	})
}

func (r *run) finish(ctx context.Context) error {
	var spans []keys.Span
	for _, s := range r.Manifest.Spans {
		spans = append(spans, s.Bounds())
	}
	step := &seampb.RestoreStep{Phase: seampb.Restoration_REVIEW, Backup: r.id}
	if r.Manifest.Salvage != nil {
		if err := r.Send.enter(ctx, spans[0], &seampb.RestoreStep{Phase: step.Phase, Backup: r.id, Report: packReport(r.Manifest.Salvage.Report)}); err != nil {
			return err
		}
	}
	err := inParallel(ctx, r.Parallel, spans, func(ctx context.Context, s keys.Span) error { return r.Send.enter(ctx, s, step) })
	if err != nil || r.Manifest.Salvage != nil {
		return err
	}
	return r.Send.Open(ctx, r.Parallel)
}

// counter begins a step, and returns what adds to its progress.
func (r *run) counter(step string, total int) func(int) {
	if r.Progress == nil {
		return func(int) {}
	}
	var mu sync.Mutex
	done := 0
	r.Progress(step, 0, total)
	return func(n int) {
		mu.Lock()
		defer mu.Unlock()
		done += n
		r.Progress(step, done, total)
	}
}

// inParallel stops at the first error.
func inParallel[T any](ctx context.Context, width int, items []T, fn func(context.Context, T) error) (err error) {
	if width <= 1 {
		for i := 0; i < len(items) && err == nil; i++ {
			err = fn(ctx, items[i])
		}
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(width)
	for _, item := range items {
		g.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return fn(ctx, item)
		})
	}
	return g.Wait()
}
