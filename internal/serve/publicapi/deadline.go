package publicapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
)

// A fifth of a call's time, up to maxAnswerTime, is kept for its answer.
const maxAnswerTime = 200 * time.Millisecond

// answerInTime ends a call's work before its deadline, at which a gRPC client stops listening. Otherwise one
// transaction that waits would hide the outcomes of its whole batch, and a node that waits would seem frozen.
func answerInTime(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if deadline, ok := ctx.Deadline(); ok {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/5, maxAnswerTime)))
			defer cancel()
		}
		return next(ctx, req, info, handler)
	}
}
