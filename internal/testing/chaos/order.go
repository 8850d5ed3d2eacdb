package chaos

import (
	"sync"
	"time"

	"github.com/seamkv/seam/internal/testing/checker"
)

// orderPace is how often one caller tempts a scan to get the order of two writes wrong.
const orderPace = 250 * time.Millisecond

// startOrderProbe adds that caller, which takes each API in turn.
func (w *workload) startOrderProbe(vias []api) {
	const id = 900
	random := w.random(id)
	w.repeat(orderPace, func() {
		via, lane := vias[random.IntN(len(vias))], random.IntN(lanes)
		_, native := via.(*goAPI)
		first, last := w.laneKey(lane, "a", 0), w.laneKey(lane, "z", 0)
		do := func(client int, op checker.Op) {
			op.Client = client
			w.do(w.ctx, via, requestTimeout, op)
		}
		// A read ahead of the clock gives the first key's range later timestamps than
		// the last's. Then both are written in turn while the lane is scanned.
		do(id, checker.Op{Kind: checker.Get, Key: first, At: time.Now().Add(50 * time.Millisecond).UnixNano()})
		scan := checker.Op{Kind: checker.Scan, Key: first, End: last + "\x00", Snapshot: native && random.IntN(4) == 0}
		delay := time.Duration(random.Int64N(int64(4 * time.Millisecond)))
		var wg sync.WaitGroup
		wg.Go(func() {
			time.Sleep(delay)
			do(id+1, scan)
		})
		for _, key := range []string{first, last, first, last, first, last} {
			do(id, checker.Op{Kind: checker.Put, Key: key, Value: w.newLabel(0)})
		}
		wg.Wait()
	})
}
