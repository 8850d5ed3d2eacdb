package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
)

// An echoNode answers every request at once, for as little as it can, so that a
// benchmark shows what the client and gRPC cost.
type echoNode struct{ *fakeNode }

// rawBatch is a RequestBatch of which only the tags are decoded.
type rawBatch struct{ tags []uint64 }

func (r *rawBatch) UnmarshalVT(data []byte) error {
	for r.tags = r.tags[:0]; len(data) > 0; {
		request, n := protowire.ConsumeBytes(data[1:])
		tag, _ := protowire.ConsumeVarint(request[1:])
		r.tags, data = append(r.tags, tag), data[1+n:]
	}
	return nil
}

func (n echoNode) Stream(stream seampb.KV_StreamServer) error {
	resp := &seampb.Response{Timestamp: fakeEpoch, Item: &seampb.Item{Value: make([]byte, 150), Modified: fakeEpoch, Version: 1}}
	var in rawBatch
	var out []byte
	for {
		if err := stream.RecvMsg(&in); err != nil {
			return err
		}
		n.batches.Add(1)
		out = out[:0]
		for _, resp.Tag = range in.tags {
			size := resp.SizeVT()
			out = protowire.AppendVarint(protowire.AppendTag(out, 1, protowire.BytesType), uint64(size))
			out = slices.Grow(out, size)[:len(out)+size]
			_, _ = resp.MarshalToSizedBufferVT(out)
		}
		if err := stream.SendMsg(out); err != nil {
			return err
		}
	}
}

// echoCluster returns a client of three echoNodes with 8,000 ranges, and a
// supply of operations: 3 puts to 8 gets.
func echoCluster(b *testing.B) (*fake, *Client, func(i int64) Op) {
	const ranges = 8000
	f := newFake(b, 3)
	for _, n := range f.nodes {
		n.serve("127.0.0.1:0", echoNode{n}, grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes))
	}
	accounts := make([][]byte, ranges)
	for i := range accounts {
		accounts[i] = fmt.Appendf(nil, "account/%08d", (ranges-i)*7500)
		f.split(string(accounts[i]))
	}
	for i, r := range f.ranges {
		r.route.Leader = uint64(i%3 + 1)
	}
	c, balance := f.client(Config{}), make([]byte, 150)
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
// for each or with callbacks. The CPU time includes the nodes' side of gRPC.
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
