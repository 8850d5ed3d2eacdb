//go:build !race

package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

type madeUpFiles struct {
	bucket   backup.Bucket
	manifest *backup.Manifest
	items    map[string]*seampb.Item
}

// makeUpFiles returns a salvage of the keys k00 to k99, as of a time. Every other span is doubtful.
func makeUpFiles(t *testing.T, spans int, at int64) madeUpFiles {
	f := madeUpFiles{backup.InMemory(), &backup.Manifest{Cluster: "old", Salvage: &backup.Salvage{}}, map[string]*seampb.Item{}}
	each := 100 / spans
	bound := func(i int) []byte {
		if i%100 == 0 {
			return nil
		}
		return fmt.Appendf(nil, "k%02d", i)
	}
	var err error
	f.manifest.Spans, err = backup.WriteFile(t.Context(), f.bucket, "data", func(w *backup.Writer) error {
		for i := range 100 {
			if i%each == 0 {
				w.Begin(&backup.Span{Start: bound(i), End: bound(i + each), Timestamp: at, Doubtful: i/each%2 == 1})
			}
			item := &seampb.Item{Key: fmt.Appendf(nil, "k%02d", i), Value: []byte(strings.Repeat("v", i)), Created: 1, Modified: at - int64(i), Version: 3}
			f.items[string(item.Key)] = item
			w.Put(item)
		}
		return nil
	})
	if err = errors.Join(err, backup.WriteManifest(t.Context(), f.bucket, f.manifest)); err != nil {
		t.Fatal(err)
	}
	return f
}

// restoreWith runs a restore, and calls fn just before the first request that matches.
func (c *Cluster) restoreWith(f madeUpFiles, match func(*seampb.Request) bool, fn func()) error {
	return restoreFrom(f.bucket, f.manifest, func(ctx context.Context, request *seampb.Request) (*seampb.Response, error) {
		if fn != nil && match(request) {
			fn()
			fn = nil
		}
		return c.asAdmin()(ctx, request)
	})
}

func entering(phase seampb.Restoration_Phase) func(*seampb.Request) bool {
	return func(r *seampb.Request) bool { return r.RangeOp.GetRestore().GetPhase() == phase }
}

func TestRestoresInStorms(t *testing.T) {
	t.Parallel()
	eachSalvageSeed(t, 2**salvageSeeds, func(seed uint64) *Cluster {
		config := randomConfig(seed)
		config.Pace = Calm
		c := New(config)
		f := makeUpFiles(t, pick(c, 1, 4, 10), epoch+int64(pick(c, -time.Hour, -time.Hour, time.Hour)))
		c.restoreInStorm(f.bucket, f.manifest, f.items)
		if r := c.unjudged(mutate("k00", &seampb.Mutation{Kind: seampb.Mutation_PUT}), progressLimit, nil).Wait(); r.Timestamp <= f.manifest.Latest() {
			c.Failf("a write after the restore got%s", fields(r))
		}
		return c
	})
}

// A write is sent at every distance from the closing of its range. It is acknowledged and kept, or the restore goes on without it.
func TestAWriteThatRacesARestoreIsKeptOrRefused(t *testing.T) {
	for lead := -time.Millisecond; lead < 4*time.Millisecond; lead += 250 * time.Microsecond {
		t.Run(lead.String(), func(t *testing.T) {
			c, f := emptyCluster(t), makeUpFiles(t, 2, epoch-1)
			var write *Call
			err := c.restoreWith(f, entering(seampb.Restoration_CLOSED), func() {
				c.LearnRoutes()
				c.After(max(-lead, 0), func() { write = c.unjudged(mutate("z", &seampb.Mutation{Kind: seampb.Mutation_PUT}), time.Second, nil) })
				c.RunFor(max(lead, 0))
			})
			if written := write.Wait(); written.Error == nil && errors.Is(err, restore.ErrNotEmpty) {
				c.requireItems(map[string]*seampb.Item{"z": {Key: []byte("z"), Created: written.Timestamp, Modified: written.Timestamp, Version: 1}})
			} else if err = errors.Join(err, c.asAdmin().Open(t.Context(), 1)); written.Error == nil || err != nil {
				t.Errorf("the write got%s, and the restore %v", fields(written), err)
			} else {
				c.requireItems(f.items)
			}
		})
	}
}

func TestARestoreReopensWhatItClosedInVain(t *testing.T) {
	c, f := emptyCluster(t), makeUpFiles(t, 2, epoch-1)
	c.require(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte("m")}})
	err := c.restoreWith(f, entering(seampb.Restoration_CLOSED), func() { c.require(mutate("z", &seampb.Mutation{Kind: seampb.Mutation_PUT})) })
	if !errors.Is(err, restore.ErrNotEmpty) {
		t.Fatal(err)
	}
	c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_PUT}))
	c.Verify()
}

func TestDeletedKeysHideNothingThatIsRestored(t *testing.T) {
	c, f := emptyCluster(t), makeUpFiles(t, 2, epoch-1)
	for i := range 50 {
		c.unjudged(mutate(fmt.Sprintf("k%02d", i), &seampb.Mutation{Kind: seampb.Mutation_PUT}), progressLimit, nil).Wait()
	}
	c.unjudged(mutate("k00", &seampb.Mutation{Kind: seampb.Mutation_DELETE}), progressLimit, nil).Wait()
	c.unjudged(mutate("k01", &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN}), progressLimit, nil).Wait()
	if err := errors.Join(c.restoreWith(f, nil, nil), c.asAdmin().Open(t.Context(), 1)); err != nil {
		t.Fatal(err)
	}
	c.requireItems(f.items)
	c.RunFor(10 * time.Second)
	for _, n := range c.Nodes {
		n.Crash(Kill)
		n.Start()
	}
	c.requireItems(f.items)
}

func TestTwoBackupsAreNeverMixed(t *testing.T) {
	c, f, other := emptyCluster(t), makeUpFiles(t, 2, epoch-1), makeUpFiles(t, 2, epoch-2)
	image, err := backup.Find(t.Context(), other.bucket, 0)
	if err != nil {
		t.Fatal(err)
	}
	stale := restore.Loader{Image: image, Backup: other.manifest.ID(), Send: c.asAdmin()}
	err = c.restoreWith(f, func(r *seampb.Request) bool { return r.Write != nil }, func() {
		if err := c.restoreWith(other, nil, nil); !errors.Is(err, restore.ErrOtherBackup) {
			t.Error("another restore got", err)
		}
		if stale.Load(t.Context(), other.manifest.Spans[0].Bounds()) == nil {
			t.Error("another backup was loaded")
		}
		if err := c.asAdmin().Open(t.Context(), 1); !errors.Is(err, restore.ErrUnfinished) {
			t.Error("opening got", err)
		}
	})
	if err = errors.Join(err, c.asAdmin().Open(t.Context(), 1)); err != nil {
		t.Fatal(err)
	}
	// A loader takes a range that has its backup for done, so only the ranges' answers show that they refuse.
	refused := 0
	stale.Backup, stale.Send = f.manifest.ID(), func(ctx context.Context, r *seampb.Request) (*seampb.Response, error) {
		resp, err := c.asAdmin()(ctx, r)
		if r.Write != nil && err == nil {
			t.Error("an open cluster took a load")
		} else if r.Write != nil {
			refused++
		}
		return resp, err
	}
	if err := stale.Load(t.Context(), other.manifest.Spans[0].Bounds()); err != nil || refused == 0 {
		t.Errorf("%d loads were refused, and the loader got %v", refused, err)
	}
	c.requireItems(f.items)
}

func TestDoubtStaysWithinItsSpans(t *testing.T) {
	c, f := emptyCluster(t), makeUpFiles(t, 4, epoch-1)
	want := func(spans string) {
		t.Helper()
		c.RunFor(30 * time.Second) // ranges merge if they can
		if ranges, err := c.asAdmin().Look(t.Context(), keys.Span{}); err != nil || fmt.Sprint(restore.Doubtful(ranges)) != spans {
			t.Errorf("%v are in doubt, %v; want %s", restore.Doubtful(ranges), err, spans)
		}
	}
	err := c.restoreWith(f, entering(seampb.Restoration_LOADED), func() { want("[]") })
	if err = errors.Join(err, c.asAdmin().Open(t.Context(), 1)); err != nil {
		t.Fatal(err)
	}
	want(`[["k25", "k50") ["k75", "")]`)
	if _, err := c.asAdmin().ClearDoubt(t.Context(), keys.Span{Start: []byte("k30"), End: []byte("k80")}); err != nil {
		t.Fatal(err)
	}
	want(`[["k25", "k30") ["k80", "")]`)
	c.clearDoubt()
	want("[]")
}

// Loads land beneath the closed timestamp. A replica that lacks them must not take that for a sign that its leader's data is wrong (R22).
func TestAReplicaThatMissedARestoreDisputesNothing(t *testing.T) {
	for _, spans := range []int{1, 4} {
		for name, leaves := range map[string]func(*seampb.Request) bool{
			"before": entering(seampb.Restoration_CLOSED), "midway": func(r *seampb.Request) bool { return r.Write != nil || r.RangeOp.Kind == seampb.RangeOp_SPLIT },
		} {
			t.Run(fmt.Sprint(name, spans), func(t *testing.T) {
				c, f := emptyCluster(t), makeUpFiles(t, spans, epoch-1)
				c.require(mutate("a", &seampb.Mutation{}))
				err := c.restoreWith(f, leaves, func() {
					c.RunFor(5 * time.Second)
					c.Nodes[2].Crash(Kill)
				})
				if err = errors.Join(err, c.asAdmin().Open(t.Context(), 1)); err != nil {
					t.Fatal(err)
				}
				for range 20 {
					c.unjudged(mutate("a", &seampb.Mutation{}), progressLimit, nil).Wait()
					c.RunFor(200 * time.Millisecond)
				}
				c.Nodes[1].Crash(Kill)
				c.Nodes[2].Start()
				c.requireItems(f.items)
				c.endFaults()
				c.Settle()
			})
		}
	}
}
