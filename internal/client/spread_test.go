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
		if s.heed(now); s.suits(txn, now-time.Millisecond) || !s.suits(txn, now) {
			t.Errorf("mark %d does not last %v", i, times*shortestMark)
		}
	}
}
