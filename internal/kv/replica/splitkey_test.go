package replica

import (
	"sync"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Only the race detector can fail this.
func TestSplitSearchSharesNoHoldsWithItsWorker(t *testing.T) {
	r, host := liveReplica(t)
	host.onPost, r.machine.Data.Holds = func() {}, new(holds.Table)
	job := r.startSplitSearch(true, func(*wire.Split, uint64) {})
	defer job.Close()
	var wg sync.WaitGroup
	wg.Go(func() {
		r.machine.Data.Holds.Add(holds.Hold{Hold: &seampb.Hold{Nonce: 1, Leg: &seampb.Leg{Key: []byte("k")}}})
	})
	if _, err := job.Step(); err != nil {
		t.Error(err)
	}
	wg.Wait()
}
