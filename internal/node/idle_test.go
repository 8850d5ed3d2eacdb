//go:build system

package node_test

import (
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

const idleRanges = 40

func idleKey(i int) []byte { return fmt.Appendf(nil, "k%02d", i) }

// startIdle has a key in each of idleRanges ranges.
func startIdle(t *testing.T) (*testcluster.Cluster, *client.Client) {
	c := testcluster.Start(t, testcluster.Config{})
	kv, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true, Timeout: 30 * time.Second})
	must(t, err)
	t.Cleanup(func() { kv.Close() })
	for i := range idleRanges {
		must(t, kv.Split(t.Context(), idleKey(i)))
		_, err := kv.Put(t.Context(), idleKey(i), []byte("old"))
		must(t, err)
	}
	c.WaitHealthy()
	return c, kv
}

// closesWithoutEntries waits until some work has left the closed timestamps of most ranges before the one that it returns.
// An election or a slow store can make any one attempt read them all.
func closesWithoutEntries(t *testing.T, kv *client.Client, what string, work func() int64) {
	t.Helper()
	eventually(t, what+" to log nothing in idle ranges", func() bool {
		at := work()
		ranges, err := kv.Ranges(t.Context(), nil, nil)
		return err == nil && len(slices.DeleteFunc(ranges, func(r client.Range) bool { return r.Closed >= at })) > idleRanges/2
	})
}

func TestFeedSkipsIdleRangesAndMissesNoWriteToThem(t *testing.T) {
	t.Parallel()
	c, kv := startIdle(t)
	next, stop := iter.Pull2(kv.Watch(t.Context(), nil, nil, client.WatchOptions{}))
	defer stop()
	var changes []string
	follow := func(through int64) int64 {
		for {
			batch, err, _ := next()
			must(t, err)
			for _, change := range batch.Changes {
				changes = append(changes, string(change.Key))
			}
			if batch.Checkpoint >= through {
				return batch.Checkpoint
			}
		}
	}
	var written []string
	for i := range 6 {
		if i == 3 {
			c.Stop(0)
		}
		closesWithoutEntries(t, kv, "the feed", func() int64 { return follow(time.Now().UnixNano()) })
		result, err := kv.Put(t.Context(), idleKey(7*i), []byte("new"))
		must(t, err)
		if follow(result.Timestamp); !slices.Equal(changes, append(written, string(idleKey(7*i)))) {
			t.Fatalf("after %q and %s, the feed has %q", written, idleKey(7*i), changes)
		}
		written = slices.Clone(changes)
	}
}

func TestPinLogsNothingInIdleRangesAndKeepsWritesOut(t *testing.T) {
	t.Parallel()
	_, kv := startIdle(t)
	var at int64
	closesWithoutEntries(t, kv, "a pin", func() int64 {
		at = time.Now().Add(400 * time.Millisecond).UnixNano() // so that only a floor keeps the next write out
		must(t, kv.ReadBounds(t.Context(), at))
		return at
	})
	if result, err := kv.Put(t.Context(), idleKey(9), []byte("new")); err != nil || result.Timestamp <= at {
		t.Errorf("after %d was closed, a write has %v, %v", at, result, err)
	}
}

func TestWideScanLogsNothingInIdleRanges(t *testing.T) {
	t.Parallel()
	_, kv := startIdle(t)
	scan := func(want int, options ...client.ReadOption) int64 {
		page, err := kv.Scan(t.Context(), nil, nil, options...)
		if must(t, err); len(page.Items) != want {
			t.Errorf("it found %d keys of %d", len(page.Items), want)
		}
		return page.Timestamp
	}
	closesWithoutEntries(t, kv, "a snapshot scan", func() int64 {
		_, err := kv.Put(t.Context(), idleKey(0), []byte("new"))
		must(t, err)
		return scan(idleRanges, client.Snapshot())
	})

	// These ask the stores only about hundreds of ranges. The new ones are empty.
	const ranges = 300
	for i := range ranges - idleRanges {
		must(t, kv.Split(t.Context(), fmt.Appendf(nil, "j%03d", i)))
	}
	for what, work := range map[string]func() int64{
		"a current scan":      func() int64 { return scan(idleRanges) },
		"a scan of the past":  func() int64 { return scan(idleRanges, client.At(kv.Now())) },
		"a scan with a limit": func() int64 { return scan(30, client.At(kv.Now()), client.Limit(30)) },
		"a count": func() int64 {
			count, at, err := kv.Count(t.Context(), nil, nil)
			if must(t, err); count != idleRanges {
				t.Errorf("it counted %d keys", count)
			}
			return at
		},
	} {
		eventually(t, what+" to log nothing in idle ranges", func() bool {
			at := work()
			all, err := kv.Ranges(t.Context(), nil, nil)
			return err == nil && len(slices.DeleteFunc(all, func(r client.Range) bool { return r.Closed < at })) < idleRanges/2
		})
	}
}

// A current scan raises each range that it involves to its timestamp.
func TestStreamWithALimitInvolvesOnlyTheRangesThatItReads(t *testing.T) {
	t.Parallel()
	_, kv := startIdle(t)
	stream := func(options ...client.ReadOption) (found string, at int64) {
		for page, err := range client.Stream(t.Context(), kv, nil, nil, append(options, client.Limit(5))...) {
			must(t, err)
			for _, item := range page.Items {
				found += string(item.Key)
			}
			at = page.Timestamp
		}
		return found, at
	}
	for want, direction := range map[string]client.ReadOption{"k00k01k02k03k04": {}, "k39k38k37k36k35": client.Reverse()} {
		closesWithoutEntries(t, kv, "a stream of five keys", func() int64 {
			for _, i := range []int{0, idleRanges - 1} {
				_, err := kv.Put(t.Context(), idleKey(i), []byte("new"))
				must(t, err)
			}
			found, at := stream(direction)
			if found != want {
				t.Errorf("it found %s", found)
			}
			return at
		})
	}
	written, err := kv.Put(t.Context(), idleKey(idleRanges-1), []byte("new"))
	must(t, err)
	if _, at := stream(client.ForPaging()); at < written.Timestamp {
		t.Errorf("later pages would be read at %d, and miss a write at %d", at, written.Timestamp)
	}
}

func TestBackupSkipsIdleRangesAndHasEveryWrite(t *testing.T) {
	t.Parallel()
	c, kv := startIdle(t)
	dir, want := t.TempDir(), slices.Repeat([]string{"old"}, idleRanges)
	for _, i := range []int{0, 17, idleRanges - 1} {
		closesWithoutEntries(t, kv, "a backup", func() int64 { return backUp(t, c, dir).Latest })
		_, err := kv.Put(t.Context(), idleKey(i), []byte("new"))
		must(t, err)
		want[i] = "new"
	}
	backUp(t, c, dir)

	bucket, err := place.Open(dir)
	must(t, err)
	image, err := backup.Find(t.Context(), bucket, 0)
	must(t, err)
	var values []string
	must(t, image.Scan(t.Context(), keys.Span{}, func(chunk *backup.Chunk) error {
		for _, v := range chunk.Versions {
			values = append(values, string(v.Value))
		}
		return nil
	}))
	if !slices.Equal(values, want) {
		t.Errorf("the backup has %q", values)
	}
}
