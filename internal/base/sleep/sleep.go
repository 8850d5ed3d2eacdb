// Package sleep waits in a way that a context can cut short.
package sleep

import (
	"context"
	"time"
)

// For waits until d has passed or ctx has ended, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// An idle process spends more on waking than on its upkeep. So its periodic timers fall on one grid, and share their wake-ups.
const grid = 100 * time.Millisecond

// origin differs between processes, so that those of one machine do not all wake together.
var origin = time.Now()

// OnGrid shortens a wait to end on the grid, unless it is short already.
func OnGrid(d time.Duration) time.Duration {
	if d < grid {
		return d
	}
	return d - (time.Since(origin)+d)%grid
}

// About is For, until the nearest point of the grid. It suits a loop of upkeep.
func About(ctx context.Context, d time.Duration) bool {
	if d >= grid {
		d = OnGrid(d + grid/2)
	}
	return For(ctx, d)
}
