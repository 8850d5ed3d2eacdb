// Package sleep waits in a way that a context can cut short.
package sleep

import (
	"context"
	"time"
)

// For waits until d has passed or ctx has ended, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// An idle process spends more on waking than on its upkeep. So its periodic timers fall on one grid, and share their wake-ups.
const grid = 100 * time.Millisecond

// origin is a round time by the wall clock, so that peers' heartbeats come while the process is awake anyway.
var origin = func() time.Time {
	now := time.Now()
	return now.Add(-time.Duration(now.UnixNano()) % grid) // Truncate would drop the monotonic reading
}()

// LastPoint is the latest point of the grid. A clock that counts from it has its round times on the grid.
func LastPoint() time.Time { return origin.Add(time.Since(origin).Truncate(grid)) }

// UntilAwake is the wait for the next point of the grid, or 0 if the process is still awake from the last.
func UntilAwake() time.Duration {
	if past := time.Since(origin) % grid; past > grid/5 {
		return grid - past
	}
	return 0
}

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
