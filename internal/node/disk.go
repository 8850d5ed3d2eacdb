package node

import (
	"errors"
	"fmt"
	"io/fs"
	"time"
)

// The data folder holds these, and membership's two small files.
const (
	lockFile    = "LOCK"
	storeFolder = "store"
	asideFolder = "store.aside"
)

const spaceEvery = 250 * time.Millisecond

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

// reserve is the free space below which a disk counts as full. Deletes, and the
// compactions that turn them into free space, need room to work in.
func reserve(total uint64) uint64 { return min(total/8, 1<<30) }

// checkSpace tells the store when its disk is nearly full, and when it has a
// quarter more than the reserve again.
func (in *instance) checkSpace() {
	usage, err := in.n.cfg.FS.GetDiskUsage(in.n.cfg.Dir)
	if err != nil {
		return
	}
	was, needed := in.full.Load(), reserve(usage.TotalBytes)
	if was {
		needed += needed / 4
	}
	full := usage.AvailBytes < needed
	if full == was {
		return
	}
	in.store.SetFull(full)
	in.full.Store(full)
	if full {
		in.n.cfg.Logger.Warn("the disk is nearly full: refusing writes that add data", "free", usage.AvailBytes)
	} else {
		in.n.cfg.Logger.Info("the disk has room again", "free", usage.AvailBytes)
	}
}
