package store

import (
	"sync"
	"time"

	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// lowIDs is when a store asks for more range IDs.
	lowIDs  = 128
	idRetry = 100 * time.Millisecond
)

// idPool is the range IDs that this boot may give to splits. They come in blocks
// from the first range's leader and are never written down, so none is used twice (R6).
type idPool struct {
	mu   sync.Mutex
	free []uint64
	// taken has the first ID of each block so far. Blocks come in no order.
	taken map[uint64]bool
	askAt time.Duration
}

func (p *idPool) add(grant *wire.IDGrant) {
	const largestBlock = 1 << 16
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.taken[grant.First] || grant.Limit-grant.First > largestBlock {
		return // a repeat
	}
	for id := grant.First; id < grant.Limit; id++ {
		p.free = append(p.free, id)
	}
	if p.taken == nil {
		p.taken = map[uint64]bool{}
	}
	p.taken[grant.First], p.askAt = true, 0
}

func (w *worker) NextRangeID() (id uint64, ok bool) {
	s, p := w.store, &w.store.ids
	p.mu.Lock()
	defer p.mu.Unlock()
	if route := s.env.Directory.Lookup(nil); route != nil && len(p.free) <= lowIDs && w.now >= p.askAt {
		p.askAt = w.now + idRetry
		for _, store := range route.Range.Voters() {
			w.Send(store, s.env.Control(rangestate.FirstRange, &wire.Control{IdsWanted: s.env.Boot}))
		}
	}
	if len(p.free) == 0 {
		return 0, false
	}
	id, p.free = p.free[0], p.free[1:]
	return id, true
}

func (w *worker) GrantIDs(store uint64, grant *wire.IDGrant) {
	w.store.send(&wire.Batch{To: store, IdGrant: grant})
}
