package client

import (
	"errors"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/clientlogic/scan"
	"github.com/seamkv/seam/internal/clientlogic/txn"
)

// The kinds of failure. When a context ends a request, the error is also the
// context's.
var (
	// ErrUnavailable means that the request could not be served in time, and
	// changed nothing.
	ErrUnavailable = scan.ErrUnavailable
	// ErrTooBusy means that a current scan found no instant at which all its ranges
	// stood still. A [Snapshot] scan needs none. It is also an ErrUnavailable.
	ErrTooBusy = scan.ErrTooBusy
	// ErrProvisional means that a [Covering] read at a [Provisional] timestamp found later writes, which may have been
	// acknowledged before that was given out. Begin again with a current read. It is also an ErrUnavailable.
	ErrProvisional = fmt.Errorf("%w: the timestamp was given out while some range was out of reach, "+
		"and these keys have later writes; begin again with a current read", ErrUnavailable)
	// ErrOverloaded means that the request was refused for lack of capacity.
	ErrOverloaded = errors.New("overloaded")
	// ErrNoReplica means that the node named by OnNode cannot serve the range.
	// It is also an ErrUnavailable.
	ErrNoReplica = fmt.Errorf("%w: no such replica", ErrUnavailable)
	// ErrUnknownOutcome means that the write may have been applied, or may yet be.
	ErrUnknownOutcome = txn.ErrUnknownOutcome
	// ErrForgotten means that the request ID may have been used and forgotten, so that no repeat can
	// tell what became of it. It is also an ErrUnknownOutcome.
	ErrForgotten = txn.ErrForgotten
	// ErrConditionFailed means that the write's conditions did not hold. The
	// Result says what the key held instead.
	ErrConditionFailed = errors.New("condition failed")
	// ErrBelowFloor means that an add would have gone below its Floor. It is also
	// an ErrConditionFailed.
	ErrBelowFloor = fmt.Errorf("%w: the total would be below the floor", ErrConditionFailed)
	// ErrTooOld means that the read's timestamp is older than the kept history.
	ErrTooOld = scan.ErrTooOld
	// ErrFuture means that the read's timestamp is too far ahead of the clock.
	ErrFuture = scan.ErrFuture
	// ErrInvalid means that the request is wrong in itself, or for the key's value.
	ErrInvalid = txn.ErrInvalid
	// ErrRefused means that a range cannot be changed in that way as things stand,
	// or that a range has no room for another [RequestID].
	ErrRefused = txn.ErrRefused
	// ErrClosed means that the client was closed.
	ErrClosed = errors.New("client closed")
)

// errRestoring is an ErrUnavailable that the client does not retry, since a restore takes long.
var errRestoring = fmt.Errorf("%w", ErrUnavailable)

// IsRetryable reports whether a request that failed with err changed nothing
// and may succeed if it is made again.
func IsRetryable(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded)
}

// errorOf gives the error of an attempt that is known to have changed nothing.
func errorOf(e *seampb.Error) error {
	if e.GetReused() {
		return ErrRequestIDReused
	}
	kind := ErrUnavailable
	switch e.GetCode() {
	case seampb.Error_OVERLOADED:
		kind = ErrOverloaded
	case seampb.Error_INVALID_ARGUMENT:
		kind = ErrInvalid
	case seampb.Error_TOO_OLD:
		kind = ErrTooOld
	case seampb.Error_FUTURE:
		kind = ErrFuture
	case seampb.Error_CLOSED:
		kind = errRestoring
	case seampb.Error_REFUSED:
		kind = ErrRefused
	}
	if e.GetMessage() == "" {
		return kind
	}
	return fmt.Errorf("%w: %s", kind, e.Message)
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}
