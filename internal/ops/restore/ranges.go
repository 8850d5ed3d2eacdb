package restore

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

// Send takes a request to the leader of its key's range, and retries as a client does. It may change the request.
type Send func(context.Context, *seampb.Request) (*seampb.Response, error)

// ErrUnfinished refuses to open a cluster that lacks some of its data.
var ErrUnfinished = errors.New(`the restore has not finished: run "seam restore" again`)

// ErrNotRestored keeps a restore that was refused from passing for one that has been opened.
var ErrNotRestored = errors.New(`this cluster has not been restored, so there is nothing to open: check --endpoints, or run "seam restore"`)

// stuckError is a range that has not done what it was asked.
type stuckError struct{ status *seampb.RestoreStatus }

func (e stuckError) Error() string {
	return fmt.Sprintf("the range %v is in phase %v, as if another restore were running", e.status.Span(), e.status.Phase())
}

func (send Send) ask(ctx context.Context, op *seampb.RangeOp) (*seampb.RestoreStatus, error) {
	resp, err := send(ctx, &seampb.Request{RangeOp: op})
	if err == nil && resp.Restore == nil {
		err = errors.New("the node did not describe the range")
	}
	return resp.GetRestore(), err
}

// split does nothing at either end of the keyspace.
func (send Send) split(ctx context.Context, key []byte) (err error) {
	if len(key) > 0 {
		_, err = send(ctx, &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: key, Restore: &seampb.RestoreStep{}}})
	}
	return err
}

// walk asks each of a span's ranges in turn, for as long as check, if there is one, accepts the answers.
func (send Send) walk(ctx context.Context, span keys.Span, kind seampb.RangeOp_Kind, step *seampb.RestoreStep,
	check func(*seampb.RestoreStatus) error) (ranges []*seampb.RestoreStatus, _ error) {
	for {
		s, err := send.ask(ctx, &seampb.RangeOp{Kind: kind, Key: span.Start, Boundary: span.End, Restore: step})
		if err == nil && check != nil {
			err = check(s)
		}
		if err != nil {
			return nil, err
		}
		if ranges, span.Start = append(ranges, s), s.End; keys.CompareEnds(s.End, span.End) >= 0 {
			return ranges, nil
		}
	}
}

// Look describes a span's ranges, in order.
func (send Send) Look(ctx context.Context, span keys.Span) ([]*seampb.RestoreStatus, error) {
	return send.walk(ctx, span, seampb.RangeOp_RESTORE, nil, nil)
}

// Begun returns the time that an unfinished restore is loading, if that is another one of an outline's cluster, or else 0.
// It also describes the first range.
func (send Send) Begun(ctx context.Context, outline *backup.Manifest) (int64, *seampb.RestoreStatus, error) {
	ranges, err := send.Look(ctx, keys.Span{})
	if err != nil {
		return 0, nil, err
	} else if ranges[0].Phase() < seampb.Restoration_LOADING || !slices.ContainsFunc(ranges, func(s *seampb.RestoreStatus) bool { return s.Phase().Closed() }) {
		return 0, ranges[0], nil
	}
	const longestOutage = int64(30 * 24 * time.Hour) // another cluster's ID gives a random time
	if at := backup.TimeIn(ranges[0].Restoration.Backup, outline.Cluster); at != outline.Timestamp && max(outline.Timestamp-longestOutage, 0) < at && at < outline.Timestamp+longestOutage {
		return at, ranges[0], nil
	}
	return 0, ranges[0], nil
}

// Unfinished reports whether the cluster may hold just a part of an outline, and so needs its files again.
func (send Send) Unfinished(ctx context.Context, outline *backup.Manifest) bool {
	ranges, err := send.Look(ctx, keys.Span{})
	return err != nil || slices.ContainsFunc(ranges, func(s *seampb.RestoreStatus) bool {
		return s.Phase().Closed() && s.Restoration.Backup == outline.ID()
	})
}

// enter returns once all of a span's ranges have reached a phase.
func (send Send) enter(ctx context.Context, span keys.Span, step *seampb.RestoreStep) error {
	_, err := send.walk(ctx, span, seampb.RangeOp_RESTORE, step, func(s *seampb.RestoreStatus) error {
		switch {
		case s.Phase() >= seampb.Restoration_LOADING && s.Restoration.Backup != step.Backup:
			return ErrOtherBackup
		case s.Phase() < step.Phase, s.Occupied:
			return stuckError{s}
		case step.Phase == seampb.Restoration_LOADING:
			return otherRestore(s, step.Backup, step.Through != 0)
		}
		return nil
	})
	return err
}

// Open lets everyone into a cluster that has been restored. It is safe to repeat.
func (send Send) Open(ctx context.Context, parallel int) error {
	ranges, err := send.Look(ctx, keys.Span{})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(ranges, func(s *seampb.RestoreStatus) bool { return s.Phase() != seampb.Restoration_NONE }) {
		return ErrNotRestored
	}
	if slices.ContainsFunc(ranges, func(s *seampb.RestoreStatus) bool { return s.Phase() < seampb.Restoration_REVIEW }) {
		return ErrUnfinished
	}
	return inParallel(ctx, parallel, ranges, func(ctx context.Context, s *seampb.RestoreStatus) error {
		return send.enter(ctx, s.Span(), &seampb.RestoreStep{Phase: seampb.Restoration_OPEN, Backup: s.Restoration.Backup})
	})
}

// ClearDoubt lets a span take new request IDs again, and returns the parts that were in doubt.
// It splits a range that reaches beyond the span, so that the rest stays in doubt.
func (send Send) ClearDoubt(ctx context.Context, span keys.Span) ([]keys.Span, error) {
	ranges, err := send.Look(ctx, span)
	cleared := Doubtful(ranges)
	for i := 0; err == nil && i < len(cleared); i++ {
		cleared[i] = cleared[i].Intersect(span)
		err = send.clearDoubt(ctx, cleared[i])
	}
	return cleared, err
}

func (send Send) clearDoubt(ctx context.Context, span keys.Span) error {
	for {
		if err := errors.Join(send.split(ctx, span.Start), send.split(ctx, span.End)); err != nil {
			return err
		}
		ranges, err := send.walk(ctx, span, seampb.RangeOp_CLEAR_DOUBT, nil, nil)
		if len(Doubtful(ranges)) == 0 { // or ranges have merged meanwhile
			return err
		}
	}
}

// Doubtful returns the spans in which a request ID that has no record is answered with "outcome unknown".
func Doubtful(ranges []*seampb.RestoreStatus) (spans []keys.Span) {
	for i, s := range ranges {
		switch {
		case !s.InDoubt:
		case i > 0 && ranges[i-1].InDoubt:
			spans[len(spans)-1].End = s.End
		default:
			spans = append(spans, s.Span())
		}
	}
	return spans
}
