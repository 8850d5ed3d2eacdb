package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestJanitorKeepsFewMemTablesThoughNobodyTidies(t *testing.T) {
	t.Parallel()
	e := openEngine(t, vfs.NewMem())
	lower, upper := storedSpan(everything)
	for ts := range int64(12) {
		fill(t, e, "k", 5000, 1+ts)
		check(t, flush(e))
		check(t, e.db.Compact(t.Context(), lower, upper, false))
	}
	if kept := e.db.Metrics().MemTable.ZombieCount; kept > 4 {
		t.Errorf("%d flushed memtables are kept", kept)
	}
}
