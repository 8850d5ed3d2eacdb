// Scanload measures what a stream of scans costs the writers of a running cluster.
//
// It cuts a new span into ranges, writes to all of them at a steady rate, and scans
// the whole span over and over: with no scans, with snapshot scans, and with current
// scans. One more caller writes to the first key and then the last, so that a scan
// which is not linearizable shows a last key that is ahead of the first.
//
// With -ledger it measures instead how many short scans a second a ledger's cluster serves.
// With -mixed it measures etcd's transactions beside scans.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/seamkv/seam/client"
)

var (
	endpoints = flag.String("endpoints", "127.0.0.1:7400", "addresses of an insecure cluster")
	ranges    = flag.Int("ranges", 8, "ranges to scan")
	busy      = flag.Int("busy", 0, "how many of them are written to (default all)")
	rate      = flag.Int("rate", 2000, "writes a second")
	scanners  = flag.Int("scanners", 1, "callers that scan without a pause, each with a client of its own")
	duration  = flag.Duration("duration", 10*time.Second, "length of each of the three runs")
	prefix    = flag.String("prefix", "scanload/", "where the keys go")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func key(i int) []byte { return fmt.Appendf(nil, "%s%06d", *prefix, i) }

func connect() *client.Client {
	return must(client.New(client.Config{Endpoints: strings.Split(*endpoints, ","), Insecure: true}))
}

// tally gathers how long some calls took.
type tally struct {
	mu            sync.Mutex
	took          []time.Duration
	failed, wrong int
}

func (t *tally) add(began time.Time, err error, wrong bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.took = append(t.took, time.Since(began)); err != nil {
		t.failed++
	} else if wrong {
		t.wrong++
	}
}

func (t *tally) String() string {
	if slices.Sort(t.took); len(t.took) == 0 {
		return "none"
	}
	ms := func(share float64) float64 { return t.took[int(share*float64(len(t.took)))].Seconds() * 1000 }
	return fmt.Sprintf("%d, p50 %.1f p99 %.1f p99.9 %.1f ms, %d failed", len(t.took), ms(.5), ms(.99), ms(.999), t.failed)
}

func main() {
	if flag.Parse(); *mixed {
		runMixed()
		return
	}
	c := connect()
	if *ledger != "" {
		statements(c)
		return
	}
	split(c, 0, *ranges+1)
	time.Sleep(6 * time.Second) // until the new ranges are quiet
	run(c, "no scans", 0)
	run(c, "snapshot", *scanners, client.Snapshot())
	run(c, "current", *scanners)
}

// split cuts at the middle key first, so that the halves can be cut at once.
func split(c *client.Client, from, to int) {
	if middle := (from + to) / 2; from < to {
		if err := c.Split(context.Background(), key(middle)); err != nil {
			log.Fatal(err)
		}
		var wg sync.WaitGroup
		wg.Go(func() { split(c, from, middle) })
		split(c, middle+1, to)
		wg.Wait()
	}
}

func run(c *client.Client, name string, scanners int, options ...client.ReadOption) {
	var writes, scans tally
	var wg sync.WaitGroup
	ctx, began := context.Background(), time.Now()
	running := func() bool { return time.Since(began) < *duration }
	first, last := key(0), key(*ranges-1)
	wg.Go(func() {
		for running() {
			now := fmt.Append(nil, time.Now().UnixNano())
			must(c.Put(ctx, first, now))
			must(c.Put(ctx, last, now))
		}
	})
	for range scanners {
		wg.Go(func() {
			own := connect()
			defer own.Close()
			for running() {
				at := time.Now()
				page, err := own.Scan(ctx, first, key(*ranges), options...)
				i := slices.IndexFunc(page.Items, func(item client.Item) bool { return slices.Equal(item.Key, last) })
				scans.add(at, err, i > 0 && string(page.Items[i].Value) > string(page.Items[0].Value))
			}
		})
	}
	written := *ranges
	if *busy > 0 {
		written = *busy
	}
	for n := 0; running(); n++ {
		due := began.Add(time.Duration(n) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		wg.Add(1)
		c.Go(ctx, client.OpPut(append(key(rand.IntN(written)), '+'), make([]byte, 100)), func(_ client.Result, err error) {
			writes.add(due, err, false)
			wg.Done()
		})
	}
	wg.Wait()
	fmt.Printf("%-8s writes: %v; scans: %v, %d out of order\n", name, &writes, &scans, scans.wrong)
}
