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
