package client

import (
	"context"
	"sync/atomic"
	"time"
)

// retryTime is how much of Config.Timeout the requests of one operation have spent on retries. The
// attempts that are answered cost nothing, so a long scan that is getting on well is never cut short.
type retryTime struct{ spent atomic.Pointer[atomic.Int64] }

// renew begins a whole timeout. The calls that are under way go on with the last.
func (r *retryTime) renew() *retryTime {
	r.spent.Store(new(atomic.Int64))
	return r
}

type retryTimeKey struct{}

// sharingTimeout returns the context of an operation that makes several requests.
func sharingTimeout(ctx context.Context) context.Context {
	if retryTimeOf(ctx) != nil {
		return ctx
	}
	return context.WithValue(ctx, retryTimeKey{}, new(retryTime).renew())
}

func retryTimeOf(ctx context.Context) *retryTime {
	r, _ := ctx.Value(retryTimeKey{}).(*retryTime)
	return r
}

// inheritRetries makes a new call as old as its operation's retries so far.
func (k *call) inheritRetries() {
	if r := retryTimeOf(k.ctx); r != nil {
		k.retryTime = r.spent.Load()
		k.began -= time.Duration(k.retryTime.Load())
	}
}

// bequeathRetries is for a call that ends. Calls that waited side by side count once.
func (k *call) bequeathRetries(answered bool) {
	if k.retryTime == nil || k.failures == 0 && !k.uncovered {
		return
	}
	until := k.sent
	if !answered {
		until = k.c.clock.mono()
	}
	spent, own := k.retryTime, int64(until-k.began)
	for old := spent.Load(); own > old && !spent.CompareAndSwap(old, own); {
		old = spent.Load()
	}
}
