package raftlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/logparity"
)

func openWithParity(t *testing.T, disk vfs.FS) (l *Log, mended int) {
	t.Helper()
	l, err := Open(disk, "log", Options{SegmentBytes: 16 << 10, Parity: logparity.NewFolder(disk, "parity"), Mended: func(error, bool) { mended++ }})
	must(t, err)
	return l, mended
}

// The segments are recycled, and the log opened again and again. Each time one page of every segment is noise.
func TestOneBadPageOfEachSegmentIsMended(t *testing.T) {
	disk, noise := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	random := rand.New(noise)
	l, _ := openWithParity(t, disk)
	for range 200 {
		for range 1 + random.IntN(8) {
			add(t, l, 1, 1+random.IntN(9000))
			must(t, errors.Join(l.Maintain(), l.opts.Parity.Save()))
		}
		last := l.Range(1).LastIndex()
		l.Range(1).Truncate(last - min(last, 10))
		must(t, errors.Join(l.Maintain(), l.Close(), l.opts.Parity.Save()))
		if records, _ := disk.List("parity"); len(records) != len(l.segments) {
			t.Fatalf("%d segments have the records %v", len(l.segments), records)
		}
		for i, s := range l.segments {
			used := l.opts.Parity.Load(l.segmentPath(s.number)).Size()
			page := content(t, l, disk, i)[random.Int64N(used)/pageBytes*pageBytes:][:pageBytes]
			first := page[0]
			noise.Read(page)
			page[0] = ^first
		}
		for _, want := range []int{len(l.segments), 0} {
			var mended int
			if l, mended = openWithParity(t, disk); mended != want || l.Range(1).LastIndex() != last {
				t.Fatalf("it mended %d of %d pages, and has %d of %d entries", mended, want, l.Range(1).LastIndex(), last)
			}
			must(t, verify(l.Range(1)))
		}
	}
}

// The last frames are lost beyond mending, and pass for torn. Others then take their place.
func TestParityOfFramesThatWereGivenUpIsNeverUsed(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := openWithParity(t, disk)
	add(t, l, 1, 5000)
	must(t, errors.Join(l.Close(), l.opts.Parity.Save()))
	clear(content(t, l, disk, 0)[headerBytes:])
	if l, _ = openWithParity(t, disk); l.opts.Parity.Load(l.segmentPath(l.segments[0].number)) != nil {
		t.Error("the record is still there")
	}
}

// An earlier release, which knows nothing of parity, has written over a frame that it took for torn.
func TestParityOverrulesNoSoundFrame(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := openWithParity(t, disk)
	add(t, l, 1, 200)
	must(t, errors.Join(l.Close(), l.opts.Parity.Save()))
	content(t, l, disk, 0)[150] ^= 1
	l = open(t, disk, "log", 0)
	add(t, l, 2, 100)
	must(t, l.Close())
	want := bytes.Clone(content(t, l, disk, 0))
	if l, mended := openWithParity(t, disk); mended > 0 || !bytes.Equal(content(t, l, disk, 0), want) {
		t.Error("the old frame is back")
	}
}
