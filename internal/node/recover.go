package node

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/membership/quarantine"
	"github.com/seamkv/seam/internal/node/repair"
	"github.com/seamkv/seam/internal/storage/mvcc"
	"github.com/seamkv/seam/internal/storage/pagecache"
	"github.com/seamkv/seam/internal/storage/synccounter"
)

// This runs one store after another. Package repair says what becomes of each.

const (
	firstReopenPause = 500 * time.Millisecond
	maxReopenPause   = 5 * time.Second
)

var (
	errReadable = errors.New("what was unreadable can be read again")
	errNoPeers  = errors.New("there are no other nodes to rebuild it from, so it was left as it is")
	errLeft     = errors.New("other nodes may hold the same, so it was left as it is; if they are well, start this one with an empty folder")
)

func (n *Node) folder() quarantine.Folder {
	return quarantine.Folder{FS: n.cfg.FS, Store: n.path(storeFolder), LogDir: n.logDisk(), Counted: n.countedSyncs}
}

// condemn returns nil unless an error shows that the store must never run again.
func (n *Node) condemn(err error) *quarantine.Verdict {
	if membership.Fences(err) || errors.Is(err, store.ErrUndecodable) && n.mayRebuildForNonsense() {
		return quarantine.Disowned(err)
	}
	return n.folder().Diagnose(err)
}

// mayRebuildForNonsense holds for a process's first store. Bad memory or a bug would spoil one after another.
func (n *Node) mayRebuildForNonsense() bool { return n.rebuilds.Load() == 0 }

// refused reports whether the disk turned down what it may accept later.
func refused(err error) bool {
	return !errors.Is(err, errNoPeers) && (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO))
}

// open starts an instance, on a new store if the old one cannot be trusted.
func (n *Node) open() error {
	in, err := n.startInstance()
	if _, unbound := errors.AsType[*store.UnboundError](err); unbound {
		// The store could be read, so the disk works now. It may have been away when CLUSTER was tried.
		in, err = n.startInstance()
	}
	if errors.Is(err, errUnused) {
		if err = n.withItsLog(n.path(storeFolder), n.discardUnused); err == nil {
			in, err = n.startInstance()
		}
	}
	verdict := n.condemn(err)
	if verdict != nil && n.attempts.Reprieve(verdict) {
		in, err = n.startInstance()
		verdict = n.condemn(err)
	}
	if verdict != nil {
		// A store takes its lost sector for a bad page, so the error need not name that.
		if err = n.setAside(verdict, cmp.Or(failedRead(err), n.attempts.LostSector)); err == nil {
			in, err = n.startInstance()
		}
	}
	if errors.Is(err, store.ErrUndecodable) && !errors.Is(err, errHeld) {
		err = fmt.Errorf("%w; %w", err, errLeft)
	}
	if err != nil {
		return fmt.Errorf("data folder %s: %w", n.cfg.Dir, err)
	}
	n.instance.Store(in)
	return nil
}

func failedRead(err error) *store.ReadError {
	read, _ := errors.AsType[*store.ReadError](err)
	return read
}

// setAside moves the store out of the way. It deletes nothing, as a damaged copy
// may yet be the last of some key. unread is the read that the verdict rests on, if any.
func (n *Node) setAside(verdict *quarantine.Verdict, unread *store.ReadError) error {
	cause := verdict.Cause()
	saved, err := membership.Load(n.cfg.FS, n.cfg.Dir)
	if err != nil {
		return err
	}
	readable := func() bool { return unread != nil && n.folder().Readable(unread) }
	if err := n.awaitSpared(saved, cause, readable); err != nil {
		if errors.Is(err, errReadable) {
			n.attempts.LostSector = nil
		}
		return err
	}
	return n.moveAside(saved, verdict)
}

func (n *Node) moveAside(saved *membership.Saved, verdict *quarantine.Verdict) error {
	cause := verdict.Cause()
	damaged := saved.RanAt(n.addr)
	if membership.Fences(cause) {
		damaged = nil
	} else if damaged != nil {
		n.undeclared.Add(damaged) // first, since the next store will overwrite what the folder knows of this one
	}
	aside, err := n.folder().SetAside(verdict)
	n.attempts.Forget()
	if aside != "" {
		n.cfg.Logger.Error("set the store aside, to join as a new one", "cause", cause, "kept", aside)
		n.rebuilds.Add(1)
	}
	if aside != "" && damaged != nil && saved.Identity() != nil {
		_ = n.folder().Label(aside, repair.LabelOf(damaged)) // if it fails, the folder is left to an operator
	}
	if err != nil {
		return err
	}
	if old := n.instance.Load(); old != nil && n.cfg.SyncCounterDir != "" {
		synccounter.Remove(n.cfg.SyncCounterDir, old.id) // if it stays, it is only litter
	}
	return nil
}

// supervise replaces each instance that fails, until the node closes or gives up.
func (n *Node) supervise() {
	n.supervised = true
	if err := n.awaitFirst(); err != nil && n.ctx.Err() == nil {
		n.failed <- err
		return
	}
	for n.ctx.Err() == nil {
		in := n.instance.Load()
		fenced := in.members().Fenced()
		if in.store.Ended() { // it can do no harm, and a salvage may need it
			fenced = nil
		}
		var cause error
		select {
		case cause = <-in.store.Failed():
		case cause = <-fenced:
			if membership.Bars(cause) {
				cause = in.hold(cause)
			}
		case <-n.ctx.Done():
		}
		if n.ctx.Err() != nil {
			return
		}
		n.cfg.Logger.Error("the store has stopped", "store", in.id, "cause", cause)
		if err := n.replace(in, cause); err != nil {
			n.failed <- err
			return
		}
	}
}

// awaitFirst opens the store that the disk refused at the start, or whose keepers were silent.
func (n *Node) awaitFirst() error {
	n.claimant.await()
	var err error
	for pause := firstReopenPause; n.instance.Load() == nil && n.rest(pause); pause = nextPause(pause, err) {
		if err = n.openFirst(); err == nil {
			n.cfg.Logger.Info("the store is running", "store", n.StoreID())
		} else if !refused(err) && !errors.Is(err, errReadable) {
			return err
		}
	}
	return nil
}

// nextPause has no limit while each try leaves a wedged engine behind, so that there are few of those.
func nextPause(pause time.Duration, err error) time.Duration {
	if errors.Is(err, mvcc.ErrWedged) {
		return 2 * pause
	}
	return min(2*pause, maxReopenPause)
}

// rest is the pause between tries to open a store. It ends early if the disk has
// gained room, and reports false if the node is closing.
func (n *Node) rest(pause time.Duration) bool {
	before := n.diskUsage()
	for ; pause > 0 && sleep.For(n.ctx, firstReopenPause); pause -= firstReopenPause {
		if n.diskUsage().AvailBytes > before.AvailBytes+storeenv.Reserve(before.TotalBytes)/2 {
			break
		}
	}
	return n.ctx.Err() == nil
}

func (n *Node) replace(old *instance, cause error) error {
	spans := old.sharedSpans()
	if err := old.stop(); err != nil {
		n.cfg.Logger.Warn("the store did not close cleanly", "err", err)
	}
	cause = n.attempts.After(cause, len(old.cluster().IDs()) == 1, func() bool { return old.needed(n.ctx, old.id, spans) != nil })
	if errors.Is(cause, store.ErrUndecodable) && !n.mayRebuildForNonsense() {
		return fmt.Errorf("%w; %w", cause, errLeft)
	}
	if errors.Is(cause, membership.ErrCopy) || errors.Is(cause, membership.ErrWrongFolder) || errors.Is(cause, membership.ErrVersion) || errors.Is(cause, membership.ErrLeftBehind) {
		return fmt.Errorf("data folder %s: %w", n.cfg.Dir, cause)
	}
	var err error
	for pause := firstReopenPause; n.rest(pause); pause = nextPause(pause, err) {
		err = nil
		// After a failed fsync Linux keeps the pages that it could not write, and calls them
		// clean, so a reopened store would take them for durable.
		pagecache.Forget(n.path(storeFolder))
		if verdict := n.condemn(cause); verdict != nil && !n.attempts.Reprieve(verdict) {
			err = n.setAside(verdict, failedRead(cause))
		}
		if err == nil {
			cause = nil
			err = n.open()
		}
		switch {
		case err == nil:
			n.reopened.Add(1)
			n.client.ForgetRoutes() // those of an old copy of a store would pass for newer than the cluster's
			n.cfg.Logger.Info("the store is running again", "store", n.StoreID())
			return nil
		case errors.Is(err, errNoPeers), errors.Is(err, errLeft), errors.Is(err, membership.ErrCopy), errors.Is(err, membership.ErrLeftBehind):
			return err
		}
		n.cfg.Logger.Warn("cannot open the store yet", "err", err)
	}
	return nil
}
