package publicapi

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/client"
)

// maxMessage keeps a status, which has its message twice, within what gRPC's clients take as trailers.
const maxMessage = 1 << 10

// An unknown outcome is not Unavailable, which proxies and libraries repeat by themselves. A refusal
// is no 4xx, since a caller would take that for the answer to an earlier call whose outcome it does not know.
var codesOf = map[apipb.Error_Reason]struct {
	grpc codes.Code
	http int
}{
	apipb.Error_OUTCOME_UNKNOWN:      {codes.DeadlineExceeded, http.StatusGatewayTimeout},
	apipb.Error_REQUEST_ID_FORGOTTEN: {codes.DataLoss, http.StatusInternalServerError},
	apipb.Error_UNAVAILABLE:          {codes.Unavailable, http.StatusServiceUnavailable},
	apipb.Error_OVERLOADED:           {codes.ResourceExhausted, http.StatusTooManyRequests},
	apipb.Error_REFUSED:              {codes.Unavailable, http.StatusServiceUnavailable},
	apipb.Error_BELOW_MIN:            {codes.FailedPrecondition, http.StatusUnprocessableEntity},
	apipb.Error_ABOVE_MAX:            {codes.FailedPrecondition, http.StatusUnprocessableEntity},
	apipb.Error_CONDITION_FAILED:     {codes.FailedPrecondition, http.StatusUnprocessableEntity},
	apipb.Error_OVERFLOW:             {codes.FailedPrecondition, http.StatusUnprocessableEntity},
	apipb.Error_NOT_A_COUNTER:        {codes.FailedPrecondition, http.StatusUnprocessableEntity},
	apipb.Error_KEY_ABSENT:           {codes.FailedPrecondition, http.StatusUnprocessableEntity},
	apipb.Error_KEY_EXISTS:           {codes.FailedPrecondition, http.StatusUnprocessableEntity},
	apipb.Error_READS_TOO_LARGE:      {codes.FailedPrecondition, http.StatusUnprocessableEntity},
	apipb.Error_INVALID:              {codes.InvalidArgument, http.StatusBadRequest},
	apipb.Error_REQUEST_ID_REUSED:    {codes.InvalidArgument, http.StatusBadRequest},
	apipb.Error_PERMISSION_DENIED:    {codes.PermissionDenied, http.StatusForbidden},
	apipb.Error_TIMESTAMP_TOO_OLD:    {codes.OutOfRange, http.StatusBadRequest},
	apipb.Error_TIMESTAMP_IN_FUTURE:  {codes.OutOfRange, http.StatusBadRequest},
	apipb.Error_OTHER_CLUSTER:        {codes.InvalidArgument, http.StatusBadRequest},
	apipb.Error_NOT_FOUND:            {codes.NotFound, http.StatusNotFound},
}

// reasons has the client's errors, each ahead of any that it also is.
var reasons = []struct {
	err    error
	reason apipb.Error_Reason
}{
	{client.ErrForgotten, apipb.Error_REQUEST_ID_FORGOTTEN},
	{client.ErrUnknownOutcome, apipb.Error_OUTCOME_UNKNOWN},
	{client.ErrBelowFloor, apipb.Error_BELOW_MIN},
	{client.ErrAboveCeiling, apipb.Error_ABOVE_MAX},
	{client.ErrExists, apipb.Error_KEY_EXISTS},
	{client.ErrAppendOnly, apipb.Error_PERMISSION_DENIED},
	{client.ErrAbsent, apipb.Error_KEY_ABSENT},
	{client.ErrConditionFailed, apipb.Error_CONDITION_FAILED},
	{client.ErrOverflow, apipb.Error_OVERFLOW},
	{client.ErrNotCounter, apipb.Error_NOT_A_COUNTER},
	{client.ErrRequestIDReused, apipb.Error_REQUEST_ID_REUSED},
	{client.ErrOtherCluster, apipb.Error_OTHER_CLUSTER},
	{client.ErrNoCursor, apipb.Error_NOT_FOUND},
	{client.ErrCursorDenied, apipb.Error_PERMISSION_DENIED},
	{client.ErrInvalid, apipb.Error_INVALID},
	{client.ErrTooOld, apipb.Error_TIMESTAMP_TOO_OLD},
	{client.ErrFuture, apipb.Error_TIMESTAMP_IN_FUTURE},
	{client.ErrRefused, apipb.Error_REFUSED},
	{client.ErrOverloaded, apipb.Error_OVERLOADED},
	{client.ErrUnavailable, apipb.Error_UNAVAILABLE},
	{client.ErrClosed, apipb.Error_UNAVAILABLE},
}

// A failure is an error as the caller is told it.
type failure struct{ detail *apipb.Error }

func (f failure) Error() string { return f.detail.Message }

// GRPCStatus is how gRPC finds the code.
func (f failure) GRPCStatus() *status.Status {
	st, _ := status.New(codesOf[f.detail.Reason].grpc, f.detail.Message).WithDetails(f.detail) // cannot fail: the text is valid
	return st
}

func fail(reason apipb.Error_Reason, format string, args ...any) failure {
	text := fmt.Sprintf(format, args...)
	if len(text) > maxMessage { // the cause may follow a long key
		text = text[:maxMessage/2] + "..." + text[len(text)-maxMessage/2:]
	}
	return failure{&apipb.Error{Reason: reason, Message: strings.ToValidUTF8(text, "\uFFFD")}}
}

func invalid(format string, args ...any) error { return fail(apipb.Error_INVALID, format, args...) }

// failureOf translates an error of the client. One that it does not know promises nothing.
func failureOf(err error) failure {
	if f, ok := errors.AsType[failure](err); ok {
		return f
	}
	for _, r := range reasons {
		if errors.Is(err, r.err) {
			return fail(r.reason, "%v", err)
		}
	}
	return fail(apipb.Error_OUTCOME_UNKNOWN, "%v", err)
}

// failureOfLeg is failureOf for what happened at a key, at a timestamp.
func failureOfLeg(leg *client.LegError, timestamp int64) failure {
	var f failure
	key, err, total := leg.Key, leg.Err, cmp.Or(leg.WideTotal, big.NewInt(leg.Total))
	switch {
	case errors.Is(err, client.ErrReadsTooLarge):
		return fail(apipb.Error_READS_TOO_LARGE, "%v", err)
	case len(key) == 0:
		f = fail(apipb.Error_CONDITION_FAILED, "the commit time would have been %d, which the condition does not allow", timestamp)
		f.detail.Timestamp = &timestamp
		return f
	case errors.Is(err, client.ErrBelowFloor):
		f = fail(apipb.Error_BELOW_MIN, "key %q holds %d, and would be left below the minimum", key, total)
	case errors.Is(err, client.ErrAboveCeiling):
		f = fail(apipb.Error_ABOVE_MAX, "key %q holds %d, and would be left above the maximum", key, total)
	default:
		return failureOf(fmt.Errorf("key %q: %w", key, err))
	}
	if f.detail.Timestamp = &timestamp; leg.WideTotal != nil {
		f.detail.WideTotal = new(total.String())
	} else {
		f.detail.Total = &leg.Total
	}
	return f
}
