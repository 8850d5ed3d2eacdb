package node

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/replica"
)

// The data folder holds these, and membership's two small files.
const (
	lockFile    = "LOCK"
	witnessFile = "WITNESS"
	storeFolder = "store"
	asideFolder = "store.aside" // and then store.aside.2, and so on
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
	n.fitToDisk()
	return nil
}

// fitToDisk lowers the settings that could fill a small disk with logs alone. The
// engine sets aside room for several write buffers, each a 32nd of node.memory.
func (n *Node) fitToDisk() {
	usage, err := n.cfg.FS.GetDiskUsage(n.cfg.Dir)
	if s, total := &n.cfg.Settings, int64(usage.TotalBytes); err == nil && total > 0 && (total < s.NodeMemory || total/4 < s.LogMaxBytes) {
		s.NodeMemory, s.LogMaxBytes = min(s.NodeMemory, total), min(s.LogMaxBytes, total/4)
		n.cfg.Logger.Info("lowered settings to suit a small disk", "node.memory", s.NodeMemory, "log.max-bytes", s.LogMaxBytes)
	}
}

// diskBytes returns 0 if the disk's size is not known.
func (n *Node) diskBytes() int64 {
	usage, _ := n.cfg.FS.GetDiskUsage(n.cfg.Dir)
	return int64(usage.TotalBytes)
}

// spaceLeft judges a disk: it is full below the reserve, and exhausted below half
// of that. Each state ends only with a quarter more than that to spare.
func spaceLeft(usage vfs.DiskUsage, was replica.Space) replica.Space {
	below := func(limit uint64, state replica.Space) bool {
		return usage.AvailBytes < limit || was >= state && usage.AvailBytes < limit+limit/4
	}
	switch limit := replica.Reserve(usage.TotalBytes); {
	case below(limit/2, replica.Exhausted):
		return replica.Exhausted
	case below(limit, replica.Full):
		return replica.Full
	}
	return replica.Ample
}

func (in *instance) watchSpace() {
	for pause := tightSpaceEvery; sleep(in.ctx, pause); {
		if pause = spaceEvery; in.checkSpace() < tightSpace {
			pause = tightSpaceEvery
		}
	}
}

// checkSpace tells the store how much room it has, and returns that in bytes.
func (in *instance) checkSpace() uint64 {
	usage, err := in.n.cfg.FS.GetDiskUsage(in.n.cfg.Dir)
	usage.AvailBytes -= min(usage.AvailBytes, uint64(in.store.Owed()))
	was := in.store.Space()
	space := spaceLeft(usage, was)
	if space < was && usage.AvailBytes < 4*replica.Reserve(usage.TotalBytes) {
		// A little room counts only if it lasts, one state at a time: a compaction that
		// gives up frees some for a moment, and replicas that are behind would take it all.
		if space = was - 1; space == replica.Ample && in.store.Lagging() {
			space = was
		}
		if space < was && time.Since(in.crampedAt) < roomLasts {
			return usage.AvailBytes
		}
	}
	if in.crampedAt = time.Now(); err != nil || space == was {
		return usage.AvailBytes
	}
	in.store.SetSpace(space)
	switch log := in.n.cfg.Logger.With("free", usage.AvailBytes); space {
	case replica.Exhausted:
		log.Error("the disk is full: its replicas take no more data, and fall behind")
	case replica.Full:
		log.Warn("the disk is nearly full: its leaders move, or refuse writes that add data")
	default:
		log.Info("the disk has room again")
	}
	return usage.AvailBytes
}
