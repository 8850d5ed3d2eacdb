package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
)

// Bucket is a place for files, which have plain names. It is safe for concurrent use, by many processes too.
// An error about a missing file wraps fs.ErrNotExist.
type Bucket interface {
	// Create gives a name to what write writes, once all of that is durable. If the name is taken, the error wraps fs.ErrExist.
	// It never does so for the call's own file, however often a request is delivered.
	Create(ctx context.Context, name string, write func(io.Writer) error) error
	// ReadAt fills p. If the file is too short, the error wraps io.ErrUnexpectedEOF.
	ReadAt(ctx context.Context, name string, p []byte, offset int64) error
	Size(ctx context.Context, name string) (int64, error)
	Delete(ctx context.Context, name string) error
	// List returns the names that begin with a prefix, in any order.
	List(ctx context.Context, prefix string) ([]string, error)
	// First returns, in order, at most limit of the names that begin with a prefix and come before end. In S3 the later ones cost nothing.
	First(ctx context.Context, prefix, end string, limit int) ([]string, error)
	// Survey describes the files whose names begin with a prefix, and come after another name.
	Survey(ctx context.Context, prefix, after string) (map[string]FileState, error)
	// Keys is nil unless the bucket has been given some. It is here so that no wrapper can lose them, and write clear text.
	Keys() *Keys
}

// FileState is what a place says of a file that is not read. Modified is by the place's own clock, in nanoseconds.
type FileState struct {
	Size, Modified int64
	// Class is S3's storage class, or a file's permissions. A file may no longer be readable once that has changed.
	Class string
}

// ErrWithheld is wrapped by errors about a file that is there, and that a working place does not serve, such as an archived one.
var ErrWithheld = errors.New("the place lists the file, and does not serve it")

// ErrAway is wrapped by a bucket's errors that may pass by themselves.
var ErrAway = errors.New("the place is busy or out of reach")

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

func (folder) Keys() *Keys { return nil }

func (f folder) path(name string) string { return f.disk.PathJoin(f.dir, name) }

func (f folder) Create(_ context.Context, name string, write func(io.Writer) error) error {
	partial := f.path(name + "." + rand.Text() + partialSuffix)
	file := &lazyFile{create: func() (vfs.File, error) {
		if err := f.disk.MkdirAll(f.dir, 0o777); err != nil {
			return nil, fmt.Errorf("%v", err) // a link that leads nowhere must not pass for the file
		}
		file, err := f.disk.Create(partial, vfs.WriteCategoryUnspecified)
		if err != nil {
			return nil, err
		}
		return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeOutBytes}), nil
	}}
	err := write(file)
	if err == nil {
		err = file.open()
	}
	if file.File == nil {
		return err
	} else if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = f.disk.Link(partial, f.path(name)) // unlike a rename, it replaces nothing
	}
	if err = errors.Join(err, f.disk.Remove(partial)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// Whoever took the name, or made the folder, may have been killed before it synced that.
	unsynced := diskfile.SyncDir(f.disk, f.dir)
	if unsynced == nil && !strings.HasPrefix(name, dataPrefix) { // data counts only once its manifest is written
		unsynced = f.syncParents()
	}
	return cmp.Or(unsynced, err)
}

// A lazyFile is created by its first write, so that a round which finds no changes leaves the folder alone.
type lazyFile struct {
	vfs.File
	create func() (vfs.File, error)
}

func (l *lazyFile) open() (err error) {
	if l.File == nil {
		l.File, err = l.create()
	}
	return err
}

func (l *lazyFile) Write(p []byte) (int, error) {
	if err := l.open(); err != nil {
		return 0, err
	}
	return l.File.Write(p)
}

// syncParents passes over the folders that cannot be synced, in which nothing was made either.
func (f folder) syncParents() error {
	for dir := f.dir; dir != f.disk.PathDir(dir); {
		dir = f.disk.PathDir(dir)
		if err := diskfile.SyncDir(f.disk, dir); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return nil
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
	} else if info.IsDir() { // another place may lie within this one
		return 0, fmt.Errorf("%s is a folder: %w", f.path(name), fs.ErrNotExist)
	}
	return info.Size(), nil
}

func (f folder) Delete(_ context.Context, name string) error {
	if err := f.disk.Remove(f.path(name)); err != nil || !strings.HasPrefix(name, manifestPrefix) {
		return err
	}
	return diskfile.SyncDir(f.disk, f.dir) // or a power cut could bring it back without its data
}

func (f folder) List(_ context.Context, prefix string) ([]string, error) {
	names, err := f.disk.List(f.dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

func (f folder) First(ctx context.Context, prefix, end string, limit int) ([]string, error) {
	names, err := f.List(ctx, prefix)
	names = slices.DeleteFunc(names, func(name string) bool { return name >= end })
	slices.Sort(names)
	return names[:min(len(names), limit)], err
}

func (f folder) Survey(ctx context.Context, prefix, after string) (map[string]FileState, error) {
	names, err := f.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	files := map[string]FileState{}
	for _, name := range names {
		if name <= after {
			continue
		}
		if info, err := f.disk.Stat(f.path(name)); err == nil {
			files[name] = FileState{info.Size(), info.ModTime().UnixNano(), info.Mode().String()}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}
