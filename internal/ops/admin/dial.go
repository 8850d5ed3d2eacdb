package admin

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
)

// forwardedWithin is how long the endpoints have to say which nodes they are.
const forwardedWithin = 2 * time.Second

var errNotForwarded = errors.New("no endpoint leads to the node")

// dial connects to a node. If the address that it advertises does not answer, an endpoint may lead to it, as a forwarded port does.
func (c *Client) dial(ctx context.Context, addr string) (net.Conn, error) {
	if c.dialer != nil {
		return c.dialer(ctx, addr)
	}
	var d net.Dialer
	if len(c.endpoints) == 0 || slices.Contains(c.endpoints, addr) {
		return d.DialContext(ctx, "tcp", addr)
	}
	conn, failures := hedge.First(ctx, 2, hedgeAfter, func(ctx context.Context, i int) (_ net.Conn, err error) {
		to := addr
		if i > 0 {
			if to, err = c.endpointOf(ctx, addr); err != nil {
				return nil, err
			}
		}
		return d.DialContext(ctx, "tcp", to)
	})
	return conn, cmp.Or(slices.DeleteFunc(failures, func(err error) bool { return err == errNotForwarded })...)
}

// endpointOf returns the endpoint whose node is in this cluster, and advertises an address.
func (c *Client) endpointOf(ctx context.Context, addr string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardedWithin)
	defer cancel()
	endpoint, failures := hedge.First(ctx, len(c.endpoints), 0, func(ctx context.Context, i int) (string, error) {
		return call(c, c.endpoints[i], func(conn *grpc.ClientConn) (string, error) {
			status, err := seampb.NewAdminClient(conn).Status(ctx, &seampb.StatusRequest{})
			if err == nil && (status.Cluster != c.knownCluster() || Addr(status, status.Store) != addr) {
				err = errNotForwarded
			}
			return c.endpoints[i], err
		})
	})
	if failures != nil {
		return "", errNotForwarded
	}
	return endpoint, nil
}
