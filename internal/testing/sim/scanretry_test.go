package sim

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/clientlogic/scan"
)

// stalling is a scan whose first few attempts stall before their seals. It notes how long each attempt has rested.
type stalling struct {
	scan.Cluster
	stalls, attempt int
	rested          [16]time.Duration
}

func (s *stalling) Pause(d time.Duration) error {
	s.rested[s.attempt] += d
	return s.Cluster.Pause(d)
}

func (s *stalling) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	if reads[0].Fix.GetStep() == seampb.Fix_SEAL {
		if s.attempt++; s.attempt <= s.stalls {
			return slowToSeal{s.Cluster, 500 * time.Millisecond}.Ask(reads...)
		}
	}
	return s.Cluster.Ask(reads...)
}

// Its fences ran out long before its seals, so the writers have had their time. One that fails again must rest after all.
func TestScanThatStalledTriesOnceMoreWithoutARest(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	c.Unlimited = true
	keepWriting(c, "a", "m")
	done, s := false, &stalling{stalls: 2}
	c.runScanner(time.Minute, func(via scan.Cluster) {
		s.Cluster = via
		if _, err := scan.Fix(s, false, keys.Span{Start: []byte("a")}); err != nil {
			t.Error(err)
		}
		done = true
	})
	if !c.RunUntil(time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
	if s.attempt != 3 || s.rested[1] != 0 || s.rested[2] == 0 {
		t.Errorf("its attempts rested for %v, and only the third of three should have", s.rested[:s.attempt])
	}
}
