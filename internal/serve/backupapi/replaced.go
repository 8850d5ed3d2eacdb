package backupapi

import (
	"context"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/storage/backup"
)

const lookForMarkEvery = 2 * time.Second

// watchForSuccessor looks for the place's mark apart from the rounds, which may be slow or fail just when another cluster takes over.
func (o *owner) watchForSuccessor(ctx context.Context) {
	for ctx.Err() == nil {
		o.lookForSuccessor(ctx)
		sleep.For(ctx, lookForMarkEvery)
	}
}

// lookForSuccessor leaves it to the rounds to report a place that fails.
func (o *owner) lookForSuccessor(ctx context.Context) {
	bucket, err := o.open(o.to)
	if err != nil {
		return
	}
	replaced, err := backup.IsReplaced(ctx, bucket, o.cfg.ClusterID())
	if err != nil {
		return
	}
	if was := o.replaced.Swap(&replaced); replaced && (was == nil || !*was) {
		o.cfg.Logger.Warn("another cluster has replaced this one, which now refuses applications", "place", o.to)
	}
}
