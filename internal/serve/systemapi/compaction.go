package systemapi

// This is the etcd API's History.

import (
	"context"
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Kept is the setting history.keep.
func (s *Service) Kept() time.Duration {
	if st, err := s.cfg.Store(); err == nil {
		return st.Settings().HistoryKeep
	}
	return settings.Default().HistoryKeep
}

// Compacted is the revision before which the etcd API serves no history, by this node's copy.
func (s *Service) Compacted() int64 {
	if st, err := s.cfg.Store(); err == nil {
		return st.System().Compacted
	}
	return 0
}

// Compact raises that revision, and then gives every node time to poll. One that misses it still gives right answers.
func (s *Service) Compact(ctx context.Context, revision int64) (raised bool, _ error) {
	st, err := s.cfg.Store()
	if err != nil || revision <= s.Compacted() {
		return false, err
	}
	// An idle range would go on giving current reads a revision that is then refused, for some seconds. So may one that is down now.
	soon, cancel := context.WithTimeout(ctx, pollWithin)
	defer cancel()
	_ = s.cfg.Cluster.ReadBounds(soon, revision)
	// Any client may compact, so the entry shares the room of its caller's span deletes.
	entry := s.entry(s.cfg.Actor(ctx), "compact", fmt.Sprint("revision ", revision))
	key := fmt.Sprintf("%s%08x/%016x", SpanDeletes, callerOf(entry), revision)
	if _, err := s.settle(ctx, func(c *system.Copy) (*seampb.SystemUpdate, error) {
		update := c.Compact(revision)
		if update != nil {
			raised, update.Trims = true, trims
			update.Puts = append(update.Puts, &seampb.SystemUpdate_Put{Key: key, Value: wire.Encode(entry), IfAbsent: true})
		}
		return update, nil
	}, system.CompactedKey); err != nil {
		return false, err
	}
	if s.poll(ctx, st); raised {
		s.log("compaction", entry)
		sleep.For(ctx, system.PollEvery(st.Nodes(), s.Kept())*5/4)
	}
	return raised, nil
}
