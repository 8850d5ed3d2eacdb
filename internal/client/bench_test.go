package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/socket"
)

// echo answers every request at once, for as little as it can, so that a benchmark
// shows what the client and the connection cost. It is for one connection.
func echo(cluster string) func([]byte) frame.Message {
	resp := &seampb.Response{Timestamp: fakeEpoch, Item: &seampb.Item{Value: make([]byte, 150), Modified: fakeEpoch, Version: 1}}
	var out frame.Bytes
	return func(data []byte) frame.Message {
		if len(data) == 0 {
			return &seampb.ResponseBatch{Cluster: cluster}
		}
		for out = out[:0]; len(data) > 0; {
			request, n := protowire.ConsumeBytes(data[1:])
			resp.Tag, _ = protowire.ConsumeVarint(request[1:])
			data = data[1+n:]
			size := resp.SizeVT()
			out = protowire.AppendVarint(protowire.AppendTag(out, 1, protowire.BytesType), uint64(size))
			out = slices.Grow(out, size)[:len(out)+size]
			_, _ = resp.MarshalToSizedBufferVT(out)
		}
		return out
	}
}

// echoCluster returns a client of three nodes that echo, with 8,000 ranges, and a
// supply of operations: 3 puts to 8 gets.
func echoCluster(b *testing.B) (*fake, *Client, func(i int64) Op) {
	const ranges = 8000
	f := newFake(b, 3)
	for _, n := range f.nodes {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		n.serve(l, echo(f.id))
	}
	accounts := make([][]byte, ranges)
	for i := range accounts {
		accounts[i] = fmt.Appendf(nil, "account/%08d", (ranges-i)*7500)
		f.split(string(accounts[i]))
	}
	for i, r := range f.ranges {
		r.route.Leader = uint64(i%3 + 1)
	}
	c, balance := f.client(Config{Dial: socket.Dial}), make([]byte, 150)
	op := func(i int64) Op {
		account := accounts[i*7919%ranges]
		if i%11 < 3 {
			return OpPut(account, balance)
		}
		return OpGet(account)
	}
	for i := range int64(ranges) {
		if _, err := c.Do(b.Context(), op(i)); err != nil {
			b.Fatal(err)
		}
	}
	return f, c, op
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkClosedLoop keeps a number of operations in flight, with a goroutine
// for each or with callbacks. The CPU time includes the nodes' side of the connections.
func BenchmarkClosedLoop(b *testing.B) {
	f, c, op := echoCluster(b)
	ctx := context.Background()
	batches := func() (sum int64) {
		for _, n := range f.nodes {
			sum += n.batches.Load()
		}
		return sum
	}
	for _, form := range []string{"Do", "Go"} {
		for _, inFlight := range []int{1, 64, 1024} {
			b.Run(fmt.Sprintf("%s/%d", form, inFlight), func(b *testing.B) {
				b.ReportAllocs()
				cpu, sent := processTime(), batches()
				var issued atomic.Int64
				var wg sync.WaitGroup
				var next func(Result, error)
				next = func(_ Result, err error) {
					for ; err == nil; _, err = c.Do(ctx, op(issued.Load())) {
						if i := issued.Add(1); i > int64(b.N) {
							break
						} else if form == "Go" {
							c.Go(ctx, op(i), next)
							return
						}
					}
					if err != nil {
						b.Error(err)
					}
					wg.Done()
				}
				wg.Add(inFlight)
				for range inFlight {
					go next(Result{}, nil)
				}
				wg.Wait()
				b.ReportMetric(float64(processTime()-cpu)/float64(b.N), "cpu-ns/op")
				b.ReportMetric(float64(b.N)/float64(batches()-sent), "ops/batch")
			})
		}
	}
}
