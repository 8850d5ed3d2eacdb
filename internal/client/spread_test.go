package client

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestKeyThatIsContendedAgainIsKeptTogetherForLonger(t *testing.T) {
	var s spreading
	key, now := []byte("k"), time.Minute
	txn := &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_ADD, Key: key}}}
	if s.suits(txn, now, 0) {
		t.Error("it spreads unasked")
	}
	if s.heed(now, 3); !s.suits(txn, now, 0) || s.suits(&seampb.Txn{Then: []*seampb.Step{{Key: key, End: []byte{}}}}, now, 0) {
		t.Error("it spreads no add, or spreads a span")
	}
	for i, times := range []time.Duration{1, 2, 4, 8, 16, 16, 1} {
		if i == 6 {
			now += time.Minute
		}
		s.markContended(key, now)
		s.markContended(key, now+time.Millisecond) // by another that was under way
		now += times*shortestMark + time.Microsecond
		probe := func(at time.Duration) bool { return s.suits(txn, at, 0) }
		if s.heed(now, 3); probe(now-time.Millisecond) || !probe(now) {
			t.Errorf("mark %d does not last %v", i, times*shortestMark)
		}
	}
}

func TestFewTransactionsTryAKeyThatWasContendedTwice(t *testing.T) {
	var s spreading
	hot, now := &seampb.Txn{RequestId: []byte("hot")}, time.Minute
	s.markContended(hot.RequestId, now)
	s.markContended(hot.RequestId, now+2*shortestMark)
	now += 5 * shortestMark
	for after, want := range map[time.Duration]int{0: 4, probation: 4 * probeOneIn} {
		s.heed(now, 3)
		spread := 0
		for spin := range uint32(4 * probeOneIn) {
			if s.suits(hot, now+after, spin) {
				spread++
			}
		}
		if spread != want {
			t.Errorf("after %v, %d were spread", after, spread)
		}
	}
}

// coordinatorsOf sends some transactions, and returns the stores that got any.
func coordinatorsOf(t *testing.T, f *fake, c *Client) []uint64 {
	f.locked(func() { f.seen = nil })
	for range 300 {
		if _, err := c.Transact(testContext(t), &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_ADD, Key: []byte("k")}}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	var stores []uint64
	for _, s := range f.sightings()[150:] {
		stores = append(stores, s.store)
	}
	slices.Sort(stores)
	return slices.Compact(stores)
}

func TestClientSpreadsOverAsManyAsItIsToldAndForgetsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 8)
		c := f.warm(Config{})
		for _, step := range []struct {
			width    uint32
			draining bool
			want     []uint64
		}{{0, false, []uint64{1}}, {3, false, []uint64{1, 2, 3}}, {3, true, []uint64{1, 3, 5}}, {3, false, []uint64{1, 2, 3}}, {1, false, []uint64{1}}} {
			f.nodes[1].draining.Store(step.draining)
			f.play(func(*fakeNode, *seampb.Request) *seampb.Response {
				return &seampb.Response{Result: new(seampb.TxnResult), Coordinators: step.width}
			})
			if got := coordinatorsOf(t, f, c); !slices.Equal(got, step.want) {
				t.Errorf("%+v: they went to %v", step, got)
			}
		}
	})
}
