package sim

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// Repeats need no batch, so nothing paces them. With a copy each, a few thousand would fill the node's memory.
func TestRepeatsShareWhatTheirRecordHolds(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	co := c.NewCoordinator("X")
	co.TransactUnjudged(putBoth(""), time.Minute, nil).Wait()
	read := func() *Call {
		return co.TransactUnjudged(&seampb.Txn{RequestId: []byte("a1"), Then: []*seampb.Step{{Key: []byte("m"), WantValue: true}}}, time.Minute, nil)
	}
	read().Wait()
	copies := map[*byte]bool{}
	for _, repeat := range []*Call{read(), read(), read()} {
		if repeat.Wait().Error != nil || !repeat.Result.Replayed {
			t.Fatal(repeat.Response, repeat.Result, c.Err())
		}
		copies[&repeat.Result.Branch.Steps[0].Before.Value[0]] = true
	}
	if len(copies) != 1 {
		t.Errorf("three repeats have %d copies of the value", len(copies))
	}
}
