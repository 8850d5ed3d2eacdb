package server

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/transport"
)

const testBudget = 16 << 20

// fakeStore answers reads at once with value, and hands writes to the test.
type fakeStore struct {
	Store
	value  []byte
	reads  atomic.Int64
	hung   atomic.Bool
	lags   atomic.Bool
	unsure atomic.Bool
	writes chan func()
}

func (f *fakeStore) Time() (int64, bool) { return 42, !f.unsure.Load() }
func (f *fakeStore) Slow() bool          { return false }
func (f *fakeStore) Lagging() bool       { return f.lags.Load() }
func (f *fakeStore) Hung() bool          { return f.hung.Load() }
func (f *fakeStore) Stalled() bool       { return false }
func (f *fakeStore) Unrecorded() int     { return 0 }

func (f *fakeStore) UnrecordedAsFarAsKnown() int { return 0 }

func (f *fakeStore) Submit(reqs []arena.Request, to Responder) {
	for _, req := range reqs {
		answer := func() { to.Respond(&seampb.Response{Tag: req.Tag, Item: &seampb.Item{Value: f.value}}) }
		if req.Write != nil {
			f.writes <- answer
		} else {
			answer()
			f.reads.Add(1)
		}
	}
}

type fixture struct {
	testing.TB
	*Server
	fake *fakeStore
	addr string
	kv   seampb.KVClient
	// frames makes open use them, and not gRPC.
	frames bool
}

func newFixture(t testing.TB, valueSize int, tune ...func(*memory.Plan)) *fixture {
	plan := memory.Plan{Requests: testBudget, Clients: testBudget, Connections: testConnections}
	for _, tune := range tune {
		tune(&plan)
	}
	f := &fixture{TB: t, fake: &fakeStore{value: make([]byte, valueSize), writes: make(chan func(), 2*maxInFlight)}}
	f.Server = New(Config{Directory: directory.New(), Memory: plan, Logger: slog.New(slog.DiscardHandler)})
	f.Attach(f.fake, nil)
	port, err := transport.Listen("127.0.0.1:0", nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	go f.Serve(port)
	f.addr = port.Addr().String()
	conn, err := grpc.NewClient(f.addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<20))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close(); port.Close(); f.Stop(t.Context()) })
	f.kv = seampb.NewKVClient(conn)
	return f
}

type clientStream interface {
	Send(*seampb.RequestBatch) error
	Recv() (*seampb.ResponseBatch, error)
}

func (f *fixture) open(ctx context.Context) clientStream {
	if f.frames {
		return f.openFrames(ctx, frame.ClientVersion)
	}
	stream, err := f.kv.Stream(ctx)
	if err != nil {
		f.Fatal(err)
	}
	return stream
}

func batchOf(n int, writes bool) *seampb.RequestBatch {
	batch := new(seampb.RequestBatch)
	for i := range n {
		req := &seampb.Request{Tag: uint64(i), Read: &seampb.Read{Key: []byte("key")}}
		if writes {
			req.Read, req.Write = nil, &seampb.Write{Key: []byte("key")}
		}
		batch.Requests = append(batch.Requests, req)
	}
	return batch
}

// collect receives n responses with distinct tags, and counts their outcomes.
func (f *fixture) collect(stream clientStream, n int) map[string]int {
	f.Helper()
	seen, outcomes := map[uint64]bool{}, map[string]int{}
	for len(seen) < n {
		batch, err := stream.Recv()
		if err != nil {
			f.Fatalf("after %d responses: %v", len(seen), err)
		}
		for _, resp := range batch.Responses {
			if seen[resp.Tag] {
				f.Fatalf("tag %d was answered twice", resp.Tag)
			}
			seen[resp.Tag] = true
			if resp.Error == nil {
				outcomes["OK"]++
			} else {
				outcomes[resp.Error.Code.String()]++
			}
		}
	}
	return outcomes
}

func (f *fixture) eventually(what string, ok func() bool) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), 20*time.Second)
	defer cancel()
	if await(ctx, ok) != nil {
		f.Fatalf("gave up waiting for %s", what)
	}
}

// idleStream is the most that a gRPC call holds while it waits: its handler, and its last message.
const idleStream = 128 << 10

func (f *fixture) expectNothingHeld() {
	f.Helper()
	f.eventually("the budgets to be returned", func() bool {
		used := f.pool.Used()
		return f.budget.used.Load() == 0 && (used == 0 || !f.frames && used <= f.metrics.Streams.Load()*idleStream)
	})
}

func TestEveryRequestIsAnsweredOnceBeforeTheStreamEnds(t *testing.T) {
	f := newFixture(t, 100)
	stream := f.open(t.Context())
	stream.Send(batchOf(20_000, false))
	stream.(grpc.ClientStream).CloseSend()
	if got := f.collect(stream, 20_000); got["OK"] != 20_000 {
		t.Errorf("got %v", got)
	}
	if _, err := stream.Recv(); err != io.EOF {
		t.Errorf("the stream ended with %v", err)
	}
	f.expectNothingHeld()
}

func TestExcessIsRefusedEarly(t *testing.T) {
	// A batch and its refusals take 33 MiB. A pool that is smaller than any node's would drop the connection for that.
	smallestPool := func(p *memory.Plan) { p.Clients = memory.PlanFor(memory.Smallest).Clients }
	bothWays(t, 0, func(t *testing.T, f *fixture) {
		const n = maxInFlight * 3 / 4
		var admitted [3]int
		for i := range admitted {
			stream := f.open(t.Context())
			before := len(f.fake.writes)
			stream.Send(batchOf(n, true))
			stream.Send(new(seampb.RequestBatch))
			f.eventually("every request to be judged", func() bool { return len(f.fake.writes)+int(f.metrics.Overloaded.Load()) == (i+1)*n })
			admitted[i] = len(f.fake.writes) - before
			if got := f.collect(stream, n-admitted[i]); got["OVERLOADED"] != n-admitted[i] {
				t.Errorf("stream %d got %v", i, got)
			}
		}
		if admitted[0] > maxInFlight/2 || admitted[1] < maxInFlight/3 || admitted[2] > 0 {
			t.Errorf("three streams were admitted %v requests", admitted)
		}
		if f.overloadedUntil.Load() == 0 {
			t.Error("status was not told of the overload")
		}
		ping := f.open(t.Context())
		ping.Send(new(seampb.RequestBatch))
		if batch, err := ping.Recv(); err != nil || batch.Now != 42 {
			t.Errorf("a ping under overload got %v, %v", batch, err)
		}
		ping.Send(batchOf(1, false))
		if got := f.collect(ping, 1); got["OK"] != 1 {
			t.Errorf("a client that asks for little got %v", got)
		}
		for len(f.fake.writes) > 0 {
			(<-f.fake.writes)()
		}
		if used := f.budget.used.Load(); used != 0 {
			t.Errorf("%d bytes of the budget were not returned", used)
		}
	}, smallestPool)
}

func TestSlowClientNeitherBlocksTheStoreNorFillsMemory(t *testing.T) {
	bothWays(t, 1<<20, func(t *testing.T, f *fixture) {
		slow := f.open(t.Context())
		slow.Send(batchOf(400, true))
		for range 400 {
			(<-f.fake.writes)() // would hang if responding waited for the client
		}
		if backlog := f.pool.Used(); backlog > testBudget+2<<20 {
			t.Errorf("%d bytes are waiting to be sent", backlog)
		}
		other := f.open(t.Context())
		other.Send(batchOf(1, false))
		if got := f.collect(other, 1); got["OK"] != 1 {
			t.Errorf("another client got %v", got)
		}
		if got := f.collect(slow, 400); got["UNKNOWN_OUTCOME"] == 0 || got["OK"]+got["UNKNOWN_OUTCOME"] != 400 {
			t.Errorf("writes whose responses were shed must not look refused: %v", got)
		}
		f.expectNothingHeld()
	})
}

func TestVanishedClientLeavesNothingBehind(t *testing.T) {
	bothWays(t, 1<<20, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		stream := f.open(ctx)
		stream.Send(batchOf(1, true))
		stream.Send(batchOf(5000, false))
		answer := <-f.fake.writes
		f.eventually("a backlog", func() bool { return f.fake.reads.Load() > 0 })
		cancel()
		f.eventually("the stream to end", func() bool { return f.metrics.Streams.Load() == 0 })
		answer()
		f.expectNothingHeld()
	})
}

func TestStopFinishesWhatIsUnderWay(t *testing.T) {
	bothWays(t, 0, func(t *testing.T, f *fixture) {
		stream := f.open(t.Context())
		stream.Send(batchOf(1, true))
		answer := <-f.fake.writes
		go f.Stop(t.Context())
		f.eventually("new requests to be refused", func() bool {
			stream.Send(batchOf(1, false))
			return f.collect(stream, 1)["UNAVAILABLE"] == 1
		})
		answer()
		if got := f.collect(stream, 1); got["OK"] != 1 {
			t.Errorf("got %v", got)
		}
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

func TestRequestsAreRefusedWithoutAStore(t *testing.T) {
	f := newFixture(t, 0)
	f.Detach()
	stream := f.open(t.Context())
	stream.Send(batchOf(3, true))
	if got := f.collect(stream, 3); got["UNAVAILABLE"] != 3 {
		t.Errorf("got %v", got)
	}
	f.expectNothingHeld()
}

// It could be on its way while its record expires, and then apply again.
func TestNamedWriteWithoutABirthIsRefused(t *testing.T) {
	f := newFixture(t, 0)
	stream := f.open(t.Context())
	stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{{Write: &seampb.Write{Key: []byte("k"), RequestId: []byte("rent"), Mutation: new(seampb.Mutation)}}}})
	if got := f.collect(stream, 1); got["INVALID_ARGUMENT"] != 1 {
		t.Errorf("got %v", got)
	}
}

// chain encodes a batch whose one write has n mutations, without recursing.
func chain(n int) []byte {
	chainFields := []protowire.Number{1, 2, 2, 7} // to a request, its write, its mutation, and each alternative
	var reversed []byte
	for depth := n + 1; depth >= 0; depth-- {
		header := protowire.AppendTag(nil, chainFields[min(depth, len(chainFields)-1)], protowire.BytesType)
		header = protowire.AppendVarint(header, uint64(len(reversed)))
		for i := range header {
			reversed = append(reversed, header[len(header)-1-i])
		}
	}
	slices.Reverse(reversed)
	return reversed
}

func decodeBatch(data []byte) (*seampb.RequestBatch, error) {
	batch := new(seampb.RequestBatch)
	if _, err := (codec{}).Weigh(data, batch); err != nil {
		return nil, err
	}
	return batch, codec{}.Decode(data, batch)
}

func TestEndlessChainIsRefusedBeforeItIsDecoded(t *testing.T) {
	if batch, err := decodeBatch(chain(128)); err != nil || batch.Requests[0].Write.Mutation.Otherwise.Otherwise == nil {
		t.Errorf("a legal chain gave %v", err)
	}
	if _, err := decodeBatch(chain(1_500_000)); err == nil {
		t.Error("a chain of millions was decoded")
	}
}

func TestBatchIsWeighedByItsParts(t *testing.T) {
	empty := func(n int) []byte { return bytes.Repeat([]byte{0x0a, 0}, n) }
	if weight, err := (codec{}).Weigh(empty(50_000), new(seampb.RequestBatch)); err != nil || weight < 50_000*int64(unsafe.Sizeof(seampb.Request{})) {
		t.Errorf("50,000 empty requests weigh %d: %v", weight, err)
	}
	if _, err := decodeBatch(empty(4 << 20)); err == nil {
		t.Error("millions of requests were decoded")
	}
}

func FuzzCodec(f *testing.F) {
	f.Add(chain(5))
	f.Add(bytes.Repeat(chain(100), 100))
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, err := decodeBatch(data)
		if err != nil {
			return
		}
		for _, req := range batch.Requests {
			req.Key()
		}
	})
}

// BenchmarkStream measures the service and gRPC at both ends, with a store that does nothing.
func BenchmarkStream(b *testing.B) {
	for _, n := range []int{1, 32, 1024} {
		b.Run(strconv.Itoa(n), func(b *testing.B) {
			f := newFixture(b, 150)
			stream, batch := f.open(b.Context()), batchOf(n, false)
			for b.Loop() {
				stream.Send(batch)
				f.collect(stream, n)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*n), "ns/request")
		})
	}
}

func TestStreamEndsWhenTheStoreHangs(t *testing.T) {
	bothWays(t, 0, func(t *testing.T, f *fixture) {
		stream := f.open(t.Context())
		if err := stream.Send(batchOf(1, true)); err != nil {
			t.Fatal(err)
		}
		<-f.fake.writes
		f.fake.hung.Store(true)
		stream.Send(&seampb.RequestBatch{})
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("a ping got %v", err)
		}
	})
}

func TestARequestInFlightIsChargedForItsParts(t *testing.T) {
	for name, w := range map[string]*seampb.Write{
		"conditions": {Mutation: &seampb.Mutation{Otherwise: &seampb.Mutation{Conditions: slices.Repeat([]*seampb.Condition{{}}, 1000)}}},
		"batches":    {Step: &seampb.SessionStep{Parts: make([]byte, 100_000)}},
	} {
		if cost := new(budget).price(arena.Outside(&seampb.Request{Write: w})).all; cost < 100_000 {
			t.Errorf("1,000 %s cost %d bytes", name, cost)
		}
	}
}

// Clients date their requests by what they are told.
func TestNodeThatIsUnsureOfTheTimeTellsClientsNone(t *testing.T) {
	f := newFixture(t, 1)
	stream := f.open(t.Context())
	for unsure, want := range map[bool]int64{false: 42, true: 0} {
		f.fake.unsure.Store(unsure)
		if err := stream.Send(batchOf(1, false)); err != nil {
			t.Fatal(err)
		}
		if batch, err := stream.Recv(); err != nil || batch.Now != want {
			t.Errorf("unsure: %v. It answered %v, %v", unsure, batch, err)
		}
	}
}

// A step that is born at 0 is invalid, which its caller does not retry.
func TestNodeThatHasNeverKnownTheTimeGivesItsOwnClientABirth(t *testing.T) {
	if now := New(Config{Directory: directory.New(), Logger: slog.New(slog.DiscardHandler)}).Now(); now <= 0 {
		t.Errorf("it is born at %d", now)
	}
}

func TestRefusalForWantOfMemoryShowsAsOverload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	account := f.pool.Open("client", false, func() {}, time.Now())
	defer account.Close()
	f.eventually("the node to say that it is overloaded", func() bool { return !account.Take(f.pool.Largest()+1) && f.Overloaded() })
}

func TestLaggingNodeSaysThatItIsSlowAndNotThatItDrains(t *testing.T) {
	f := newFixture(t, 1)
	for _, lags := range []bool{true, false} {
		f.fake.lags.Store(lags)
		var batch seampb.ResponseBatch
		if f.describe(&batch, false); batch.Avoid || batch.Slow != lags {
			t.Errorf("lagging is %t, and it says {%v}", lags, &batch)
		}
	}
}
