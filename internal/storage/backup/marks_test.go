package backup

import (
	"context"
	"io"
	"math"
	"testing"
	"time"
)

// slowMount heeds no context, and lets something happen while it writes.
type slowMount struct {
	Bucket
	meanwhile func()
}

func (b slowMount) Create(_ context.Context, name string, write func(io.Writer) error) error {
	b.meanwhile()
	return b.Bucket.Create(context.Background(), name, write)
}

func TestHoldThatLandsLateChangesNothing(t *testing.T) {
	for released, want := range map[bool]int64{false: 5, true: math.MaxInt64} {
		ctx, b, h, now := t.Context(), InMemory(), Hold{At: 5, By: "a restore"}, time.Unix(100, 0)
		first, giveUp := context.WithCancel(ctx)
		_ = h.Take(first, slowMount{b, func() {
			giveUp()
			if must(t, h.Take(ctx, b, now.Add(time.Millisecond))); released {
				must(t, h.Release(ctx, b))
			}
		}}, now)
		if held, err := EarliestHeld(ctx, b); err != nil || held != want {
			t.Errorf("released: %t, and %d is held: %v", released, held, err)
		}
	}
}

// A slowServer carries out a write whose caller has gone, only later.
type slowServer struct {
	Bucket
	giveUp, later func()
}

func (b *slowServer) Create(ctx context.Context, name string, write func(io.Writer) error) error {
	if b.giveUp(); ctx.Err() != nil {
		b.later = func() { _ = b.Bucket.Create(context.Background(), name, write) }
		return ctx.Err()
	}
	return b.Bucket.Create(ctx, name, write)
}

func TestHoldThatIsGivenUpIsDeletedOnlyOnceItHasLanded(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	b := &slowServer{InMemory(), giveUp, func() {}}
	_ = Hold{At: 5, By: "a restore"}.Take(ctx, b, time.Unix(100, 0))
	b.later()
	if held, err := EarliestHeld(t.Context(), b); err != nil || held != math.MaxInt64 {
		t.Error(held, err)
	}
}
