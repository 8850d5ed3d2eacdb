//go:build !race

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client/scan"
)

// R23, R70. One caller writes to an idle range whose time is ahead, and then to another. A scan that has the second write must have the first.
func TestScansOfIdleRangesThatStirAreLinearizable(t *testing.T) {
	t.Parallel()
	names := strings.Split("abcdefghijkl", "")
	for seed := range uint64(8) {
		c := startStillWith(Config{Seed: seed + 1, FeignedReplicas: 25_000 * int(seed%2)}, names...) // half of the spans are vast
		c.floored = true
		c.LearnRoutes()
		var write func()
		write = func() {
			put := func(key []byte) *seampb.Request {
				return mutate(string(key), &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte(c.now.String())})
			}
			first, second := []byte(pick(c, names...)), []byte(pick(c, names...))
			ahead := &seampb.Read{Key: first, Mode: seampb.Read_AT, Timestamp: c.Clock() + int64(400*time.Millisecond)}
			c.Do(&seampb.Request{Read: ahead}, time.Minute, func(*seampb.Response) {
				c.Do(put(first), time.Minute, func(*seampb.Response) {
					c.After(c.between(time.Millisecond, 30*time.Millisecond), func() {
						c.Do(put(second), time.Minute, func(*seampb.Response) { c.After(c.between(time.Millisecond, 400*time.Millisecond), write) })
					})
				})
			})
		}
		write()
		for range 100 {
			if r := c.Scan(&scan.Scan{Shape: seampb.Read_SCAN}, time.Minute, nil).Wait(); r.Error != nil {
				t.Errorf("seed %d: %v", seed, r.Error)
			}
			c.RunFor(c.between(time.Millisecond, 500*time.Millisecond))
		}
		c.Judge()
		if counts := c.Close(); c.Err() != nil || counts.Stores[stillRuns] < 100 {
			t.Fatalf("seed %d, after %d spans that floors answered for: %v", seed, counts.Stores[stillRuns], c.Err())
		}
	}
}

// R70. One range's time is ahead, and so is that of the scans. A range that no floor has bound can still be written beneath it.
func TestSnapshotScansOfIdleRangesThatStirAreExact(t *testing.T) {
	t.Parallel()
	names := strings.Split("abcdefghijkl", "")
	for seed := range uint64(4) {
		c := startStillWith(Config{Seed: seed + 1}, names...)
		c.floored = true
		c.LearnRoutes()
		var write func()
		write = func() {
			put := mutate(pick(c, names...), &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte(c.now.String())})
			c.Do(put, time.Minute, func(*seampb.Response) { c.After(c.between(time.Millisecond, 100*time.Millisecond), write) })
		}
		write()
		for i := range 100 {
			ahead := &seampb.Read{Key: []byte(pick(c, names...)), Mode: seampb.Read_AT, Timestamp: c.Clock() + int64(450*time.Millisecond)}
			c.Do(&seampb.Request{Read: ahead}, time.Minute, nil).Wait()
			s := &scan.Scan{Shape: seampb.Read_SCAN, Snapshot: true, Reverse: i%2 == 0, Want: i % 3 * 5}
			if r := c.Scan(s, time.Minute, nil).Wait(); r.Error != nil {
				t.Errorf("seed %d: %v", seed, r.Error)
			}
			c.RunFor(c.between(time.Millisecond, 500*time.Millisecond))
		}
		c.Judge()
		if c.Close(); c.Err() != nil {
			t.Fatalf("seed %d: %v", seed, c.Err())
		}
	}
}
