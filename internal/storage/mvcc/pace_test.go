package mvcc

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFlushRestsOnlyWhileNothingIsBehind(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		atFirstRest func(*testing.T, *Engine)
		rests       bool
	}{
		"alone":                 {func(*testing.T, *Engine) {}, true},
		"the next buffer fills": {func(t *testing.T, e *Engine) { fill(t, e, "z", 12_000, 1) }, false},
		"somebody waits": {func(t *testing.T, e *Engine) {
			go e.flushSealed()
			for e.flusher.awaited.Load() == 0 {
				runtime.Gosched()
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			var e *Engine
			var rests atomic.Int64
			e = must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 8 << 20, Rest: func() {
				if rests.Add(1) == 1 {
					c.atFirstRest(t, e)
				}
			}}))
			defer e.Close()
			fill(t, e, "k", 20_000, 1)
			e.sealAny()
			e.flushSoon()
			if n := rests.Load(); n == 0 || n > 1 != c.rests {
				t.Errorf("it rested %d times", n)
			}
		})
	}
}

func TestCompactionRestsOnlyWhileLevelZeroIsShallow(t *testing.T) {
	t.Parallel()
	for _, sublevels := range []int32{hurriedSublevels - 1, hurriedSublevels} {
		var rests atomic.Int64
		e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 8 << 20, ValuesInTables: inTables, Rest: func() { rests.Add(1) }}))
		defer e.Close()
		for ts := range int64(2) {
			fill(t, e, "k", 10_000, 1+ts)
			check(t, e.flush())
		}
		e.lastSublevels.Store(sublevels)
		check(t, e.db.Compact(t.Context(), []byte{dataPrefix}, []byte{dataPrefix + 1}, false))
		equal(t, rests.Load() > 0, sublevels < hurriedSublevels)
	}
}
