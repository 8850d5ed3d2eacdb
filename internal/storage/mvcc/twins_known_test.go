//go:build knownbugs

package mvcc

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestTableOfACopyIsFoundThoughItBeginsAlike(t *testing.T) {
	if knownbug.Shows(t, "table-of-a-copy") {
		return
	}
	noise := make([]byte, 2<<10)
	must(rand.NewChaCha8([32]byte{}).Read(noise))
	own := vfs.NewCrashableMem()
	check(t, must(Open(own, "db", Options{})).Close())
	other := own.CrashClone(vfs.CrashCloneCfg{})
	for disk, balance := range map[*vfs.MemFS]string{own: "100", other: "999"} {
		e := must(Open(disk, "db", Options{}))
		b := e.NewBatch()
		check(t, b.Put([]byte("a"), Version{Timestamp: 1, Created: 1, Count: 1, Value: noise}))
		check(t, b.Put([]byte("b"), Version{Timestamp: 1, Created: 1, Count: 1, Value: []byte(balance)}))
		check(t, errors.Join(b.Commit(), flush(e), e.Sync(), e.Close()))
	}
	swapLargestTable(t, own, other)
}
