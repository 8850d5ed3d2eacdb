package client

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

func TestKeyThatIsContendedAgainIsKeptTogetherForLonger(t *testing.T) {
	var s spreading
	key, now := []byte("k"), time.Minute
	txn := &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_ADD, Key: key}}}
	if s.suits(txn, now) {
		t.Error("it spreads unasked")
	}
	if s.heed(now); !s.suits(txn, now) || s.suits(&seampb.Txn{Then: []*seampb.Step{{Key: key, End: []byte{}}}}, now) {
		t.Error("it spreads no add, or spreads a span")
	}
	for i, times := range []time.Duration{1, 2, 4, 8, 16, 16, 1} {
		if i == 6 {
			now += time.Minute
		}
		s.markContended(key, now)
		s.markContended(key, now+time.Millisecond) // by another that was under way
		now += times*shortestMark + time.Microsecond
		probe := func(at time.Duration) bool { s.sampled.Store(0); return s.suits(txn, at) }
		if s.heed(now); probe(now-time.Millisecond) || !probe(now) {
			t.Errorf("mark %d does not last %v", i, times*shortestMark)
		}
	}
}

func TestClientRestsFromSpreadingWhileMostKeysAreContended(t *testing.T) {
	hot, cold := &seampb.Txn{RequestId: []byte("hot")}, &seampb.Txn{RequestId: []byte("cold")}
	for _, c := range []struct {
		hotOfThree int
		length     time.Duration
		rests      bool
	}{{1, 3 * crowdedFor, false}, {2, crowdedFor / 2, false}, {2, 3 * crowdedFor, true}} {
		var s spreading
		now := time.Minute
		for i, end := 0, now+c.length; now < end; i, now = i+1, now+100*time.Microsecond {
			s.heed(now)
			s.markContended(hot.RequestId, now)
			s.suits(map[bool]*seampb.Txn{true: hot, false: cold}[i%3 < c.hotOfThree], now)
		}
		if rests := s.restsUntil.Load() != 0; rests != c.rests {
			t.Errorf("%+v: it rests: %t", c, rests)
		}
		if s.heed(now + spreadRest); !s.suits(cold, now+spreadRest) {
			t.Errorf("%+v: it rests for ever", c)
		}
	}
}

func TestRestFromSpreadingIsShortUnlessItsCauseLasts(t *testing.T) {
	var s spreading
	hot, now := &seampb.Txn{RequestId: []byte("hot")}, time.Minute
	for i, want := range []time.Duration{time.Second, 4 * time.Second, 16 * time.Second, spreadRest, spreadRest, time.Second} {
		if i == 5 {
			now += time.Minute
		}
		for ; int64(now) >= s.restsUntil.Load(); now += 100 * time.Microsecond {
			s.heed(now)
			s.markContended(hot.RequestId, now)
			s.suits(hot, now)
		}
		if rest := (time.Duration(s.restsUntil.Load()) - now).Round(time.Second); rest != want {
			t.Errorf("rest %d lasts %v", i, rest)
		}
		now = time.Duration(s.restsUntil.Load())
	}
}

func TestFewTransactionsTryAKeyThatWasContendedTwice(t *testing.T) {
	var s spreading
	hot, now := &seampb.Txn{RequestId: []byte("hot")}, time.Minute
	s.markContended(hot.RequestId, now)
	s.markContended(hot.RequestId, now+2*shortestMark)
	now += 5 * shortestMark
	for after, want := range map[time.Duration]int{0: 4, probation: 4 * probeOneIn} {
		s.heed(now)
		spread := 0
		for range 4 * probeOneIn {
			if s.suits(hot, now+after) {
				spread++
			}
		}
		if spread != want {
			t.Errorf("after %v, %d were spread", after, spread)
		}
	}
}
