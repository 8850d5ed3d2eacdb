//go:build !race

package store

import (
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/seamkv/seam/api/seampb"
)

// The race detector has pools drop things at random.
func TestReadsInRoomsMakeNoGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newStepped(t)
		leader := c.servingStore()
		for _, size := range []int{200, 2000} {
			writes := forEachKey(func(key string) *seampb.Request {
				request := put(key, strconv.Itoa(size))
				request.Write.Mutation.Value = make([]byte, size)
				return request
			})
			c.expectNoGarbage(leader, c.exchange(leader, writes)[len(writes)-1].Timestamp)
		}
	})
}

func (c *stepped) expectNoGarbage(leader *steppedStore, at int64) {
	t := c.t
	for _, read := range []*seampb.Read{{Mode: seampb.Read_AT, Timestamp: at}, {Mode: seampb.Read_RECENT}, {Witnessed: true}} {
		conn, encoded := new(connection), encodeEach(forEachKey(func(key string) *seampb.Request {
			read.Key = []byte(key)
			return &seampb.Request{Read: read.CloneVT()}
		}))
		synctest.Wait() // for the engines' goroutines, whose objects would be counted too
		if objects := testing.AllocsPerRun(1000, func() { conn.submit(t, leader, encoded) }); objects > 0 || len(conn.ends) != len(encoded) {
			t.Errorf("%d reads like %v allocate %v objects, and %d were answered at once", len(encoded), read, objects, len(conn.ends))
		}
	}
}
