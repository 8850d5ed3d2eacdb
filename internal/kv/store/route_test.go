package store

import (
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

type countingBrake struct{ noted atomic.Int64 }

func (b *countingBrake) Respond(*seampb.Response) {}
func (b *countingBrake) Copied(bytes int)         { b.noted.Add(int64(bytes)) }

func TestEachReadOfALargeValuePassesTheBrake(t *testing.T) {
	const size = 64 << 10
	c, large, brake := newThreaded(t), put("large", "v"), new(countingBrake)
	large.Write.Mutation.Value = make([]byte, size)
	c.do(put("small", "v"))
	c.do(large)
	c.await("a copy to be noted", func() bool {
		for i := range c.stores {
			c.stores[i].Load().Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte("small")}}, {Read: &seampb.Read{Key: []byte("large")}}}, brake)
		}
		return brake.noted.Load() > 0
	})
	if brake.noted.Load()%size != 0 {
		t.Error("the read of a small value could wait for a collection")
	}
}
