package raftlog

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/seamkv/seam/internal/storage/logparity"
)

var markEveryFrame = Options{Alone: func() bool { return true }, MarkPath: "mark", SegmentBytes: 64 << 10}

func openAlone(t *testing.T, disk vfs.FS, frames int) *Log {
	t.Helper()
	l, err := Open(disk, "log", markEveryFrame)
	must(t, err)
	for range frames {
		add(t, l, 1, 100)
	}
	must(t, l.Close())
	return l
}

func TestDamageToAMarkedTailIsCorruption(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := openAlone(t, disk, 3)
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	file := content(t, l, disk, 0)
	for offset := 2 * pageBytes; offset < 3*pageBytes; offset += 37 {
		file[offset] ^= 0x10
		if _, err := Open(disk, "log", markEveryFrame); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("byte %d: Open returned %v", offset, err)
		}
		file[offset] ^= 0x10
	}
	if l = openAlone(t, disk, 0); l.Range(1).LastIndex() != 3 {
		t.Errorf("once repaired, it ends at %d", l.Range(1).LastIndex())
	}
}

func TestEitherPageOfTheMarkMayBeSpoilt(t *testing.T) {
	for page := range markPages {
		disk := vfs.NewMem()
		l := openAlone(t, disk, 4)
		marks, err := disk.UnsafeGetFileDataBuffer("mark")
		must(t, err)
		marks[page*pageBytes+1]++
		openAlone(t, disk, 0)
		clear(content(t, l, disk, 0)[2*pageBytes:])
		if _, err := Open(disk, "log", markEveryFrame); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without page %d and two frames, Open returned %v", page, err)
		}
	}
}

// A device may destroy the whole of any page that it fails to write, be it for a frame or for Open.
func TestFailedWriteSpoilsNoMarkedFrame(t *testing.T) {
	for failing := 1; failing <= 3; failing++ {
		disk := vfs.NewMem()
		l, writes := openAlone(t, disk, 2), 0
		file, acknowledged := content(t, l, disk, 0), uint64(2)
		l, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileWriteAt || op.Path == "mark" {
				return nil
			} else if writes++; writes < failing {
				return nil
			}
			copy(file[op.Offset/pageBytes*pageBytes:], bytes.Repeat([]byte{0xff}, pageBytes))
			return errorfs.ErrInjected
		})), "log", markEveryFrame)
		for err == nil {
			b := l.NewBatch()
			b.Append(l.Range(1), acknowledged+1, 1, entry(1, acknowledged+1, 100))
			l.Write(b, func() { acknowledged++ })
			err = l.Flush()
		}
		if last := openAlone(t, disk, 0).Range(1).LastIndex(); last != acknowledged {
			t.Errorf("after write %d failed, it has %d entries of %d", failing, last, acknowledged)
		}
	}
}

func TestFailedMarkAcknowledgesNothing(t *testing.T) {
	var l *Log
	l, err := Open(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if l != nil && op.Kind == errorfs.OpFileSyncData && op.Path == "mark" {
			return errorfs.ErrInjected
		}
		return nil
	})), "log", markEveryFrame)
	must(t, err)
	defer l.Close()
	b := l.NewBatch()
	b.SetMeta(l.Range(1), Meta{Term: 1})
	l.Write(b, func() { t.Error("a write was acknowledged") })
	if l.Flush() == nil {
		t.Error("Flush did not fail")
	}
}

func TestFileThatMustGrowIsNotFilledOut(t *testing.T) {
	if l := openAlone(t, vfs.NewMem(), 200); l.Bytes() > 2*markEveryFrame.SegmentBytes {
		t.Errorf("200 small frames take %d bytes", l.Bytes())
	}
}

// Marked frames fill a file to its last byte, which is where a full disk then stops the log.
func TestLogThatHasFilledItsFileOpensOnAFullDisk(t *testing.T) {
	disk, size := vfs.NewMem(), markEveryFrame.SegmentBytes
	openAlone(t, disk, int(size/pageBytes))
	l := openAlone(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && op.Offset >= size {
			return syscall.ENOSPC
		}
		return nil
	})), 0)
	if last := l.Range(1).LastIndex(); last != uint64(size/pageBytes) {
		t.Errorf("it ends at %d", last)
	}
}

// openAmongOthers opens a log as a store does whose ranges have other voters.
func openAmongOthers(disk vfs.FS) (*Log, error) {
	return Open(disk, "log", Options{MarkPath: "mark", SegmentBytes: 32 << 10, Parity: logparity.NewFolder(disk, "parity"), Mended: func(error, bool) {}})
}

// No record of parity has been saved, as in the last seconds before a power cut.
func TestAnyOneBadPageIsMendedAndNoTwoHideALoss(t *testing.T) {
	for _, sizes := range [][]int{{100}, {5000, 100, 100}, {100, 3000, 100, 13000}} {
		whole := vfs.NewCrashableMem()
		written, err := openAmongOthers(whole)
		must(t, err)
		for _, size := range sizes {
			add(t, written, 1, size)
		}
		count := int(pageEnd(int64(written.end.Load()))+markBytes) / pageBytes
		for pair := range 2 * count * count {
			disk, a, b := whole.CrashClone(vfs.CrashCloneCfg{}), pair/2/count, pair/2%count
			marks, err := disk.UnsafeGetFileDataBuffer("mark")
			must(t, err)
			pages := slices.AppendSeq(slices.Collect(slices.Chunk(marks, pageBytes)), slices.Chunk(content(t, written, disk, 0), pageBytes))
			for _, bad := range []int{a, b} {
				copy(pages[bad], bytes.Repeat([]byte{byte(pair % 2 * 0xa5)}, pageBytes))
			}
			for range 2 {
				l, err := openAmongOthers(disk)
				if a != b && errors.Is(err, ErrCorrupt) {
					continue
				} else if err != nil || l.Range(1).LastIndex() != uint64(len(sizes)) {
					t.Fatalf("frames of %v bytes are lost with pages %d and %d: %v", sizes, a, b, err)
				}
				must(t, errors.Join(verify(l.Range(1)), l.Adopt(), l.Close()))
			}
		}
	}
}

// The frame was synced, and the process died before its mark. The next one finds it, and may acknowledge it.
func TestAdoptedFrameIsMarked(t *testing.T) {
	disk := vfs.NewMem()
	add(t, open(t, disk, "log", 0), 1, 100)
	l, err := openAmongOthers(disk)
	must(t, err)
	must(t, l.Adopt())
	content(t, l, disk, 0)[150] ^= 1
	if l, err = openAmongOthers(disk); err != nil || l.Range(1).LastIndex() != 1 {
		t.Errorf("the frame is lost: %v", err)
	}
}

func TestLogWhoseMarksAreLostIsCorrupt(t *testing.T) {
	disk := vfs.NewMem()
	l, err := openAmongOthers(disk)
	must(t, err)
	add(t, l, 1, 100)
	must(t, errors.Join(l.Close(), disk.Remove("mark")))
	for range 2 {
		if _, err := openAmongOthers(disk); !errors.Is(err, ErrCorrupt) {
			t.Errorf("Open returned %v", err)
		}
	}
}
