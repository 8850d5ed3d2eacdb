package node

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/ops/health"
)

// troubles watches a store's replicas for gossip's sake. A store with many is looked
// over less often, so that watching takes at most a five-hundredth of a processor.
type troubles struct {
	watch         health.Watch
	epoch, nextAt time.Time
	latest        []*seampb.Trouble
	// These are what the replicas then waited for, as in a seampb.ReplicaInfo.
	waitingFor, oldDisks []uint64
}

// Each ailing replica beyond freeReplicas puts the next look off further, since the store then has better things to do.
const longestUnwatched, ailingPause = 2 * time.Second, 20 * time.Microsecond

// get is called by one goroutine at a time.
func (t *troubles) get(s *store.Running, cluster version.Version) []*seampb.Trouble {
	if began := time.Now(); began.After(t.nextAt) && !s.Waking() {
		if t.epoch.IsZero() {
			t.epoch = began
		}
		ailing := s.Ailing()
		t.latest, t.waitingFor, t.oldDisks = t.watch.Look(began.Sub(t.epoch), s.ID(), ailing), nil, nil
		if cluster >= version.Five {
			t.latest = health.Abridge(t.latest, ailing)
		}
		for _, info := range ailing {
			t.waitingFor, t.oldDisks = addNew(t.waitingFor, info.WaitingFor), addNew(t.oldDisks, info.OldDisks)
		}
		t.nextAt = began.Add(min(500*time.Since(began), longestUnwatched+s.Rush()/2) + time.Duration(max(len(ailing)-freeReplicas, 0))*ailingPause)
	}
	return t.latest
}

// addNew keeps a list in order.
func addNew(list, stores []uint64) []uint64 {
	for _, store := range stores {
		if i, found := slices.BinarySearch(list, store); !found {
			list = slices.Insert(list, i, store)
		}
	}
	return list
}
