package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// The first two nodes are the small side of a partition, and the client's route still names the first as the leader.
func TestTransactionGetsPastACoordinatorThatIsCutOffFromItsRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFake(t, 5)
		c := f.warm(Config{})
		var healed atomic.Bool
		f.play(func(n *fakeNode, req *seampb.Request) *seampb.Response {
			if !healed.Load() && (n.store <= 2 || !req.Txn.Here) {
				return &seampb.Response{Error: &seampb.Error{WaitsFor: key}}
			}
			return &seampb.Response{Result: &seampb.TxnResult{Timestamp: int64(n.store)}}
		})
		servedBy := func(within time.Duration) int64 {
			result, err := c.Transact(briefly(t, within), &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_PUT, Key: key}}})
			if err != nil {
				t.Fatal(err)
			}
			return result.Timestamp
		}
		first := servedBy(time.Second)
		for range 20 {
			if next := servedBy(time.Second); next != first {
				t.Fatalf("store %d stood in, and then store %d", first, next)
			}
		}
		if healed.Store(true); servedBy(time.Second) != 1 {
			t.Error("the client has not gone back to the coordinator")
		}
	})
}
