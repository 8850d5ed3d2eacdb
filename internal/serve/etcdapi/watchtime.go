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
	// askWithin outlasts an election.
	askWithin = 5 * time.Second
	// startWithin is how long a watch whose ranges are silent may hold up its stream's requests.
	startWithin = 3 * askWithin
	// noStart confirms a watch that has no start. One that resumes at it, or just after, is compacted.
	noStart = -2
	// presentsAtOnce bounds the feeds that are open only to learn the time, which take far more memory than watches.
	presentsAtOnce = 32
)

// present returns a timestamp that parts the writes to a span that have been acknowledged from those that have yet to be sent.
// It tries until a deadline. A try that has waited long for its place still has a second, since those ahead may be of other ranges.
func (s *Watches) present(ctx context.Context, span keys.Span, within time.Duration) (at int64, err error) {
	for deadline := time.Now().Add(within); time.Now().Before(deadline) && s.takePlace(ctx, span, deadline); sleep.For(ctx, retryAfter) {
		try, cancel := context.WithTimeout(ctx, max(time.Until(deadline), time.Second))
		for batch, failure := range s.cluster.Watch(try, span.Start, span.End, client.WatchOptions{}) {
			at, err = batch.Checkpoint, failure
			break
		}
		late := try.Err() != nil
		cancel()
		s.presents.Release(1)
		if err == nil || !late && !client.IsRetryable(err) && !errors.Is(err, client.ErrFuture) {
			return at, err
		}
	}
	return 0, client.ErrUnavailable
}

// takePlace first waits for the span's ranges, so that those which are lost take no place from the rest.
func (s *Watches) takePlace(ctx context.Context, span keys.Span, deadline time.Time) bool {
	try, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	silent := s.cluster.Reach(try, span) != nil && !time.Now().Before(deadline) // the feed will meet any other failure
	return !silent && s.presents.Acquire(ctx, 1) == nil
}

// startNow sets the cursor of a watch that names no start. Only its ranges know where their next writes will commit,
// so no clock can stand in for them. If they stay silent it has noStart, and instead is a revision to name in its place.
func (w *watch) startNow() (instead int64, err error) {
	for s, ctx := w.stream.s, w.stream.ctx; ctx.Err() == nil; {
		if w.cursor, err = s.present(ctx, w.span, startWithin); !errors.Is(err, client.ErrUnavailable) {
			w.proven = true
			return 0, err
		} else if now := s.node.SureTime(); now != 0 {
			w.cursor = noStart
			return seampb.Round(now), nil
		}
	}
	return 0, w.stream.ctx.Err()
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
		at, err := st.s.present(st.ctx, span, askWithin)
		if err != nil {
			return 0, err
		}
		target = max(target, at)
	}
	return target, nil
}
