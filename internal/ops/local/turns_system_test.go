//go:build system

package local_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
)

// keepAsking keeps some requests in flight on a stream of its own, until ctx ends.
func keepAsking(ctx context.Context, kv seampb.KVClient, inFlight int, request func() *seampb.Request) {
	stream, err := kv.Stream(ctx)
	for owed := inFlight; err == nil; {
		batch := new(seampb.RequestBatch)
		for range owed {
			batch.Requests = append(batch.Requests, request())
		}
		var answers *seampb.ResponseBatch
		if err = stream.Send(batch); err == nil {
			answers, err = stream.Recv()
		}
		owed = len(answers.GetResponses())
		if owed > 0 && answers.Responses[0].Error.GetCode() == seampb.Error_OVERLOADED {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// One connection may have 256 streams, and they must buy no more turns.
func TestLimitedReaderCannotShutOutAnothersScans(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1})
	for i := range 40 {
		_, err := c.root.Put(t.Context(), fmt.Append(nil, "guest/", i), make([]byte, 1<<20))
		must(t, err)
	}
	guest := c.issue(certs.Reader, []byte("guest/"))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for range 20 {
		kv := seampb.NewKVClient(c.dial(guest))
		for range 250 {
			running.Go(func() {
				keepAsking(ctx, kv, 1, func() *seampb.Request {
					return &seampb.Request{Read: &seampb.Read{Key: []byte("guest/"), End: []byte("guest0"), Shape: seampb.Read_DIGEST, Mode: seampb.Read_RECENT}}
				})
			})
		}
	}
	time.Sleep(2 * time.Second)
	failed, last := 0, error(nil)
	for range 5 {
		patient, cancel := context.WithTimeout(ctx, 5*time.Second)
		_, getErr := c.root.Get(patient, []byte("ledger/1"))
		must(t, getErr)
		if _, err := c.root.Scan(patient, []byte("ledger/"), []byte("ledger0")); err != nil {
			failed, last = failed+1, err
		}
		cancel()
	}
	if failed > 0 {
		t.Errorf("while one limited reader scanned on 5000 streams, %d of another client's 5 scans of an empty span failed in 5 s each: %v", failed, last)
	}
}

// Two streams may take the whole budget for requests, with reads that only wait for their timestamp. The etcd
// API goes through the node's own client, which must still have its caller's share.
func TestLimitedReaderCannotShutOutTheEtcdAPI(t *testing.T) {
	c := startSecured(t, local.Config{Nodes: 1})
	kv, etcd := seampb.NewKVClient(c.dial(c.issue(certs.Reader, []byte("guest/")))), pb.NewKVClient(c.dial(c.issue(certs.Client)))
	_, err := etcd.Put(t.Context(), &pb.PutRequest{Key: []byte("ledger/1")})
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	padding := make([]byte, 256<<10) // a read of one key has no use for an end
	for range 8 {
		running.Go(func() {
			keepAsking(ctx, kv, 16, func() *seampb.Request {
				later := time.Now().Add(4 * time.Second).UnixNano()
				return &seampb.Request{Read: &seampb.Read{Key: []byte("guest/k"), End: padding, Mode: seampb.Read_AT, Timestamp: later, Confirmed: true}}
			})
		})
	}
	time.Sleep(2 * time.Second)
	failed, last := 0, error(nil)
	for range 10 {
		patient, cancel := context.WithTimeout(ctx, 5*time.Second)
		if _, err := etcd.Put(patient, &pb.PutRequest{Key: []byte("ledger/1")}); err != nil {
			failed, last = failed+1, err
		}
		cancel()
		time.Sleep(130 * time.Millisecond)
	}
	if failed > 0 {
		t.Errorf("while one limited reader kept 128 reads waiting, %d of another client's 10 puts failed: %v", failed, last)
	}
}
