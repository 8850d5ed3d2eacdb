package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/client/feed"
)

func TestAFeedPassesTheLargestValueUnlessThePoolIsTight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 32 << 20
		f := newFake(t, 1)
		c, span := f.warm(Config{}), keys.Only([]byte("k"))
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
			return &seampb.Response{Changes: &seampb.Changes{Versions: []*seampb.Item{{Key: span.Start, Value: make([]byte, MaxValueSize), Modified: 2, Version: 1}}}}
		})
		for held, want := range map[int64]error{limit * 3 / 4: nil, limit + 1: errNoRoomForFeed} {
			account := memory.NewPool(limit, 1).Open("client", false, func() {}, time.Now())
			account.Charge(held)
			r := &feedRound{c: c, account: account, slots: make(chan struct{}, 1)}
			r.Round = feed.After(1, span, false).Begin(2, r.fits)
			r.slots <- struct{}{}
			if _, err := r.read(testContext(t), span); !errors.Is(err, want) || err == nil && account.Held() < held+MaxValueSize-leastFeedBytes {
				t.Errorf("with %d bytes held before and %d after: %v", held, account.Held(), err)
			}
			if r.release(); account.Held() != held {
				t.Errorf("%d bytes were not given back", account.Held()-held)
			}
		}
	})
}

func TestStalledFeedsLeaveMemoryToSpare(t *testing.T) {
	const limit, feeds = 256 << 20, 10
	c, pool := new(Client).joinParts(), memory.NewPool(limit, feeds)
	var rounds []*feedRound
	for range feeds {
		r, size := &feedRound{c: c, account: pool.Open("client", false, func() {}, time.Now())}, int64(0)
		for r.fits(size + feedPageBytes) {
			size += feedPageBytes
		}
		if rounds = append(rounds, r); size < smallRoundBytes || pool.Used() > limit/4 {
			t.Fatalf("feed %d holds %d bytes, and all of them %d", len(rounds), size, pool.Used())
		}
	}
	for _, r := range rounds {
		r.release()
	}
	if pool.Used() != 0 || c.feedsHold.Load() != 0 {
		t.Errorf("%d bytes are still held, and %d counted", pool.Used(), c.feedsHold.Load())
	}
}

func TestPagesOfABusyRangeGrowWithinTheFeedsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 1)
		c, span := f.warm(Config{}), keys.Only([]byte("k"))
		for held, want := range map[int64]uint32{0: feedPageBytes + feedLargestPage, 256 << 20: feedPageBytes} {
			var asked []uint32
			f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
				asked = append(asked, req.Read.MaxBytes)
				return &seampb.Response{Changes: &seampb.Changes{More: len(asked) < 6, Next: span.Start}}
			})
			account := memory.NewPool(256<<20, 1).Open("client", false, func() {}, time.Now())
			account.Charge(held)
			r := &feedRound{c: c, account: account, slots: make(chan struct{}, 1)}
			r.Round = feed.After(1, span, false).Begin(2, r.fits)
			r.slots <- struct{}{}
			if _, err := r.read(testContext(t), span); err != nil || asked[0] != feedPageBytes || asked[5] > want || asked[5] < want/2 {
				t.Errorf("with %d bytes held it asked for %v: %v", held, asked, err)
			}
			if r.release(); account.Held() != held || r.large != 0 {
				t.Errorf("%d bytes were not given back", account.Held()-held)
			}
		}
	})
}

// A reader in another language leaves a node that is silent. It must see the end of a long round, and must leave one that is stuck.
func TestALongRoundRepeatsItsCheckpointOnlyWhileItGetsOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const working, stuck, through = 4 * time.Second, 10 * time.Second, 1000 * feed.Grain
		f := newFake(t, 1)
		c, span, began := f.warm(Config{}), keys.Only([]byte("k")), time.Now()
		f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
			more := time.Since(began) < working
			if time.Sleep(feedBeatEvery / 3); !more {
				time.Sleep(time.Until(began.Add(working + stuck)))
			}
			return &seampb.Response{Changes: &seampb.Changes{More: more, Next: span.Start}}
		})
		var last time.Duration
		reader := &follower{c: c, span: span, cursor: feed.After(feed.Grain, span, false), yield: func(batch ChangeBatch) bool {
			silence := time.Since(began) - last
			last += silence
			return batch.Checkpoint == feed.Grain && len(batch.Changes) == 0 && silence <= feedBeatEvery
		}}
		if batch, err := reader.round(t.Context(), through, 0); err != nil || batch.Checkpoint != through || last <= working+time.Second || last > 2*working {
			t.Errorf("it ended at %d, and its last repeat was after %v: %v", batch.Checkpoint, last, err)
		}
	})
}
