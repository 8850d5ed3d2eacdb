package expiry

import (
	"context"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
)

// SweepOnce makes one pass over all keys, which is late after some time.
func (s *Sweeper) SweepOnce(ctx context.Context, lateAfter time.Duration) error {
	return s.newPass(time.Now().Add(lateAfter), time.Hour).run(ctx, keys.Span{})
}
