package publicapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
)

// The first of a batch stands aside, and the others read all that they may.
func TestTransactionThatMayHaveAppliedKeepsItsShareOfABatch(t *testing.T) {
	for _, inDoubt := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			account := memory.NewPool(1<<30, 1).Open("test", false, func() {}, time.Now())
			rooms, err := openRooms(memory.WithAccount(t.Context(), account), 0)
			next := func() *room { return &room{rooms: rooms, bytes: seampb.MaxSeen} }
			first := next()
			if err != nil || first.Enter() != nil {
				t.Fatal("there is no room at all")
			}
			if first.Leave(inDoubt); rooms.held.bytes.Load() > 0 {
				t.Error("it keeps its memory")
			}
			for r := next(); r.Enter() == nil; r = next() {
				r.settle(r.bytes)
			}
			if err := first.Enter(); (err == nil) != inDoubt || rooms.held.bytes.Load() > maxAnswer+seampb.MaxSeen {
				t.Errorf("in doubt is %v, its return ends in %v, and the batch holds %d bytes", inDoubt, err, rooms.held.bytes.Load())
			}
		})
	}
}
