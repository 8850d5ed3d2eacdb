package rpc

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/sleep"
)

const (
	// smallAnswer is the size up to which the response to a change needs no reservation.
	smallAnswer = 16 << 10
	// A client that takes longer than readingTime over a response may be dropped for it, as for any other.
	readingTime = 30 * time.Second
)

// Some libraries would make the change again after errNotReading.
var errAnswerLost = status.New(codes.DataLoss, "the call has had its effect, but the client is not reading its responses")

type callKey struct{}

// Reserve is for a unary call that is about to change something. It keeps room for a response of so many bytes,
// which may be 0, or reports that there is none. That response is then sent, however much the client has left unread.
// A later reservation replaces an earlier one. A context that is no call's needs none.
func Reserve(ctx context.Context, bytes int) bool {
	return reserve(ctx, bytes, (*memory.Account).Reserve)
}

// ReserveSpare is Reserve, if the room can easily be spared.
func ReserveSpare(ctx context.Context, bytes int) bool {
	own := Weight(ctx)
	return reserve(ctx, bytes, func(a *memory.Account, bytes int64) (memory.Reservation, bool) { return a.ReserveSpare(own, bytes) })
}

// ResizeReservation changes one that is not 0, for a call that has found the room by itself.
func ResizeReservation(ctx context.Context, bytes int64) {
	call, _ := ctx.Value(callKey{}).(*Call)
	if call == nil {
		return
	}
	call.c.mu.Lock()
	defer call.c.mu.Unlock()
	if !call.closed.Load() && call.reservation.Bytes() > 0 {
		call.reservation.Resize(bytes)
	}
}

// Weight is what a call's request takes of its connection's account. It is 0 for a context that is no call's.
func Weight(ctx context.Context) int64 {
	call, _ := ctx.Value(callKey{}).(*Call)
	if call == nil {
		return 0
	}
	call.c.mu.Lock()
	defer call.c.mu.Unlock()
	return int64(call.weight)
}

func reserve(ctx context.Context, bytes int, take func(*memory.Account, int64) (memory.Reservation, bool)) (ok bool) {
	call, _ := ctx.Value(callKey{}).(*Call)
	if call == nil {
		return true
	}
	call.c.mu.Lock()
	defer call.c.mu.Unlock()
	if call.closed.Load() { // perhaps with a status that says that nothing has changed
		return false
	}
	call.reservation.Close()
	if call.changes = true; bytes == 0 {
		return true
	}
	call.reservation, ok = take(call.c.ledger.account, int64(bytes))
	return ok
}

// Compose makes the response of a unary call that only reads, by [memory.Compose]. That stays charged until it is encoded,
// or until the end of a context that is no call's.
func Compose[T any](ctx context.Context, read func(context.Context) (T, error)) (response T, _ error) {
	draft, err := memory.Compose(ctx, time.Now, sleep.For, func(ctx context.Context) (err error) {
		response, err = read(ctx)
		return err
	})
	if call, ok := ctx.Value(callKey{}).(*Call); ok {
		call.draft = draft
	} else {
		context.AfterFunc(ctx, draft.Release)
	}
	return response, err
}

// dropped returns the status with which a response must be dropped, or nil. What a change
// returns may have grown since it was measured, so it may take twice its reservation. It runs under mu.
func (call *Call) dropped(size int) *status.Status {
	switch {
	case size <= smallMessage || !call.c.crowds():
		return nil
	case !call.changes:
		return errNotReading
	case int64(size) > 2*call.reservation.Bytes()+smallAnswer:
		return errAnswerLost
	}
	return nil
}

// limitReservation follows the sending of the response. It runs under mu.
func (call *Call) limitReservation() {
	if len(call.backlog) > smallAnswer && call.reservation.Bytes() > 0 {
		time.AfterFunc(readingTime, func() {
			call.c.mu.Lock()
			defer call.c.mu.Unlock()
			call.reservation.Close()
		})
	} else {
		call.reservation.Close()
	}
}
