package node

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/membership"
	"github.com/seamkv/seam/internal/node/repair"
)

// The data folder holds these, and membership's two small files.
const (
	lockFile        = "LOCK"
	syncCounterFile = "WITNESS"
	storeFolder     = "store"
)

const (
	// A disk is looked at often only while it could fill within a few seconds.
	spaceEvery, tightSpaceEvery = 250 * time.Millisecond, 50 * time.Millisecond
	tightSpace                  = 4 << 30
	roomLasts                   = 2 * time.Second
)

func (n *Node) path(name string) string { return n.cfg.FS.PathJoin(n.cfg.Dir, name) }

func (n *Node) takeFolder() error {
	if err := n.cfg.FS.MkdirAll(n.cfg.Dir, 0o700); err != nil {
		return fmt.Errorf("data folder: %w", err)
	}
	lock, err := n.cfg.FS.Lock(n.path(lockFile))
	if errors.As(err, new(*fs.PathError)) {
		return fmt.Errorf("data folder: %w", err)
	} else if err != nil {
		return fmt.Errorf("the data folder %s is in use by another node", n.cfg.Dir)
	}
	n.lock = lock
	if !hasStore(n.cfg) {
		n.syncParents(n.cfg.Dir)
	}
	markFolder(n.cfg)
	n.undeclared = repair.LoadUndeclared(membership.Folder{FS: n.cfg.FS, Dir: n.cfg.Dir})
	n.fitToDisk()
	return nil
}

// syncParents makes the way to a new folder outlast a power cut. A parent that refuses is not one that the node has just made.
func (n *Node) syncParents(dir string) {
	for dir != n.cfg.FS.PathDir(dir) {
		dir = n.cfg.FS.PathDir(dir)
		_ = diskfile.SyncDir(n.cfg.FS, dir)
	}
}

// fitToDisk lowers the settings that could fill a small disk with logs and snapshots alone. The
// engine sets aside room for several write buffers, each a 32nd of node.memory.
func (n *Node) fitToDisk() {
	s, total := &n.cfg.Settings, int64(n.diskUsage().TotalBytes)
	forLogs := total / 4
	if own := n.logDiskUsage().TotalBytes; own > 0 {
		forLogs = int64(own / 4)
	}
	if total > 0 && (total < s.NodeMemory || forLogs < s.LogMaxBytes || total/8 < s.SnapshotBudget) {
		s.NodeMemory, s.LogMaxBytes, s.SnapshotBudget = min(s.NodeMemory, total), min(s.LogMaxBytes, forLogs), min(s.SnapshotBudget, total/8)
		n.cfg.Logger.Info("lowered settings to suit a small disk", "node.memory", s.NodeMemory, "log.max-bytes", s.LogMaxBytes, "snapshot.max-staged-bytes", s.SnapshotBudget)
	}
}

// diskUsage returns zeros if the disk's size is not known.
func (n *Node) diskUsage() vfs.DiskUsage {
	usage, _ := n.cfg.FS.GetDiskUsage(n.cfg.Dir)
	return usage
}

// spaceVerdict is what a store believes of its disk.
type spaceVerdict struct {
	storeenv.Space
	// at is when the disk last had no more room than that.
	at time.Time
}

// spaceLeft judges a disk: it is full below the reserve, exhausted below half of
// that, and spent below an eighth. Each state ends only with a quarter more than that to spare.
//
// A little room counts only if it lasts, one state at a time, and is not ample for a
// store that lags: a compaction that gives up frees some for a moment, and replicas
// that are behind would take it all.
func spaceLeft(usage vfs.DiskUsage, was spaceVerdict, lagging bool, now time.Time) spaceVerdict {
	reserve, space := storeenv.Reserve(usage.TotalBytes), storeenv.Ample
	below := func(limit uint64, state storeenv.Space) bool {
		return usage.AvailBytes < limit || was.Space >= state && usage.AvailBytes < limit+limit/4
	}
	switch {
	case below(storeenv.LastReserve(usage.TotalBytes), storeenv.Spent):
		space = storeenv.Spent
	case below(reserve/2, storeenv.Exhausted):
		space = storeenv.Exhausted
	case below(reserve, storeenv.Full):
		space = storeenv.Full
	}
	switch {
	case space >= was.Space, usage.AvailBytes >= 4*reserve:
		return spaceVerdict{space, now}
	case was.Space == storeenv.Full && lagging:
		return spaceVerdict{was.Space, now}
	case now.Sub(was.at) < roomLasts:
		return was
	}
	return spaceVerdict{was.Space - 1, now}
}

func (in *instance) watchSpace() {
	for pause := tightSpaceEvery; sleep.About(in.ctx, pause); {
		if pause = spaceEvery; in.checkSpace() < tightSpace {
			pause = tightSpaceEvery
		}
	}
}

func reservesFree(usage vfs.DiskUsage) float64 {
	return float64(usage.AvailBytes) / float64(storeenv.Reserve(usage.TotalBytes))
}

// checkSpace tells the store how much room it has, and returns that in bytes.
func (in *instance) checkSpace() uint64 {
	usage, was := in.n.diskUsage(), in.space.Space
	if usage.TotalBytes == 0 {
		return 0
	}
	usage.AvailBytes -= min(usage.AvailBytes, uint64(in.store.Owed()))
	in.store.SetFree(usage.AvailBytes, usage.TotalBytes)
	if log := in.n.logDiskUsage(); log.TotalBytes > 0 && reservesFree(log) < reservesFree(usage) {
		usage = log
	}
	if in.space = spaceLeft(usage, in.space, in.store.Lagging(), time.Now()); in.space.Space == was {
		return usage.AvailBytes
	}
	in.store.SetSpace(in.space.Space)
	switch log := in.n.cfg.Logger.With("free", usage.AvailBytes); in.space.Space {
	case storeenv.Spent:
		log.Error("the disk has used up its reserve: ranges that cannot do without it may stop")
	case storeenv.Exhausted:
		log.Error("the disk is full: its replicas take no more data, and fall behind")
	case storeenv.Full:
		log.Warn("the disk is nearly full: its leaders move, or refuse writes that add data")
	default:
		log.Info("the disk has room again")
	}
	return usage.AvailBytes
}
