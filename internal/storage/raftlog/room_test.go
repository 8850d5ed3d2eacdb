package raftlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 4 << 20, TotalBytes: 1 << 30}, nil
}

func TestSparesLeaveTheLastOfTheDiskAlone(t *testing.T) {
	for keep, wantSpares := range map[int64]bool{1 << 20: true, 8 << 20: false} {
		l, err := Open(nearlyFullFS{vfs.NewMem()}, "log", Options{KeepFree: keep})
		if err != nil {
			t.Fatal(err)
		}
		if err := l.Maintain(); err != nil || len(l.spares) > 0 != wantSpares {
			t.Errorf("keeping %d bytes free, it has %d spares: %v", keep, len(l.spares), err)
		}
		if err := l.Close(); err != nil {
			t.Error(err)
		}
	}
}

// A count that leaked would in the end make an empty disk look full.
func TestUnreleasedFollowsEveryWayThatEntriesGo(t *testing.T) {
	l, err := Open(vfs.NewMem(), "log", Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	r, b := l.Range(1), l.NewBatch()
	add := func(from, to, term uint64) func() {
		return func() {
			for index := from; index <= to; index++ {
				b.Append(r, index, term, []byte("x"))
			}
		}
	}
	for i, step := range []struct {
		do   func()
		want int64
	}{
		{add(1, 10, 1), 10}, {func() { r.Release(2) }, 8}, {add(8, 8, 2), 6}, {func() { r.Truncate(4) }, 4},
		{func() { b.Reset(r, 20, 2) }, 0}, {add(21, 23, 2), 3}, {func() { b.Drop(r) }, 0},
	} {
		step.do()
		l.Write(b, nil)
		if got := l.Unreleased(); got != step.want {
			t.Errorf("after step %d it is %d, want %d", i, got, step.want)
		}
	}
}

// Each range is busy for a while and then idle, and truncates only when it must, as while a follower is away.
func TestFilesStayWithinMaxBytes(t *testing.T) {
	checkFilesStayWithin(t, 4<<20, Options{})
}

func TestFilesOfAMarkedLogStayWithinMaxBytes(t *testing.T) {
	for _, limit := range []int64{1 << 20, 4 << 20} {
		checkFilesStayWithin(t, limit, Options{MarkPath: "mark"})
	}
}

func checkFilesStayWithin(t *testing.T, limit int64, opts Options) {
	opts.SegmentBytes, opts.MaxBytes = limit/16, limit
	l, err := Open(vfs.NewMem(), "log", opts)
	must(t, err)
	defer l.Close()
	for round := range uint64(300) {
		id := 1 + round/4
		for range 20 {
			add(t, l, id, int(limit>>10))
		}
		if l.LiveBytes() > limit/2 {
			l.Range(id).Truncate(math.MaxUint64)
		}
		if must(t, l.Maintain()); l.Bytes() > limit {
			t.Fatalf("in round %d the files take %d bytes, for %d that are live", round, l.Bytes(), l.LiveBytes())
		}
	}
}

// A full disk still takes deletes, and each is logged.
func TestLogOnAFullDiskDoesNotGrowForEver(t *testing.T) {
	l, err := Open(nearlyFullFS{vfs.NewMem()}, "log", Options{SegmentBytes: 64 << 10, KeepFree: 8 << 20})
	must(t, err)
	defer l.Close()
	for range 200 {
		add(t, l, 1, 10<<10)
		l.Range(1).Truncate(math.MaxUint64)
		must(t, l.Maintain())
	}
	if l.Bytes() > 512<<10 {
		t.Errorf("its files take %d bytes, for %d that are live", l.Bytes(), l.LiveBytes())
	}
}
