package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/admin"
)

const (
	// perLeader is how many batches with one leader are compared at a time. It
	// bounds the load that an audit adds to each node, whatever the cluster's size.
	perLeader = 8
	// A batch is one span, or several of small ranges that have the same members.
	batchSpans, batchBytes = 64, 1 << 20
	// readWithin is enough for a digest of the largest range, and batchWithin for those of several small ones.
	readWithin, batchWithin = 30 * time.Second, time.Second
	// Once a leader's spans have done nothing but fail for this long, the rest wait
	// for the next survey, which will show whether a node has stopped answering.
	giveUpAfter = 2 * time.Second
	// A read waits a second for a hold, which may last five and must then be recovered.
	keptWaiting, longestHold = time.Second / 2, 8 * time.Second
)

var (
	errNoRange  = errors.New("no range holds it")
	errNoLeader = errors.New("its range has no leader")
	errChanged  = errors.New("its range keeps changing")
	errNotTried = errors.New("other ranges with the same leader keep failing")
)

// A task is a span that is not verified yet.
type task struct {
	keys.Span
	// of is the range that held the span in the last survey.
	of *admin.Range
	// why is the reason that the last attempt failed.
	why error
}

// compare verifies what it can of the pending spans, and returns the rest.
func (a *audit) compare(ctx context.Context, s *admin.Survey, pending []task) (failed []task) {
	var tasks []task
	for _, p := range pending {
		tasks = append(tasks, divide(s.Ranges, p.Span)...)
	}
	byLeader := map[uint64][]*task{}
	for i := range tasks {
		if t := &tasks[i]; t.why == nil {
			byLeader[t.of.Leader] = append(byLeader[t.of.Leader], t)
		}
	}
	a.left = len(tasks)
	var wg sync.WaitGroup
	for _, led := range byLeader {
		wg.Go(func() { a.verifyAll(ctx, s, led) })
	}
	wg.Wait()
	for _, t := range tasks {
		if t.why != nil { // without its range, which would keep the survey
			failed = append(failed, task{Span: t.Span, why: t.why})
		}
	}
	return failed
}

// divide cuts a span at the boundaries of ranges.
func divide(ranges []*admin.Range, span keys.Span) (tasks []task) {
	after := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].Start, span.Start) > 0 })
	for _, r := range ranges[max(0, after-1):] {
		if !keys.Before(r.Start, span.End) {
			break
		}
		t := task{Span: span.Intersect(r.Span()), of: r}
		if t.Empty() {
			continue
		}
		if !bytes.Equal(span.Start, t.Start) {
			tasks = append(tasks, task{Span: keys.Span{Start: span.Start, End: t.Start}, why: errNoRange})
		}
		if r.Leader == 0 {
			t.why = errNoLeader
		}
		tasks = append(tasks, t)
		if bytes.Equal(t.End, span.End) {
			return tasks
		}
		span.Start = t.End
	}
	return append(tasks, task{Span: span, why: errNoRange})
}

// verifyAll works through the tasks of one leader, and records why any failed.
// A batch that fails is taken apart, so that no span fails for another's sake.
func (a *audit) verifyAll(ctx context.Context, s *admin.Survey, tasks []*task) {
	var failing atomic.Int64 // time spent on failures since the last success
	var mu sync.Mutex
	for queue := batches(tasks); len(queue) > 0; {
		var alone [][]*task
		var running errgroup.Group
		running.SetLimit(perLeader)
		for _, batch := range queue {
			running.Go(func() error {
				start, err := time.Now(), errNotTried
				if time.Duration(failing.Load()) <= giveUpAfter*perLeader {
					err = a.verify(ctx, s, batch)
				}
				switch {
				case err == nil:
					failing.Store(0)
				case len(batch) == 1:
					batch[0].why = err
					failing.Add(int64(time.Since(start)))
				default:
					mu.Lock()
					defer mu.Unlock()
					alone = slices.AppendSeq(alone, slices.Chunk(batch, 1))
				}
				return nil
			})
		}
		_ = running.Wait()
		queue = alone
	}
}

// batches groups the tasks of one leader.
func batches(tasks []*task) (all [][]*task) {
	type filling struct {
		index int
		bytes int64
	}
	open := map[string]filling{}
	for _, t := range tasks {
		voters, size := fmt.Sprint(followers(t.of)), t.of.Info.GetStoredBytes()
		b, ok := open[voters]
		if !ok || len(all[b.index]) == batchSpans || b.bytes+size > batchBytes {
			b, all = filling{index: len(all)}, append(all, nil)
		}
		all[b.index], open[voters] = append(all[b.index], t), filling{b.index, b.bytes + size}
	}
	return all
}

// followers lists the stores of a range's voters, besides its leader.
func followers(r *admin.Range) (stores []uint64) {
	for _, m := range r.Members {
		if !m.Learner && m.Store != r.Leader {
			stores = append(stores, m.Store)
		}
	}
	slices.Sort(stores)
	return stores
}

// verify compares a batch's spans on every voter in reach. The leader's first read is
// linearizable, which proves that the range does hold the span, and gives the
// timestamp at which all must match. It asks for no data, since a current read of that
// would wait until no transaction held any of it, and would set them back to get there.
func (a *audit) verify(ctx context.Context, s *admin.Survey, batch []*task) error {
	leader := s.Addr(batch[0].of.Leader)
	bounds, digests := make([]*seampb.Read, len(batch)), make([]*seampb.Read, len(batch))
	for i, t := range batch {
		bounds[i] = &seampb.Read{Key: t.Start, End: t.End, Mode: seampb.Read_CURRENT, Shape: seampb.Read_BOUNDS, Describe: true, AnyAge: true}
	}
	now, err := a.read(ctx, leader, bounds)
	if err != nil {
		return err
	}
	for i, t := range batch {
		digests[i] = &seampb.Read{Key: t.Start, End: t.End, Mode: seampb.Read_AT, Shape: seampb.Read_DIGEST, Timestamp: now[i].Timestamp, Confirmed: true}
	}
	var wanted []*seampb.Response
	if len(batch) == 1 {
		wanted, err = outwait(func() ([]*seampb.Response, error) { return a.read(ctx, leader, digests) })
	} else {
		wanted, err = a.read(ctx, leader, digests)
	}
	if err != nil {
		return err
	}
	compared, skipped := 1, 0
	for _, store := range followers(batch[0].of) {
		n := s.Node(store)
		if n == nil || n.Report == nil {
			a.noteUnreachable(s.Addr(store))
			skipped++
			continue
		}
		found, err := a.read(ctx, n.Addr, digests)
		if err != nil {
			return err
		}
		for i, t := range batch {
			if got, want := found[i], wanted[i]; got.Count != want.Count || got.Digest != want.Digest {
				a.problem(fmt.Sprintf("replicas disagree on %v at %d: %s has %d keys with digest %016x, and %s has %d with %016x; %s",
					t.Span, now[i].Timestamp, leader, want.Count, want.Digest, n.Addr, got.Count, got.Digest, a.alert(ctx, leader, t.Start, store)))
			}
		}
		compared++
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	for _, want := range wanted {
		a.report.Keys += want.Count
	}
	a.report.Replicas += compared * len(batch)
	a.report.Skipped += skipped * len(batch)
	a.done += len(batch)
	a.left -= len(batch)
	if a.opts.Progress != nil {
		a.opts.Progress(a.done, a.left)
	}
	return nil
}

// alert tells a range that its replicas differ, or the wrong one would serve until its next check. It says how that went.
func (a *audit) alert(ctx context.Context, leader string, key []byte, store uint64) string {
	const tries = 5
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	err := a.cluster.CheckRange(ctx, leader, key, store)
	for try := 1; err != nil && try < tries; try++ {
		time.Sleep(roundPause)
		err = a.cluster.CheckRange(ctx, leader, key, store)
	}
	if err != nil {
		return fmt.Sprintf("the range could not be told, so the wrong replica still serves, and the check must be run again: %v", err)
	}
	return "the range is now comparing them itself, and will stop whichever is wrong"
}

// outwait repeats a read that failed after it was kept waiting. The holds that it met will
// end, whereas at a later timestamp there might always be others.
func outwait[T any](read func() (T, error)) (T, error) {
	for first := time.Now(); ; {
		began := time.Now()
		if resp, err := read(); err == nil || time.Since(began) < keptWaiting || time.Since(first) > longestHold {
			return resp, err
		}
	}
}

// read fails if any of the reads does.
func (a *audit) read(ctx context.Context, addr string, reads []*seampb.Read) ([]*seampb.Response, error) {
	within := readWithin
	if len(reads) > 1 {
		within = batchWithin
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	responses, err := a.cluster.ReadAll(ctx, addr, reads)
	if err == nil && slices.ContainsFunc(responses, func(r *seampb.Response) bool { return len(r.Resume) > 0 }) {
		err = errChanged
	}
	return responses, err
}
