package transactions

import (
	"strings"
	"testing"
	"time"
)

func TestSpreadingBeginsUnderALastingLoadAndEndsWithIt(t *testing.T) {
	var s spreader
	var now time.Duration
	var transactions, batches uint64
	for _, c := range []struct {
		what        string
		windows     int
		size        uint64
		spread      bool
		from, nodes int64
		asks        bool
	}{
		{"small batches", 30, 399, false, 400, 3, false},
		{"a stall", fullWindows - 1, 4000, false, 400, 3, false},
		{"small batches again", 1, 10, false, 400, 3, false},
		{"one node", 30, 4000, false, 400, 1, false},
		{"turned off", 30, 4000, true, 0, 3, false},
		{"large batches", fullWindows, 400, false, 400, 3, true},
		{"its share of those", 30, 70, true, 400, 3, true},
		{"a lull", 3, 5, true, 400, 3, true},
		{"a light load", 30, 10, true, 400, 3, false},
		{"slow rounds", 30, 4000, true, 400, 3, false},
		{"slow rounds among many nodes", fullWindows, 4000, false, 400, 18, true},
	} {
		for range c.windows {
			if strings.HasPrefix(c.what, "slow rounds") {
				now += 2 * slowRound
			}
			if c.spread {
				s.see(now)
			}
			now, transactions, batches = now+window, transactions+c.size, batches+1
			s.review(now, transactions, batches, c.from, c.nodes)
		}
		if shares, asks := s.at(now); asks != c.asks || !shares && c.spread {
			t.Errorf("after %s it shares: %t, and asks: %t", c.what, shares, asks)
		}
	}
}
