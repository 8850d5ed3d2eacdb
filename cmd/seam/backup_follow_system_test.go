//go:build system

package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ops/local"
)

// keepWriting puts a value of some size to one of some keys at each interval, until the test ends.
func keepWriting(t *testing.T, c *local.Cluster, keys, size int, every time.Duration) *client.Client {
	kv, err := client.New(client.Config{Endpoints: c.Endpoints(), Insecure: true})
	must(t, err)
	var writer sync.WaitGroup
	t.Cleanup(func() { writer.Wait(); kv.Close() })
	writer.Go(func() {
		for i := 0; sleep.For(t.Context(), every); i++ {
			value := make([]byte, size)
			rand.Read(value)
			if _, err := kv.Put(t.Context(), fmt.Append(nil, "k", i%keys), value); err != nil && t.Context().Err() == nil {
				t.Error(err)
			}
		}
	})
	return kv
}

// The writes are six times backup.rate, so a job that is paced falls ever further behind.
func TestFollowingCatchesUpAfterItsPlaceWasAwayForOverAMinute(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3, Settings: []string{"backup.rate=128KiB"}})
	mount, away := filepath.Join(t.TempDir(), "mount"), filepath.Join(t.TempDir(), "away")
	place := filepath.Join(mount, "place")
	s.backup(place, "--follow", "--detach")
	kv := keepWriting(t, c, 200, 32<<10, 40*time.Millisecond)
	must(t, os.Rename(mount, away))
	must(t, os.WriteFile(mount, nil, 0o600))
	time.Sleep(65 * time.Second)
	must(t, os.Remove(mount))
	must(t, os.Rename(away, mount))
	eventually(t, "the backup has caught up", func() bool {
		list := s.stretches(place)
		reached, err := strconv.ParseInt(list[len(list)-1].To, 10, 64)
		must(t, err)
		return kv.Now()-reached < int64(15*time.Second)
	})
}

// Each job moves its pin all the time, and together they leave the record of pins no rest.
func TestSixFollowingBackupsLetPinsAndHistoryExpire(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 3, Settings: []string{"history.keep=10s"}})
	kv := keepWriting(t, c, 8, 8<<10, 20*time.Millisecond)
	for range 6 {
		s.backup(t.TempDir(), "--follow", "--detach")
		time.Sleep(400 * time.Millisecond) // which spreads their rounds
	}
	began := fmt.Sprint(kv.Now())
	s.ok("pin", "create", "short", "--ttl", "1s")
	eventually(t, "the pin has expired", func() bool { return !strings.Contains(s.ok("pin", "list"), "short") })
	// A read would be refused by its age alone. A pin is refused only once the GC limit has passed it, which rises in steps.
	eventually(t, "the history may be collected", func() bool {
		time.Sleep(time.Second)
		_, complaint, code := s.run("pin", "create", "old", "--at", began)
		if code == 0 {
			s.ok("pin", "drop", "old")
		} else if !strings.Contains(complaint, "history") {
			t.Fatal(complaint)
		}
		return code != 0
	})
}
