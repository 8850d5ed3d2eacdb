package mvcc

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Every small table of level 0 spans all that lies beneath. If they stayed, deletes would be refused for ever.
func TestFullDiskDoesNotStayOverloaded(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		e, _ := openBallasted(t, l, smallKeepFree*3/4)
		for ts := range int64(stallSublevels / 2) {
			putLarge(t, e, 400, 10, 3+ts)
			check(t, flush(e))
		}
		reclaimUntil(t, e, "level 0 to shrink", func() bool { return !e.Overloaded() })
		equal(t, countLarge(t, e), largeKeys)
	})
}

func TestDiskBelowWhatIsKeptFreeGetsItsSpaceBack(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		e, disk := openBallasted(t, l, smallKeepFree*3/4)
		checkSpaceComesBack(t, e, disk, 3)
	})
}

// Every table of a backlog spans the same keys, so however they are cut, none is freed until all have been rewritten.
func TestBacklogThatIsLargerThanTheRoomIsCompacted(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		e, disk := openBallasted(t, l, 0)
		buildBacklog(t, e)
		disk.leave(smallReserve / 2)
		reclaimUntil(t, e, "level 0 to shrink", func() bool { return !e.Overloaded() })
		equal(t, countLarge(t, e), largeKeys)
	})
}

// Other files take every byte while compactions are far behind. The backlog is over twice the usual ballast.
func TestBallastGrowsWithABacklog(t *testing.T) {
	t.Parallel()
	e, disk := openBallasted(t, inTables, 1<<30)
	checkDeepBacklogShrinks(t, e, disk)
}

// The store is a small part of a large disk, where a large one would leave the logs ten times its size.
func TestSmallStoreCompactsItsBacklogOnAFullDisk(t *testing.T) {
	t.Parallel()
	eachLayout(t, func(t *testing.T, l layout) {
		e, disk := openFilled(t, 1<<40, Options{MemTableBytes: smallMemTable, KeepFree: 384 << 20, BallastFrom: 4 << 30, ValuesInTables: l}, true)
		if used, tables := disk.used(), e.Metrics().TableBytes; used > 2*tables {
			t.Errorf("%d bytes of tables take %d", tables, used)
		}
		checkDeepBacklogShrinks(t, e, disk)
		before := e.Metrics().TableBytes
		putLarge(t, e, 2, 0, 100)
		collect(t, e, everything, Tombstones{}, GCOptions{Closed: 200, GCThreshold: 200})
		reclaimUntil(t, e, "the space", func() bool { return e.Metrics().TableBytes < before*2/3 })
	})
}

// The disk is nearly full. A backlog takes what it can of the rest, and then other files do.
func TestBacklogThatIsLargerThanTheBallastIsCompacted(t *testing.T) {
	t.Parallel()
	e, disk := openBallasted(t, inTables, ballastMadeAbove*smallKeepFree)
	usual := ballastBytes(disk)
	disk.stuck.Store(true)
	for ts := int64(3); disk.size.Load()-disk.used() > smallReserve/2 && e.sublevels() < stallSublevels-2; ts++ {
		putLarge(t, e, 170, largeValue, ts)
		check(t, flush(e))
	}
	if _, level0 := e.space.weighTables(); ballastBytes(disk) < level0 {
		t.Errorf("level 0 has %d bytes, and the ballast went from %d to only %d", level0, usual, ballastBytes(disk))
	}
	checkBacklogShrinks(t, e, disk)
}

// The disk gets just the room with which a store would take writes again. A backlog follows, and other files take the rest.
func TestSpentBallastIsMadeAgainBeforeNewDataHasTheRoom(t *testing.T) {
	t.Parallel()
	e, disk := openBallasted(t, inTables, 0)
	e.space.ballast.needed.Store(true)
	e.space.spendBallast()
	equal(t, ballastBytes(disk), 0)
	disk.leave(smallReserve * 7 / 4)
	if e.Tidy(); ballastBytes(disk) < 2*smallKeepFree {
		t.Fatalf("the ballast has only %d bytes", ballastBytes(disk))
	}
	disk.leave(0)
	buildBacklog(t, e)
	disk.leave(smallReserve / 2)
	reclaimUntil(t, e, "level 0 to shrink", func() bool { return !e.Overloaded() })
}

func ballastBytes(disk vfs.FS) (bytes int64) {
	for _, name := range must(disk.List("db")) {
		if info, err := disk.Stat("db/" + name); err == nil && strings.HasPrefix(name, ballastPrefix) {
			bytes += info.Size()
		}
	}
	return bytes
}

func checkDeepBacklogShrinks(t *testing.T, e *Engine, disk *meteredDisk) {
	disk.stuck.Store(true)
	for ts := int64(3); e.sublevels() < stallSublevels*3/4; ts++ {
		putLarge(t, e, 80, largeValue, ts)
		check(t, flush(e))
	}
	e.space.tendBallast()
	checkBacklogShrinks(t, e, disk)
}

func checkBacklogShrinks(t *testing.T, e *Engine, disk *meteredDisk) {
	disk.leave(0)
	disk.stuck.Store(false)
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
	eachLayout(t, func(t *testing.T, l layout) {
		e, _ := openBallasted(t, l, 0)
		before := e.Metrics().TableBytes
		deleteLarge(t, e, 3)
		reclaimUntil(t, e, "the space", func() bool { return e.Metrics().TableBytes < before*3/4 })
	})
}

// steadyDisk has the same room whatever is deleted, so it does not matter whether a spare log was left.
type steadyDisk struct {
	vfs.FS
	free int64
}

func (d steadyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: uint64(d.free)}, nil
}

func TestBallastOutlastsARestartUnlessItsRoomIsNeeded(t *testing.T) {
	t.Parallel()
	disk, options := vfs.NewMem(), Options{KeepFree: 64 << 10}
	for _, step := range []struct {
		free, from  int64
		tidy, holds bool
	}{{1 << 30, 0, true, true}, {options.KeepFree * 2, 0, false, true}, {0, 0, false, false}, {1 << 30, 0, true, true}, {1 << 30, 1 << 30, true, false}} {
		options.BallastFrom = step.from
		e := must(Open(steadyDisk{disk, step.free}, "db", options))
		if step.tidy {
			putLarge(t, e, 100, largeValue, 1+int64(e.receipts.last.Load()))
			check(t, flush(e))
			e.Tidy()
		}
		if _, err := disk.Stat(e.space.ballastPath(0)); (err == nil) != step.holds {
			t.Errorf("%+v: its ballast: %v", step, err)
		}
		check(t, e.Close())
	}
}

// Nothing syncs the pieces, so a power cut may empty some and lose others. A copy of the folder may make holes of them.
func TestBallastThatHoldsNoRoomIsMadeAgain(t *testing.T) {
	t.Parallel()
	disk, options := steadyDisk{vfs.NewMem(), 1 << 30}, Options{KeepFree: 64 << 10}
	e := must(Open(disk, "db", options))
	putLarge(t, e, 50, largeValue, 1)
	check(t, flush(e))
	e.Tidy()
	check(t, errors.Join(e.Close(), disk.Remove(e.space.ballastPath(0)), must(disk.Create(e.space.ballastPath(1), vfs.WriteCategoryUnspecified)).Close()))

	e = must(Open(disk, "db", options))
	defer func() { check(t, e.Close()) }()
	e.Tidy()
	for piece := range ballastPieces {
		if info, err := disk.Stat(e.space.ballastPath(piece)); err != nil || info.Size() != e.space.ballastPieceBytes(piece) {
			t.Errorf("piece %d holds no room: %v", piece, err)
		}
	}
}
