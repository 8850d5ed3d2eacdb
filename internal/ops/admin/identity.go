package admin

import (
	"context"
	"net"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// SendIdentitiesInClear lets a new client without TLS send private keys to other machines.
func (c *Client) SendIdentitiesInClear() { c.guardsIdentities = false }

// guardIdentities refuses any call that would carry a private key over a network in plain text. A node may be reached by way of an endpoint, so those count too.
func (c *Client) guardIdentities(addr string) grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		if r, ok := req.(interface{ GetIdentities() []string }); ok && c.guardsIdentities && len(r.GetIdentities()) > 0 {
			for _, to := range append([]string{addr}, c.endpoints...) {
				if !onThisMachine(ctx, to) {
					return status.Errorf(codes.FailedPrecondition,
						"the identity is a private key, and would travel to %s in plain text: use --certs, or allow that with --identity-in-clear", to)
				}
			}
		}
		return invoke(ctx, method, req, reply, conn, opts...)
	}
}

// onThisMachine is false in any doubt.
func onThisMachine(ctx context.Context, addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	ips, err := net.DefaultResolver.LookupIP(context.WithoutCancel(ctx), "ip", host)
	own, _ := net.InterfaceAddrs()
	return err == nil && !slices.ContainsFunc(ips, func(ip net.IP) bool {
		return !ip.IsLoopback() && !ip.IsUnspecified() && !slices.ContainsFunc(own, func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	})
}
