package raftlog

import (
	"bytes"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/pagecache"
)

// The first entries are on the disk, some in the kernel's cache and the last in memory.
func TestEntriesThatNeedTheDiskLeaveNoGap(t *testing.T) {
	const size, stored = 20 << 10, 200
	dir := t.TempDir()
	l := open(t, vfs.Default, dir, 256<<10)
	defer l.Close()
	for range stored {
		add(t, l, 1, size)
	}
	b, r := l.NewBatch(), l.Range(1)
	b.Append(r, stored+1, 1, entry(1, stored+1, size))
	l.Write(b, nil)
	must(t, l.Flush())
	pagecache.Forget(dir)

	var late func()
	for next := uint64(1); next <= r.LastIndex(); {
		entries, fetch, err := r.TryEntries(nil, next, r.LastIndex()+1, math.MaxUint64)
		if must(t, err); fetch != nil {
			late = fetch
			fetch()
		}
		for _, e := range entries {
			if !bytes.Equal(e, entry(1, next, size)) {
				t.Fatalf("entry %d is wrong", next)
			}
			next++
		}
	}
	if late == nil {
		t.Skip("this file system has no disk, or does not tell")
	}
	r.Truncate(r.LastIndex())
	for range 3 {
		must(t, l.Maintain())
	}
	late() // its files are gone
	add(t, l, 1, size)
	must(t, verify(r))
}
