package etcdapi

// etcd's Watch is served from the feed of changes (journal/decisions/etcd-watch.md). Each watch has a cursor, through which its
// events have been put in its stream's outbox. A reader follows the feed for all the watches that want the same,
// and never waits for a client. A watch whose outbox is full is paused, and later goes on from its cursor.

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
)

const (
	// noWatch is the ID of a refusal, and of progress that speaks for a whole stream.
	noWatch = -1
	// watchBytes is what a watch takes, besides its keys and its events.
	watchBytes = 512
	// roomWithin is how long a new watch waits for memory, of which a burst of others may leave none for a moment.
	roomWithin = 10 * time.Second
)

// The first two are worded as in etcd.
var (
	errEmptyWatch     = errors.New("mvcc: watcher range is empty")
	errDuplicateWatch = errors.New("mvcc: duplicate watch ID provided on the WatchStream")
	errLongBound      = errors.New("seam: a bound of the span is longer than a key may be")
	errNoRoomForWatch = errors.New("seam: the node has no memory for another watch of this connection")
)

// Watches is the Watch service.
type Watches struct {
	pb.UnimplementedWatchServer
	cluster watchedCluster
	node    Node
	// unfinished is the size of the events that readers have yet to deliver.
	unfinished atomic.Int64
	// presents has presentsAtOnce places. turn has one, for the reader that may finish a large revision.
	presents, turn *semaphore.Weighted
	// sendingLarge has a place for each revision that may be read while it is sent, and slowSeats has as many. awaitingLarge counts those in line for either.
	sendingLarge, slowSeats *semaphore.Weighted
	awaitingLarge           atomic.Int64

	// mu guards all streams, watches and readers. Nothing waits while it is held.
	mu      sync.Mutex
	count   int
	readers map[topic][]*reader
	// unsent is the size of each connection's outboxes, and allUnsent their sum.
	unsent    map[*memory.Account]int64
	allUnsent int64
}

func newWatches(cluster watchedCluster, node Node) *Watches {
	turns := max(node.MaxResponse/largeShare/largeBytes, 1)
	return &Watches{
		cluster: cluster, node: node, presents: semaphore.NewWeighted(presentsAtOnce), turn: semaphore.NewWeighted(1),
		sendingLarge: semaphore.NewWeighted(turns), slowSeats: semaphore.NewWeighted(turns),
		readers: map[topic][]*reader{}, unsent: map[*memory.Account]int64{},
	}
}

// watchedCluster is the node's own client.
type watchedCluster interface {
	Watch(ctx context.Context, start, end []byte, options client.WatchOptions) iter.Seq2[client.ChangeBatch, error]
	Reach(context.Context, keys.Span) error
	Locks(ctx context.Context, start, end []byte) ([]*seampb.Lock, error)
	CoveringTimestamp(context.Context) (int64, error)
	CachedRange(key []byte, known *seampb.Route) *seampb.Descriptor
}

// stepByStep is a client whose feeds have every write of a Txn.
type stepByStep struct{ *client.Client }

func (c stepByStep) Watch(ctx context.Context, start, end []byte, options client.WatchOptions) iter.Seq2[client.ChangeBatch, error] {
	return client.WatchSteps(ctx, c.Client, start, end, options)
}

// Count returns the number of open watches.
func (s *Watches) Count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count
}

type watch struct {
	stream *watchStream
	id     int64
	span   keys.Span
	// These are its request's options.
	previous, noPut, noDelete, notify, fragment bool

	cursor int64
	// proven is set once the feed has reached the cursor. Until then that is only the client's word, and may be in the future.
	proven bool
	// told is the latest revision that its responses have had. Its client would resume after that.
	told int64
	// eventful is set if it has had events since progress was last due.
	eventful bool
	// alone is set if a reader that it shared has failed, until one of its own gets on.
	alone bool
	// apart bounds the feeds that it shares, once a lock on other keys has held one up.
	apart keys.Span
	// reader is nil while it is paused.
	reader *reader
	// abandoned is set once a revision could not be sent, so that no later one is. Only the stream's sender uses it.
	abandoned bool
}

func (w *watch) footprint() int64 { return int64(watchBytes + len(w.span.Start) + len(w.span.End)) }

// Watch serves one stream. That ends with Unavailable if the node stops or is cut off, and the client resumes elsewhere.
func (s *Watches) Watch(call pb.Watch_WatchServer) error {
	if err := awaitJudgment(call.Context()); err != nil {
		return err
	}
	ctx, end := context.WithCancelCause(call.Context())
	st := &watchStream{s: s, call: call, ctx: ctx, end: end, account: memory.AccountOf(ctx), watches: map[int64]*watch{}, wake: make(chan struct{}, 1)}
	defer st.close()
	go func() { end(st.send()) }()
	go func() {
		if err := st.receive(); !errors.Is(err, io.EOF) { // a client that has no more to say may still listen
			end(err)
		}
	}()
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-s.node.Stopping:
			st.dismiss("the node is stopping")
		case <-ticker.C:
			if err := s.node.CutOff(); err != nil {
				st.dismiss(status.Convert(err).Message())
			} else if why := st.unserved.Load(); why != nil {
				st.dismiss(*why)
			}
		}
	}
	return context.Cause(ctx)
}

// receive takes requests one at a time, since clients know which watch was created only by the order of the responses.
func (st *watchStream) receive() error {
	for {
		req, err := st.call.Recv()
		if err != nil {
			return err
		}
		switch r := req.RequestUnion.(type) {
		case *pb.WatchRequest_CreateRequest:
			if err := st.create(r.CreateRequest); err != nil {
				st.refuse(err)
			}
		case *pb.WatchRequest_CancelRequest:
			st.cancel(r.CancelRequest.GetWatchId())
		case *pb.WatchRequest_ProgressRequest:
			st.askProgress()
		}
		if err := st.flush(st.ctx); err != nil { // or a client that never reads could fill the outbox with answers
			return err
		}
	}
}

func (st *watchStream) create(r *pb.WatchCreateRequest) (err error) {
	key := r.Key
	if len(key) == 0 {
		key = []byte{0}
	}
	w := &watch{
		stream: st, id: r.WatchId, span: keys.Span(spanOf(slices.Clone(key), slices.Clone(r.RangeEnd))), cursor: max(r.StartRevision-1, 1),
		previous: r.PrevKv, notify: r.ProgressNotify, fragment: r.Fragment,
		noPut: slices.Contains(r.Filters, pb.WatchCreateRequest_NOPUT), noDelete: slices.Contains(r.Filters, pb.WatchCreateRequest_NODELETE),
	}
	switch {
	case max(len(w.span.Start), len(w.span.End)) > keys.MaxKeySize+1:
		return errLongBound
	case w.span.Empty():
		return errEmptyWatch
	case r.StartRevision < 0:
		return rpctypes.ErrCompacted
	}
	if err := certs.GrantIn(st.ctx).Allows(w.span, false); err != nil {
		certs.GrantIn(st.ctx).Refused("read", err)
		return errors.New("seam: " + err.Error())
	}
	var floor int64
	if r.StartRevision == 0 {
		if floor, err = w.startNow(); err != nil {
			return errors.New("seam: " + err.Error())
		}
	}
	err = st.add(w, floor)
	for began := time.Now(); errors.Is(err, errNoRoomForWatch) && !st.crowded && time.Since(began) < roomWithin && sleep.For(st.ctx, retryAfter); {
		err = st.add(w, floor)
	}
	st.crowded = errors.Is(err, errNoRoomForWatch)
	return err
}

// add confirms a watch, and cancels it at once if it starts before floor or a compaction.
func (st *watchStream) add(w *watch, floor int64) error {
	s := st.s
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case st.ctx.Err() != nil:
		return st.ctx.Err()
	case w.id == noWatch || w.id != 0 && st.watches[w.id] != nil:
		return errDuplicateWatch
	case !st.account.TakeSpare(w.footprint()):
		return errNoRoomForWatch
	}
	if w.id == 0 {
		for st.watches[st.nextID] != nil {
			st.nextID++
		}
		w.id, st.nextID = st.nextID, st.nextID+1
	}
	st.watches[w.id] = w
	s.count++
	// Some clients resume after this revision, so it is the cursor, where etcd gives its latest.
	w.told = w.cursor
	st.post(&pb.WatchResponse{Header: s.node.header(w.told), WatchId: w.id, Created: true})
	if floor = max(floor, s.node.History.Compacted()); !w.proven && w.cursor+1 < floor {
		w.compacted(floor)
	} else {
		s.join(w)
	}
	return nil
}

// refuse answers within the stream, as etcd does. Node's client takes the end of a
// stream for a lost connection, whatever its code, and would open another for ever.
func (st *watchStream) refuse(why error) {
	st.s.mu.Lock()
	defer st.s.mu.Unlock()
	if st.ctx.Err() == nil {
		st.post(&pb.WatchResponse{Header: st.s.node.header(0), WatchId: noWatch, Created: true, Canceled: true, CancelReason: why.Error()})
	}
}

func (st *watchStream) cancel(id int64) {
	st.s.mu.Lock()
	defer st.s.mu.Unlock()
	if w := st.watches[id]; w != nil {
		w.remove()
		st.post(&pb.WatchResponse{Header: st.s.node.header(w.told), WatchId: id, Canceled: true})
	}
}

// compacted cancels a watch that cannot go on, and names a revision from which another can. It runs under mu.
func (w *watch) compacted(revision int64) {
	w.remove()
	w.stream.post(&pb.WatchResponse{Header: w.stream.s.node.header(w.told), WatchId: w.id, Canceled: true, CompactRevision: revision})
}

// remove runs under mu.
func (w *watch) remove() {
	st := w.stream
	st.s.leave(w)
	st.s.count--
	delete(st.watches, w.id)
	st.account.Release(w.footprint())
}
