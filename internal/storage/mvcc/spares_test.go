package mvcc

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestSpareTablesOfAnEarlierBuildAreRemoved(t *testing.T) {
	dir := t.TempDir()
	check(t, must(Open(vfs.Default, dir, Options{})).Close())
	check(t, os.WriteFile(filepath.Join(dir, "SPARE-TABLE-17"), nil, 0o600))
	check(t, must(Open(vfs.Default, dir, Options{})).Close())
	equal(t, len(must(filepath.Glob(filepath.Join(dir, "SPARE-TABLE-*")))), 0)
}
