package raftlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// cycle writes enough garbage that every segment now in use has its turn.
func cycle(t *testing.T, l *Log) {
	t.Helper()
	for range 40 {
		add(t, l, 99, 2300)
		l.Range(99).Truncate(math.MaxUint64)
		must(t, l.Maintain())
	}
}

// afterCrash returns range 1 as a power cut would leave it.
func afterCrash(t *testing.T, disk *vfs.MemFS) *Range {
	t.Helper()
	return open(t, disk.CrashClone(vfs.CrashCloneCfg{}), "log", 0).Range(1)
}

func TestUnwrittenChangeKeepsWhatItReplaces(t *testing.T) {
	for name, change := range map[string]func(*Batch, *Range){
		"drop":     (*Batch).Drop,
		"reset":    func(b *Batch, r *Range) { b.Reset(r, 10, 2) },
		"conflict": func(b *Batch, r *Range) { b.Append(r, 1, 1, entry(1, 1, 5)) },
	} {
		disk := vfs.NewCrashableMem()
		l := open(t, disk, "log", 8<<10)
		add(t, l, 1, 100)
		add(t, l, 1, 100)
		b := l.NewBatch()
		change(b, l.Range(1))
		cycle(t, l)
		if r := afterCrash(t, disk); r.FirstIndex() != 1 || r.LastIndex() != 2 {
			t.Errorf("%s: recovered %d..%d", name, r.FirstIndex(), r.LastIndex())
		}
		l.Write(b, nil)
		if cycle(t, l); l.segments[0].start == 0 {
			t.Errorf("%s: the first segment is still kept", name)
		}
	}
}

func TestEntryReplacedWhileBeingMovedStaysReplaced(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var l *Log
	replacement := entry(1, 1, 5)
	l = open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && replacement != nil {
			b := l.NewBatch()
			b.Append(l.Range(1), 1, 1, replacement)
			l.Write(b, nil)
			replacement = nil
		}
		return nil
	})), "log", 8<<10)
	add(t, l, 1, 100)
	cycle(t, l)
	if got, err := afterCrash(t, disk).Entries(nil, 1, 2, 0); err != nil || len(got[0]) != 5 {
		t.Errorf("recovered %v, %v", got, err)
	}
}

// Write queues a batch and then tells its ranges where it went, and any amount
// of work may be done between the two.
func TestWriterThatStallsBeforePlacingLosesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := open(t, disk, "log", 8<<10)
	add(t, l, 1, 100)
	b, r := l.NewBatch(), l.Range(1)
	b.Append(r, 2, 1, entry(1, 2, 100))
	position := l.enqueue(b.records)
	cycle(t, l)
	r.placed(position)
	must(t, l.Maintain())
	r = afterCrash(t, disk)
	if must(t, verify(r)); r.LastIndex() != 2 {
		t.Errorf("recovered %d entries", r.LastIndex())
	}
}

func TestSpaceFollowsTheLoad(t *testing.T) {
	l := open(t, vfs.NewMem(), "log", 0)
	defer l.Close()
	must(t, l.Maintain())
	if l.Bytes() > 2<<20 {
		t.Errorf("an empty log takes %d bytes", l.Bytes())
	}
	for id := range uint64(1000) {
		add(t, l, 2+id, 200)
	}
	for range 5 {
		for range 20 {
			add(t, l, 1, 256<<10)
		}
		l.Range(1).Truncate(math.MaxUint64)
		must(t, l.Maintain())
	}
	if spare := totalSize(l.spares); spare < 10<<20 {
		t.Errorf("a log that takes 5 MiB a second has %d bytes of spares", spare)
	}
	for range 60 {
		must(t, l.Maintain())
	}
	before := l.Sequence()
	must(t, l.Maintain())
	if l.Bytes() > 8<<20 || l.Sequence() != before {
		t.Errorf("an idle log takes %d bytes, and synced %d times", l.Bytes(), l.Sequence()-before)
	}
	for _, r := range l.Ranges() {
		must(t, verify(r))
	}
}

func TestBusyLogKeepsTheFilesThatABurstOfTruncationFrees(t *testing.T) {
	const segmentBytes = 256 << 10
	removed := 0
	l := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove {
			removed++
		}
		return nil
	})), "log", segmentBytes)
	defer l.Close()
	for second := range 120 {
		for range 16 {
			add(t, l, 1, segmentBytes/8)
		}
		if second%20 == 0 {
			l.Range(1).Truncate(math.MaxUint64)
		}
		if must(t, l.Maintain()); second < 60 {
			removed = 0
		}
	}
	if removed > 0 {
		t.Errorf("%d files were deleted under a steady load", removed)
	}
	l.Range(1).Truncate(math.MaxUint64)
	for range 60 {
		must(t, l.Maintain())
	}
	if l.Bytes() > 8*segmentBytes {
		t.Errorf("it keeps %d bytes once it is idle", l.Bytes())
	}
}

func TestBusyLogKeepsItsSparesThroughARestart(t *testing.T) {
	const segmentBytes = 256 << 10
	disk := vfs.NewMem()
	l := open(t, disk, "log", segmentBytes)
	for range 10 {
		for range 32 {
			add(t, l, 1, segmentBytes/8)
		}
		must(t, l.Maintain())
	}
	had := totalSize(l.spares)
	must(t, l.Close())
	l = open(t, disk, "log", segmentBytes)
	defer l.Close()
	for range 3 {
		if have := totalSize(l.spares); have != had || have == 0 {
			t.Fatalf("it has %d bytes of spares, and had %d", have, had)
		}
		must(t, l.Maintain())
	}
}

// A late Maintain sees much demand. If it filled spares for it all, the next would be later still.
func TestLateMaintainDoesBoundedWork(t *testing.T) {
	const segmentBytes = 1 << 20
	l := open(t, vfs.NewMem(), "log", segmentBytes)
	defer l.Close()
	for range 100 {
		add(t, l, 1, 256<<10)
	}
	before := l.Bytes()
	must(t, l.Maintain())
	if filled := l.Bytes() - before; filled > maxFilled*segmentBytes {
		t.Errorf("one Maintain filled %d bytes of spares", filled)
	}
}

func TestRangeThatIsAlwaysInABatchPinsNothing(t *testing.T) {
	l := open(t, vfs.NewMem(), "log", 8<<10)
	defer l.Close()
	b, r := l.NewBatch(), l.Range(1)
	for index := uint64(1); index < 500; index++ {
		b.Append(r, index, 1, entry(1, index, 2000))
		r.Truncate(index - 1)
		must(t, l.Maintain())
		l.Write(b, nil)
		must(t, l.Flush())
	}
	if l.Bytes() > 100<<10 {
		t.Errorf("the log takes %d bytes", l.Bytes())
	}
}
