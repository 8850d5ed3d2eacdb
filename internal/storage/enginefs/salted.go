package enginefs

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Salted is a disk that opens a table only if it has the salt that is expected of it, if any is.
// A file that is open already is held to its salt by each page's checksum.
type Salted struct {
	vfs.FS
	EngineID EngineID
	salts    sync.Map
}

func (fs *Salted) Unwrap() vfs.FS { return fs.FS }

// Expect may be called at any time.
func (fs *Salted) Expect(path string, salt uint64) { fs.salts.Store(path, salt) }

// Open leaves a footer that is bad to the reader.
func (fs *Salted) Open(path string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(path, opts...)
	if salt, expected := fs.salts.Load(path); expected && err == nil {
		if t := (&Table{File: f}); t.readFooter(fs.EngineID, fs.PathBase(path)) == nil && t.salt != salt {
			return nil, errors.Join(damaged("%s is the table of another copy of its folder", path), f.Close())
		}
	}
	return f, err
}
