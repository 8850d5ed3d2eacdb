package quarantine

import (
	"errors"
	"io"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

// Ranges that are fully replicated have all that a damaged member of theirs had. They cannot
// speak for a store that was disowned: it may hold what a recovery gave up, what an older copy
// replaced, or another cluster's data. Such a store gets a holdFile, and is the operator's to
// delete. If all that it lacked was the name of its cluster, the file names that cluster, whose
// ranges may then release it.
const holdFile = "HOLD"

// Nor can they speak for a damaged store if a recovery may since have given up what it held. A
// running store notes in its recoveriesFile how many it has seen the cluster go through.
const recoveriesFile = "RECOVERIES"

var errHeld = errors.New("it may hold writes that the cluster does not have, so only an operator may delete it")

// hold comes before the folder is renamed, so that no crash leaves it set aside without the file.
func (f Folder) hold(v *Verdict) error {
	if !v.disowned {
		return nil
	}
	file, err := f.FS.Create(f.FS.PathJoin(f.Store, holdFile), vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // an earlier try has renamed it
	} else if err != nil {
		return err
	}
	if unbound, ok := errors.AsType[*store.UnboundError](v.cause); ok {
		_, err = file.Write([]byte(unbound.Cluster))
	}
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

// NoteRecoveries takes the routes that the running store has heard of. The note need not
// be durable: a store without it is only kept for longer.
func (f Folder) NoteRecoveries(routes []*seampb.Route) error {
	var seen uint64
	for _, route := range routes {
		seen = max(seen, inquiry.Recoveries(route.Range))
	}
	if seen == 0 || seen <= f.recoveriesSeen(f.Store) {
		return nil
	}
	file, err := f.FS.Create(f.FS.PathJoin(f.Store, recoveriesFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(strconv.AppendUint(nil, seen, 10))
	return errors.Join(err, file.Close())
}

// recoveriesSeen returns 0 unless a store's note can be read.
func (f Folder) recoveriesSeen(path string) uint64 {
	file, err := f.FS.Open(f.FS.PathJoin(path, recoveriesFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	note, _ := io.ReadAll(file)
	if seen, err := strconv.ParseUint(string(note), 10, 32); err == nil {
		return seen
	}
	return 0
}
