// Package admin is the operator's client. Unlike the data client it speaks to
// particular nodes, and puts what they say of themselves into one picture.
package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
	"github.com/seamkv/seam/internal/base/keys"
)

const (
	// hedgeAfter is how long an endpoint has before the next is asked as well.
	hedgeAfter = 200 * time.Millisecond
	// anyWithin is how long they all have, even if the caller would wait for ever.
	anyWithin = 10 * time.Second
	// idleAfter is how long an unused connection stays open.
	idleAfter = 30 * time.Second
	// scheme has gRPC dial an address as it is given.
	scheme = "passthrough:///"
)

// Client connects to nodes as it needs them. It is safe for concurrent use.
type Client struct {
	endpoints []string
	creds     credentials.TransportCredentials
	dialer    func(ctx context.Context, addr string) (net.Conn, error)
	// guardsIdentities is set while a private key must not leave this machine.
	guardsIdentities bool

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
	// cluster is that of the first endpoint to describe one.
	cluster string
}

// New returns a client that asks endpoints about the cluster. Without a TLS
// configuration it connects in the clear.
func New(endpoints []string, config *tls.Config) *Client {
	c := &Client{endpoints: endpoints, creds: insecure.NewCredentials(), guardsIdentities: config == nil, conns: map[string]*grpc.ClientConn{}}
	if config != nil {
		c.creds = watchful{credentials.NewTLS(config), config.VerifyConnection}
	}
	return c
}

// Within has a new client hear only one cluster, and returns it.
func (c *Client) Within(cluster string) *Client {
	c.cluster = cluster
	return c
}

// Through has a new client make its connections with a function, and returns it.
func (c *Client) Through(dial func(ctx context.Context, addr string) (net.Conn, error)) *Client {
	c.dialer = dial
	return c
}

// Close ends all connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		conn.Close()
	}
	c.conns = nil
}

// Conn returns the connection to a node.
func (c *Client) Conn(addr string) (*grpc.ClientConn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns == nil {
		return nil, errors.New("the client is closed")
	}
	if conn := c.conns[addr]; conn != nil {
		return conn, nil
	}
	conn, err := grpc.NewClient(scheme+addr,
		grpc.WithTransportCredentials(c.creds),
		grpc.WithContextDialer(c.dial),
		grpc.WithUnaryInterceptor(c.guardIdentities(addr)),
		grpc.WithNoProxy(),
		grpc.WithIdleTimeout(idleAfter),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 2, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err == nil {
		c.conns[addr] = conn
	}
	return conn, err
}

// Error is a node's refusal or silence.
type Error struct {
	Addr    string
	Code    codes.Code
	Message string
}

func (e *Error) Error() string { return e.Addr + ": " + e.Message }

// Code returns the gRPC code of an error from this package.
func Code(err error) codes.Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return status.Code(err)
}

// call runs fn on a connection to addr, and names addr in its error.
func call[T any](c *Client, addr string, fn func(*grpc.ClientConn) (T, error)) (result T, err error) {
	conn, err := c.Conn(addr)
	if err != nil {
		return result, err
	}
	if result, err = fn(conn); err != nil {
		s := status.Convert(err)
		if s.Code() == codes.DeadlineExceeded && strings.Contains(s.Message(), "context deadline") {
			return result, &Error{addr, s.Code(), "no answer in time"}
		}
		return result, &Error{addr, s.Code(), Plain(s.Message())}
	}
	return result, nil
}

// callAny returns the first answer from an endpoint. If there is none, it
// prefers a refusal to a silence, as the more telling.
func callAny[T any](ctx context.Context, c *Client, fn func(context.Context, *grpc.ClientConn) (T, error)) (result T, _ error) {
	if len(c.endpoints) == 0 {
		return result, errors.New("there are no endpoints")
	}
	ctx, cancel := context.WithTimeout(ctx, anyWithin)
	defer cancel()
	result, failures := hedge.First(ctx, len(c.endpoints), hedgeAfter, func(ctx context.Context, i int) (T, error) {
		return call(c, c.endpoints[i], func(conn *grpc.ClientConn) (T, error) { return fn(ctx, conn) })
	})
	for _, failure := range failures {
		if code := Code(failure); code != codes.Unavailable && code != codes.DeadlineExceeded {
			return result, failure
		}
	}
	return result, cmp.Or(failures...)
}

// Init founds a cluster. Only one node is ever asked to: the first that answers.
func (c *Client) Init(ctx context.Context, force bool) (*seampb.InitResponse, error) {
	addr, err := callAny(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (string, error) {
		_, err := seampb.NewAdminClient(conn).Status(ctx, &seampb.StatusRequest{})
		if status.Code(err) == codes.FailedPrecondition {
			err = nil
		}
		return strings.TrimPrefix(conn.Target(), scheme), err
	})
	if err != nil {
		return nil, err
	}
	return call(c, addr, func(conn *grpc.ClientConn) (*seampb.InitResponse, error) {
		return seampb.NewAdminClient(conn).Init(ctx, &seampb.InitRequest{Force: force})
	})
}

// Status describes the cluster as one of the endpoints knows it.
func (c *Client) Status(ctx context.Context) (*seampb.StatusResponse, error) {
	return callAny(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*seampb.StatusResponse, error) {
		resp, err := seampb.NewAdminClient(conn).Status(ctx, &seampb.StatusRequest{})
		return resp, cmp.Or(err, c.recognize(resp.GetCluster()))
	})
}

// recognize makes an endpoint in another cluster count as silent. Its address may have been
// reused, and that cluster's ranges would confirm that they need none of this one's stores.
func (c *Client) recognize(cluster string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cluster = cmp.Or(c.cluster, cluster); cluster != c.cluster {
		return status.Errorf(codes.Unavailable, "the node is in cluster %s, not %s", cluster, c.cluster)
	}
	return nil
}

// knownCluster returns the cluster that recognize has settled on, or "".
func (c *Client) knownCluster() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cluster
}

// Inspect describes the replicas of the node at addr.
func (c *Client) Inspect(ctx context.Context, addr string, req *seampb.InspectRequest) (*seampb.InspectResponse, error) {
	return call(c, addr, func(conn *grpc.ClientConn) (*seampb.InspectResponse, error) {
		return seampb.NewAdminClient(conn).Inspect(ctx, req)
	})
}

// Read makes one attempt at a read on the node at addr, and nowhere else.
func (c *Client) Read(ctx context.Context, addr string, read *seampb.Read) (*seampb.Response, error) {
	responses, err := c.ReadAll(ctx, addr, []*seampb.Read{read})
	if err != nil {
		return nil, err
	}
	return responses[0], nil
}

// ReadAll is [Client.Read] for several reads in one exchange. It fails if any does.
func (c *Client) ReadAll(ctx context.Context, addr string, reads []*seampb.Read) ([]*seampb.Response, error) {
	requests := make([]*seampb.Request, len(reads))
	for i, read := range reads {
		requests[i] = &seampb.Request{Read: read, Admin: true}
	}
	responses, err := c.exchange(ctx, addr, requests)
	for _, r := range responses {
		if r.Error != nil {
			return nil, &Error{addr, codes.Unavailable, r.Error.Message}
		}
	}
	return responses, err
}

// exchange sends requests to one node, and returns the responses in their order.
func (c *Client) exchange(ctx context.Context, addr string, requests []*seampb.Request) ([]*seampb.Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return call(c, addr, func(conn *grpc.ClientConn) ([]*seampb.Response, error) {
		stream, err := seampb.NewKVClient(conn).Stream(ctx)
		if err != nil {
			return nil, err
		}
		_ = stream.Send(&seampb.RequestBatch{}) // a ping
		pong, err := stream.Recv()
		if err := cmp.Or(err, c.recognize(pong.GetCluster())); err != nil {
			return nil, err
		}
		for i, r := range requests {
			r.Tag = uint64(i)
		}
		_ = stream.Send(&seampb.RequestBatch{Requests: requests}) // Recv tells why it failed.
		responses := make([]*seampb.Response, len(requests))
		for left := len(requests); left > 0; {
			batch, err := stream.Recv()
			if err != nil {
				return nil, err
			}
			for _, r := range batch.Responses {
				if r.Tag < uint64(len(responses)) && responses[r.Tag] == nil {
					responses[r.Tag] = r
					left--
				}
			}
		}
		return responses, nil
	})
}

func (c *Client) routes(ctx context.Context) (*seampb.RoutesResponse, error) {
	return c.routesOf(ctx, keys.Span{})
}

func (c *Client) routesOf(ctx context.Context, span keys.Span) (*seampb.RoutesResponse, error) {
	return c.firstRoutes(ctx, span, 0)
}

// firstRoutes returns all of a span's if the limit is 0.
func (c *Client) firstRoutes(ctx context.Context, span keys.Span, limit uint32) (*seampb.RoutesResponse, error) {
	return callAny(ctx, c, func(ctx context.Context, conn *grpc.ClientConn) (*seampb.RoutesResponse, error) {
		resp, err := seampb.NewKVClient(conn).Routes(ctx, &seampb.RoutesRequest{Start: span.Start, End: span.End, Limit: limit})
		return resp, cmp.Or(err, c.recognize(resp.GetCluster()))
	})
}

// Plain words a client's account of a failed connection for an operator, and leaves
// any other message as it is.
func Plain(message string) string {
	const badCertificate, refusedCertificate = "remote error: tls: bad certificate", "the node refuses this certificate, which may be revoked, expired or from another authority"
	before, reason, ok := strings.Cut(message, "connection error: desc = ")
	switch {
	case !ok: // the Go client's words, if any
		return strings.NewReplacer(
			"tls: first record does not look like a TLS handshake", "the node does not use TLS: use --insecure",
			badCertificate, refusedCertificate,
			"hung up on plain text", "hung up: if it uses TLS, use --certs").Replace(message)
	case strings.Contains(reason, "connection refused"):
		reason = "connection refused"
	case strings.Contains(reason, "does not look like a TLS handshake"):
		reason = "the node does not use TLS: use --insecure"
	case strings.Contains(reason, badCertificate):
		reason = refusedCertificate
	case strings.Contains(reason, "error reading server preface") && !strings.Contains(reason, "tls:"):
		reason = "the node hung up: if it uses TLS, use --certs"
	}
	return before + strings.NewReplacer("transport: ", "", `"`, "", `\`, "").Replace(reason)
}
