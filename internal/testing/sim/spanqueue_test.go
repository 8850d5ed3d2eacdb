package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// A span is had by one transaction at a time, so a queue for it can last for seconds.
func TestQueueForOneSpanHoldsUpNoOtherSpan(t *testing.T) {
	t.Parallel()
	c := startStill("a", "m")
	defer c.Close()
	co := c.NewCoordinator("X")
	co.Home = []byte("a")
	read := func(start, end string) *Call {
		return co.Transact(&seampb.Txn{Then: []*seampb.Step{{Key: []byte(start), End: []byte(end)}}}, time.Minute, nil)
	}
	queue := make([]*Call, 200)
	for i := range queue {
		queue[i] = read("a", "b")
	}
	if other := read("m", "n").Wait(); other.Error != nil {
		t.Fatal(other, c.Err())
	}
	if ahead := slices.IndexFunc(queue, func(q *Call) bool { return q.Response == nil }); ahead < 0 || ahead > 5 {
		t.Errorf("it waited for %d of those that want another span", ahead)
	}
	if last := queue[len(queue)-1].Wait(); last.Error != nil || c.Err() != nil {
		t.Error(last, c.Err())
	}
}
