package crashfs

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestPowerCanBeCutDuringALink(t *testing.T) {
	fs := New()
	if _, err := fs.Create("a", vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}
	var cuts sync.WaitGroup
	defer cuts.Wait()
	cuts.Go(func() {
		for range 20_000 {
			fs.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range 20_000 {
		if err := errors.Join(fs.Link("a", "b"), fs.Remove("b")); err != nil {
			t.Fatal(err)
		}
	}
}
