//go:build system

package local_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/testing/fakes3"
	"github.com/seamkv/seam/internal/txn/steps"
)

// nodeMemory is node.memory. The plan allows a quarter more, and an attack is called off at farTooMuch.
const nodeMemory, farTooMuch = 512 << 20, 2 * 512 << 20

func (c *secured) dial(config *tls.Config, options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient(c.Endpoints()[0], append(options, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy())...)
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// peak is the most that the first node has had resident.
func (c *secured) peak() int64 { return c.peakOf(c.Node(0)) }

func (c *secured) peakOf(n *local.Node) int64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	if err != nil {
		c.t.Skip("the node's memory cannot be read: ", err)
	}
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	kib, _ := strconv.ParseInt(strings.Fields(rest)[0], 10, 64)
	return kib << 10
}

// expectWithinMemory has so many callers repeat a call for 5 s, or until the node is far past its plan.
func (c *secured) expectWithinMemory(what string, callers int, call func(ctx context.Context, caller int)) {
	ctx, stop := context.WithTimeout(c.t.Context(), 5*time.Second)
	before, began := c.peak(), time.Now()
	var running sync.WaitGroup
	for caller := range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				call(ctx, caller)
			}
		})
	}
	for ctx.Err() == nil && c.peak() < farTooMuch {
		time.Sleep(10 * time.Millisecond)
	}
	most, took := c.peak(), time.Since(began).Round(100*time.Millisecond)
	stop()
	c.Node(0).Kill()
	running.Wait()
	c.t.Logf("%d MiB before, and %d after %v", before>>20, most>>20, took)
	if most > nodeMemory*5/4 {
		c.t.Errorf("%s took a node with node.memory=512MiB from %d MiB to %d MiB in %v", what, before>>20, most>>20, took)
	}
}

// The answers to a Txn's reads at a revision are gathered before it runs.
func TestReaderCannotFillMemoryWithTxnsOfThePast(t *testing.T) {
	c, key := startSecured(t, local.Config{Nodes: 3}), []byte("guest/large")
	put, err := c.root.Put(t.Context(), key, bytes.Repeat([]byte("x"), 1<<20))
	must(t, err)
	txn := new(pb.TxnRequest)
	for range 40 { // the branch is not taken, so the response is tiny
		txn.Failure = append(txn.Failure, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key, Revision: put.Timestamp, Serializable: true}}})
	}
	etcd := pb.NewKVClient(c.dial(c.issue(certs.Reader, []byte("guest/"))))
	c.expectWithinMemory("one reader's connection, with 300 small Txns at a time,", 300, func(ctx context.Context, _ int) { etcd.Txn(ctx, txn) })
}

// A scan asks up to 128 ranges ahead of the page that it is on.
func TestReaderCannotFillMemoryWithSlowRangeStreams(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1})
	for i := range 96 { // 48 small ranges, and then 48 of 1 MiB
		key, size := fmt.Appendf(nil, "guest/%03d", i), 1
		if i >= 48 {
			size = 1 << 20
		}
		must(t, c.root.Split(t.Context(), key))
		_, err := c.root.Put(t.Context(), key, bytes.Repeat([]byte("x"), size))
		must(t, err)
	}
	etcd := pb.NewKVClient(c.dial(c.issue(certs.Reader, []byte("guest/")), grpc.WithStaticStreamWindowSize(64<<10)))
	c.expectWithinMemory("one reader's connection, with 100 RangeStreams that it does not read,", 100, func(ctx context.Context, caller int) {
		time.Sleep(time.Duration(caller) * 30 * time.Millisecond)
		etcd.RangeStream(ctx, &pb.RangeRequest{Key: []byte("guest/"), RangeEnd: []byte("guest0"), Serializable: true})
		<-ctx.Done()
	})
}

func (c *secured) split(ranges int) (firstKeys [][]byte) {
	for i := range ranges {
		firstKeys = append(firstKeys, fmt.Appendf(nil, "guest/%04d", i))
		must(c.t, c.root.Split(c.t.Context(), firstKeys[i]))
	}
	return firstKeys
}

// Each step locks a thousand keys for a session that never commits, and no one range has many.
func TestCoordinatorCannotFillMemoryWithLocks(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1})
	asNode, err := certs.ClientTLS(c.certs, certs.Node)
	must(t, err)
	firstKeys, kv := c.split(200), seampb.NewKVClient(c.dial(asNode))
	c.expectWithinMemory("one coordinator's Locks in 200 ranges", 8, func(ctx context.Context, _ int) {
		stream, err := kv.Stream(ctx)
		for err == nil {
			batch := new(seampb.RequestBatch)
			for range 8 {
				key := fmt.Append(slices.Clip(firstKeys[rand.IntN(len(firstKeys))]), rand.Uint64())
				w := &seampb.Write{Key: key, Step: &seampb.SessionStep{Session: &seampb.Session{Home: key, Nonce: rand.Uint64() | 1, Opened: 1}}}
				for i := range 1000 {
					w.Step.Locks = steps.AppendLock(w.Step.Locks, steps.Lock{Extent: steps.Extent{Key: fmt.Appendf(nil, "%s/%03d", key, i)}})
				}
				batch.Requests = append(batch.Requests, &seampb.Request{Write: w})
			}
			err = stream.Send(batch)
			for left := len(batch.Requests); left > 0 && err == nil; {
				var answers *seampb.ResponseBatch
				answers, err = stream.Recv()
				left -= len(answers.GetResponses())
			}
		}
	})
}

// Each transaction has many checks in many ranges, and all of them wait for one key. None is waited for before the next is sent.
func TestClientCannotFillMemoryWithTransactions(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1})
	firstKeys, kv := c.split(120), seampb.NewKVClient(c.dial(c.issue(certs.Client, []byte("guest/"))))
	c.expectWithinMemory("one client's transactions in 120 ranges", 8, func(ctx context.Context, _ int) {
		stream, err := kv.Stream(ctx)
		if err != nil {
			return
		}
		go func() {
			for _, err := stream.Recv(); err == nil; _, err = stream.Recv() {
			}
		}()
		for err == nil {
			txn := &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_PUT, Key: firstKeys[0]}, {Kind: seampb.Step_PUT, Key: firstKeys[1]}}}
			for _, first := range firstKeys {
				check := &seampb.Check{Key: fmt.Append(slices.Clip(first), rand.Uint32()), Condition: &seampb.Condition{Target: seampb.Condition_VERSION}}
				txn.Checks = append(txn.Checks, slices.Repeat([]*seampb.Check{check}, 8)...)
			}
			err = stream.Send(&seampb.RequestBatch{Requests: []*seampb.Request{{Txn: &seampb.TxnRequest{Txn: txn, Timeout: int64(time.Minute)}}}})
		}
	})
}

// A connection may have 16,384 calls, and each builds a description of every replica.
func TestReaderCannotFillMemoryWithInspections(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1})
	c.split(1000)
	admin := seampb.NewAdminClient(c.dial(c.issue(certs.Reader)))
	c.expectWithinMemory("one reader's connection, with 5000 inspections at a time,", 5000, func(ctx context.Context, _ int) {
		admin.Inspect(ctx, &seampb.InspectRequest{Audit: true, Brief: true})
	})
}

// A field may come twice. The decoder then keeps the first one's buffer for the second.
func TestReaderCannotFillMemoryWithFieldsThatComeTwice(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1})
	for i := range 100 { // so that scans are slow, and wait for their turn
		_, err := c.root.Put(t.Context(), fmt.Append(nil, "guest/", i), make([]byte, 500<<10))
		must(t, err)
	}
	guest := c.issue(certs.Reader, []byte("guest/"))
	first, err := (&seampb.Request{Read: &seampb.Read{Key: make([]byte, 7<<20)}}).MarshalVT()
	must(t, err)
	second, err := (&seampb.Request{Read: &seampb.Read{Key: []byte("guest/"), End: []byte("guest0"), Shape: seampb.Read_DIGEST, Mode: seampb.Read_RECENT}}).MarshalVT()
	must(t, err)
	request := func(b []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), b)
	}
	batch := frame.Bytes(slices.Concat(bytes.Repeat(request(second), 3), request(slices.Concat(first, second))))
	c.expectWithinMemory("one reader's waiting scans", 2, func(ctx context.Context, _ int) {
		conn, err := (&tls.Dialer{Config: guest}).DialContext(ctx, "tcp", c.Endpoints()[0])
		if err != nil {
			return
		}
		defer conn.Close()
		go io.Copy(io.Discard, conn)
		for out := append([]byte(frame.ClientMagic), frame.ClientVersion); err == nil && ctx.Err() == nil; out = out[:0] {
			out = frame.Batch.Append(out, batch)
			_, err = conn.Write(out)
		}
	})
}

// A backup's file ends only between keys, so one key's versions make a file that is larger than node.memory.
func TestBackupOfABusyKeyToS3StaysWithinMemory(t *testing.T) {
	s3 := fakes3.Start(false)
	defer s3.Close()
	for _, assignment := range fakes3.Env {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv(name, value)
	}
	c := startSecured(t, local.Config{Nodes: 3, Settings: []string{"log.max-bytes=128MiB"}})
	backUp := func() {
		_, err := c.Run(t.Context(), "backup", "--to", s3.Place("ledger"))
		must(t, err)
	}
	backUp()
	noise := rand.NewChaCha8([32]byte{})
	for range 2240 {
		value := make([]byte, 256<<10)
		noise.Read(value)
		_, err := c.root.Put(t.Context(), []byte("state"), value)
		must(t, err)
	}
	backUp()
	for i, n := range c.Nodes() {
		most := c.peakOf(n)
		if t.Logf("node %d reached %d MiB", i, most>>20); most > nodeMemory*5/4 {
			t.Errorf("that is over the plan for node.memory=512MiB")
		}
	}
}
