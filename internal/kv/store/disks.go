package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/logparity"
)

// ParityFolder has the parity of both halves' logs. A store that has needed it is damaged, as by a bad page of a table.
const ParityFolder = "parity"

// disks is the file systems through which a store's folder is reached, whether it runs, is proved or is salvaged.
type disks struct {
	// guarded is for the log and the store's own files, and engine adds the parity of the engine's logs to that.
	guarded, engine        vfs.FS
	logParity, stateParity *logparity.Folder
}

// layDisks puts them together. guard decides what becomes of a read that fails. The parity goes round it,
// since a record that cannot be read costs the store nothing. damaged may be nil.
func layDisks(bare vfs.FS, dir string, guard func(vfs.FS) vfs.FS, damaged func(error)) disks {
	parityOf := func(half string) *logparity.Folder {
		return logparity.NewFolder(bare, bare.PathJoin(dir, ParityFolder, half))
	}
	d := disks{guarded: guard(bare), logParity: parityOf(LogFolder), stateParity: parityOf(StateFolder)}
	d.engine = d.stateParity.Cover(d.guarded, func(path string, offset int64) {
		if damaged != nil {
			damaged(fmt.Errorf("%w: %s has a bad page at %d, which its parity has made up for", ErrCorrupt, path, offset))
		}
	})
	return d
}

// SaveParity has the parity on the disk cover all that the logs have synced. It may be called at any time, even after Close.
func (s *Store) SaveParity() error {
	return errors.Join(s.disks.logParity.Save(), s.disks.stateParity.Save())
}
