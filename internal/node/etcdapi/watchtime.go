package etcdapi

// Where a watch starts, and how far progress must reach, are asked of the ranges. Some may not answer, and
// a stream's other watches must not wait for those: clients send the next request only after an answer.

import (
	"context"
	"errors"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
)

const (
	// askWithin outlasts an election, and is more than the clocks of two nodes that are sure of the time differ by.
	askWithin = 5 * time.Second
	// presentsAtOnce bounds the feeds that are open only to learn the time, which take far more memory than watches.
	presentsAtOnce = 32
)

// present returns a timestamp that parts the writes to a span that have been acknowledged from those that have yet to be sent.
func (s *Watches) present(ctx context.Context, span keys.Span) (at int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	for s.presents.Acquire(ctx, 1) == nil {
		for batch, failure := range s.cluster.Watch(ctx, span.Start, span.End, client.WatchOptions{}) {
			at, err = batch.Checkpoint, failure
			break
		}
		s.presents.Release(1)
		if err == nil || ctx.Err() == nil && !client.IsRetryable(err) && !errors.Is(err, client.ErrFuture) {
			return at, err
		}
		sleep.For(ctx, retryAfter)
	}
	return 0, client.ErrUnavailable
}

// startOf returns the cursor of a watch that names no start. If its ranges do not say in time, it starts when it was
// asked for, by the cluster's clock. That is askWithin before its confirmation, and so before any write that follows that.
func (s *Watches) startOf(ctx context.Context, span keys.Span) (cursor int64, proven bool, err error) {
	for asked := time.Now(); ctx.Err() == nil; {
		if cursor, err = s.present(ctx, span); !errors.Is(err, client.ErrUnavailable) {
			return cursor, true, err
		} else if now := s.node.SureTime(); now != 0 {
			return seampb.Round(now - int64(time.Since(asked))), false, nil
		}
	}
	return 0, false, ctx.Err()
}

// askProgress has progress sent once it covers every write that has been acknowledged, however long that takes to learn.
func (st *watchStream) askProgress() {
	st.s.mu.Lock()
	defer st.s.mu.Unlock()
	if st.untargeted = true; !st.targeting {
		st.targeting = true
		go st.findTargets()
	}
}

// findTargets gives each request a target that was sought after it came.
func (st *watchStream) findTargets() {
	s := st.s
	s.mu.Lock()
	defer s.mu.Unlock()
	for st.untargeted && st.ctx.Err() == nil {
		st.untargeted = false
		s.mu.Unlock()
		target, err := st.target()
		if err != nil {
			sleep.For(st.ctx, retryAfter)
		}
		if s.mu.Lock(); err != nil {
			st.untargeted = true
			continue
		}
		// The oldest request keeps its target, so that a stream of them cannot put off the answer. The rest share one.
		st.asked = append(st.asked[:min(len(st.asked), 1)], target)
		st.rouse()
	}
	st.targeting = false
}

// target is no earlier than any acknowledged write. While some range has no majority, that holds for the watched spans alone.
func (st *watchStream) target() (target int64, _ error) {
	ctx, cancel := context.WithTimeout(st.ctx, askWithin)
	defer cancel()
	if covering, err := st.s.cluster.CoveringTimestamp(ctx); err == nil {
		return covering, nil
	}
	spans := map[topic]keys.Span{}
	st.s.mu.Lock()
	for _, w := range st.watches {
		spans[topic{start: string(w.span.Start), end: string(w.span.End)}] = w.span
	}
	st.s.mu.Unlock()
	for _, span := range spans {
		at, err := st.s.present(st.ctx, span)
		if err != nil {
			return 0, err
		}
		target = max(target, at)
	}
	return target, nil
}
