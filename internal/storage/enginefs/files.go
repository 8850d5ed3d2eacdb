package enginefs

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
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
	return writeVia(disk, disk.PathJoin(disk.PathDir(path), "MENDED"), path, content)
}

func writeVia(disk vfs.FS, temporary, path string, content []byte) error {
	f, err := disk.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, disk.Remove(temporary))
	}
	if err := disk.Rename(temporary, path); err != nil {
		return err
	}
	return syncFolder(disk, disk.PathDir(path))
}
