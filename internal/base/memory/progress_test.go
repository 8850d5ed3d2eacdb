package memory

import (
	"context"
	"testing"
	"time"
)

func TestCallerIsNotDroppedWhileItsResponseIsSlowlyMade(t *testing.T) {
	const limit = 16 << 20
	p, now := NewPool(limit, 10), time.Unix(1, 0)
	a := p.Open("client", false, func() { t.Error("it was dropped") }, now)
	sleep := func(context.Context, time.Duration) bool { return true }
	draft, err := Compose(WithAccount(t.Context(), a), sleep, func(ctx context.Context) error {
		d := DraftOf(ctx)
		if !d.Grow(limit + allowance) {
			return context.Canceled
		}
		for range 5 {
			d.Grow(-allowance)
			d.Grow(allowance)
			now = now.Add(ReviewEvery)
			p.Review(now)
		}
		return nil
	})
	if draft.Release(); err != nil {
		t.Fatal(err)
	}
}
