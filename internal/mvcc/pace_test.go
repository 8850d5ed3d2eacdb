package mvcc

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// steppingClock has every piece of work take a millisecond.
type steppingClock struct{ now, slept atomic.Int64 }

func (c *steppingClock) Mono() time.Duration {
	return time.Duration(c.now.Add(int64(time.Millisecond)))
}
func (c *steppingClock) Sleep(d time.Duration) { c.slept.Add(int64(d)) }

func TestBackgroundWritesRestOnlyWhileNothingIsBehind(t *testing.T) {
	const memTable = 1 << 20
	for _, c := range []struct {
		category           vfs.DiskWriteCategory
		unflushed          int64
		depth, awaited     int32
		restInMicroseconds int64
	}{
		{forFlush, memTable, urgentSublevels, 0, 3000},
		{forFlush, memTable * 5 / 4, 0, 0, 1500},
		{forFlush, 2 * memTable, 0, 0, 0},
		{forFlush, 0, 0, 1, 0},
		{forCompaction, 2 * memTable, easySublevels, 0, 3000},
		{forCompaction, 0, (easySublevels + urgentSublevels) / 2, 0, 1500},
		{forCompaction, 0, urgentSublevels, 0, 0},
		{vfs.WriteCategoryUnspecified, 0, 0, 0, 0},
	} {
		clock := new(steppingClock)
		e := &Engine{opts: Options{MemTableBytes: memTable, Clock: clock}}
		e.unflushed.Store(c.unflushed)
		e.depth.Store(c.depth)
		e.awaited.Store(c.awaited)
		must(must(paceFS{vfs.NewMem(), e}.Create("1.sst", c.category)).Write([]byte("piece")))
		if got := time.Duration(clock.slept.Load()).Microseconds(); got != c.restInMicroseconds {
			t.Errorf("%+v: rested for %d µs", c, got)
		}
	}
}
