package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client/scan"
	"github.com/seamkv/seam/internal/txn/plan"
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
	ErrUnknownOutcome = plan.ErrUnknownOutcome
	// ErrForgotten means that the request ID may have been used and forgotten, so that no repeat can
	// tell what became of it. It is also an ErrUnknownOutcome.
	ErrForgotten = plan.ErrForgotten
	// ErrConditionFailed means that the write's conditions did not hold. The
	// Result says what the key held instead.
	ErrConditionFailed = errors.New("condition failed")
	// ErrBelowFloor means that an add would have gone below its Floor. It is also
	// an ErrConditionFailed.
	ErrBelowFloor = fmt.Errorf("%w: the total would be below the floor", ErrConditionFailed)
	// ErrAboveCeiling means that an add would have gone above its Ceiling. It is also an ErrConditionFailed.
	ErrAboveCeiling = fmt.Errorf("%w: the total would be above the ceiling", ErrConditionFailed)
	// ErrTooOld means that the read's timestamp is older than the kept history.
	ErrTooOld = scan.ErrTooOld
	// ErrFuture means that the read's timestamp is too far ahead of the clock.
	ErrFuture = scan.ErrFuture
	// ErrInvalid means that the request is wrong in itself, or for the key's value.
	ErrInvalid = plan.ErrInvalid
	// ErrRefused means that the certificate does not allow the request, that it must wait for an upgrade, that a range cannot be changed in that way as
	// things stand, or that a whole range has no room for another [RequestID]. One busy key spills in its place.
	ErrRefused = plan.ErrRefused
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
	if e.GetDeclined() == seampb.Decline_APPEND_ONLY {
		return ErrAppendOnly
	}
	if why, ok := declines[e.GetDeclined()]; ok { // it is an ErrInvalid, and what a transaction's leg would have met
		return wordedError{ErrInvalid.Error() + ": " + e.Message, []error{why, ErrInvalid}}
	}
	kind := ErrUnavailable
	for _, w := range wireCodes {
		if w.code == e.GetCode() && !errors.Is(w.kind, ErrUnknownOutcome) {
			kind = w.kind
		}
	}
	if e.GetMessage() == "" {
		return kind
	}
	return fmt.Errorf("%w: %s", kind, e.Message)
}

// wireCodes has the errors of a request, each ahead of any that it also is.
var wireCodes = []struct {
	kind error
	code seampb.Error_Code
}{
	{ErrForgotten, seampb.Error_FORGOTTEN},
	{ErrUnknownOutcome, seampb.Error_UNKNOWN_OUTCOME},
	{ErrInvalid, seampb.Error_INVALID_ARGUMENT},
	{ErrTooOld, seampb.Error_TOO_OLD},
	{ErrFuture, seampb.Error_FUTURE},
	{ErrRefused, seampb.Error_REFUSED},
	{ErrOverloaded, seampb.Error_OVERLOADED},
	{errRestoring, seampb.Error_CLOSED},
	{ErrUnavailable, seampb.Error_UNAVAILABLE},
}

// wireError is the reverse of a call's verdict. An error that it does not know promises nothing.
func wireError(err error) *seampb.Error {
	for _, w := range wireCodes {
		if errors.Is(err, w.kind) {
			message := strings.TrimLeft(strings.TrimPrefix(err.Error(), w.kind.Error()), ": ")
			return &seampb.Error{Code: w.code, Message: message, Reused: errors.Is(err, ErrRequestIDReused)}
		}
	}
	return &seampb.Error{Code: seampb.Error_UNKNOWN_OUTCOME, Message: err.Error()}
}

// unknownAfter keeps of a failure its words and what ended the call, but not its kind, which would say that nothing has changed.
func unknownAfter(ctx context.Context, doubt string, err error) error {
	kinds := []error{ErrUnknownOutcome}
	for _, end := range []error{context.Canceled, context.DeadlineExceeded, ErrClosed} {
		if errors.Is(err, end) || ctx.Err() == end {
			kinds = append(kinds, end)
		}
	}
	return wordedError{fmt.Sprintf("%v: %s: %v", ErrUnknownOutcome, doubt, err), kinds}
}

// A wordedError is each of some errors, in words of its own.
type wordedError struct {
	text  string
	kinds []error
}

func (e wordedError) Error() string   { return e.text }
func (e wordedError) Unwrap() []error { return e.kinds }

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}
