package quarantine

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/store/remains"
	"github.com/seamkv/seam/internal/storage/enginefs"
)

// A write that fails may leave sectors that can never be read, as on ext4, and a log then
// seems to have lost them. Nothing was acknowledged on such a write, so they are only a torn
// tail. The store's proof that it is whole (R21) tells that from a loss, as it does for
// sectors that read wrongly. Of the last syncs only the sync counter knows, so it is asked too.

const sectorBytes = 512

var errDiskAway = errors.New("the disk does not work")

// beyondMending mends the store if it can, and reports whether it has proved that it cannot.
func (f Folder) beyondMending(read *store.ReadError) bool {
	err := f.mend()
	if other, ok := errors.AsType[*store.ReadError](err); ok {
		return f.lost(other)
	}
	return errors.Is(err, store.ErrCorrupt) || err == nil && f.lost(read)
}

// mend puts zeros for the unreadable sectors of the store's logs, if it is whole without
// them. If it is not, mend changes nothing and returns store.ErrCorrupt.
func (f Folder) mend() error {
	paths, err := store.Replayed(f.FS, f.Store)
	if err != nil {
		return err
	}
	trial := patchedFS{f.FS, map[string][]byte{}}
	for _, path := range paths {
		if content, patched, err := f.salvage(path); err != nil {
			return err
		} else if patched {
			trial.files[path] = content
		}
	}
	if err := store.Prove(trial, f.Store, f.Counted); err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(trial.files)) {
		if err := enginefs.Replace(f.FS, path, trial.files[path]); err != nil {
			return err
		}
	}
	return nil
}

// salvage returns a file with zeros for the sectors that are lost, by the same test as lost.
func (f Folder) salvage(path string) (content []byte, patched bool, err error) {
	file, err := f.FS.Open(path)
	if err != nil {
		return nil, false, &store.ReadError{Path: path, Err: err}
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, false, &store.ReadError{Path: path, Err: err}
	}
	content = make([]byte, info.Size())
	if n, _ := file.ReadAt(content, 0); n == len(content) {
		return content, false, nil
	}
	var unread []int
	for at := 0; at < len(content); at += sectorBytes {
		unread = append(unread, at)
	}
	for try := 0; ; try++ {
		unread = slices.DeleteFunc(unread, func(at int) bool {
			sector := content[at:min(at+sectorBytes, len(content))]
			n, failure := file.ReadAt(sector, int64(at))
			if n == len(sector) {
				return true
			}
			if clear(sector); !remains.OfTheMedium(failure) {
				err = failure
			}
			return false
		})
		if err != nil || len(unread) == 0 || try == rereads {
			return content, len(unread) > 0, err
		}
		if !f.works() {
			return nil, false, errDiskAway
		}
	}
}

// patchedFS is a disk on which some files read otherwise.
type patchedFS struct {
	vfs.FS
	files map[string][]byte
}

func (fs patchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if content, ok := fs.files[name]; ok {
		return vfs.NewMemFile(content), nil
	}
	return fs.FS.Open(name, opts...)
}

func (fs patchedFS) OpenReadWrite(name string, _ vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.Open(name, opts...)
}
