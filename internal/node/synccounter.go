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
// that the store last raised, and after a zero byte, the boot in which it did.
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
	last, lastBoot, err := n.lastSyncCounterDir()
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
	expected := last == dir && lastBoot == synccounter.BootID()
	if last != dir {
		err = n.noteSyncCounterDir(dir)
	} else if !expected {
		_ = n.noteSyncCounterDir(dir) // the old note names the folder, and its boot is only for a warning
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
	n.claimant.handOver(id, in.syncCounter)
	if incarnation, syncs := in.syncCounter.Load(); incarnation == 0 && syncs == 0 && expected && n.instance.Load() == nil && n.rebuilds.Load() == 0 {
		n.cfg.Logger.Warn("the sync counter is gone though the machine has not rebooted, so replicas will wait for all their peers: in a container, mount --sync-counter-dir from the host's memory", "dir", dir)
	}
	return in.syncCounter, nil
}

// retireOnceFree deletes a counter if its process ends while this one runs, and may go on in its place.
func retireOnceFree(ctx context.Context, dir string, id uint64) {
	for ctx.Err() == nil && errors.Is(synccounter.Remove(dir, id), synccounter.ErrInUse) { // each try waits
	}
}

// lookAtSyncCounter shows the counter of a store that is not running, if it can be opened.
func (n *Node) lookAtSyncCounter(id uint64, look func(*synccounter.File)) {
	last, _, _ := n.lastSyncCounterDir()
	dir := cmp.Or(last, n.cfg.SyncCounterDir)
	if dir == "" || id == 0 {
		return
	}
	if counter, err := synccounter.Open(dir, id); err == nil {
		defer counter.Close()
		look(counter)
	}
}

// countedSyncs returns 0 if nothing is known.
func (n *Node) countedSyncs(id uint64) (counted uint64) {
	n.lookAtSyncCounter(id, func(counter *synccounter.File) {
		if incarnation, syncs := counter.Load(); incarnation != 0 {
			counted = syncs
		}
	})
	return counted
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
func (n *Node) lastSyncCounterDir() (dir, boot string, _ error) {
	f, err := n.cfg.FS.Open(n.path(syncCounterFile))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return "", "", nil
	} else if err != nil {
		return "", "", err
	}
	defer f.Close()
	note, err := io.ReadAll(f)
	if errors.Is(err, syscall.EIO) {
		return "", "", nil
	}
	if rest, ok := strings.CutPrefix(string(note), syncCounterNote); ok {
		dir, boot, _ = strings.Cut(rest, "\x00")
	}
	return dir, boot, err
}

// noteSyncCounterDir leaves the old note if it fails. It does not sync: a power cut that lost the note would end the counter too.
func (n *Node) noteSyncCounterDir(dir string) error {
	path := n.path(syncCounterFile)
	f, err := n.cfg.FS.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(syncCounterNote + dir + "\x00" + synccounter.BootID()))
	if err = errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, n.cfg.FS.Remove(path+".tmp"))
	}
	return n.cfg.FS.Rename(path+".tmp", path)
}
