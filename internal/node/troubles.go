package node

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/ops/health"
)

// troubles watches a store's replicas for gossip's sake. A store with many is looked
// over less often, so that watching takes at most a five-hundredth of a processor.
type troubles struct {
	watch         health.Watch
	epoch, nextAt time.Time
	latest        []*seampb.Trouble
}

const longestUnwatched = 2 * time.Second

// get is called by one goroutine at a time.
func (t *troubles) get(s *store.Running) []*seampb.Trouble {
	if began := time.Now(); began.After(t.nextAt) {
		if t.epoch.IsZero() {
			t.epoch = began
		}
		t.latest = t.watch.Look(began.Sub(t.epoch), s.ID(), s.Replicas())
		t.nextAt = began.Add(min(500*time.Since(began), longestUnwatched))
	}
	return t.latest
}
