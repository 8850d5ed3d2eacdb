package mvcc

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A range of one key cannot split, so its snapshot may be of any size. No index can shorten that key.
func TestImportOfALongKeyKeepsItsIndexesSmall(t *testing.T) {
	const versions = 3000
	key, value := bytes.Repeat([]byte("k"), 4096), make([]byte, 8<<10)
	fs := vfs.NewMem()
	from, to := openEngine(t, vfs.NewMem()), openEngine(t, fs)
	b := from.NewBatch()
	check(t, b.Put([]byte("a"), Version{Timestamp: 1, Created: 1, Count: 1}))
	for ts := int64(1); ts <= versions; ts++ {
		check(t, b.Put(key, Version{Timestamp: ts, Created: 1, Count: ts, Value: value}))
		check(t, b.Commit())
	}
	view := must(from.Pin(span("", ""), Tombstones{}))
	defer view.Close()
	i := receive(t, to, view, span("", ""), 1<<20)
	var size int64
	for _, path := range i.tables {
		size += must(fs.Stat(path)).Size()
	}
	if most := to.ImportBytes(int64(versions * (len(key) + len(value)))); size > most {
		t.Errorf("its tables take %d bytes, where %d were reserved", size, most)
	}
	check(t, to.Install(i, span("", ""), nil))
	for _, level := range must(to.db.SSTables(pebble.WithProperties())) {
		for _, table := range level {
			if table.Properties.IndexSize > maxIndexBytes {
				t.Errorf("a table has an index of %d bytes", table.Properties.IndexSize)
			}
		}
	}
	for ts := int64(1); ts <= versions; ts += 97 {
		equal(t, must(to.Get(key, ts, Tombstones{})).GetVersion(), ts)
	}
}

func TestImportGoesOnInAnotherTableOnceAnIndexIsFull(t *testing.T) {
	e := openEngine(t, vfs.NewMem())
	i, key := e.NewImport(span("", ""), "staged"), []byte("k")
	for ts := int64(4); ts > 0; ts-- {
		check(t, i.write(appendVersionKey(nil, key, ts), appendVersion(nil, Version{Timestamp: ts, Created: 1, Count: ts})))
		i.indexed += maxIndexBytes * int64(i.blockBytes) / 2
	}
	i.sawLast = true
	check(t, i.Finish())
	equal(t, len(i.tables), 2)
	check(t, e.Install(i, span("", ""), nil))
	for ts := int64(4); ts > 0; ts-- {
		equal(t, must(e.Get(key, ts, Tombstones{})).GetVersion(), ts)
	}
}
