package mvcc

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A wide clearing reads only its first entries, and none of those is in a value file.
func TestClearingFreesLargeValuesThatFollowManySmallOnes(t *testing.T) {
	t.Parallel()
	for name, clear := range map[string]func(*testing.T, *Engine){
		"a batch": func(t *testing.T, e *Engine) {
			b := e.NewBatch()
			check(t, errors.Join(b.Clear(everything), b.Commit()))
		},
		"an install": func(t *testing.T, e *Engine) {
			source := openEngine(t, vfs.NewMem())
			putNoise(t, source, 15_000, 1, 1, 10)
			v := must(source.Pin(everything, Tombstones{}))
			defer v.Close()
			check(t, e.Install(receiveIn(t, e, v, "staging"), everything, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk, options := vfs.NewMem(), Options{MemTableBytes: 1 << 20}
			e := must(Open(disk, "db", options))
			b := e.NewBatch()
			for i := range maxPointClear + 1 {
				check(t, b.Put(numbered("a", i), Version{Timestamp: 1, Created: 1, Count: 1, Value: []byte("1")}))
			}
			check(t, b.Commit())
			putNoise(t, e, 200, 1, 1, 10_000)
			clear(t, e)
			check(t, e.Close())
			e = must(Open(disk, "db", options))
			defer e.Close()
			for range 5 {
				check(t, e.Reclaim(t.Context()))
			}
			equal(t, len(valueFiles(disk)), 0)
			equal(t, e.gathering.unsure.Load(), 0)
		})
	}
}

// Every file spans all the keys, so a round frees nothing until its last piece. Other files take the room after the first has begun.
func TestGatheringLeavesTheRoomThatIsKeptFree(t *testing.T) {
	t.Parallel()
	const keepFree, flushes, n = 1 << 20, 24, 240
	var armed atomic.Bool
	disk := &meteredDisk{}
	disk.FS = duringCopy(&armed, func() { disk.leave(keepFree + keepFree/2) })
	disk.size.Store(1 << 40)
	e := must(Open(disk, "db", Options{MemTableBytes: 512 << 10, KeepFree: keepFree}))
	defer e.Close()
	e.space.ballast.off.Store(true)
	for flush := range flushes {
		b := e.NewBatch()
		for i := range n {
			check(t, b.Put(numbered("k", i*flushes+flush), Version{Timestamp: 1, Created: 1, Count: 1, Value: noise(i, int64(flush), 1000)}))
		}
		check(t, errors.Join(b.Commit(), e.flush()))
	}
	collect(t, e, everything, Tombstones{}.Add(span("k001000", "k003000"), 2), GCOptions{Closed: 2, GCThreshold: 2})
	check(t, errors.Join(e.flush(), e.db.Compact(t.Context(), nil, []byte{0xff}, false)))
	before, want := e.Metrics().ValueBytes, must(digestOf(e))
	armed.Store(true)
	check(t, e.Gather(t.Context()))
	reclaimUntil(t, e, "the space", func() bool { return e.Metrics().ValueBytes < before*3/4 })
	equal(t, must(digestOf(e)), want)
	if least := disk.size.Load() - disk.peak.Load(); least < keepFree/2 {
		t.Errorf("only %d bytes were free", least)
	}
}

// writersFS counts the value files that are open for writing.
type writersFS struct {
	vfs.FS
	open atomic.Int64
}

type countedWriter struct {
	vfs.File
	disk *writersFS
}

func (d *writersFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	if err != nil || !strings.Contains(name, "VALUES-") {
		return f, err
	}
	d.open.Add(1)
	return countedWriter{f, d}, nil
}

func (f countedWriter) Close() error {
	f.disk.open.Add(-1)
	return f.File.Close()
}

// A file that is removed keeps its blocks for as long as it is open.
func TestValueFileThatFillsTheDiskIsClosed(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	disk := &writersFS{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "VALUES-") && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))}
	e := openEngine(t, disk)
	halfDead(t, e, 400)
	check(t, e.flush())
	full.Store(true)
	equal(t, errors.Is(e.Gather(t.Context()), syscall.ENOSPC), true)
	equal(t, disk.open.Load(), 0)
}
