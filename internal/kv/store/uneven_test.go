package store

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica/apply"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// The followers have a large value that their leader lacks, and no check has found that yet. They run out of time for an entry, and it does not.
func TestWrongLeaderAcknowledgesNoPutThatItsFollowersPutOff(t *testing.T) {
	c := newChecked(t)
	c.damagingFollowers("held", "gold")
	c.served(c.plainPut("held", strings.Repeat("v", 512<<10)))
	overwrite := c.plainPut("gold", "1")
	c.served(overwrite)
	overwrite.Write.Replay = true
	var together []*seampb.Request
	for range 10 {
		together = append(together, overwrite.CloneVT())
	}
	acknowledged := 0
	c.stores[0].Submit(append(together, c.plainPut("last", "1")), responder(func(r *seampb.Response) {
		if r.Error == nil {
			acknowledged++
		}
	}))
	c.run(time.Second)
	for i, s := range c.stores {
		if item, err := s.env.Engine.Get([]byte("last"), math.MaxInt64, mvcc.Tombstones{}); acknowledged > len(together) && item == nil {
			t.Errorf("store %d lacks the last put: %v", i, err)
		}
	}
}

func TestLeaderAllowsForALargeValueThatIsUnderWay(t *testing.T) {
	t.Run("in the same round", func(t *testing.T) { observeLargeValue(t, false) })
	t.Run("in an entry of its own", func(t *testing.T) { observeLargeValue(t, true) })
}

func observeLargeValue(t *testing.T, apart bool) {
	c := newStepped(t)
	c.served(c.plainPut("gold", "1"))
	together, release := []*seampb.Request{c.plainPut("gold", strings.Repeat("v", 512<<10))}, func() {}
	if apart {
		release = c.stores[0].stallLog()
		c.stores[0].Submit(together, responder(func(*seampb.Response) {}))
		c.run(10 * time.Millisecond)
		together = nil
	}
	for range 40 {
		req := c.plainPut("gold", "")
		req.Write.Mutation = observe
		together = append(together, req)
	}
	served := 0
	c.stores[0].Submit(together, responder(func(r *seampb.Response) {
		if r.Error == nil {
			served++
		}
	}))
	if apart {
		c.run(10 * time.Millisecond)
	}
	if release(); !c.runUntil(time.Second, func() bool { return served > 0 }) || served > 2+apply.MaxHandled/(512<<10) {
		t.Errorf("the first entries took %d writes", served)
	}
	if c.run(time.Second); served != len(together) {
		t.Errorf("%d writes were served", served)
	}
}
