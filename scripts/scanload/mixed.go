package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/seamkv/seam/internal/base/keys"
)

var mixed = flag.Bool("mixed", false, "run etcd transactions of three keys beside reads of three keys and scans, and check every answer")

// A transaction gives three keys, a third of the span apart, the same value. Some triples are far busier than the rest.
const triples, valueBytes, mixedWriters, mixedReaders = 200, 200, 32, 8

func tripleKey(third, triple int) []byte {
	return fmt.Appendf(nil, "%s%d/%03d", *prefix, third, triple)
}

func writeTriple(kv pb.KVClient, triple int) error {
	value, txn := fmt.Appendf(nil, "%0*d", valueBytes, rand.Uint64()), new(pb.TxnRequest)
	for third := range 3 {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: tripleKey(third, triple), Value: value}}})
	}
	_, err := kv.Txn(context.Background(), txn)
	return err
}

func readTriple(kv pb.KVClient, triple int) error {
	txn := new(pb.TxnRequest)
	for third := range 3 {
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: tripleKey(third, triple)}}})
	}
	resp, err := kv.Txn(context.Background(), txn)
	if err == nil {
		var items []*mvccpb.KeyValue
		for _, r := range resp.Responses {
			items = append(items, r.GetResponseRange().Kvs...)
		}
		checkTriples(items, 1)
	}
	return err
}

func scanTriples(kv pb.KVClient, _ int) error {
	resp, err := kv.Range(context.Background(), &pb.RangeRequest{Key: []byte(*prefix), RangeEnd: keys.Prefix([]byte(*prefix)).End})
	if err == nil {
		checkTriples(resp.Kvs, triples)
	}
	return err
}

func checkTriples(items []*mvccpb.KeyValue, n int) {
	for i, item := range items {
		if first := items[i%n]; len(items) != 3*n || !bytes.Equal(item.Value, first.Value) || item.ModRevision != first.ModRevision {
			log.Fatalf("a read of %d keys has half a transaction at %s", len(items), item.Key)
		}
	}
}

func runMixed() {
	var kvs []pb.KVClient
	for addr := range strings.SplitSeq(*endpoints, ",") {
		kvs = append(kvs, pb.NewKVClient(must(grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))))
	}
	for triple := range triples {
		must(0, writeTriple(kvs[0], triple))
	}
	time.Sleep(5 * time.Second) // for the ranges to split
	var wg sync.WaitGroup
	var mu sync.Mutex
	kinds := []struct {
		name    string
		callers int
		do      func(pb.KVClient, int) error
		took    []time.Duration
		failed  int
	}{{name: "txn", callers: mixedWriters, do: writeTriple}, {name: "read", callers: mixedReaders, do: readTriple}, {name: "scan", callers: *scanners, do: scanTriples}}
	end := time.Now().Add(*duration)
	for i := range kinds {
		k := &kinds[i]
		for caller := range k.callers {
			wg.Go(func() {
				zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 4, triples-1)
				for began := time.Now(); began.Before(end); began = time.Now() {
					err := k.do(kvs[caller%len(kvs)], int(zipf.Uint64()))
					if mu.Lock(); err != nil {
						k.failed++
					} else {
						k.took = append(k.took, time.Since(began))
					}
					mu.Unlock()
				}
			})
		}
	}
	wg.Wait()
	total := 0
	for _, k := range kinds {
		if slices.Sort(k.took); len(k.took) > 0 {
			n := len(k.took)
			total += n
			fmt.Printf("%s=%.0f/s p50=%v p99=%v failed=%d; ", k.name, float64(n)/duration.Seconds(), k.took[n/2].Round(100*time.Microsecond), k.took[n*99/100].Round(time.Millisecond), k.failed)
		}
	}
	fmt.Printf("ops/s=%.0f\n", float64(total)/duration.Seconds())
}
