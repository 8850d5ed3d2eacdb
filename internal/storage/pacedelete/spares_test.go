package pacedelete

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/enginefs"
)

// disk has as much room as it is told, and lists the folders that were opened to be synced.
type disk struct {
	vfs.FS
	free    uint64
	folders []string
}

func (d *disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free}, nil
}

func (d *disk) OpenDir(name string) (vfs.File, error) {
	d.folders = append(d.folders, name)
	return d.FS.OpenDir(name)
}

// folder has one old table. Its spares expire only when the test says.
type folder struct {
	*testing.T
	fs       *FS
	disk     *disk
	dir, old string
}

func newFolder(t *testing.T) *folder {
	f := &folder{T: t, disk: &disk{FS: vfs.Default, free: 1 << 40}, dir: t.TempDir()}
	f.fs, f.old = New(), filepath.Join(f.dir, "1.sst")
	f.fs.FS, f.fs.expiring, f.fs.usual[vfs.WriteCategoryUnspecified] = f.disk, true, int64(len(content))
	if f.check(os.WriteFile(f.old, content, 0o600)); !unread(f.old) {
		t.Skip("this file system grants no leases")
	}
	return f
}

func (f *folder) check(err error) {
	if f.Helper(); err != nil {
		f.Fatal(err)
	}
}

// write makes a table, and reads it back once it is synced.
func (f *folder) write(size int) {
	f.Helper()
	name, data := filepath.Join(f.dir, "2.sst"), bytes.Repeat([]byte("new"), size)[:size]
	table, err := f.fs.Create(name, vfs.WriteCategoryUnspecified)
	f.check(err)
	for piece := range slices.Chunk(data, 100_000) {
		_, err := table.Write(piece)
		f.check(err)
	}
	f.check(table.SyncData())
	if got, err := os.ReadFile(name); err != nil || !bytes.Equal(got, data) {
		f.Errorf("a table of %d bytes reads as %d others: %v", size, len(got), err)
	}
	f.check(table.Close())
}

func (f *folder) expectSpares(want int) {
	f.Helper()
	if spares, _ := filepath.Glob(filepath.Join(f.dir, enginefs.SpareTablePrefix+"*")); len(spares) != want {
		f.Errorf("the spares are %v, want %d", spares, want)
	}
}

func TestALargeTableIsWrittenOverASpare(t *testing.T) {
	for size, left := range map[int]int{0: 1, stepBytes: 1, stepBytes + 1: 0, len(content): 0, len(content) + 7: 0} {
		f := newFolder(t)
		f.check(f.fs.Remove(f.old))
		if _, err := os.Stat(f.old); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("the name is still there: %v", err)
		}
		f.write(size)
		if f.expectSpares(left); left == 0 && !slices.Contains(f.disk.folders, f.dir) {
			t.Error("a power cut could take the table's name from it")
		}
	}
}

func TestAKindOfSmallerTablesLeavesASpare(t *testing.T) {
	f := newFolder(t)
	f.fs.usual[vfs.WriteCategoryUnspecified] /= 2
	f.check(f.fs.Remove(f.old))
	f.write(len(content))
	f.expectSpares(1)
	f.write(len(content))
	f.expectSpares(0)
}

func TestASpareThatCanStillBeReadIsNotWrittenOver(t *testing.T) {
	f := newFolder(t)
	reader, err := os.Open(f.old)
	f.check(errors.Join(err, f.fs.Remove(f.old)))
	f.write(len(content))
	f.expectSpares(1)

	link := filepath.Join(f.dir, "copy")
	f.check(errors.Join(reader.Close(), os.Link(f.fs.spares[0].path, link)))
	f.write(len(content))
	f.expectSpares(1)

	f.check(os.Remove(link))
	f.write(len(content))
	f.expectSpares(0)
}

func TestASpareGoesWhenItIsOldOrItsRoomIsNeeded(t *testing.T) {
	for _, full := range []bool{false, true} {
		f, now := newFolder(t), time.Now()
		f.check(f.fs.Remove(f.old))
		f.fs.expire(now)
		if f.expectSpares(1); full {
			f.disk.free = maxBacklog
		} else {
			now = time.Now().Add(spareLife)
		}
		f.fs.expire(now)
		f.expectSpares(0)
	}
}
