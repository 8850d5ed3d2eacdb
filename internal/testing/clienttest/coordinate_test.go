package clienttest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// deafConn loses the next answers that arrive once lose is set, and breaks.
type deafConn struct {
	net.Conn
	lose *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.lose.CompareAndSwap(true, false) {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return n, err
}

func TestTransactionWhoseAnswerIsLostAppliesOnce(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1}), t.Context()
	var lose atomic.Bool
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return deafConn{conn, &lose}, err
	}})
	check(t, err)
	defer c.Close()
	check(t, c.Split(ctx, []byte("b")))
	for i, id := range []client.WriteOption{{}, client.RequestID("named"), {}} {
		lose.Store(true)
		got, err := c.Commit(ctx, client.NewTxn().Transfer([]byte("a"), []byte("b"), 1, client.WithTotal()), id)
		if check(t, err); got.Replayed || got.Legs[1].Total != int64(i+1) || lose.Load() {
			t.Fatalf("transfer %d is answered %+v", i+1, got)
		}
	}
}

// Each node is killed in turn while it coordinates. No transfer has a request ID, and none may fail or apply twice.
func TestTransfersOutliveTheirCoordinators(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{}), t.Context()
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true, Timeout: 2 * time.Minute})
	check(t, err)
	defer c.Close()
	check(t, c.Split(ctx, []byte("b")))
	var stop atomic.Bool
	var all atomic.Int64
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop.Store(true)
	for i := range 16 {
		wg.Go(func() {
			from, to, paid := fmt.Append(nil, "a", i), fmt.Append(nil, "b", i), 0
			for ; !stop.Load() || paid == 0; paid++ {
				if _, err := c.Commit(ctx, client.NewTxn().Transfer(from, to, 1)); err != nil {
					t.Error(err)
					return
				}
				all.Add(1)
			}
			got, err := c.Commit(ctx, client.NewTxn().Get(from).Get(to))
			if err != nil || string(got.Legs[0].Value) != strconv.Itoa(-paid) || string(got.Legs[1].Value) != strconv.Itoa(paid) {
				t.Errorf("after %d transfers: %+v, %v", paid, got.Legs, err)
			}
		})
	}
	awaitTransfers := func() {
		for goal := all.Load() + 100; all.Load() < goal && !t.Failed(); {
			time.Sleep(time.Millisecond)
		}
	}
	for i := range 3 {
		for c.TransferLeader(ctx, []byte("a"), cluster.Node(i).StoreID()) != nil {
			awaitTransfers()
		}
		awaitTransfers()
		cluster.Kill(i)
		awaitTransfers()
		cluster.Restart(i)
		cluster.WaitHealthy()
	}
}

// Each client reaches one node only. Its transfers are passed on from there, and must apply once though answers are lost.
func TestTransactionsThroughAnyNodeApplyOnce(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{}), t.Context()
	root := clientOf(t, cluster.Endpoints()...)
	for i, key := range []string{"a", "b", "c"} { // so that each node is fit to coordinate
		check(t, root.Split(ctx, []byte(key)))
		for root.TransferLeader(ctx, []byte(key), cluster.Node(i).StoreID()) != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
	const each = 50
	var wg sync.WaitGroup
	for _, only := range cluster.Endpoints() {
		var lose atomic.Bool
		c, err := client.New(client.Config{Endpoints: []string{only}, Insecure: true, Timeout: time.Minute, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			if addr != only {
				return nil, errors.New("no route")
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return deafConn{conn, &lose}, err
		}})
		check(t, err)
		defer c.Close()
		wg.Go(func() {
			for i := range each {
				lose.Store(i%20 == 10)
				if got, err := c.Commit(ctx, client.NewTxn().Transfer([]byte("a"), []byte("c"), 1)); err != nil || got.Replayed {
					t.Errorf("through %s: %+v, %v", only, got, err)
				}
			}
		})
	}
	wg.Wait()
	if got, err := root.Get(ctx, []byte("c")); err != nil || string(got.Value) != strconv.Itoa(3*each) {
		t.Errorf("%d transfers left %q, %v", 3*each, got.Value, err)
	}
}
