package clienttest

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// A thinConn carries at most 125 kB a second each way.
type thinConn struct{ net.Conn }

const thinBytes, thinEvery = 1250, 10 * time.Millisecond

func (c thinConn) Read(p []byte) (int, error) {
	time.Sleep(thinEvery)
	return c.Conn.Read(p[:min(len(p), thinBytes)])
}

func (c thinConn) Write(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		time.Sleep(thinEvery)
		n, err = c.Conn.Write(p[written:min(len(p), written+thinBytes)])
	}
	return written, err
}

func dialThin(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	return thinConn{conn}, err
}

// It takes 12 s, which is longer than any node may be silent.
func TestLargestValueCrossesAThinLink(t *testing.T) {
	t.Parallel()
	endpoints, large := testcluster.Start(t, testcluster.Config{Nodes: 1}).Endpoints(), make([]byte, client.MaxValueSize)
	must(clientOf(t, endpoints...).Put(t.Context(), []byte("a"), large))
	ops := []client.Op{client.OpGet([]byte("a")), client.OpPut([]byte("b"), large)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ended := make(chan error)
	for _, op := range ops {
		c := must(client.New(client.Config{Endpoints: endpoints, Insecure: true, Dial: dialThin}))
		defer c.Close()
		go func() {
			_, err := c.Do(ctx, op)
			ended <- err
		}()
	}
	for range ops {
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
}
