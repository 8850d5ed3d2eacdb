package etcdapi

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
)

const (
	// A connection's streams share outboxBytes for their unsent events, but each may have leastOutboxBytes, or one revision.
	outboxBytes, leastOutboxBytes = 16 << 20, 1 << 20
	// A stream that is never read keeps its outbox for ever. So connections get more than the least only within a share of the pool.
	outboxesShare = 8
	// fragmentBytes is well under the 4 MiB that gRPC's libraries receive by default, as is the largest event.
	fragmentBytes = 1 << 20
	// notifyEvery keeps the revision from which an idle watch would resume well inside the history.
	notifyEvery = 5 * time.Second
	// tendEvery is how often a stream looks at its paused watches, and at requests for progress.
	tendEvery = 10 * time.Millisecond
	// dismissWithin is how long a stream that must end waits for its client to read.
	dismissWithin = time.Second
)

// A watchStream is one call of Watch.
type watchStream struct {
	s       *Watches
	call    pb.Watch_WatchServer
	ctx     context.Context
	end     context.CancelCauseFunc
	account *memory.Account
	wake    chan struct{}
	// unserved, once set, says why the stream is to be dismissed.
	unserved atomic.Pointer[string]

	watches map[int64]*watch
	nextID  int64
	outbox  []outgoing
	// unsent is the size of the events in the outbox, and of those being sent.
	unsent int64
	// paused is oldest first. resuming is how many went on last time, and falls to 0 when one is paused.
	paused   []*watch
	resuming int
	// fullAt is what was unsent when the last watch was paused. It is small if the node is short of memory.
	fullAt   int64
	pausedAt time.Time
	// asked has the revisions that requests for progress wait for.
	asked []int64
	// untargeted is set while a request for progress has no such revision yet, and targeting while findTargets runs.
	untargeted, targeting bool
	// crowded is set if the last watch found no memory, even after a wait. Only receive uses it.
	crowded bool
}

// An outgoing is a response, or one revision of a watch, or a mark that is closed when its turn comes.
type outgoing struct {
	response *pb.WatchResponse
	watch    *watch
	events   []*mvccpb.Event
	large    int64 // a revision whose events are yet to be read
	bytes    int64
	mark     chan struct{}
}

func footprintOf(e *mvccpb.Event) int64 {
	return int64(footprint(e.Kv.Key, e.Kv.Value) + footprint(e.PrevKv.GetKey(), e.PrevKv.GetValue()))
}

// post and enqueue run under mu.
func (st *watchStream) post(resp *pb.WatchResponse) { st.enqueue(outgoing{response: resp}) }

func (st *watchStream) enqueue(o outgoing) {
	st.outbox = append(st.outbox, o)
	st.count(o.bytes)
	st.rouse()
}

func (st *watchStream) rouse() {
	select {
	case st.wake <- struct{}{}:
	default:
	}
}

// offer gives a watch all the events of its span from its cursor, or before, through a checkpoint.
// It takes whole revisions until the outbox is full. It runs under mu.
func (w *watch) offer(events []event, checkpoint int64) {
	if checkpoint < w.cursor {
		return
	}
	w.proven, w.alone = true, w.alone && checkpoint == w.cursor
	for len(events) > 0 {
		revision, o := events[0].Kv.ModRevision, outgoing{watch: w}
		for ; len(events) > 0 && events[0].Kv.ModRevision == revision; events = events[1:] {
			if e := events[0].Event; revision > w.cursor && w.wants(e) {
				o.events, o.bytes = append(o.events, e), o.bytes+footprintOf(e)
			}
		}
		if len(o.events) == 0 {
			continue
		} else if !w.stream.takeRoom(o.bytes) {
			w.pause()
			return
		}
		w.stream.enqueue(o)
		w.cursor, w.told, w.eventful = revision, revision, true
	}
	w.cursor = checkpoint
}

func (w *watch) wants(e *mvccpb.Event) bool {
	return e.Type == mvccpb.PUT && !w.noPut || e.Type == mvccpb.DELETE && !w.noDelete
}

func (st *watchStream) takeRoom(bytes int64) bool {
	if st.unsent == 0 {
		return st.account.Take(bytes)
	}
	fits := st.unsent+bytes <= leastOutboxBytes || st.s.unsent[st.account]+bytes <= outboxBytes
	fair := st.s.unsent[st.account]+bytes <= leastOutboxBytes || st.s.allUnsent+bytes <= st.account.Limit()/outboxesShare
	return fits && fair && st.account.TakeSpare(bytes)
}

// pause runs under mu.
func (w *watch) pause() {
	st := w.stream
	st.s.leave(w)
	st.paused, st.resuming = append(st.paused, w), 0
	st.fullAt, st.pausedAt = st.unsent, time.Now()
	st.rouse()
}

// resume lets twice as many watches go on as last time. All at once would mostly read what the outbox cannot take.
func (st *watchStream) resume() {
	st.paused = slices.DeleteFunc(st.paused, func(w *watch) bool { return st.watches[w.id] != w })
	st.resuming = min(max(2*st.resuming, 1), len(st.paused))
	for _, w := range st.paused[:st.resuming] {
		st.s.join(w)
	}
	st.paused = slices.Delete(st.paused, 0, st.resuming)
}

// tellProgress runs under mu. The cursor may be just before a revision, which a script would print in its place.
func (w *watch) tellProgress() {
	w.told = max(w.told, seampb.Printable(w.cursor))
	w.stream.post(&pb.WatchResponse{Header: w.stream.s.node.header(w.told), WatchId: w.id})
}

// answerProgress answers the oldest request, if every watch has reached its target. One response speaks for them
// all, unless one has been told of a revision that another has not reached: its client would go back to that.
func (st *watchStream) answerProgress() {
	reached, told := int64(math.MaxInt64), int64(0)
	for _, w := range st.watches {
		if !w.proven || w.cursor < st.asked[0] {
			return
		}
		reached, told = min(reached, w.cursor), max(told, w.told)
	}
	target := st.asked[0]
	st.asked = st.asked[1:]
	together := len(st.watches) > 0 && told <= reached
	if together {
		reached = max(told, target, seampb.Printable(reached))
		st.post(&pb.WatchResponse{Header: st.s.node.header(reached), WatchId: noWatch})
	}
	for _, w := range st.watches {
		if together {
			w.told = reached
		} else {
			w.told = max(w.told, target)
			w.tellProgress()
		}
	}
}

// tend does what depends on time. It runs under mu.
func (st *watchStream) tend(notify bool) {
	// To go on before the client has read would only read the same history again and again.
	if st.unsent <= st.fullAt/2 && (st.fullAt > 0 || time.Since(st.pausedAt) > time.Second) {
		st.resume()
	}
	if len(st.asked) > 0 {
		st.answerProgress()
	}
	if notify {
		for _, w := range st.watches {
			if w.notify && w.proven && !w.eventful {
				w.tellProgress()
			}
			w.eventful = false
		}
	}
}

// send empties the outbox until the stream ends.
func (st *watchStream) send() error {
	timer, tended, notified := time.NewTimer(0), time.Now(), time.Now()
	defer timer.Stop()
	var o outgoing
	for {
		interval := min(notifyEvery, st.s.node.History.Kept()/4)
		st.s.mu.Lock()
		if st.ctx.Err() != nil {
			st.s.mu.Unlock()
			return st.ctx.Err()
		}
		st.release(o.bytes)
		if now := time.Now(); now.Sub(tended) >= tendEvery {
			due := now.Sub(notified) >= interval
			if tended = now; due {
				notified = now
			}
			st.tend(due)
		}
		idle, wait := len(st.outbox) == 0, tendEvery
		if o = (outgoing{}); !idle {
			o, st.outbox[0] = st.outbox[0], outgoing{}
			st.outbox = st.outbox[1:]
		} else if len(st.paused)+len(st.asked) == 0 {
			wait = max(wait, interval-time.Since(notified))
		}
		st.s.mu.Unlock()

		if idle {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-st.wake:
			case <-st.ctx.Done():
			}
		} else if err := st.sendOne(o); err != nil {
			return err
		}
	}
}

func (st *watchStream) sendOne(o outgoing) error {
	switch {
	case o.mark != nil:
		close(o.mark)
	case o.response != nil:
		return st.call.Send(o.response)
	case o.watch.abandoned:
		return nil
	case o.large != 0:
		return o.watch.sendLarge(o.large)
	}
	for events := o.events; len(events) > 0; {
		n := 1
		for bytes := footprintOf(events[0]); n < len(events); n++ {
			if bytes += footprintOf(events[n]); o.watch.fragment && bytes > fragmentBytes {
				break
			}
		}
		resp := &pb.WatchResponse{Header: st.s.node.header(events[0].Kv.ModRevision), WatchId: o.watch.id, Events: events[:n], Fragment: n < len(events)}
		if err := st.call.Send(resp); err != nil {
			return err
		}
		events = events[n:]
	}
	return nil
}

// flush waits until what is in the outbox has been sent.
func (st *watchStream) flush(ctx context.Context) error {
	mark := make(chan struct{})
	st.s.mu.Lock()
	st.enqueue(outgoing{mark: mark})
	st.s.mu.Unlock()
	select {
	case <-mark:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tellIdle comes before a stream may end, and runs under mu. A watch that has long been idle gets
// progress, even unasked: it would resume from a revision that may be compacted by then.
func (st *watchStream) tellIdle() (told bool) {
	history := st.s.node.History
	for _, w := range st.watches {
		if w.proven && (w.cursor-w.told > int64(history.Kept()/4) || w.told < min(w.cursor, history.Compacted())) {
			w.tellProgress()
			told = true
		}
	}
	return told
}

// dismiss ends the stream so that its client resumes elsewhere.
func (st *watchStream) dismiss(why string) {
	st.s.mu.Lock()
	told := st.tellIdle()
	st.s.mu.Unlock()
	if told {
		ctx, cancel := context.WithTimeout(st.ctx, dismissWithin)
		defer cancel()
		st.flush(ctx)
	}
	st.end(status.Error(codes.Unavailable, "seam: "+why))
}

// count and release run under mu.
func (st *watchStream) count(bytes int64) {
	st.unsent += bytes
	st.s.allUnsent += bytes
	if st.s.unsent[st.account] += bytes; st.s.unsent[st.account] == 0 {
		delete(st.s.unsent, st.account)
	}
}

func (st *watchStream) release(bytes int64) {
	st.count(-bytes)
	st.account.Release(bytes)
}

func (st *watchStream) close() {
	st.end(nil)
	st.s.mu.Lock()
	defer st.s.mu.Unlock()
	for _, w := range st.watches {
		w.remove()
	}
	st.release(st.unsent)
}
