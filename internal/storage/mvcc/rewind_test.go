package mvcc

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// What goes may be in a table, a value file, the buffer, the cache or the batch itself.
func TestRewindShowsTheEarlierVersions(t *testing.T) {
	e, large := openEngine(t, vfs.NewMem()), bytes.Repeat([]byte("v"), 100<<10)
	b, id := e.NewBatch(), func(n byte) RecordID { return RecordID{Kind: NamedRecord, ID: [recordIDSize]byte{n}} }
	put := func(key string, ts int64, value []byte) {
		check(t, b.Put([]byte(key), Version{Timestamp: ts, Created: ts, Count: int64(min(len(value), 1)), Value: value}))
	}
	for _, key := range []string{"table", "buffer", "batch", "z"} {
		put(key, 10, []byte("old"))
	}
	put("table", 30, large)
	put("new", 30, []byte("new"))
	b.PutRecord([]byte("table"), id(1), 30, []byte("goes"))
	b.PutRecord([]byte("table"), id(2), 30, []byte("stays"))
	check(t, b.Commit())
	check(t, flush(e))
	put("buffer", 30, nil)
	put("z", 30, []byte("outside"))
	check(t, b.Commit())
	want := map[string]string{"table": "old", "buffer": "old", "batch": "old", "new": "", "z": "outside"}
	for key := range want {
		must(e.Get([]byte(key), never, Tombstones{}))
	}
	put("batch", 30, []byte("new"))

	equal(t, must(b.Rewind(span("a", "y"), 20, func(r Record) bool { return string(r.Data) == "goes" })), 5)
	for _, step := range []func() error{func() error { return nil }, b.Commit, func() error { return flush(e) }} {
		check(t, step())
		for key, value := range want {
			equal(t, string(must(b.Present([]byte(key), Tombstones{})).Value), value)
		}
		for n, stays := range map[byte]bool{1: false, 2: true} {
			_, found, err := b.Record([]byte("table"), id(n), 0)
			check(t, err)
			equal(t, found, stays)
		}
	}
	put("table", 25, []byte("in order"))
}
