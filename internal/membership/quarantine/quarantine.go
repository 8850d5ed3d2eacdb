// Package quarantine decides whether a store that has failed is beyond use, moves it out of
// the way if so, and keeps it until the cluster is proved not to need it.
//
// A node and the simulator run the same code.
package quarantine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/store/remains"
	"github.com/seamkv/seam/internal/storage/pagecache"
)

// rereads is how often a read must fail again for its place to count as lost.
const rereads = 3

// Folder is where a store lives. Its predecessors lie beside it.
type Folder struct {
	FS vfs.FS
	// Store is the path of the store's own folder.
	Store string
	// LogDir is on the disk of its log, if that is another.
	LogDir string
	// Counted returns how many syncs the machine's sync counter has for a store, or 0. Only mending asks.
	Counted func(store uint64) (syncs uint64)
}

// Verdict is the proof that a store must never run again.
type Verdict struct{ cause error }

// Cause is the error that the verdict rests on.
func (v *Verdict) Cause() error { return v.cause }

// Disowned is the verdict on a store, sound or not, that its cluster will not take back.
func Disowned(cause error) *Verdict { return &Verdict{cause} }

// Diagnose returns nil unless an error of a store, which has stopped, shows that this
// disk does not hold what it was given. A disk that merely refuses is no such proof,
// nor is anything that the other replicas could meet too. If all that cannot be read is
// what a failed write left, Diagnose mends that, and the store may be opened again.
func (f Folder) Diagnose(cause error) *Verdict {
	if read, ok := errors.AsType[*store.ReadError](cause); ok {
		if !f.lost(read) || read.Replaying && !f.beyondMending(read) {
			return nil
		}
	} else if !errors.Is(cause, store.ErrCorrupt) {
		return nil
	}
	return &Verdict{cause}
}

// lost reports whether a place cannot be read though the disk works. A volume that is
// away fails everything, perhaps on all nodes at once, and comes back whole.
func (f Folder) lost(read *store.ReadError) bool {
	for range rereads {
		if err := f.read(read.Path, read.Offset, read.Length); !remains.OfTheMedium(err) || !f.works() {
			return false
		}
	}
	return remains.OfTheMedium(f.read(read.Path, read.Offset, read.Length)) // or the volume came back just now
}

// Readable reports whether a read that has failed now succeeds. A verdict that rested on it no longer holds.
func (f Folder) Readable(read *store.ReadError) bool {
	return f.read(read.Path, read.Offset, read.Length) == nil
}

func (f Folder) read(path string, offset, length int64) error {
	if info, err := f.FS.Stat(path); err != nil {
		return err
	} else if info.IsDir() {
		_, err := f.FS.List(path)
		return err
	}
	file, err := f.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, offset, length))
	return err
}

// works reports whether a new file can be written, synced and read back from the disk itself, on each of them.
func (f Folder) works() bool {
	return f.probe(f.Store+".probe") && (f.LogDir == "" || f.probe(f.FS.PathJoin(f.LogDir, "log.probe")))
}

func (f Folder) probe(path string) bool {
	const text = "probe\n"
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	_, err = file.Write([]byte(text))
	err = errors.Join(err, file.Sync())
	pagecache.ForgetFile(file)
	return errors.Join(err, file.Close(), f.read(path, 0, int64(len(text))), f.FS.Remove(path)) == nil
}

// SetAside renames the store's folder, and returns the new path, or "" if an earlier try
// got that far. It deletes no data, as a damaged copy may yet be the last of some key.
func (f Folder) SetAside(v *Verdict) (path string, err error) {
	if v == nil {
		return "", errors.New("a store is set aside only on a verdict")
	}
	earlier, err := f.asides()
	if err != nil {
		return "", err
	}
	path = f.Store + asideSuffix
	if len(earlier) > 0 {
		path = fmt.Sprintf("%s.%d", path, earlier[len(earlier)-1].number+1)
	}
	if err := f.FS.Rename(f.Store, path); errors.Is(err, fs.ErrNotExist) {
		path = ""
	} else if err != nil {
		return "", err
	} else {
		store.DropBallast(f.FS, path)
		_ = f.writeNote(path, "CAUSE", fmt.Sprintln(v.cause)) // if the disk allows; it also dates the folder
	}
	return path, diskfile.SyncDir(f.FS, f.FS.PathDir(f.Store))
}
