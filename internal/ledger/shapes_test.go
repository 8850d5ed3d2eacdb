package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/ledger/oracle"
)

func TestLargeValuesAndReshapingPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, f := small(), newFake()
		c.Ranges, c.Shape = 7, Shape{Large: 0.02, ReshapeRate: 20}
		r := mustRun(t, c, f)
		if r.WrongAnswers != 0 || r.Errors != 0 || r.Reshapes != 100 || f.rangesAt("acct/") != c.Ranges {
			t.Errorf("wrong: %q, failed: %q, %d reshapes, %d ranges", r.Wrong, r.Failures, r.Reshapes, f.rangesAt("acct/"))
		}
	})
}

func TestAnyChangeToAValueShows(t *testing.T) {
	c := small()
	c.Large = 0.25
	l, k, large := newLayout(c), oracle.NewKey(record, 3), 0
	for n := range int64(1000) {
		value := l.appendValue(nil, k, n)
		if len(value) >= leastLarge {
			large++
		}
		if len(value) > mostLarge || !l.isValue(value, k, n) || l.isValue(value[:len(value)-1], k, n) {
			t.Fatalf("value %d, of %d bytes, is misjudged", n, len(value))
		}
		for _, at := range []int{0, len(value) / 2, len(value) - 1} {
			if value[at]++; l.isValue(value, k, n) {
				t.Fatalf("a change at %d of %d bytes passes", at, len(value))
			}
			value[at]--
		}
	}
	if large < 150 || large > 350 {
		t.Errorf("%d values of 1,000 are large", large)
	}
}

func TestABurstKeepsTheMeanRate(t *testing.T) {
	const ms = time.Millisecond
	for steady, want := range map[time.Duration]time.Duration{0: 0, 250 * ms: 50 * ms, 500 * ms: 100 * ms, 750 * ms: 550 * ms, 7000 * ms: 7000 * ms, 7500 * ms: 7100 * ms} {
		if got := (Shape{Burst: 9}).due(steady).Round(ms); got != want {
			t.Errorf("the request of %v is due at %v, not %v", steady, got, want)
		}
	}
}
