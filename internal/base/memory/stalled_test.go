package memory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

func TestLargeReadIsServedBehindStalledStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(64<<20, 1000)
		read := func(bytes int64, stalls bool) error {
			ctx, drop := context.WithCancel(t.Context())
			defer drop()
			compose := Compose
			if stalls {
				compose = ComposeStream
			}
			d, err := compose(WithAccount(ctx, p.Open("a", false, drop, time.Now())), time.Now, sleep.For, func(ctx context.Context) error {
				if !DraftOf(ctx).Grow(bytes) {
					return context.DeadlineExceeded
				} else if stalls {
					DraftOf(ctx).Finalize()
					<-ctx.Done()
				}
				return nil
			})
			d.Release()
			return err
		}
		go func() {
			for sleep.For(t.Context(), ReviewEvery) {
				p.Review(time.Now())
			}
		}()
		for range 150 {
			go func() { _ = read(12<<20, true) }()
			time.Sleep(40 * time.Millisecond)
		}
		began := time.Now()
		if err := read(5<<20, false); err != nil || time.Since(began) > 12*time.Second {
			t.Errorf("after %v the read got %v", time.Since(began), err)
		}
		for feed := p.Open("a", false, func() {}, time.Now()); !feed.TakeSpare(2 << 20); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 12*time.Second {
				t.Fatalf("the streams still hold %d bytes, and leave a feed none to spare", p.Used())
			}
		}
	})
}
