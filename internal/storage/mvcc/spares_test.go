package mvcc

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/enginefs"
	"github.com/seamkv/seam/internal/storage/pacedelete"
)

func TestTablesThatAreWrittenOverOthersOpenWhole(t *testing.T) {
	const keys, rounds = 150, 4
	dir, fs := t.TempDir(), pacedelete.New()
	spares := func() int { return len(must(filepath.Glob(filepath.Join(dir, enginefs.SpareTablePrefix+"*")))) }
	value := func(i int, ts int64) []byte {
		noise := make([]byte, 12_000-1000*ts)
		must(rand.NewChaCha8([32]byte{byte(i), byte(ts)}).Read(noise))
		return noise
	}
	e := must(Open(fs, dir, Options{MemTableBytes: 8 << 20}))
	for ts := int64(1); ts <= rounds; ts++ {
		b := e.NewBatch()
		for i := range keys {
			check(t, b.Put(numbered("k", i), Version{Timestamp: ts, Created: 1, Count: ts, Value: value(i, ts)}))
		}
		check(t, b.Commit())
		check(t, flush(e))
		check(t, e.db.Compact(t.Context(), []byte{dataPrefix}, []byte{dataPrefix + 1}, false))
		for range 3 {
			e.Tidy()
		}
		e.db.TestOnlyWaitForCleaning()
	}
	check(t, e.Close())
	equal(t, spares(), 0)

	check(t, os.WriteFile(filepath.Join(dir, enginefs.SpareTablePrefix+"OF-A-KILLED-RUN"), nil, 0o600))
	e = must(Open(vfs.Default, dir, Options{}))
	equal(t, spares(), 0)
	for n := range keys * rounds {
		i, ts := n/rounds, int64(n%rounds+1)
		equal(t, bytes.Equal(must(e.Get(numbered("k", i), ts, Tombstones{})).GetValue(), value(i, ts)), true)
	}
	check(t, e.Close())
}
