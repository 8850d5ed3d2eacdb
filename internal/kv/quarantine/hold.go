package quarantine

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/store"
)

// Ranges that are fully replicated have all that a damaged member of theirs had. They cannot
// speak for a store that was disowned: it may hold what a recovery gave up, what an older copy
// replaced, or another cluster's data. Such a store gets a holdFile, and is the operator's to
// delete. If all that it lacked was the name of its cluster, the file names that cluster, whose
// ranges may then release it.
const holdFile = "HOLD"

var errHeld = errors.New("it may hold writes that the cluster does not have, so only an operator may delete it")

// Hold marks the running store as the operator's to delete, should it ever be set aside, and its copies too. It is for
// one in a dispute, which ends when the store is gone though it may have had the only right replica.
func (f Folder) Hold() error { return f.writeHold("") }

// HoldEarlier leaves the stores that were set aside to the operator, unless they name their cluster.
// It is for a folder that is in no cluster, since the next that it joins may be another.
func (f Folder) HoldEarlier() error {
	earlier, err := f.asides()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, a := range earlier {
		if !f.held(a.path, "") {
			err = errors.Join(err, Folder{f.FS, a.path}.Hold())
		}
	}
	return err
}

// hold comes before the folder is renamed, so that no crash leaves it set aside without the file.
func (f Folder) hold(v *Verdict) error {
	if !v.disowned {
		return nil
	}
	if unbound, ok := errors.AsType[*store.UnboundError](v.cause); ok {
		return f.writeHold(unbound.Cluster)
	}
	return f.writeHold("")
}

// writeHold never loosens a hold that is there.
func (f Folder) writeHold(releasedBy string) error {
	path := f.FS.PathJoin(f.Store, holdFile)
	if info, err := f.FS.Stat(path); err == nil && info.Size() == 0 {
		return f.syncDir(f.Store)
	}
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // an earlier try has renamed it
	} else if err != nil {
		return err
	}
	_, err = file.Write([]byte(releasedBy))
	return errors.Join(err, file.Sync(), file.Close(), f.syncDir(f.Store))
}

// held reports whether a store that was set aside must stay, whatever a cluster's ranges say.
func (f Folder) held(path, cluster string) bool {
	file, err := f.FS.Open(f.FS.PathJoin(path, holdFile))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	named, err := io.ReadAll(file)
	return err != nil || len(named) == 0 || string(named) != cluster
}
