package etcdapi

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
)

// fakeFeed is a cluster of one range, on the clock of package synctest.
type fakeFeed struct {
	t           *testing.T
	watches     *Watches
	pool        *memory.Pool
	open        atomic.Int64
	opened      atomic.Int64
	stop        chan struct{}
	cutOff      atomic.Bool
	outnumbered atomic.Bool
	// stuck is a key whose feeds do not advance.
	stuck      atomic.Value
	collected  atomic.Int64
	overloaded atomic.Bool
	// lost is a key whose range has no majority.
	lost atomic.Value
	// unsure is set while the node is unsure of the time.
	unsure atomic.Bool
	// split is set once the range has split at "m".
	split atomic.Bool
	// payer is the account of the feed that last got on.
	payer atomic.Pointer[memory.Account]

	mu      sync.Mutex
	changes []client.Change
}

const fakePool = 256 << 20

// withFakeFeed also checks that nothing is left once the streams have ended.
func withFakeFeed(t *testing.T, test func(t *testing.T, f *fakeFeed)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeFeed{t: t, pool: memory.NewPool(fakePool, 1000), stop: make(chan struct{})}
		f.stuck.Store("")
		f.lost.Store("")
		f.watches = newWatches(f, Node{
			History: allHistory{}, MaxResponse: f.pool.Largest(), Stopping: f.stop, IDs: func() (_, _ uint64) { return 1, 1 },
			CutOff:      func() error { return map[bool]error{true: io.EOF}[f.cutOff.Load()] },
			Outnumbered: f.outnumbered.Load,
			SureTime:    func() int64 { return map[bool]int64{false: f.Now()}[f.unsure.Load()] },
		})
		t.Cleanup(func() {
			if synctest.Wait(); f.pool.Used() != 0 || f.open.Load() != 0 || f.watches.Count() != 0 || len(f.watches.readers)+len(f.watches.unsent) != 0 || f.watches.unfinished.Load() != 0 {
				t.Errorf("%d bytes, %d feeds and %d watches are left", f.pool.Used(), f.open.Load(), f.watches.Count())
			}
		})
		test(t, f)
	})
}

func (f *fakeFeed) Now() int64 { return time.Now().UnixNano() }
func (f *fakeFeed) CoveringTimestamp(context.Context) (int64, error) {
	if f.lost.Load() != "" {
		return 0, client.ErrUnavailable
	}
	return f.Now(), nil
}
func (f *fakeFeed) CachedRange(key []byte, _ *seampb.Route) *seampb.Descriptor {
	if !f.split.Load() {
		return &seampb.Descriptor{}
	} else if string(key) < "m" {
		return &seampb.Descriptor{End: []byte("m")}
	}
	return &seampb.Descriptor{Start: []byte("m")}
}

// write commits values of one size at one revision.
func (f *fakeFeed) write(size int, sortedKeys ...string) int64 {
	defer time.Sleep(time.Millisecond)
	f.mu.Lock()
	defer f.mu.Unlock()
	value := make([]byte, size)
	for _, key := range sortedKeys {
		f.changes = append(f.changes, client.Change{Item: client.Item{Key: []byte(key), Value: value, Modified: f.Now() + 1}})
	}
	return f.Now() + 1
}

func (f *fakeFeed) Watch(ctx context.Context, start, end []byte, o client.WatchOptions) iter.Seq2[client.ChangeBatch, error] {
	return func(yield func(client.ChangeBatch, error) bool) {
		f.open.Add(1)
		f.opened.Add(1)
		defer f.open.Add(-1)
		span, after := keys.Span{Start: start, End: end}, o.After
		switch lost := f.lost.Load().(string); {
		case lost != "" && span.Contains([]byte(lost)):
			sleep.For(ctx, 15*time.Second)
			yield(client.ChangeBatch{}, client.ErrUnavailable)
			return
		case after == 0 && f.overloaded.Load():
			yield(client.ChangeBatch{}, client.ErrOverloaded)
			return
		case after == 0:
			after = f.Now()
		case after < f.collected.Load():
			yield(client.ChangeBatch{}, client.ErrTooOld)
			return
		case after > f.Now():
			yield(client.ChangeBatch{}, client.ErrFuture)
			return
		}
		for batch, next := (client.ChangeBatch{Checkpoint: after}), 0; yield(batch, nil); {
			for first := true; first || span.Contains([]byte(f.stuck.Load().(string))) && f.stuck.Load() != ""; first = false {
				if !sleep.For(ctx, time.Millisecond+rand.N(40*time.Millisecond)) {
					yield(client.ChangeBatch{}, ctx.Err())
					return
				}
			}
			if f.payer.Store(memory.AccountOf(ctx)); f.overloaded.Load() {
				yield(client.ChangeBatch{}, client.ErrOverloaded)
				return
			}
			batch = client.ChangeBatch{Checkpoint: f.Now()}
			f.mu.Lock()
			for size := 0; next < len(f.changes); next++ {
				if c := f.changes[next]; size >= 2<<20 {
					if batch.Checkpoint = c.Modified - 1; c.Modified == f.changes[next-1].Modified {
						batch.Checkpoint = 0
					}
					break
				} else if c.Modified > batch.Checkpoint {
					break
				} else if c.Modified > after && span.Contains(c.Key) {
					batch.Changes, size = append(batch.Changes, c), size+len(c.Value)
				}
			}
			f.mu.Unlock()
		}
	}
}

// A fakeStream has no buffers: a response waits until the test takes it.
type fakeStream struct {
	grpc.ServerStream
	t         *testing.T
	ctx       context.Context
	hangUp    context.CancelFunc
	requests  chan *pb.WatchRequest
	responses chan *pb.WatchResponse
	ended     chan error
}

func (f *fakeFeed) dial() *fakeStream {
	return f.streamOn(f.pool.Open("client", false, func() { f.t.Error("a connection was dropped") }, time.Now()))
}

func (f *fakeFeed) streamOn(connection *memory.Account) *fakeStream {
	ctx, cancel := context.WithCancel(certs.WithGrant(f.t.Context(), &certs.Grant{Role: certs.Reader}))
	s := &fakeStream{t: f.t, hangUp: cancel, requests: make(chan *pb.WatchRequest), responses: make(chan *pb.WatchResponse), ended: make(chan error, 1)}
	s.ctx = memory.WithAccount(ctx, connection)
	go func() {
		s.ended <- f.watches.Watch(s)
		cancel()
	}()
	return s
}

func (s *fakeStream) Context() context.Context { return s.ctx }

func (s *fakeStream) Send(resp *pb.WatchResponse) error {
	select {
	case s.responses <- resp:
	case <-s.ctx.Done():
	}
	return s.ctx.Err()
}

func (s *fakeStream) Recv() (*pb.WatchRequest, error) {
	select {
	case req, open := <-s.requests:
		if !open {
			return nil, io.EOF
		}
		return req, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

// within returns nil if no response comes in time.
func (s *fakeStream) within(d time.Duration) *pb.WatchResponse {
	select {
	case resp := <-s.responses:
		return resp
	case <-time.After(d):
		return nil
	}
}

func (s *fakeStream) next() *pb.WatchResponse {
	s.t.Helper()
	resp := s.within(time.Minute)
	if resp == nil {
		s.t.Fatal("no response came")
	}
	return resp
}

func (s *fakeStream) create(r *pb.WatchCreateRequest) *pb.WatchResponse {
	s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}
	return s.next()
}

func (s *fakeStream) askProgress() {
	s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{}}
}

func (s *fakeStream) expect(id, revision int64, events int) *pb.WatchResponse {
	s.t.Helper()
	resp := s.next()
	if resp.WatchId != id || resp.Header.Revision != revision || len(resp.Events) != events {
		s.t.Fatalf("watch %d got %d events at %d; want watch %d to get %d at %d", resp.WatchId, len(resp.Events), resp.Header.Revision, id, events, revision)
	}
	return resp
}

func watchOf(key, end string, start int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(end), StartRevision: start}
}

func TestSlowWatcherTakesBoundedMemoryAndMissesNothing(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		slow, quick := f.dial(), f.dial()
		for _, s := range []*fakeStream{slow, slow, slow, quick} {
			s.create(watchOf("a", "z", 0))
		}
		close(quick.requests)
		var revisions []int64
		for range 60 {
			revisions = append(revisions, f.write(1, "c", "d"), f.write(200<<10, "a", "b"))
			for _, revision := range revisions[len(revisions)-2:] {
				quick.expect(0, revision, 2)
			}
		}
		if synctest.Wait(); f.pool.Used() > outboxBytes+1<<20 {
			t.Errorf("the streams hold %d bytes", f.pool.Used())
		}
		got := make([][]int64, 3)
		for resp := slow.next(); resp != nil; resp = slow.within(10 * time.Second) {
			if got[resp.WatchId] = append(got[resp.WatchId], resp.Header.Revision); len(resp.Events) != 2 {
				t.Fatalf("a response has %d events of two", len(resp.Events))
			}
		}
		for id := range got {
			if !slices.Equal(got[id], revisions) {
				t.Errorf("watch %d got the revisions %v, not %v", id, got[id], revisions)
			}
		}
		if f.open.Load() != 1 {
			t.Errorf("watches that have caught up have %d feeds", f.open.Load())
		}
	})
}

func TestStalledStreamsShareTheirConnectionsRoom(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		const streams = 20
		slow := f.dial()
		slow.create(watchOf("a", "", 0))
		for range streams - 1 {
			f.streamOn(memory.AccountOf(slow.ctx)).create(watchOf("a", "", 0))
		}
		var revisions []int64
		for range 100 {
			revisions = append(revisions, f.write(100<<10, "a"))
		}
		if time.Sleep(time.Second); f.pool.Used() > outboxBytes+streams*leastOutboxBytes {
			t.Errorf("they hold %d bytes", f.pool.Used())
		}
		f.opened.Store(0)
		for _, revision := range revisions {
			slow.expect(0, revision, 1)
			time.Sleep(time.Second)
		}
		if f.opened.Load() > 30 {
			t.Errorf("the history was read %d times for %d events", f.opened.Load(), len(revisions))
		}
	})
}

func TestWatchesShareFeedsWhereverTheyStart(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		var names []string
		for i := range 200 {
			names = append(names, fmt.Sprintf("k%03d", i))
		}
		var revisions []int64
		streams, starts := make([]*fakeStream, 2*len(names)), make([]int, 2*len(names))
		for i := range streams {
			if time.Sleep(time.Millisecond); i%10 == 0 {
				revisions = append(revisions, f.write(1, names...))
			}
			streams[i], starts[i] = f.dial(), max(len(revisions)-1-i%7, 0)
			streams[i].create(watchOf(names[i/2], "", revisions[starts[i]]))
		}
		time.Sleep(time.Second)
		if f.open.Load() > exactTopics+1 {
			t.Errorf("%d watches have %d feeds", len(streams), f.open.Load())
		}
		for i := 0; i < len(streams); i += 2 {
			streams[i].hangUp()
		}
		revisions = append(revisions, f.write(1, names...), f.write(1, names...))
		for i := 1; i < len(streams); i += 2 {
			for _, revision := range revisions[starts[i]:] {
				if key := streams[i].expect(0, revision, 1).Events[0].Kv.Key; string(key) != names[i/2] {
					t.Fatalf("a watch of %s got %s", names[i/2], key)
				}
			}
		}
	})
}

func TestRevisionIsOneResponseOrItsFragments(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		whole, parts := f.dial(), f.dial()
		whole.create(watchOf("a", "z", 0))
		parts.create(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("z"), Fragment: true})
		revision := f.write(400<<10, strings.Split("abcdefghijk", "")...)
		whole.expect(0, revision, 11)
		for _, events := range []int{2, 2, 2, 2, 2, 1} {
			if parts.expect(0, revision, events).Fragment != (events == 2) {
				t.Error("only the last fragment should say that it is")
			}
		}
	})
}

func TestRevisionThatNoResponseCanHoldDelaysOnlyItsWatches(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.watches.node.MaxResponse = 8 << 20
		wide, narrow := f.dial(), f.dial()
		for i := range exactTopics {
			wide.create(watchOf(fmt.Sprint(i), "", 0))
		}
		wide.create(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("z"), Fragment: true})
		narrow.create(watchOf("c", "", 0))
		revision := f.write(1<<20, strings.Split("abcdefghijk", "")...)
		wide.expect(exactTopics, revision, 1)
		narrow.expect(0, revision, 1)
	})
}

func TestWatchFromTheRevisionThatACompactionNamesWorks(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		f.collected.Store(f.Now() - int64(allHistory{}.Kept()))
		s := f.dial()
		s.create(watchOf("a", "", 1))
		resp := s.next()
		f.collected.Add(int64(10 * time.Second))
		if !resp.Canceled || resp.CompactRevision == 0 {
			t.Fatalf("got %v", resp)
		}
		s.create(watchOf("a", "", resp.CompactRevision))
		s.expect(1, f.write(1, "a"), 1)
	})
}

func TestProgressNeitherOvertakesNorGoesBack(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		s.create(watchOf("a", "", 0))
		s.create(watchOf("b", "", 0))
		f.stuck.Store("b")
		held := f.write(1, "b")
		if s.askProgress(); s.within(time.Second) != nil {
			t.Fatal("progress did not wait for an acknowledged write")
		}
		f.stuck.Store("")
		s.expect(1, held, 1)
		if resp := s.next(); resp.WatchId != noWatch || resp.Header.Revision < held {
			t.Fatalf("got %v, want progress for the stream", resp)
		}

		done := make(chan []int64)
		go func() {
			var written []int64
			for i := range 2000 {
				if written = append(written, f.write(1, "a", "b")); i%20 == 0 {
					s.askProgress()
				}
			}
			done <- written
		}()
		told, got, answers := [2]int64{}, [2][]int64{}, 0
		for resp := s.next(); resp != nil; resp = s.within(time.Second) {
			for id, at := range told {
				if resp.WatchId != noWatch && resp.WatchId != int64(id) {
					continue
				} else if told[id] = resp.Header.Revision; told[id] < at+int64(len(resp.Events)) {
					t.Errorf("watch %d got %v after %d", id, resp, at)
				} else if len(resp.Events) == 0 {
					answers++
				} else {
					got[id] = append(got[id], told[id])
				}
			}
		}
		if written := <-done; !slices.Equal(got[0], written) || !slices.Equal(got[1], written) || answers < 40 {
			t.Errorf("got %d and %d events of %d, and %d answers", len(got[0]), len(got[1]), len(written), answers)
		}
	})
}

func TestNoRevisionIsGivenOutThatWouldResumeAWatchElsewhere(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s, old := f.dial(), f.write(1, "a")
		if created := s.create(watchOf("a", "", old)); created.Header.Revision >= old {
			t.Errorf("a watch from %d is confirmed at %d", old, created.Header.Revision)
		}
		s.expect(0, old, 1)
		start := f.Now() + int64(20*time.Second)
		s.create(&pb.WatchCreateRequest{Key: []byte("b"), StartRevision: start, ProgressNotify: true})
		f.write(1, "b")
		if resp := s.next(); resp.WatchId != 1 || len(resp.Events) > 0 || resp.Header.Revision < start-1 || resp.Header.Revision > f.Now() {
			t.Errorf("at %d, a watch from %d got %v", f.Now(), start, resp)
		}
	})
}

func TestBadWatchesAreRefusedWithinTheStream(t *testing.T) {
	withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
		s := f.dial()
		s.create(&pb.WatchCreateRequest{Key: []byte("a"), WatchId: 1})
		for r, want := range map[*pb.WatchCreateRequest]string{
			{Key: []byte("a"), WatchId: 1}:                   "duplicate watch ID",
			watchOf("b", "a", 0):                             "range is empty",
			watchOf("a", "a", 0):                             "range is empty",
			watchOf("a", "", -1):                             "compacted",
			watchOf(strings.Repeat("k", 1<<20), "", f.Now()): "longer than a key",
		} {
			if resp := s.create(r); !resp.Created || !resp.Canceled || resp.WatchId != noWatch || !strings.Contains(resp.CancelReason, want) {
				t.Errorf("got %v, want %q", resp, want)
			}
		}
		if a, b := s.create(watchOf("b", "", 0)).WatchId, s.create(watchOf("c", "", 0)).WatchId; a != 0 || b != 2 {
			t.Errorf("the next IDs are %d and %d", a, b)
		}
		s.requests <- &pb.WatchRequest{}
		for range 2 {
			go func() {
				s.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}}
			}()
		}
		if resp := s.next(); !resp.Canceled || resp.WatchId != 1 {
			t.Errorf("got %v", resp)
		}
		s.expect(2, f.write(1, "a", "c"), 1)
		if resp := s.within(time.Second); resp != nil {
			t.Errorf("a canceled watch got %v", resp)
		}
	})
}

func TestWatchersAreSentElsewhere(t *testing.T) {
	for _, fault := range []func(*fakeFeed){func(f *fakeFeed) { close(f.stop) }, func(f *fakeFeed) { f.cutOff.Store(true) }} {
		withFakeFeed(t, func(t *testing.T, f *fakeFeed) {
			s := f.dial()
			s.create(watchOf("a", "", 0))
			f.write(1, "a") // which is never read
			time.Sleep(time.Second)
			fault(f)
			if time.Sleep(2 * time.Second); len(s.ended) == 0 || status.Code(<-s.ended) != codes.Unavailable {
				t.Error("the stream has not ended with Unavailable")
			}
		})
	}
}
