package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

var roundsInDay = flag.Int64("week.rounds", 300, "the manifests of each day in TestWeekOfFollowing; a busy cluster has 43,200")

// farBucket takes 30 ms of simulated time for each request, and for each page of a listing.
type farBucket struct{ Bucket }

func travel(requests int) { time.Sleep(time.Duration(requests) * 30 * time.Millisecond) }

func (b farBucket) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	travel(1)
	return b.Bucket.ReadAt(ctx, name, p, offset)
}

func (b farBucket) Size(ctx context.Context, name string) (int64, error) {
	travel(1)
	return b.Bucket.Size(ctx, name)
}

func (b farBucket) Delete(ctx context.Context, name string) error {
	travel(1)
	return b.Bucket.Delete(ctx, name)
}

func (b farBucket) List(ctx context.Context, prefix string) ([]string, error) {
	names, err := b.Bucket.List(ctx, prefix)
	travel(1 + len(names)/1000)
	return names, err
}

func (b farBucket) First(ctx context.Context, prefix, end string, limit int) ([]string, error) {
	names, err := b.Bucket.First(ctx, prefix, end, limit)
	travel(1 + len(names)/1000)
	return names, err
}

// The cluster of TestWeekOfFollowing writes one of its keys at each timestamp, in turn.
const weekKeys = 50

func weekState(at int64) (items []*seampb.Item) {
	for key := range int64(weekKeys) {
		if written := at - (at+weekKeys-key)%weekKeys; written > 0 {
			items = append(items, &seampb.Item{Key: fmt.Appendf(nil, "k%02d", key), Value: fmt.Append(nil, written), Modified: written, Created: 1, Version: 1})
		}
	}
	return items
}

func backUpWeek(t *testing.T, b Bucket, n Name) {
	spans, err := Copy{Name: n, Enough: func(*seampb.Changes) bool { return false }, Read: func(context.Context, *seampb.Read) (*seampb.Changes, error) {
		return &seampb.Changes{Versions: slices.DeleteFunc(weekState(n.Timestamp), func(v *seampb.Item) bool { return v.Modified <= n.Since })}, nil
	}}.To(t.Context(), b, keys.Span{}, "1")
	must(t, err)
	must(t, WriteManifest(t.Context(), b, &Manifest{Cluster: "old", Since: n.Since, Timestamp: n.Timestamp, Spans: spans}))
}

// A full backup begins after every 50,000 rounds of 43,200 a day, which is the longest chain. From the eighth day on, a prune keeps a week.
func TestWeekOfFollowing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step, days = 3, 10
		near, day, chain := InMemory(), *roundsInDay*step, *roundsInDay*50_000/43_200*step
		far := farBucket{near}
		timed := func(what string, work func()) {
			began := time.Now()
			work()
			t.Log(what, time.Since(began))
		}
		restore := func(at int64) error {
			im, err := Find(t.Context(), far, at)
			if err != nil {
				return err
			}
			var got []*seampb.Item
			must(t, im.Scan(t.Context(), keys.Span{}, func(c *Chunk) error { got = append(got, c.Versions...); return nil }))
			if got, want := listing(got, nil), listing(weekState(at), nil); got != want {
				t.Fatalf("at %d it has\n%s\nand not\n%s", at, got, want)
			}
			return nil
		}
		for now := int64(step); now <= days*day; now += step {
			if now > step {
				backUpWeek(t, near, Name{now - step, now})
			}
			if now%chain == step {
				backUpWeek(t, near, Name{0, now})
			}
			keepFrom := now - 7*day
			if now%day != 0 || keepFrom <= 0 {
				continue
			}
			timed("prune", func() { _, err := Prune(t.Context(), far, keepFrom); must(t, err) })
			oldest := (keepFrom-step)/chain*chain + step
			files, err := near.List(t.Context(), "")
			must(t, err)
			if manifests := (now-oldest)/step + (now-oldest)/chain + 1; int64(len(files)) != 2*manifests {
				t.Fatalf("%d files are left, for %d manifests", len(files), manifests)
			}
			must(t, restore(keepFrom))
			must(t, restore(keepFrom+rand.Int64N(7*day)))
			if err := restore(oldest - 1); !errors.Is(err, ErrNotCovered) {
				t.Fatalf("a time that was pruned: %v", err)
			}
		}
		timed("list", func() { _, err := ReadTimeline(t.Context(), far); must(t, err) })
		timed("restore the longest chain", func() { must(t, restore(8*chain)) })
		timed("verify", func() { _, err := VerifyPlace(t.Context(), far, func(int, int) {}); must(t, err) })
	})
}
