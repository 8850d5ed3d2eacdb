package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
)

const idleRanges = 12

// idleAmongMany has stores that feign many replicas. A leads the ranges from b on, which have long been idle.
func idleAmongMany(t *testing.T, deadAfter time.Duration) *Script {
	t.Parallel()
	config := Config()
	config.FeignedReplicas, config.Settings.NodeDeadAfter = 5000, deadAfter
	s := start(t, config)
	for i := range idleRanges {
		do(t, s, fmt.Sprintf("split %c", 'b'+i), "settle", fmt.Sprintf("transfer %c A", 'b'+i))
	}
	do(t, s, "transfer a B", "run 1m")
	return s
}

func TestShortAbsenceCostsIdleRangesNoElection(t *testing.T) {
	for _, fault := range []string{"partition F A B,C", "pause F A"} {
		t.Run(fault, func(t *testing.T) {
			s := idleAmongMany(t, 5*time.Minute)
			before := elections(s)
			do(t, s, fault, "run 5s", "begin W on B put c 1", "begin X on C get d", "run 40ms", "answered W", "answered X")
			do(t, s, "run 10s", "release F", "run 3m", "put e 1")
			if held := elections(s) - before; held != 2 || ledBy(s.Nodes[0]) != idleRanges-2 {
				t.Errorf("two ranges were wanted, yet there were %d elections, and A leads %d", held, ledBy(s.Nodes[0]))
			}
		})
	}
}

func TestRangeInUseAmongIdleOnesElectsUnasked(t *testing.T) {
	s := idleAmongMany(t, 5*time.Minute)
	do(t, s, "put c 1", "run 1s", "crash A kill", "run 1s")
	if led := ledBy(s.Nodes[1:]...); led != 2 {
		t.Errorf("%d ranges have leaders, and not the first and the one in use", led)
	}
}

func TestIdleRangesHaveLeadersBeforeTheLostStoreIsDead(t *testing.T) {
	for _, deadAfter := range []time.Duration{8 * time.Second, 5 * time.Minute} {
		t.Run(deadAfter.String(), func(t *testing.T) {
			s := idleAmongMany(t, deadAfter)
			do(t, s, "crash A kill")
			s.RunFor(min(deadAfter, 91*time.Second))
			if led := ledBy(s.Nodes[1:]...); led != idleRanges+1 {
				t.Errorf("only %d ranges have leaders", led)
			}
		})
	}
}

func TestMergeHastensTheFailoverOfItsRightRange(t *testing.T) {
	s := idleAmongMany(t, 5*time.Minute)
	do(t, s, "crash A kill", "run 2s")
	began := s.Clock()
	do(t, s, "merge b")
	if took := time.Duration(s.Clock() - began); took > 5*time.Second {
		t.Errorf("the merge took %v", took)
	}
}

func TestReaderOfFloorsHastensTheFailoversInItsSpan(t *testing.T) {
	s := idleAmongMany(t, 5*time.Minute)
	do(t, s, "crash A kill", "run 2s")
	now := s.Clock()
	closing{s.Inquire(keys.Span{Start: []byte("c"), End: []byte("g")}, now-int64(time.Second), now), t, s}.ask("BC")
	do(t, s, "run 1s")
	if led := ledBy(s.Nodes[1:]...); led != 5 {
		t.Errorf("%d ranges have leaders, and not the first and the reader's four", led)
	}
}
