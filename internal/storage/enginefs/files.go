package enginefs

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
)

func readFile(disk vfs.FS, path string) ([]byte, error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// Replace gives a file new sectors, durably and in one step. It may change content.
func Replace(disk vfs.FS, path string, content []byte) error {
	return diskfile.Replace(disk, path, disk.PathJoin(disk.PathDir(path), "MENDED"), content)
}
