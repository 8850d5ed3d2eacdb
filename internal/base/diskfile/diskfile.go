// Package diskfile makes changes to a folder outlast a power cut.
package diskfile

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrUnsynced means that a power cut may leave either version of a file.
var ErrUnsynced = errors.New("the file was replaced, but its folder was not synced")

// SyncDir makes durable the names that were made, changed or removed in a folder.
func SyncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Replace gives a file new content, durably and in one step, by way of a temporary
// file in the same folder. The file system may change content.
func Replace(disk vfs.FS, path, temporary string, content []byte) error {
	return ReplaceWith(disk, path, temporary, func(vfs.File) ([]byte, error) { return content, nil })
}

// ReplaceWith is Replace for content that depends on the new file.
func ReplaceWith(disk vfs.FS, path, temporary string, content func(vfs.File) ([]byte, error)) error {
	f, err := disk.Create(temporary, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	b, err := content(f)
	if err == nil {
		_, err = f.Write(b)
	}
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, disk.Remove(temporary))
	}
	if err := disk.Rename(temporary, path); err != nil {
		return err
	}
	if err := SyncDir(disk, disk.PathDir(path)); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsynced, err)
	}
	return nil
}
