package etcdapi

// Only a few streams have a turn at a large revision, which bounds the node's memory. A slow one gives its turn up between
// two parts if others wait, so a quick one waits for parts and not for whole revisions. Slow ones also need a seat,
// which they keep to the end. If they all took turns instead, each might end after its history had expired.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/sleep"
)

// A stream is slow if its client takes slowPart to make room for a part.
const slowPart = 250 * time.Millisecond

var (
	errHoldsUp  = status.Error(codes.Unavailable, "seam: the client is not reading a large revision, and others wait")
	errGivesWay = errors.New("the stream gives way to others")
)

// A largeTurn is what a stream holds while it sends one large revision.
type largeTurn struct {
	st           *watchStream
	held, seated bool
	// slow is set if the last part was.
	slow bool
}

func (t *largeTurn) await(places *semaphore.Weighted) error {
	t.st.s.awaitingLarge.Add(1)
	defer t.st.s.awaitingLarge.Add(-1)
	return places.Acquire(t.st.ctx, 1)
}

func (t *largeTurn) take() error {
	err := t.await(t.st.s.sendingLarge)
	if t.held = err == nil; t.held {
		t.st.account.Charge(largeBytes)
	}
	return err
}

func (t *largeTurn) release() {
	if t.held {
		t.held = false
		t.st.account.Release(largeBytes)
		t.st.s.sendingLarge.Release(1)
	}
}

func (t *largeTurn) end() {
	if t.release(); t.seated {
		t.st.s.slowSeats.Release(1)
	}
}

// send sends a part. The stream is ended if others wait while its client reads nothing.
func (t *largeTurn) send(send func() error) error {
	ctx, sent := context.WithCancel(t.st.ctx)
	defer sent()
	go func() {
		for sleep.For(ctx, leaveAfter) {
			if t.st.s.awaitingLarge.Load() > 0 {
				t.st.end(errHoldsUp)
			}
		}
	}()
	began := time.Now()
	err := send()
	if t.slow = time.Since(began) >= slowPart; t.slow && !t.seated {
		t.seated = t.st.s.slowSeats.TryAcquire(1)
	}
	return err
}

func (t *largeTurn) mustGiveWay() bool {
	return t.slow && (!t.seated || t.st.s.awaitingLarge.Load() > 0)
}

// giveWay returns once the stream has a seat, and a turn again.
func (t *largeTurn) giveWay() error {
	if t.release(); !t.seated {
		if err := t.await(t.st.s.slowSeats); err != nil {
			return err
		}
		t.seated = true
	}
	return t.take()
}
