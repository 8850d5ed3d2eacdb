//go:build system

package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/txn/steps"
)

// pester sends a node a request again and again until ctx ends, and ignores the answers.
func pester(ctx context.Context, t *testing.T, addr string, config *tls.Config, every time.Duration, request func() *seampb.Request) {
	stream, err := seampb.NewKVClient(dial(t, addr, credentials.NewTLS(config))).Stream(ctx)
	must(t, err)
	go func() {
		for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
		}
	}()
	go func() {
		for stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{request()}}) == nil {
			time.Sleep(every)
		}
	}()
}

// keepHeld has a key locked until ctx ends. Each lock is a dead session's, and the next is asked for as soon as a leader has ended that.
func keepHeld(ctx context.Context, t *testing.T, addr string, config *tls.Config, key []byte) {
	pester(ctx, t, addr, config, time.Millisecond, func() *seampb.Request {
		step := &seampb.SessionStep{Session: &seampb.Session{Home: key, Nonce: rand.Uint64() | 1, Opened: 1}}
		step.Locks = steps.AppendLock(nil, steps.Lock{Extent: steps.Extent{Key: key}})
		return &seampb.Request{Write: &seampb.Write{Key: key, Step: step}}
	})
}

// sendLateCalls sends the headers of 100 calls whose timeout is one nanosecond.
func sendLateCalls(t *testing.T, addr string, config *tls.Config) {
	config = config.Clone()
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", addr, config)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	go io.Copy(io.Discard, conn)
	var block bytes.Buffer
	io.WriteString(conn, http2.ClientPreface)
	frames, headers := http2.NewFramer(conn, nil), hpack.NewEncoder(&block)
	must(t, frames.WriteSettings())
	for i := range uint32(100) {
		block.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":path", pb.KV_Range_FullMethodName}, {"content-type", "application/grpc"}, {"grpc-timeout", "1n"}} {
			headers.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		must(t, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true}))
	}
}

// Calls are shed by timeouts that their callers choose. A limited client keeps 1,500
// reads of its own key waiting, which costs the node nothing, and sends calls that are late as they arrive.
func TestLimitedClientCannotMakeAnIdleNodeShedOthersCalls(t *testing.T) {
	s := startSecured(t)
	root := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	_, guest := s.issue(certs.Client, []byte("guest/"))
	_, err := root.Put(t.Context(), []byte("balance"), []byte("1"))
	must(t, err)
	eventually(t, "a leader to move", func() bool { return root.TransferLeader(briefly(t), []byte("guest/"), s.Node(0).StoreID()) == nil })
	addr, key := s.Endpoints()[0], []byte("guest/k")
	honest := pb.NewKVClient(dial(t, addr, credentials.NewTLS(s.TLS(certs.Client))))
	refusedOf := func(calls int) (refused int, last error) {
		for range calls {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, readErr := honest.Range(ctx, &pb.RangeRequest{Key: []byte("balance")})
			_, statusErr := s.Admin(0).Status(ctx, &seampb.StatusRequest{})
			if cancel(); readErr != nil || statusErr != nil {
				refused, last = refused+1, errors.Join(readErr, statusErr)
			}
			time.Sleep(100 * time.Millisecond)
		}
		return refused, last
	}

	busy, stop := context.WithTimeout(t.Context(), time.Hour)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	keepHeld(busy, t, addr, s.TLS(certs.Node), key)
	time.Sleep(200 * time.Millisecond)
	etcd := pb.NewKVClient(dial(t, addr, credentials.NewTLS(guest)))
	for range 1500 {
		running.Go(func() {
			for busy.Err() == nil {
				etcd.Range(busy, &pb.RangeRequest{Key: key})
			}
		})
	}
	time.Sleep(time.Second)
	if refused, err := refusedOf(5); refused > 0 {
		t.Fatalf("the waiting reads alone failed %d of another client's 5 calls: %v", refused, err)
	}

	sendLateCalls(t, addr, guest)
	if refused, err := refusedOf(20); refused > 0 {
		t.Errorf("after a limited client's 100 empty calls, %d of 20 rounds of another's read and an admin's status failed: %v", refused, err)
	}
}

// A reader asks each range for a fence of a second, again and again, and never lets it rest.
func TestLimitedReaderCannotStopAnothersTransfers(t *testing.T) {
	s, ctx := startSecured(t), t.Context()
	root := connect(t, s.Endpoints(), s.TLS(certs.Admin))
	_, guest := s.issue(certs.Reader, []byte("guest/"), []byte("visitor/"))
	must(t, root.Split(ctx, []byte("m")))
	for _, addr := range s.Endpoints() { // one of which leads
		for _, key := range []string{"guest/", "visitor/"} {
			pester(ctx, t, addr, guest, 10*time.Millisecond, func() *seampb.Request {
				fix := &seampb.Fix{Step: seampb.Fix_FENCE, Fence: 1, Hold: int64(time.Second)}
				return &seampb.Request{Read: &seampb.Read{Key: []byte(key), End: []byte(key + "0"), Shape: seampb.Read_BOUNDS, Fix: fix}}
			})
		}
	}
	time.Sleep(100 * time.Millisecond)
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second) // fences may cost writers half of their time, and this asks for far less
	defer cancel()
	for done := range 10 {
		if _, err := root.Commit(ctx, client.NewTxn().Transfer([]byte("account/alice"), []byte("savings/bob"), 1)); err != nil {
			t.Fatalf("beside a reader of other keys, %d transfers were done in 20 s: %v", done, err)
		}
	}
}

// A reader asks for more fences than a range has room for, and then another client asks for one.
func TestLimitedReaderCannotHaveAnothersFenceRefused(t *testing.T) {
	s := startSecured(t)
	_, guest := s.issue(certs.Reader, []byte("guest/"))
	_, err := connect(t, s.Endpoints(), s.TLS(certs.Admin)).Put(t.Context(), []byte("ledger/1"), nil)
	must(t, err)
	fence := func(addr string, config *tls.Config, prefix string, count int) (last *seampb.Error) {
		stream, err := seampb.NewKVClient(dial(t, addr, credentials.NewTLS(config))).Stream(t.Context())
		must(t, err)
		batch := new(seampb.RequestBatch)
		for range count {
			fix := &seampb.Fix{Step: seampb.Fix_FENCE, Fence: rand.Uint64(), Hold: int64(time.Second)}
			read := &seampb.Read{Key: []byte(prefix + "/"), End: []byte(prefix + "0"), Shape: seampb.Read_BOUNDS, Fix: fix}
			batch.Requests = append(batch.Requests, &seampb.Request{Read: read})
		}
		for must(t, stream.Send(batch)); count > 0; {
			answers, err := stream.Recv()
			must(t, err)
			for _, resp := range answers.Responses {
				count, last = count-1, resp.Error
			}
		}
		return last
	}
	for _, addr := range s.Endpoints() { // one of which leads
		fence(addr, guest, "guest", 1500)
		if refusal := fence(addr, s.TLS(certs.Client), "ledger", 1); refusal.GetCode() == seampb.Error_OVERLOADED {
			t.Errorf("after a reader's fences, another's was refused: %s", refusal.Message)
		}
	}
}

// keepRenewing keeps 3,000 calls under way until ctx ends, and replaces each after 750 ms, so that its calls are always the newest,
// which go first. One goroutine sets the pace, and skips what it has no time for. The nodes share its process, and
// callers that each had a timer would together take the processor from them, which no share of a node's can prevent.
func keepRenewing(ctx context.Context, running *sync.WaitGroup, call func(context.Context)) {
	const calls, atOnce = 3000, 40
	var cancels [calls]context.CancelFunc
	tick := time.NewTicker(750 * time.Millisecond * atOnce / calls)
	defer tick.Stop()
	for i := 0; ctx.Err() == nil; i = (i + 1) % calls {
		if i%atOnce == 0 {
			<-tick.C
		}
		if cancels[i] != nil {
			cancels[i]()
		}
		var own context.Context
		own, cancels[i] = context.WithCancel(ctx)
		running.Go(func() {
			for own.Err() == nil {
				call(own)
			}
		})
	}
}

// A limited client's key is held, and it reads that through the etcd API of every node. A node that does not lead
// passes those reads on, and they wait at the leader in a window, which must not be the only one.
func TestLimitedClientCannotShutOutEtcdCallsThatArePassedOn(t *testing.T) {
	s, key := startSecured(t), []byte("guest/k")
	_, guest := s.issue(certs.Client, []byte("guest/"))
	_, err := connect(t, s.Endpoints(), s.TLS(certs.Admin)).Put(t.Context(), []byte("balance"), []byte("1"))
	must(t, err)
	busy, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, addr := range s.Endpoints() { // one of which leads
		keepHeld(busy, t, addr, s.TLS(certs.Node), key)
	}
	for i, addr := range s.Endpoints() { // one at a time, since all three are this process
		etcd := pb.NewKVClient(dial(t, addr, credentials.NewTLS(guest)))
		flood, ebb := context.WithCancel(busy)
		running.Go(func() {
			keepRenewing(flood, &running, func(ctx context.Context) { etcd.Range(ctx, &pb.RangeRequest{Key: key}) })
		})
		time.Sleep(2 * time.Second)
		honest := pb.NewKVClient(dial(t, addr, credentials.NewTLS(s.TLS(certs.Client))))
		for done := range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err := honest.Range(ctx, &pb.RangeRequest{Key: []byte("balance")})
			if cancel(); err != nil {
				t.Errorf("beside a client of other keys, node %d refused a read after %d: %v", i, done, err)
				break
			}
		}
		ebb()
		running.Wait()
	}
}
