package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
)

func TestOneReaderAtATimeRunsARound(t *testing.T) {
	c := newThreaded(t)
	from, to := c.stores[0].Load(), c.stores[1].Load()
	offer := func(worker uint32) func() {
		b := from.env.Peers.Address(&wire.Batch{To: to.ID(), Frames: []*wire.Frame{{ToWorker: worker, Kept: []uint64{0, 1}}}})
		if time.Sleep(time.Millisecond); b == nil {
			return nil
		}
		return to.Deliver(b)
	}
	var hung func()
	c.await("a round for a reader", func() bool { hung = offer(0); return hung != nil })
	for range 50 {
		if round := offer(2); round != nil {
			t.Error("a second reader is given a round")
			round()
		}
	}
	hung()
}
