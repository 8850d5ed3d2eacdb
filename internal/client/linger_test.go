package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/frame"
)

func TestRequestsLingerOnlyWhileTheirNodeHasAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const apart, requests = 500 * time.Microsecond, 2000
		f := newFake(t, 1)
		n := f.nodes[0]
		var batchTakes atomic.Int64
		n.stop()
		n.serve(listenAt(t, newAddress()), func(data []byte) frame.Message {
			time.Sleep(time.Duration(batchTakes.Load()))
			out := n.answerBatch(data).(*seampb.ResponseBatch)
			if len(out.Responses) > 0 { // a real node names itself only when it is pinged
				out.Cluster, out.Process = "", nil
			}
			return out
		})
		c := f.client(Config{})
		mustPut(t, c)
		run := func() (batches int64, longest time.Duration) {
			var wg sync.WaitGroup
			took, before := make([]time.Duration, requests), n.batches.Load()
			for i := range took {
				wg.Go(func() {
					began := time.Now()
					mustPut(t, c)
					took[i] = time.Since(began)
				})
				time.Sleep(apart)
			}
			wg.Wait()
			for _, d := range took {
				longest = max(longest, d)
			}
			return n.batches.Load() - before, longest
		}
		expectCalm := func(when string) {
			if batches, longest := run(); batches < requests || longest >= apart {
				t.Errorf("%s, a request waited for %v, and there were %d batches", when, longest, batches)
			}
		}

		expectCalm("at first")
		batchTakes.Store(int64(2 * apart)) // so one batch for each would leave the last waiting for a second
		if batches, longest := run(); batches > requests/2 || longest > 300*time.Millisecond {
			t.Errorf("beside a queue, a request waited for %v, and there were %d batches", longest, batches)
		}
		batchTakes.Store(0)
		run()
		expectCalm("once the queue had gone")
	})
}
