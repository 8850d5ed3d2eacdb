package quarantine

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
)

// Ranges that are fully replicated have all that a damaged member of theirs had. They cannot speak
// for any other store: it may hold what an older copy replaced, or another
// cluster's data. So a store that was set aside is the operator's to delete, unless it has a
// releaseFile, which names the cluster whose ranges can speak for it. A holdFile overrules that.
const (
	releaseFile = "RELEASE"
	holdFile    = "HOLD"
	// labelFile says which damaged store it is. Its path would not do, as that is used again once it is deleted.
	labelFile = "STORE"
)

var errHeld = errors.New("it may hold writes that the cluster does not have, so only an operator may delete it")

// Release lets a cluster's ranges speak for the damaged store at path. A peer must
// have shown that it was their member until it was set aside.
func (f Folder) Release(path, cluster string) error { return f.writeNote(path, releaseFile, cluster) }

// Label notes which damaged store lies at path.
func (f Folder) Label(path, label string) error { return f.writeNote(path, labelFile, label) }

// ReleaseStore is Release for the first folder that has a label, if one is left.
func (f Folder) ReleaseStore(label, cluster string) error {
	asides, err := f.asides()
	for _, a := range asides {
		if f.noteSays(a.path, labelFile, label) {
			return f.Release(a.path, cluster)
		}
	}
	return err
}

// Hold marks the running store as the operator's to delete, should it ever be set aside, and its copies too. It is for
// one in a dispute, which an operator may end against it though it had the only right replica.
func (f Folder) Hold() error {
	if _, err := f.FS.Stat(f.FS.PathJoin(f.Store, holdFile)); err == nil {
		return diskfile.SyncDir(f.FS, f.Store)
	}
	return f.writeNote(f.Store, holdFile, "")
}

func (f Folder) writeNote(dir, name, text string) error {
	file, err := f.FS.Create(f.FS.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(text))
	return errors.Join(err, file.Sync(), file.Close(), diskfile.SyncDir(f.FS, dir))
}

// held reports whether a store, running or not, may ever have been in a dispute.
func (f Folder) held(store string) bool {
	_, err := f.FS.Stat(f.FS.PathJoin(store, holdFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// released reports whether a cluster's ranges can speak for a store that was set aside.
func (f Folder) released(path, cluster string) bool {
	return f.noteSays(path, releaseFile, cluster) && !f.held(path)
}

func (f Folder) noteSays(dir, name, text string) bool {
	file, err := f.FS.Open(f.FS.PathJoin(dir, name))
	if err != nil {
		return false
	}
	defer file.Close()
	says, err := io.ReadAll(file)
	return err == nil && string(says) == text
}
