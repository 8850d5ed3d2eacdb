package mvcc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFlushedTableDoesNotLieOverWhatItLeaps(t *testing.T) {
	e := must(Open(vfs.NewMem(), "db", Options{MemTableBytes: 16 << 20, ValuesInTables: inTables}))
	defer func() { check(t, e.Close()) }()
	fill(t, e, "m", 10_000, 1)
	check(t, e.flush())
	fill(t, e, "a", 3000, 2)
	fill(t, e, "z", 3000, 2)
	check(t, e.flush())

	first, last := storedSpan(span("b", "y"))
	for _, table := range slices.Concat(must(e.db.SSTables())...) {
		if bytes.Compare(table.Smallest.UserKey, first) < 0 && bytes.Compare(table.Largest.UserKey, last) > 0 {
			t.Errorf("a table goes from %q to %q", table.Smallest.UserKey, table.Largest.UserKey)
		}
	}
}
