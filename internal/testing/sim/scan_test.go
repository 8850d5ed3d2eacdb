package sim

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/clientlogic/scan"
)

// slowToSeal is a caller whose fences must last a while, as those of a wide scan must on a slow machine.
type slowToSeal struct {
	scan.Cluster
	by time.Duration
}

func (s slowToSeal) Ask(reads ...*seampb.Read) ([]*seampb.Response, error) {
	if reads[0].Fix.GetStep() == seampb.Fix_SEAL {
		if err := s.Pause(s.by); err != nil {
			return nil, err
		}
	}
	return s.Cluster.Ask(reads...)
}

// After a long wait a range's fences are brief for a while. An attempt that one range cuts short is a long wait in the other.
func TestSlowScanGetsThroughRangesWhoseFencesAreBriefInTurn(t *testing.T) {
	t.Parallel()
	config := Config{Seed: 1, Still: true, Settings: settings.Default(), Keys: []string{"a", "m"}}
	config.Settings.NodeMemory, config.Settings.LogMaxBytes = 1<<20, 1<<20
	c := New(config)
	defer c.Close()
	c.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte("m")}}, time.Minute, nil)
	c.RunFor(5 * time.Second)
	var write func(key string)
	write = func(key string) {
		put := &seampb.Write{Key: []byte(key), Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte("1")}}
		c.Do(&seampb.Request{Write: put}, time.Minute, func(*seampb.Response) { c.After(20*time.Millisecond, func() { write(key) }) })
	}
	write("a")
	write("m")
	c.RunFor(time.Second)
	stalled := &seampb.Fix{Step: seampb.Fix_FENCE, Fence: 1, Hold: int64(time.Second)}
	c.Do(&seampb.Request{Read: &seampb.Read{Key: []byte("a"), End: []byte("b"), Shape: seampb.Read_BOUNDS, Fix: stalled}}, time.Minute, nil)
	c.RunFor(1100 * time.Millisecond)

	done, began := false, c.Now()
	c.runScanner(5*time.Minute, func(via scan.Cluster) {
		if _, err := scan.Fix(slowToSeal{via, 800 * time.Millisecond}, false, keys.Span{Start: []byte("a")}); err != nil {
			t.Errorf("after %v: %v", c.Now()-began, err)
		}
		done = true
	})
	if !c.RunUntil(6*time.Minute, func() bool { return done }) {
		t.Fatal("the scan did not end: ", c.Err())
	}
}
