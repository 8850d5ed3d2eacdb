//go:build knownbugs

package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/placement"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// Each of two leaders lacks the other's range, and so finds room in its own store.
func TestFollowerOfTwoLeadersKeepsToItsShareOfSpanDeletes(t *testing.T) {
	if knownbug.Shows(t, "memory-outside-the-plan") {
		return
	}
	c := newStepped(t, func(s *settings.Settings) { s.NodeMemory, s.RangeMergeAfter = memory.Smallest, 24*time.Hour })
	for key := 'a'; key <= 'z'; key++ {
		c.served(split(string(key)))
	}
	for seed := range uint64(3) {
		c.stores = append(c.stores, c.open(3+seed, vfs.NewMem()))
	}
	for range 120 { // the ranges spread
		c.tell(func(facts *placement.Store) {
			i := slices.IndexFunc(c.stores, func(s *steppedStore) bool { return s.ID() == facts.ID })
			facts.Replicas = len(c.stores[i].Replicas())
		})
		c.run(time.Second)
	}
	onlyOf := func(a, b *seampb.Descriptor) int {
		return slices.IndexFunc(c.stores, func(s *steppedStore) bool { return a.OnStore(s.ID()) != nil && b.OnStore(s.ID()) == nil })
	}
	for _, follower := range c.stores {
		for _, first := range follower.Replicas() {
			for _, second := range follower.Replicas() {
				a, b := first.Route.Range, second.Route.Range
				if onlyOf(a, b) < 0 || onlyOf(b, a) < 0 {
					continue
				}
				c.fillWithSpanDeletes(c.stores[onlyOf(a, b)], string(a.Start))
				c.fillWithSpanDeletes(c.stores[onlyOf(b, a)], string(b.Start))
				if got, share := spanDeleteBytes(follower), memory.PlanFor(memory.Smallest).SpanDeletes; got > share*5/4 {
					t.Errorf("they take %d MiB, and the store's share is %d", got>>20, share>>20)
				}
				return
			}
		}
	}
	t.Skip("no store has two ranges with different members")
}
