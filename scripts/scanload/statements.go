package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/client"
)

var (
	// -ledger times short scans of real data. It is off by default, as it needs a ledger that is loaded. Give it to measure
	// the engine's scans.
	ledger   = flag.String("ledger", "", "instead, scan 10 to 100 keys at a time under this prefix of \"seam bench ledger\", such as ledger/2a/")
	accounts = flag.Int("accounts", 1_000_000, "how many accounts that ledger has")
)

// statements has each scanner read from one account after another, chosen at random.
func statements(c *client.Client) {
	var scans tally
	var wg sync.WaitGroup
	account := func(i int) []byte { return fmt.Appendf(nil, "%sacct/%010d", *ledger, i) }
	began := time.Now()
	for range *scanners {
		wg.Go(func() {
			for time.Since(began) < *duration {
				at, length := time.Now(), 10+rand.IntN(91)
				first := rand.IntN(*accounts - length)
				page, err := c.Scan(context.Background(), account(first), account(first+length), client.Limit(length))
				whole := len(page.Items) == length && bytes.Equal(page.Items[0].Key, account(first))
				scans.add(at, err, !whole || !slices.IsSortedFunc(page.Items, func(a, b client.Item) int { return bytes.Compare(a.Key, b.Key) }))
			}
		})
	}
	wg.Wait()
	fmt.Printf("%.0f scans a second: %v, %d wrong\n", float64(len(scans.took))/duration.Seconds(), &scans, scans.wrong)
}
