package client

import (
	"context"
	"sync/atomic"
	"time"
)

// retryTime is how much of Config.Timeout the requests of one operation have spent on retries. The
// attempts that are answered cost nothing, so a long scan that is getting on well is never cut short.
type retryTime struct{ spent atomic.Int64 }

type retryTimeKey struct{}

// sharingTimeout returns the context of an operation that makes several requests.
func sharingTimeout(ctx context.Context) context.Context {
	if retryTimeOf(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, retryTimeKey{}, new(retryTime))
}

func retryTimeOf(ctx context.Context) *retryTime {
	r, _ := ctx.Value(retryTimeKey{}).(*retryTime)
	return r
}

// inheritRetries makes a new call as old as its operation's retries so far.
func (k *call) inheritRetries() {
	if k.retryTime = retryTimeOf(k.ctx); k.retryTime != nil {
		k.began -= time.Duration(k.retryTime.spent.Load())
	}
}

// bequeathRetries is for a call that ends. Calls that waited side by side count once.
func (k *call) bequeathRetries(answered bool) {
	if k.retryTime == nil || k.failures == 0 && !k.uncovered {
		return
	}
	until := k.sent
	if !answered {
		until = k.c.mono()
	}
	spent, own := &k.retryTime.spent, int64(until-k.began)
	for old := spent.Load(); own > old && !spent.CompareAndSwap(old, own); {
		old = spent.Load()
	}
}
