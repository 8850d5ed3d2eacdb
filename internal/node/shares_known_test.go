//go:build knownbugs && system

package node_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/credentials"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/testing/knownbug"
)

// A limited client holds its own key, and reads it through the etcd API of every node. A node that does not lead
// passes those reads on, and they wait at the leader in the one window that it has there for all of its callers.
func TestLimitedClientCannotShutOutEtcdCallsThatArePassedOn(t *testing.T) {
	if knownbug.Shows(t, "shared-window") {
		return
	}
	s, key := startSecured(t), []byte("guest/k")
	_, guest := s.issue(certs.Client, []byte("guest/"))
	_, err := connect(t, s.Endpoints(), s.TLS(certs.Admin)).Put(t.Context(), []byte("balance"), []byte("1"))
	must(t, err)
	busy, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, addr := range s.Endpoints() { // one of which leads
		keepHeld(busy, t, addr, guest, key)
		etcd := pb.NewKVClient(dial(t, addr, credentials.NewTLS(guest)))
		for range 3000 {
			running.Go(func() {
				for busy.Err() == nil {
					ctx, cancel := context.WithCancel(busy)
					time.AfterFunc(time.Second/2+rand.N(time.Second/2), cancel) // so its calls are always the newest, which go first
					etcd.Range(ctx, &pb.RangeRequest{Key: key})
				}
			})
		}
	}
	time.Sleep(2 * time.Second)
	for i, addr := range s.Endpoints() {
		honest := pb.NewKVClient(dial(t, addr, credentials.NewTLS(s.TLS(certs.Client))))
		for done := range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err := honest.Range(ctx, &pb.RangeRequest{Key: []byte("balance")})
			if cancel(); err != nil {
				t.Errorf("beside a client of other keys, node %d refused a read after %d: %v", i, done, err)
				break
			}
		}
	}
}
