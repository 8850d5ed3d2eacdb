package store

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/api/seampb"
)

func TestEachReadOfALargeValuePassesTheBrake(t *testing.T) {
	t.Parallel()
	c := newThreaded(t)
	var noted atomic.Int64
	for i := range c.stores {
		c.stores[i].Load().runtime.brake = func(bytes int) { noted.Add(int64(bytes)) }
	}
	for _, size := range []int{100, 64 << 10} {
		put := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: make([]byte, size)}
		c.do(&seampb.Request{Write: &seampb.Write{Key: []byte("k"), Mutation: put, RequestId: fmt.Append(nil, size)}})
		c.do(&seampb.Request{Read: &seampb.Read{Key: []byte("k")}})
		if size == 100 && noted.Load() != 0 {
			t.Error("the read of a small value could wait for a collection")
		}
	}
	c.await("the copy to be noted", func() bool { return noted.Load() >= 64<<10 })
}
