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

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/admin"
)

const (
	// perLeader is how many spans with one leader are compared at a time. It
	// bounds the load that an audit adds to each node, whatever the cluster's size.
	perLeader = 8
	// readWithin is enough for a digest of the largest range.
	readWithin = 30 * time.Second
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
func (a *audit) compare(ctx context.Context, s *admin.Survey, pending []task) []task {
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
	return slices.DeleteFunc(tasks, func(t task) bool { return t.why == nil })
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
func (a *audit) verifyAll(ctx context.Context, s *admin.Survey, tasks []*task) {
	var failing atomic.Int64 // time spent on failures since the last success
	var wg sync.WaitGroup
	slots := make(chan struct{}, perLeader)
	for _, t := range tasks {
		if time.Duration(failing.Load()) > giveUpAfter*perLeader {
			t.why = errNotTried
			continue
		}
		slots <- struct{}{}
		wg.Go(func() {
			start := time.Now()
			if t.why = a.verify(ctx, s, t); t.why == nil {
				failing.Store(0)
			} else {
				failing.Add(int64(time.Since(start)))
			}
			<-slots
		})
	}
	wg.Wait()
}

// verify compares a span on every voter in reach. The leader's first read is
// linearizable, which proves that the range does hold the span, and gives the
// timestamp at which all must match. It asks for no data, since a current read of that
// would wait until no transaction held any of it, and would set them back to get there.
func (a *audit) verify(ctx context.Context, s *admin.Survey, t *task) error {
	leader := s.Addr(t.of.Leader)
	now, err := a.read(ctx, leader, &seampb.Read{Key: t.Start, End: t.End, Mode: seampb.Read_CURRENT, Shape: seampb.Read_BOUNDS, Describe: true})
	if err != nil {
		return err
	}
	digest := func(addr string) (*seampb.Response, error) {
		return a.read(ctx, addr, &seampb.Read{Key: t.Start, End: t.End, Mode: seampb.Read_AT, Shape: seampb.Read_DIGEST, Timestamp: now.Timestamp, Confirmed: true})
	}
	want, err := outwait(func() (*seampb.Response, error) { return digest(leader) })
	if err != nil {
		return err
	}
	compared, skipped := 1, 0
	for _, m := range t.of.Members {
		if m.Learner || m.Store == t.of.Leader {
			continue
		}
		n := s.Node(m.Store)
		if n == nil || n.Report == nil {
			skipped++
			continue
		}
		got, err := digest(n.Addr)
		if err != nil {
			return err
		}
		if got.Count != want.Count || got.Digest != want.Digest {
			a.problem(fmt.Sprintf("replicas disagree on %v at %d: %s has %d keys with digest %016x, and %s has %d with %016x; %s",
				t.Span, now.Timestamp, leader, want.Count, want.Digest, n.Addr, got.Count, got.Digest, a.alert(ctx, leader, t.Start, m.Store)))
		}
		compared++
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	a.report.Keys += want.Count
	a.report.Replicas += compared
	a.report.Skipped += skipped
	a.done++
	a.left--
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
func outwait(read func() (*seampb.Response, error)) (*seampb.Response, error) {
	for first := time.Now(); ; {
		began := time.Now()
		if resp, err := read(); err == nil || time.Since(began) < keptWaiting || time.Since(first) > longestHold {
			return resp, err
		}
	}
}

func (a *audit) read(ctx context.Context, addr string, read *seampb.Read) (*seampb.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	resp, err := a.cluster.Read(ctx, addr, read)
	if err == nil && len(resp.Resume) > 0 {
		err = errChanged
	}
	return resp, err
}
