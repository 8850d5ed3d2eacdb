package transport

import (
	"context"
	"errors"
	"io"
	"net"

	"github.com/seamkv/seam/internal/net/socket"
)

// A tunnel is to a node's own client what a relayed batch is to its store: the way around
// a cut link. The third store copies bytes, and the client's TLS runs from end to end.

// Tunnel returns a connection to a store's port by way of another store.
func (e *Endpoint) Tunnel(ctx context.Context, via, store uint64) (net.Conn, error) {
	addr := e.AddrOf(via)
	if addr == "" {
		return nil, errors.New("the relay's address is not known")
	}
	c, err := e.Dial(ctx, Lane_TUNNEL, via, addr)
	if err != nil {
		return nil, err
	}
	if err := writeHello(c, &Hello{To: store}); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// serveTunnel leads only to stores of the cluster.
func (e *Endpoint) serveTunnel(c *Conn) {
	if _, err := io.ReadFull(c, make([]byte, len(magic))); err != nil {
		return
	}
	wish, err := readHello(c)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(e.ctx, dialTimeout)
	defer cancel()
	onward, err := socket.Dial(ctx, e.AddrOf(wish.To))
	if err != nil {
		return
	}
	defer onward.Close()
	defer context.AfterFunc(e.ctx, func() { onward.Close() })()
	e.spawn(func() {
		io.Copy(c, onward)
		c.Close()
		onward.Close()
	})
	io.Copy(onward, c)
}
