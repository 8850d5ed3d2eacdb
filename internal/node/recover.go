package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/replica"
	"github.com/seamkv/seam/internal/sleep"
	"github.com/seamkv/seam/internal/store"
	"github.com/seamkv/seam/internal/witness"
)

// A store that has failed never answers again. What comes next depends on why:
//
//   - If this disk is damaged or out of date, the folder is set aside and the node
//     joins as a new, empty store, which its peers fill.
//   - If what it holds is intact but makes no sense, its peers may hold the same
//     and be failing alike. The node gives up, and touches nothing.
//   - If the disk merely refused (it is full, or an fsync failed), the store is
//     opened again from what is really on disk, as after a crash.
const (
	firstReopenPause = 500 * time.Millisecond
	maxReopenPause   = 5 * time.Second
)

var (
	errBanished = errors.New("an operator declared this store gone")
	errNoPeers  = errors.New("there are no other nodes to rebuild it from, so it was left as it is")
	errLeft     = errors.New("other nodes may hold the same, so it was left as it is; if they are well, start this one with an empty folder")
)

func untrustworthy(err error) bool {
	return errors.Is(err, store.ErrCorrupt) || pebble.IsCorruptionError(err) ||
		errors.Is(err, errNoIdentity) || errors.Is(err, errBanished)
}

func noRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// open starts an instance, on a new store if the old one cannot be trusted.
func (n *Node) open() error {
	saved, err := membership.Load(n.cfg.FS, n.cfg.Dir)
	if err != nil {
		return err
	}
	in, err := n.startInstance(saved)
	if untrustworthy(err) {
		if err = n.setAside(err); err == nil {
			in, err = n.startInstance(saved)
		}
	}
	if errors.Is(err, store.ErrSenseless) {
		err = fmt.Errorf("%w; %w", err, errLeft)
	}
	if err != nil {
		return fmt.Errorf("data folder %s: %w", n.cfg.Dir, err)
	}
	n.instance.Store(in)
	return nil
}

// setAside moves the store out of the way. It deletes nothing, as a damaged copy
// may yet be the last of some key.
func (n *Node) setAside(cause error) error {
	saved, err := membership.Load(n.cfg.FS, n.cfg.Dir)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(saved.Peers(), func(addr string) bool { return addr != n.addr }) {
		return fmt.Errorf("%w; %w", cause, errNoPeers)
	}
	aside, err := n.unusedAsidePath()
	if err != nil {
		return err
	}
	switch err := n.cfg.FS.Rename(n.path(storeFolder), aside); {
	case err == nil:
		n.cfg.Logger.Error("set the store aside, to join as a new one", "cause", cause, "kept", aside)
		n.rebuilds.Add(1)
	case !errors.Is(err, fs.ErrNotExist): // else an earlier try got this far
		return err
	}
	if old := n.instance.Load(); old != nil && n.cfg.WitnessDir != "" {
		witness.Remove(n.cfg.WitnessDir, old.id) // if it stays, it is only litter
	}
	folder, err := n.cfg.FS.OpenDir(n.cfg.Dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (n *Node) unusedAsidePath() (string, error) {
	taken, err := n.cfg.FS.List(n.cfg.Dir)
	name := asideFolder
	for i := 2; slices.Contains(taken, name); i++ {
		name = fmt.Sprintf("%s.%d", asideFolder, i)
	}
	return n.path(name), err
}

// supervise replaces each instance that fails, until the node closes or gives up.
func (n *Node) supervise() {
	if err := n.awaitFirst(); err != nil {
		n.failed <- err
		return
	}
	for n.ctx.Err() == nil {
		in := n.instance.Load()
		var cause error
		select {
		case cause = <-in.store.Failed():
		case <-in.members().Banished():
			cause = errBanished
		case <-n.ctx.Done():
			return
		}
		n.cfg.Logger.Error("the store has stopped", "store", in.id, "cause", cause)
		if err := n.replace(in, cause); err != nil {
			n.failed <- err
			return
		}
	}
}

// awaitFirst opens the store that the disk had no room for at the start.
func (n *Node) awaitFirst() error {
	for pause := firstReopenPause; n.instance.Load() == nil && n.rest(pause); pause = min(2*pause, maxReopenPause) {
		if err := n.openFirst(); err == nil {
			n.cfg.Logger.Info("the store is running", "store", n.StoreID())
		} else if !noRoom(err) {
			return err
		}
	}
	return nil
}

// rest is the pause between tries to open a store. It ends early if the disk has
// gained room, and reports false if the node is closing.
func (n *Node) rest(pause time.Duration) bool {
	before := n.diskUsage()
	for ; pause > 0 && sleep.For(n.ctx, firstReopenPause); pause -= firstReopenPause {
		if n.diskUsage().AvailBytes > before.AvailBytes+replica.Reserve(before.TotalBytes)/2 {
			break
		}
	}
	return n.ctx.Err() == nil
}

func (n *Node) replace(old *instance, cause error) error {
	if err := old.stop(); err != nil {
		n.cfg.Logger.Warn("the store did not close cleanly", "err", err)
	}
	if errors.Is(cause, store.ErrSenseless) {
		return fmt.Errorf("%w; %w", cause, errLeft)
	}
	for pause := firstReopenPause; n.rest(pause); pause = min(2*pause, maxReopenPause) {
		var err error
		if untrustworthy(cause) {
			err = n.setAside(cause)
		} else {
			forgetCachedPages(n.path(storeFolder))
		}
		if err == nil {
			cause = nil
			err = n.open()
		}
		switch {
		case err == nil:
			n.reopened.Add(1)
			n.cfg.Logger.Info("the store is running again", "store", n.StoreID())
			return nil
		case errors.Is(err, errNoPeers), errors.Is(err, errLeft):
			return err
		}
		n.cfg.Logger.Warn("cannot open the store yet", "err", err)
	}
	return nil
}
