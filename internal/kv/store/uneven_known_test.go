//go:build knownbugs

package store

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// The followers have a large value that their leader lacks, and no check has found that yet. They run out of time for an entry, and it does not.
func TestWrongLeaderAcknowledgesNoPutThatItsFollowersPutOff(t *testing.T) {
	if knownbug.Shows(t, "entry-before-verdict-uneven") { // every time
		return
	}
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
