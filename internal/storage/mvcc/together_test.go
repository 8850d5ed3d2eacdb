package mvcc

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A churn is one range that is written, swept and cleared.
type churn struct {
	t      *testing.T
	e      *Engine
	prefix string
	rnd    *rand.Rand
	now    int64
	want   [400][]byte
}

func (c *churn) span() keys.Span { return keys.Prefix([]byte(c.prefix)) }

func (c *churn) write() {
	b := c.e.NewBatch()
	c.now++
	for _, i := range c.rnd.Perm(len(c.want))[:40] {
		v := Version{Timestamp: c.now}
		if c.want[i] = nil; c.rnd.IntN(3) > 0 {
			c.want[i] = noise(i, c.now, 10+c.rnd.IntN(1000))
			v.Created, v.Count, v.Value = c.now, 1, c.want[i]
		}
		check(c.t, b.Put(numbered(c.prefix, i), v))
	}
	check(c.t, b.Commit())
}

// sweep writes between its steps, so its view outlasts flushes.
func (c *churn) sweep() {
	v, opts := must(c.e.PinForScan(c.span(), Tombstones{})).Linger(), GCOptions{Closed: c.now, GCThreshold: c.now, MaxKeys: 100}
	defer v.Close()
	for done := false; !done; c.write() {
		g, last, err := v.FindGarbage(opts)
		check(c.t, err)
		check(c.t, c.e.Collect(g, nil))
		done = last || c.rnd.IntN(50) == 0
	}
}

func (c *churn) clear() {
	b := c.e.NewBatch()
	check(c.t, b.Clear(c.span()))
	check(c.t, b.Commit())
	clear(c.want[:])
}

func (c *churn) verify() {
	v, scanned := must(c.e.PinForScan(c.span(), Tombstones{})), map[string][]byte{}
	defer v.Close()
	check(c.t, v.Scan(never, func(item *seampb.Item) bool {
		scanned[string(item.Key)] = bytes.Clone(item.Value)
		return true
	}))
	for i, want := range c.want {
		key := numbered(c.prefix, i)
		if got := must(c.e.Get(key, never, Tombstones{})).GetValue(); !bytes.Equal(got, want) || !bytes.Equal(scanned[string(key)], want) {
			c.t.Errorf("at %d, %s has %d bytes, and %d in a scan, and not its %d", c.now, key, len(got), len(scanned[string(key)]), len(want))
		}
	}
}

// R64. Sweeps and gathering both read the tables directly, while flushes and compactions replace those.
func TestSweepsClearingsAndGatheringTogetherChangeNoAnswer(t *testing.T) {
	t.Parallel()
	disk, options := vfs.NewMem(), Options{MemTableBytes: 256 << 10, Go: inBackground}
	e := must(Open(disk, "db", options))
	churning, stop := context.WithCancel(t.Context())
	var ranges, upkeep sync.WaitGroup
	upkeep.Go(func() {
		for ; churning.Err() == nil; e.Tidy() {
			check(t, e.gathering.choose(t.Context(), pressedUrge))
			check(t, e.gathering.emptyChosen(t.Context()))
		}
	})
	var all []*churn
	for i, prefix := range []string{"a", "b", "c"} {
		c := &churn{t: t, e: e, prefix: prefix, rnd: rand.New(rand.NewPCG(1, uint64(i)))}
		all = append(all, c)
		ranges.Go(func() {
			for round := 1; round <= 150 && !t.Failed(); round++ {
				if c.sweep(); round%13 == 0 {
					c.clear()
				}
				c.verify()
			}
		})
	}
	ranges.Wait()
	stop()
	upkeep.Wait()
	check(t, flush(e))
	check(t, e.Close())
	e = must(Open(disk, "db", options))
	defer e.Close()
	for _, c := range all {
		c.e = e
		c.verify()
	}
}
