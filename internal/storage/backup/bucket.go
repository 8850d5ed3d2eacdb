package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Bucket is a place for files, which have plain names. It is safe for concurrent use, by many processes too.
// An error about a missing file wraps fs.ErrNotExist.
type Bucket interface {
	// Create gives a name to what write writes, once all of that is durable. If the name is taken, the error wraps fs.ErrExist.
	Create(ctx context.Context, name string, write func(io.Writer) error) error
	// ReadAt fills p. If the file is too short, the error wraps io.ErrUnexpectedEOF.
	ReadAt(ctx context.Context, name string, p []byte, offset int64) error
	Size(ctx context.Context, name string) (int64, error)
	Delete(ctx context.Context, name string) error
	// List returns the names that begin with a prefix, in any order.
	List(ctx context.Context, prefix string) ([]string, error)
}

// Open returns the bucket in a folder, by its absolute path. It touches nothing yet.
func Open(dir string) (Bucket, error) {
	if !filepath.IsAbs(dir) {
		return nil, fmt.Errorf("%q is no absolute path", dir)
	}
	return folder{vfs.Default, filepath.Clean(dir)}, nil
}

// InMemory returns an empty bucket that uses no disk.
func InMemory() Bucket { return folder{vfs.NewMem(), "/backup"} }

type folder struct {
	disk vfs.FS
	dir  string
}

// partialSuffix ends the name of a file that is being written. One is left behind if its writer is killed.
const partialSuffix = ".partial"

// writeOutBytes has a file go to its disk as it grows. A node's log may share that, and would wait behind one large sync.
const writeOutBytes = 512 << 10

func (f folder) path(name string) string { return f.disk.PathJoin(f.dir, name) }

func (f folder) Create(_ context.Context, name string, write func(io.Writer) error) error {
	if err := f.make(f.dir); err != nil {
		return err
	}
	partial := f.path(name + "." + rand.Text() + partialSuffix)
	file, err := f.disk.Create(partial, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeOutBytes})
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = f.disk.Link(partial, f.path(name)) // unlike a rename, it replaces nothing
	}
	if err = errors.Join(err, f.disk.Remove(partial)); err != nil {
		return err
	}
	return f.sync(f.dir)
}

// make creates a folder and those above it, durably.
func (f folder) make(dir string) error {
	if _, err := f.disk.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := f.disk.PathDir(dir)
	if err := f.make(parent); err != nil {
		return err
	}
	if err := f.disk.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	return f.sync(parent)
}

func (f folder) sync(dir string) error {
	d, err := f.disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

func (f folder) ReadAt(_ context.Context, name string, p []byte, offset int64) error {
	file, err := f.disk.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(p))), p); err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (f folder) Size(_ context.Context, name string) (int64, error) {
	info, err := f.disk.Stat(f.path(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f folder) Delete(_ context.Context, name string) error { return f.disk.Remove(f.path(name)) }

func (f folder) List(_ context.Context, prefix string) ([]string, error) {
	names, err := f.disk.List(f.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}
