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
