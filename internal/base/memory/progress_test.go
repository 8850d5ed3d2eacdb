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
	draft, err := Compose(WithAccount(t.Context(), a), time.Now, sleep, func(ctx context.Context) error {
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

func TestStalledReadersMakeWayOnlyForOneThatGoesShort(t *testing.T) {
	const limit, each = 64 << 20, 2 << 20
	p, now := NewPool(limit, 100), epoch
	review := func() {
		now = now.Add(ReviewEvery)
		p.Review(now)
	}
	for range limit/each - 1 {
		connect(p, "a").Charge(each)
	}
	waiting, healthy := connect(p, "a"), connect(p, "a")
	waiting.Charge(1 << 10)
	for range 60 {
		review()
	}
	if p.Dropped() > 0 || waiting.dropped {
		t.Fatalf("%d were dropped while nobody went short", p.Dropped())
	}
	for began := now; !healthy.TakeSpare(8 << 20); review() {
		if now.Sub(began) > time.Minute {
			t.Fatalf("the stalled readers keep %d bytes", p.Used())
		}
	}
	if waiting.dropped || p.Used() < limit/4 {
		t.Errorf("more were dropped than had to be, and %d bytes are left", p.Used())
	}
}
