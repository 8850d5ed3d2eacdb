// Package hedge asks several nodes the same question, and waits for none of them alone.
package hedge

import (
	"context"
	"time"
)

// First returns the first answer from one of n nodes, n > 0. It asks them in order,
// the next whenever one has failed or the pause has passed. If none answers before
// ctx ends, it returns their errors in the order in which they came.
func First[T any](ctx context.Context, n int, pause time.Duration, ask func(ctx context.Context, i int) (T, error)) (answer T, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		answer T
		err    error
	}
	outcomes := make(chan outcome, n)
	for asked := 0; ; {
		var next <-chan time.Time
		if asked == 0 || asked < n && ctx.Err() == nil {
			go func(i int) {
				answer, err := ask(ctx, i)
				outcomes <- outcome{answer, err}
			}(asked)
			asked, next = asked+1, time.After(pause)
		} else if len(failures) == asked {
			return answer, failures
		}
		select {
		case <-next:
		case o := <-outcomes:
			if o.err == nil {
				return o.answer, nil
			}
			failures = append(failures, o.err)
		}
	}
}
