package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/storage/synccounter"
)

// syncCounterNote begins syncCounterFile, which goes on to name the folder of the counter
// that the store last raised.
const syncCounterNote = "seam witness 1\n"

var _ store.PeakCounter = (*synccounter.File)(nil)

// openSyncCounter returns nil if the store must do without one.
//
// A counter that stays behind while the disk goes on would pass a copy from
// before this run (R19). So the store runs only once every counter of its own is
// either in use or gone, wherever the last run kept it. One that another process
// is raising stays, as it would if this one ran on another machine.
func (in *instance) openSyncCounter(id uint64) (store.SyncCounter, error) {
	n := in.n
	last, err := n.lastSyncCounterDir()
	if err != nil {
		return nil, err
	}
	dir := n.cfg.SyncCounterDir
	if dir != "" {
		if dir, err = filepath.Abs(dir); err != nil {
			return nil, err
		}
	}
	if last != dir {
		if err := retireSyncCounter(last, id); err != nil {
			return nil, err
		}
	}
	if dir == "" {
		return nil, nil
	}
	if last != dir {
		err = n.noteSyncCounterDir(dir)
	}
	if err == nil {
		in.syncCounter, err = synccounter.Open(dir, id)
	}
	if err != nil {
		n.cfg.Logger.Warn("no sync counter: after each restart, replicas will wait for all their peers", "err", err)
		if errors.Is(err, synccounter.ErrInUse) {
			in.wg.Go(func() { retireOnceFree(in.ctx, dir, id) })
			return nil, nil
		}
		return nil, retireSyncCounter(dir, id)
	}
	return in.syncCounter, nil
}

// retireOnceFree deletes a counter if its process ends while this one runs, and may go on in its place.
func retireOnceFree(ctx context.Context, dir string, id uint64) {
	for ctx.Err() == nil && errors.Is(synccounter.Remove(dir, id), synccounter.ErrInUse) { // each try waits
	}
}

// countedSyncs reads the counter of a store that is not running. It returns 0 if nothing is known.
func (n *Node) countedSyncs(id uint64) uint64 {
	last, _ := n.lastSyncCounterDir()
	dir := cmp.Or(last, n.cfg.SyncCounterDir)
	if dir == "" || id == 0 {
		return 0
	}
	counter, err := synccounter.Open(dir, id)
	if err != nil {
		return 0
	}
	defer counter.Close()
	if incarnation, syncs := counter.Load(); incarnation != 0 {
		return syncs
	}
	return 0
}

func retireSyncCounter(dir string, id uint64) error {
	if dir == "" {
		return nil
	}
	if err := synccounter.Remove(dir, id); err != nil && !errors.Is(err, synccounter.ErrInUse) {
		return fmt.Errorf("a counter that this run cannot raise must be deleted first: %w", err)
	}
	return nil
}

// lastSyncCounterDir returns "" if no run has noted one, or the note is damaged.
func (n *Node) lastSyncCounterDir() (string, error) {
	f, err := n.cfg.FS.Open(n.path(syncCounterFile))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer f.Close()
	note, err := io.ReadAll(f)
	if errors.Is(err, syscall.EIO) {
		return "", nil
	}
	if dir, ok := strings.CutPrefix(string(note), syncCounterNote); ok {
		return dir, err
	}
	return "", err
}

// noteSyncCounterDir does not sync: a power cut that lost the note would end the counter too.
func (n *Node) noteSyncCounterDir(dir string) error {
	f, err := n.cfg.FS.Create(n.path(syncCounterFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(syncCounterNote + dir))
	return errors.Join(err, f.Close())
}
