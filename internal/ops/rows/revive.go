package rows

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
)

// A Cause says why a lost value is not back.
type Cause string

const (
	WrittenAgain Cause = "the key has had another value since"
	MayBeBack    Cause = "the key began again with just that value, so somebody may have put it back"
	DeletedAgain Cause = "it was put back before, and the key has been deleted since"
	OlderIsBack  Cause = "an older value of the key was put back instead"
	Superseded   Cause = "the key has lost a later value too"
	NotUpgraded  Cause = `a counter gets its sequence number back only after "seam upgrade"`
)

// ErrMayBeRepeat ends an undo that could make money twice.
var ErrMayBeRepeat = errors.New("the delete is older than request.keep, so nothing shows whether it has been undone before")

func (c Cause) Error() string { return string(c) }

// A Loss is a value that somebody must decide about. Nothing shows whether a key's later value replaces it, or counts on from 0.
type Loss struct {
	Row
	Cause Cause
	// Date is that of its RequestID.
	Date int64
}

// IsOwed reports whether the loss is a counter's, whose key has counted on without it.
func (l Loss) IsOwed() bool { return l.Cause == WrittenAgain && isCounter(l.Value) }

// RequestID names the write that makes up for the loss. It is the same in every run, and from every source.
func (l Loss) RequestID() string { return fmt.Sprintf("lost-%d", l.Modified) }

// revivedAt is the time of creation that the row's key gets as it is put back. No other write can give it that,
// since a delete must come between. So every later run knows that this very value is back, whatever has been added since.
func (r Row) revivedAt() int64 { return r.Modified + 1 }

// isIn reports whether an item is the row's value, or has gone on from it. The row's own time of creation does not show that,
// since the older value that it began with may have been put back once more.
func (r Row) isIn(item client.Item) bool {
	return item.Modified == r.Modified || item.Created == r.revivedAt()
}

// dateOf returns a time before any undo of the row's delete.
func (f *Filler) dateOf(row Row) int64 { return cmp.Or(f.NoUndoBefore, row.DeletedAt) }

// revive undoes a delete. It returns ErrConditionFailed if nothing is missing, and a Cause if the value is not back.
func (f *Filler) revive(ctx context.Context, row Row) error {
	before, err := f.Client.Get(ctx, row.Key)
	switch {
	case err != nil:
		return err
	case row.isIn(before.Item):
		return client.ErrConditionFailed
	case hasSequence(row.Item) && !f.canRevive():
		return NotUpgraded
	}
	// The ID keeps a second run from bringing back what was rightly deleted after the first, such as a hold that has been voided.
	put, once := f.putOf(row, false), client.DatedRequestID(fmt.Sprintf("undo-%d", row.DeletedAt), f.dateOf(row))
	found, err := f.Client.Mutate(ctx, row.Key, put, once, client.WithPrevious())
	if errors.Is(err, client.ErrNoRoomForID) {
		found, err = f.Client.Mutate(ctx, row.Key, put, client.WithPrevious())
	}
	switch {
	case errors.Is(err, client.ErrForgotten):
		return ErrMayBeRepeat
	case err == nil && found.Timestamp > before.Timestamp:
		return nil
	case err == nil && before.Found && before.Created == found.Timestamp: // an earlier run's, which could not set the time
		return client.ErrConditionFailed
	case err == nil:
		return DeletedAgain
	case !errors.Is(err, client.ErrConditionFailed) || row.isIn(found.Item):
		return err
	case found.Created <= row.Modified:
		return OlderIsBack
	case isCounter(row.Value) && isCounter(found.Value):
		return f.countOn(ctx, row, found.Item)
	case !bytes.Equal(row.Value, found.Value):
		return WrittenAgain
	}
	return err
}

// countOn has a counter that has begun again go on from its lost version, so that it numbers no line twice.
func (f *Filler) countOn(ctx context.Context, lost Row, found client.Item) error {
	if found.Version < lost.Version {
		behind := &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_LESS, Number: lost.Version}
		exists := &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_GREATER}
		_, err := f.Client.Mutate(ctx, lost.Key, &seampb.Mutation{Kind: seampb.Mutation_TOUCH, LeastVersion: lost.Version, Conditions: []*seampb.Condition{exists, behind}})
		if err != nil && !errors.Is(err, client.ErrConditionFailed) {
			return err
		}
	}
	added, err := f.Client.RequestStatus(ctx, lost.Key, client.DatedRequestID(Loss{Row: lost}.RequestID(), f.dateOf(lost)))
	if errors.Is(err, client.ErrForgotten) || err == nil && added.State == client.RequestUnknown {
		return ErrMayBeRepeat
	} else if err != nil {
		return err
	} else if added.State == client.RequestApplied {
		return client.ErrConditionFailed
	}
	// A put by hand, or before cluster version 5, leaves no mark. Only the value that it wrote can give it away.
	first, err := f.Client.Get(ctx, lost.Key, client.At(found.Created))
	if errors.Is(err, client.ErrTooOld) {
		first.Item = found
	} else if err != nil {
		return err
	}
	if bytes.Equal(first.Value, lost.Value) {
		return MayBeBack
	}
	return WrittenAgain
}

// PastLostWrites gives a counter of a backup a version beyond any that it can have reached in so long, at a write each microsecond.
// Its statement may have later lines, whose numbers it must not use again.
func (r Row) PastLostWrites(since time.Duration) Row {
	if isCounter(r.Value) {
		r.Version += max(since.Microseconds(), 0)
	}
	return r
}
