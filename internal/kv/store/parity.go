package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/storage/logparity"
)

// ParityFolder has the parity of both halves' logs. A store that has needed it is damaged, as by a bad page of a table.
const ParityFolder = "parity"

type parities struct{ log, state *logparity.Folder }

// paritiesOf takes a disk that is not watched, since a record that cannot be read costs the store nothing.
func paritiesOf(disk vfs.FS, dir string) parities {
	of := func(half string) *logparity.Folder {
		return logparity.NewFolder(disk, disk.PathJoin(dir, ParityFolder, half))
	}
	return parities{of(LogFolder), of(StateFolder)}
}

// forEngine returns the disk that the engine is given. damaged may be nil.
func (p parities) forEngine(disk vfs.FS, damaged func(error)) vfs.FS {
	return p.state.Cover(disk, func(path string, offset int64) {
		if damaged != nil {
			damaged(fmt.Errorf("%w: %s has a bad page at %d, which its parity has made up for", ErrCorrupt, path, offset))
		}
	})
}

// SaveParity has the parity on the disk cover all that the logs have synced. It may be called at any time, even after Close.
func (s *Store) SaveParity() error { return errors.Join(s.parity.log.Save(), s.parity.state.Save()) }
