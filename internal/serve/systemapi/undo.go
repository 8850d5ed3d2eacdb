package systemapi

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

// undoTrim has room for a hundred changes or more. A backup needs those since the one before.
var undoTrim = &seampb.SystemUpdate_Trim{Prefix: seampb.UndoPrefix, MaxBytes: 12 << 10}

// orderWithin is how long a change waits for all ranges. It must be possible while some have no majority, or are closed.
const orderWithin = time.Second

// commitUndoable is commit for a change of one record that a restore to an earlier time must take back. Its timestamp is
// after the writes and backups that came before it, and no later than those that follow. If some range does not answer, it is the clock's.
func (s *Service) commitUndoable(ctx context.Context, ch change) (*system.Copy, error) {
	st, err := s.cfg.Store()
	if err != nil {
		return nil, err
	}
	soon, cancel := context.WithTimeout(ctx, orderWithin)
	defer cancel()
	covering, uncovered := s.cfg.Cluster.CoveringTimestamp(soon)
	now, err := awaitTime(ctx, st)
	if err != nil {
		return nil, err
	}
	at, puts := seampb.Round(max(now, covering+1)), ch.puts
	ch.puts = func(c *system.Copy) ([]*seampb.SystemUpdate_Put, error) {
		list, err := puts(c)
		if err != nil {
			return nil, err
		}
		undo := seampb.UndoOf(list[0].Key, c.Records.Get(list[0].Key), list[0].Value, at)
		return append(list, &seampb.SystemUpdate_Put{Key: fmt.Sprintf("%s%016x", seampb.UndoPrefix, ch.nonce), Value: wire.Encode(undo)}), nil
	}
	c, err := s.commit(ctx, ch)
	if err == nil && uncovered == nil {
		soon, cancel := context.WithTimeout(ctx, orderWithin)
		defer cancel()
		_ = s.cfg.Cluster.ReadBounds(soon, at) // the clock gets there in a moment anyway
	}
	return c, err
}

// awaitTime waits for a node that has just started, or woken.
func awaitTime(ctx context.Context, st Store) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	for {
		if now, sure := st.Time(); sure {
			return now, nil
		} else if !sleep.For(ctx, 50*time.Millisecond) {
			return 0, status.Error(codes.Unavailable, "the node is unsure of the time, as it hears no other")
		}
	}
}
