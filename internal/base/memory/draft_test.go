package memory

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
)

var errRefused = errors.New("no room")

// list makes a response a page at a time, and takes a while to send it.
func list(ctx context.Context, a *Account, size int64, sending time.Duration) (pages int, err error) {
	d, err := Compose(WithAccount(ctx, a), time.Now, sleep.For, func(ctx context.Context) error {
		if !DraftOf(ctx).MayBegin() {
			return errRefused
		}
		for range size >> 19 {
			time.Sleep(time.Millisecond)
			if pages++; !DraftOf(ctx).Grow(1 << 19) {
				return errRefused
			}
		}
		return nil
	})
	if err != nil {
		return pages, err
	}
	done := d.HandOver()
	time.Sleep(2 * lookEvery) // so that the line looks just then
	a.Charge(size)
	done()
	time.Sleep(sending)
	a.Release(size)
	return pages, nil
}

func TestEveryListOfACrowdIsAnswered(t *testing.T) {
	for _, limit := range []int64{24 << 20, 32 << 20, 256 << 20} {
		for _, sending := range []time.Duration{0, 3 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				p := NewPool(limit, 1000)
				var wg sync.WaitGroup
				for i := range 40 {
					a := p.Open(Client("", fmt.Sprint(i)), false, func() { t.Error("a connection was dropped") }, time.Now())
					wg.Go(func() {
						if pages, err := list(t.Context(), a, 30<<20, sending); err != nil || pages > 3*60 {
							t.Errorf("in a pool of %d, a list of 60 pages read %d: %v", limit, pages, err)
						}
					})
				}
				if wg.Wait(); p.Used() != 0 {
					t.Errorf("%d bytes are still counted", p.Used())
				}
			})
		}
	}
}

func TestCertificatesTakeTurnsInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(32<<20, 10)
		crowd, lone := p.Open("crowd a", false, nil, time.Now()), p.Open("lone a", false, nil, time.Now())
		ctx, cancel := context.WithCancel(t.Context())
		var wg sync.WaitGroup
		for range 200 {
			wg.Go(func() { _, _ = list(ctx, crowd, 20<<20, 0) })
		}
		time.Sleep(time.Second)
		began := time.Now()
		if _, err := list(ctx, lone, 20<<20, 0); err != nil || time.Since(began) > 300*time.Millisecond {
			t.Errorf("a list of 40 ms took %v: %v", time.Since(began), err)
		}
		cancel()
		if wg.Wait(); p.Used() != 0 || len(p.line.waiting)+len(p.line.admitted) > 0 {
			t.Errorf("those who gave up left %d bytes, or their places", p.Used())
		}
	})
}

func TestLineThatCannotMoveIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(32<<20, 10)
		p.Open("slow a", false, nil, time.Now()).Charge(p.Largest())
		if _, err := list(t.Context(), p.Open("other a", false, nil, time.Now()), 20<<20, 0); err != errRefused || !p.Refused() {
			t.Errorf("it ended with %v", err)
		}
	})
}

func TestResponseThatIsPartlySentIsNotMadeAgain(t *testing.T) {
	ctx, attempts := WithAccount(t.Context(), NewPool(32<<20, 1).Open("a a", false, nil, time.Now())), 0
	_, err := Compose(ctx, time.Now, sleep.For, func(ctx context.Context) error {
		DraftOf(ctx).Finalize()
		if attempts++; attempts > 1 || DraftOf(ctx).Grow(1<<30) {
			return nil
		}
		return errRefused
	})
	if err != errRefused {
		t.Errorf("after %d attempts it ended with %v", attempts, err)
	}
}

func TestResponseThatNeverFitsIsRefused(t *testing.T) {
	for _, c := range []struct{ held, size int64 }{{0, 80 << 20}, {2 << 20, 40 << 20}} {
		synctest.Test(t, func(t *testing.T) {
			a := NewPool(32<<20, 1).Open("a a", false, nil, time.Now())
			a.Charge(c.held)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if pages, err := list(ctx, a, c.size, 0); err != errRefused || int64(pages) > 4*c.size>>19 || a.Held() != c.held {
				t.Errorf("beside %d bytes, a list of %d pages read %d, and left %d bytes: %v", c.held, c.size>>19, pages, a.Held(), err)
			}
		})
	}
}

// crowdOfLists has lists of 40 ms wait in line until ctx ends.
func crowdOfLists(ctx context.Context, a *Account) (wait func()) {
	var wg sync.WaitGroup
	for range 200 {
		wg.Go(func() { _, _ = list(ctx, a, 20<<20, 0) })
	}
	time.Sleep(time.Second)
	return wg.Wait
}

func TestListBehindACrowdOfItsConnectionReadsNothingInVain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(32<<20, 10)
		crowd, other := p.Open("crowd a", false, nil, time.Now()), p.Open("crowd a", false, nil, time.Now())
		defer crowdOfLists(t.Context(), crowd)()
		began := time.Now()
		if _, err := list(t.Context(), other, 1<<19, 0); err != nil || time.Since(began) > 10*time.Millisecond {
			t.Errorf("another connection's short list took %v: %v", time.Since(began), err)
		}
		if pages, err := list(t.Context(), crowd, 20<<20, 0); err != nil || pages != 40 {
			t.Errorf("a list of 40 pages read %d: %v", pages, err)
		}
	})
}

func TestListWhoseTurnWouldComeTooLateIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(32<<20, 10)
		a := p.Open("crowd a", false, nil, time.Now())
		defer crowdOfLists(t.Context(), a)()
		p.Refused()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		if _, err := list(ctx, a, 20<<20, 0); err != errRefused || ctx.Err() != nil || !p.Refused() {
			t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
		}
	})
}
