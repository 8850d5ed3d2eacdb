package raftlog

import (
	"bytes"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEachEntryGetsTheLeastBufferThatHoldsIt(t *testing.T) {
	wantNumber, wantSize := 0, leastBuffer
	for bytes := 1; bytes <= mostBuffer; bytes++ {
		if bytes > wantSize {
			wantNumber, wantSize = wantNumber+1, wantSize+wantSize/(2+wantNumber%2)
		}
		if number, size := sizeFor(bytes); number != wantNumber || size != wantSize {
			t.Fatalf("%d bytes get buffer %d of %d bytes, and not %d of %d", bytes, number, size, wantNumber, wantSize)
		}
	}
	if wantNumber != bufferSizes-1 {
		t.Errorf("the last buffer is number %d of %d", wantNumber, bufferSizes)
	}
}

func TestFreeBuffersAreBounded(t *testing.T) {
	var b buffers
	for size := 1; size < 2*mostBuffer; size += 7 {
		b.takeBack(new(buffers).copyOf(make([]byte, size)))
		held := 0
		for _, free := range b.free {
			for _, buffer := range free {
				held += cap(buffer)
			}
		}
		if held != b.bytes || held > maxFreeBytes {
			t.Fatalf("it holds %d bytes, and counts %d", held, b.bytes)
		}
	}
}

func TestOnlyReusedEntriesGiveUpTheirMemory(t *testing.T) {
	l, err := Open(vfs.NewMem(), "log", Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	b, r, given := l.NewBatch(), l.Range(1), make([]byte, 100)
	add := func(index uint64) []byte {
		copy(given, bytes.Repeat([]byte{byte(index)}, len(given)))
		b.Append(r, index, 1, given)
		l.Write(b, nil)
		return r.InMemory(index, index+1)[0]
	}
	released, reused, kept := add(1), add(2), add(3)
	r.Release(1)
	b.Reuse(r, 2)
	if next := add(4); &next[0] != &reused[0] {
		t.Error("the memory was not used again")
	}
	if add(5); released[0] != 1 || kept[0] != 3 {
		t.Errorf("entries 1 and 3 have become %d and %d", released[0], kept[0])
	}
	entries, err := r.Entries(nil, 1, 6, math.MaxUint64)
	if err != nil || len(entries) != 5 {
		t.Fatalf("%d entries, %v", len(entries), err)
	}
	for i, entry := range entries {
		if bytes.Count(entry, []byte{byte(i + 1)}) != len(given) {
			t.Errorf("entry %d is %v", i+1, entry)
		}
	}
}
