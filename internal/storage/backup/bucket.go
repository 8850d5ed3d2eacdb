package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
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
	// List returns the names of the files, in any order.
	List(ctx context.Context) ([]string, error)
}

// Open returns the bucket at a location, which is a folder's absolute path. It touches nothing yet.
func Open(location string) (Bucket, error) {
	if scheme, _, ok := strings.Cut(location, "://"); ok {
		return nil, fmt.Errorf("%s:// is not supported: name a folder that every node can reach", scheme)
	}
	if !filepath.IsAbs(location) {
		return nil, fmt.Errorf("%q is no absolute path", location)
	}
	return folder{vfs.Default, filepath.Clean(location)}, nil
}

// Locate turns what a user typed into a location that means the same to every process.
func Locate(typed string) (string, error) {
	switch typed = strings.TrimPrefix(typed, "file://"); {
	case typed == "":
		return "", errors.New("the folder's name is empty")
	case strings.HasPrefix(typed, "~"):
		return "", fmt.Errorf("the shell has not expanded %q: write the whole path", typed)
	case strings.Contains(typed, "://"):
		return typed, nil
	}
	return filepath.Abs(typed)
}

// InMemory returns an empty bucket that uses no disk.
func InMemory() Bucket { return folder{vfs.NewMem(), "/backup"} }

type folder struct {
	disk vfs.FS
	dir  string
}

// partialSuffix ends the name of a file that is being written. One is left behind if its writer is killed.
const partialSuffix = ".partial"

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
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = f.disk.Link(partial, f.path(name)) // unlike a rename, it replaces nothing
	}
	return errors.Join(err, f.disk.Remove(partial), f.sync(f.dir))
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

func (f folder) List(context.Context) ([]string, error) { return f.disk.List(f.dir) }
