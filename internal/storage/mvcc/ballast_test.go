package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Every small table of level 0 spans all that lies beneath. If they stayed, deletes would be refused for ever.
func TestFullDiskDoesNotStayOverloaded(t *testing.T) {
	t.Parallel()
	e, _ := openBallastedFrom(t, smallKeepFree*3/4, 0)
	for ts := range int64(stallSublevels / 2) {
		putLarge(t, e, 400, 10, 3+ts)
		check(t, flush(e))
	}
	reclaimUntil(t, e, "level 0 to shrink", func() bool { return !e.Overloaded() })
	equal(t, countLarge(t, e), largeKeys)
}

func TestDiskBelowWhatIsKeptFreeGetsItsSpaceBack(t *testing.T) {
	t.Parallel()
	e, disk := openBallastedFrom(t, smallKeepFree*3/4, 0)
	checkSpaceComesBack(t, e, disk, 3)
}

// Every table of a backlog spans the same keys, so however they are cut, none is freed until all have been rewritten.
func TestBacklogThatIsLargerThanTheRoomIsCompacted(t *testing.T) {
	t.Parallel()
	e, disk := openBallastedFrom(t, 0, 0)
	buildBacklog(t, e)
	disk.leave(smallReserve / 2)
	reclaimUntil(t, e, "level 0 to shrink", func() bool { return !e.Overloaded() })
	equal(t, countLarge(t, e), largeKeys)
}

func buildBacklog(t *testing.T, e *Engine) {
	for ts := range int64(stallSublevels / 2) {
		putLarge(t, e, 160, largeValue, 3+ts)
		check(t, flush(e))
	}
}

func TestDiskWithNoRoomAtAllGetsItsSpaceBack(t *testing.T) {
	t.Parallel()
	e, _ := openBallastedFrom(t, 0, 0)
	before := e.Metrics().TableBytes
	deleteLarge(t, e, 3)
	reclaimUntil(t, e, "the space", func() bool { return e.Metrics().TableBytes < before*3/4 })
}

func TestBallastOutlastsARestartUnlessItsRoomIsNeeded(t *testing.T) {
	t.Parallel()
	disk, options := &meteredDisk{FS: vfs.NewMem()}, Options{KeepFree: 64 << 10}
	for _, step := range []struct {
		free, from  int64
		tidy, holds bool
	}{{1 << 30, 0, true, true}, {options.KeepFree * 2, 0, false, true}, {0, 0, false, false}, {1 << 30, 0, true, true}, {1 << 30, 1 << 30, true, false}} {
		disk.leave(step.free)
		options.BallastFrom = step.from
		e := must(Open(disk, "db", options))
		if step.tidy {
			putLarge(t, e, 100, largeValue, 1+int64(e.receipts.last.Load()))
			check(t, flush(e))
			e.Tidy()
		}
		if _, err := disk.Stat(e.ballastPath(0)); (err == nil) != step.holds {
			t.Errorf("%+v: its ballast: %v", step, err)
		}
		check(t, e.Close())
	}
}
