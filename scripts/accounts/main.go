// Command accounts makes up a backup of a ledger's accounts, which is far quicker than loading them,
// and sums up any backup's keys. scripts/backup-time.sh uses it.
//
//	accounts DIR COUNT    writes so many accounts, and prints their sum
//	accounts DIR          prints the sum of the latest time
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/backup"
)

// accountsPerSpan makes spans about as large as a backup's files.
const accountsPerSpan = 100_000

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 && len(os.Args) != 3 {
		log.Fatal("usage: accounts DIR [COUNT]")
	}
	bucket, err := backup.Open(os.Args[1])
	if err == nil && len(os.Args) == 3 {
		var count int
		if count, err = strconv.Atoi(os.Args[2]); err == nil {
			err = makeUp(bucket, count)
		}
	}
	if err == nil {
		err = printSum(bucket)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// makeUp gives each account 100 to 250 random bytes of text, as "seam bench ledger" does.
func makeUp(bucket backup.Bucket, count int) error {
	key := func(i int) []byte { return fmt.Appendf(nil, "ledger/1/acct/%010d", i) }
	m := &backup.Manifest{Cluster: "made up", Timestamp: time.Now().UnixNano(), Spans: make([]*backup.Span, max((count+accountsPerSpan-1)/accountsPerSpan, 1))}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for n := range m.Spans {
		g.Go(func() error {
			first, end := n*accountsPerSpan, min((n+1)*accountsPerSpan, count)
			span := &backup.Span{Timestamp: m.Timestamp}
			if n > 0 {
				span.Start = key(first)
			}
			if end < count {
				span.End = key(end)
			}
			_, err := backup.WriteFile(context.Background(), bucket, m.Name().DataPrefix()+strconv.Itoa(n), func(w *backup.Writer) (err error) {
				m.Spans[n] = w.Begin(span)
				value := make([]byte, 256)
				for i := first; i < end && err == nil; i++ {
					for at := 0; at < len(value); at += 8 {
						binary.LittleEndian.PutUint64(value[at:], rand.Uint64()&0x3f3f3f3f3f3f3f3f+0x3030303030303030)
					}
					modified := m.Timestamp - rand.Int64N(int64(time.Hour))
					err = w.Put(&seampb.Item{Key: key(i), Value: value[:100+rand.IntN(151)], Created: modified - 1, Modified: modified, Version: 2})
				}
				return err
			})
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return backup.WriteManifest(context.Background(), bucket, m)
}

func printSum(bucket backup.Bucket) error {
	image, err := backup.Find(context.Background(), bucket, 0)
	if err != nil {
		return err
	}
	var count, sum atomic.Uint64
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, span := range image.Outline().Spans {
		g.Go(func() error {
			return image.Scan(context.Background(), span.Bounds(), func(c *backup.Chunk) error {
				var part uint64
				for _, v := range c.Versions {
					encoded, _ := v.MarshalVT() // generated code has no way to fail
					part += xxhash.Sum64(encoded)
				}
				count.Add(uint64(len(c.Versions)))
				sum.Add(part)
				return nil
			})
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	_, err = fmt.Printf("%d keys, sum %016x\n", count.Load(), sum.Load())
	return err
}
