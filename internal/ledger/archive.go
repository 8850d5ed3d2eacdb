package ledger

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/ledger/oracle"
)

// archivers bounds how many spans are being archived at once.
const archivers = 64

// archive is the shard's backlog of old journal spans, which lasts for the run.
type archive struct {
	r        *run
	spans    []oracle.Span
	interval time.Duration // between two of this shard's spans
	start    time.Duration

	archived, failed, asked atomic.Int64
}

func newArchive(r *run) *archive {
	total := max(r.Shards, int(math.Round(r.ArchiveRate*r.Duration.Seconds())))
	n := (total - r.Shard + r.Shards - 1) / r.Shards
	return &archive{r: r, spans: make([]oracle.Span, n), interval: max(1, r.Duration/time.Duration(n))}
}

func (a *archive) spanOf(k oracle.Key) *oracle.Span {
	return &a.spans[k.Index()/a.r.layout.spanEntries]
}

// pick chooses a span to read, from among those whose turn has just come. A
// follower read of one may fall before its deletion or after.
func (a *archive) pick(rnd *rand.Rand, now time.Duration) int64 {
	when := now - a.start - time.Duration(rnd.Int64N(int64(a.r.MaxAge)+1))
	return min(max(0, int64(when/a.interval)+rnd.Int64N(2)), int64(len(a.spans))-1)
}

// saw judges what a read of n old entries, from first on, has found.
func (a *archive) saw(read oracle.SpanRead, first oracle.Key, n int64, items []Item) error {
	l, i := &a.r.layout, first.Index()
	var room [keyRoom]byte
	for _, item := range items {
		for i < first.Index()+n && !bytes.Equal(item.Key, l.appendKey(room[:0], oracle.NewKey(old, i))) {
			i++
		}
		if i == first.Index()+n {
			return fmt.Errorf("a scan returned %q twice, out of order, or from nowhere", item.Key)
		}
		if _, err := l.seen(oracle.NewKey(old, i), item); err != nil {
			return err
		}
		i++
	}
	return a.spanOf(first).Saw(read, len(items), int(n))
}

// check scans a whole span as it is now, and returns the scan's timestamp.
func (a *archive) check(ctx context.Context, i int64) (int64, error) {
	l := &a.r.layout
	start, end := l.oldSpan(i)
	read := a.spans[i].BeginRead(0)
	items, ts, err := a.r.scan(ctx, start, end)
	if err == nil {
		a.r.judge(start, a.saw(read, oracle.NewKey(old, i*l.spanEntries), l.spanEntries, items))
	}
	return ts, err
}

// run archives each span in its turn, until the traffic ends.
func (a *archive) run(ctx, sending context.Context) {
	r := a.r
	traffic, cancel := context.WithDeadline(sending, r.began.Add(a.start+r.Duration))
	defer cancel()
	var all sync.WaitGroup
	defer all.Wait()
	slots := make(chan struct{}, archivers)
	for i := range int64(len(a.spans)) {
		slots <- struct{}{}
		if !sleep.For(traffic, a.start+time.Duration(i)*a.interval-r.now()) {
			return
		}
		all.Go(func() {
			err := a.archive(ctx, i)
			<-slots
			if err != nil {
				a.failed.Add(1)
				r.failures.add(fmt.Errorf("archival: %w", err))
				return
			}
			a.archived.Add(1)
			// The first span's left neighbor is not archival's to merge. Like any other
			// request, a merge that was due during the traffic is seen to its end.
			inTime := time.Duration(i)*a.interval+r.MergeAfter < r.Duration
			if r.ranges != nil && r.MergeAfter > 0 && (i > 0 || r.Shard > 0) && inTime && sleep.For(sending, r.MergeAfter) {
				a.askMerge(sending, i)
			}
		})
	}
}

func (a *archive) archive(ctx context.Context, i int64) error {
	intact, err := a.check(ctx, i)
	if err != nil {
		return err
	}
	start, end := a.r.layout.oldSpan(i)
	a.spans[i].BeginDelete(intact)
	return a.r.persist(ctx, func(ctx context.Context) error {
		ts, err := a.r.store.DeleteSpan(ctx, start, end)
		if err == nil {
			a.r.judge(start, a.spans[i].Deleted(ts))
		}
		return err
	})
}

// askMerge undoes the split that began a span, unless the cluster has. A cluster
// with the default settings would take minutes, which is longer than most runs.
func (a *archive) askMerge(ctx context.Context, i int64) {
	ctx, cancel := context.WithTimeout(ctx, a.r.Timeout)
	defer cancel()
	start, _ := a.r.layout.oldSpan(i)
	if asked, err := a.r.ranges.Join(ctx, start); asked && err == nil {
		a.asked.Add(1)
	}
}
