package node

import (
	"errors"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/membership/inquiry"
	"github.com/seamkv/seam/internal/membership/quarantine"
)

const (
	keptEvery = 3 * time.Second
	// maxKeptNamed bounds the paths that a node gossips.
	maxKeptNamed = 4
)

// kept is what a node holds on to as a way back: see package quarantine.
type kept struct {
	paths []string
	bytes int64
	// blocking is set while the disk is nearly full, and some of it cannot be deleted yet.
	blocking bool
}

func (n *Node) kept() kept {
	if k := n.lastKept.Load(); k != nil {
		return *k
	}
	return kept{}
}

// reviewKept deletes what is due, as far as the ranges confirm that they can do without it.
func (in *instance) reviewKept() {
	// A store that is out of room falls behind, and then no range is confirmed. So this begins well before.
	n, usage, full := in.n, in.n.diskUsage(), in.store.Space() != storeenv.Ample
	short := full || usage.AvailBytes < usage.TotalBytes/4
	if in.census.get(in.store).Disputed > 0 {
		_ = n.folder().Hold() // it is tried again
	}
	all, err := n.folder().Kept()
	if err != nil {
		return // the store will meet the same
	}
	var now kept
	tiling := sync.OnceValue(in.confirmRanges)
	recovered := in.members().Recovered()
	for i, k := range all {
		if quarantine.Due(all, i, time.Now(), short) {
			if err = errRecovered; !recovered {
				err = n.withItsLog(k.Path, func() error { return n.folder().Delete(k, tiling(), soundIn(in.cluster())) })
			}
			if err == nil {
				n.cfg.Logger.Info("deleted what was kept, as its ranges are fully replicated", "path", k.Path)
				continue
			}
			if now.blocking = full; full && !n.kept().blocking {
				n.cfg.Logger.Error("the disk is nearly full, and what was kept may be the last copy of some key: add room or a node, or move it away",
					"kept", k.Path, "bytes", k.Bytes, "why", err)
			}
		}
		if now.bytes += k.Bytes; len(now.paths) < maxKeptNamed {
			now.paths = append(now.paths, k.Path)
		}
	}
	n.lastKept.Store(&now)
}

// errRecovered is why ranges speak for nothing in a cluster that an earlier version recovered in place.
var errRecovered = errors.New("it may hold writes that a recovery gave up, so only an operator may delete it")

// confirmRanges leaves gaps where it gets no answer.
func (in *instance) confirmRanges() *inquiry.Tiling {
	ranges := in.n.operator(in.n.addr)
	defer ranges.Close()
	if tiling, err := ranges.Confirm(in.ctx, keys.Span{}); err == nil {
		return tiling
	}
	return inquiry.NewTiling()
}

// soundIn tells which stores count as having a copy. One that has met a bad page runs on, but says that it is draining.
func soundIn(cluster *placement.Cluster) func(store uint64) bool {
	return func(store uint64) bool {
		s, known := cluster.Store(store)
		return known && s.Status == placement.Live && !s.Draining
	}
}
