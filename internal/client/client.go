// Package client takes requests to the replicas of their ranges, and retries them. Each node has one, and so has
// each Go program, behind the public package of the same name.
//
// That package is generated from this one. The names in client/names.txt are public, with their comments.
package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/base/scratch"
	"github.com/seamkv/seam/internal/base/spare"
	"github.com/seamkv/seam/internal/cluster/directory"
	"github.com/seamkv/seam/internal/net/socket"
)

// The longest key and the longest value, in bytes.
const (
	MaxKeySize   = keys.MaxKeySize
	MaxValueSize = keys.MaxValueSize
)

const (
	defaultTimeout    = 15 * time.Second
	defaultMaxPending = 1 << 18
)

// Config says how to reach a cluster. It needs Endpoints, and either TLS or Insecure.
type Config struct {
	// Endpoints are the host:port addresses of some nodes. One that answers is
	// enough: the client learns the others' advertised addresses from it.
	Endpoints []string
	// Cluster is the ID of the cluster, as "seam status" shows it. If it is empty,
	// the first two endpoints that agree decide, or one if no other answers within a
	// second. A node of any other cluster is sent no request, so an address that has
	// been reused counts as one that is down.
	//
	// It is empty by default, as few callers have the ID at hand. Set it wherever another cluster may come to have one of the
	// addresses: it rules out paying into that one.
	Cluster string
	// TLS secures every connection, and [LoadTLS] makes one from a folder of certificates. If it has VerifyConnection,
	// that is also called for each open connection every two seconds, and an error closes the connection.
	TLS *tls.Config
	// Insecure allows plain text, for nodes that run with --insecure. So does SEAM_INSECURE=1 in the
	// environment. Neither has any effect if TLS is set.
	Insecure bool
	// Zone makes follower reads prefer the replicas in that zone.
	//
	// That spares them the way to another zone. It is off by default, as a client cannot tell where it runs. Set it if
	// the nodes have zones.
	Zone string
	// Timeout is how long a request is retried if its context has no deadline.
	// The default is 15 seconds. The requests of one scan or batch of reads share it, and [Client.Pages] has it anew for each page.
	Timeout time.Duration
	// OverloadTimeout, if set, is how long a request is retried while it is being
	// refused for overload, whatever its deadline.
	//
	// It is off by default, so that a request has all of its time. Set it if a caller would rather hear of overload early.
	OverloadTimeout time.Duration
	// MaxPending bounds the unfinished requests; any more fail at once with
	// ErrOverloaded. The default is 262,144.
	MaxPending int
	// Dial, if set, opens the connection to a node, as through a proxy.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// Host is what a node lends to the client that runs inside it.
type Host struct {
	// Local stands in for Config.Endpoints.
	Local Local
	// Scratch is where feeds read ahead.
	Scratch *scratch.Space
	// Detour returns a way to a node that cannot be reached directly, or nil.
	Detour func(addr string) Dialer
	// Share says which of the node's callers a context belongs to, so that one cannot hold back another's calls.
	Share func(context.Context) uint16
	// Limited says whether that caller may not write every key, so that other nodes ration its scans.
	Limited func(context.Context) bool
	// Actor names that caller, for the audit trail.
	Actor func(context.Context) *seampb.Actor
	// Hindered is told of a call that must be attempted again, for another reason than overload. It must not block.
	Hindered func(context.Context)
	// Cursors answers a call about cursors, for the caller that a context belongs to.
	Cursors func(context.Context, *seampb.CursorRequest) (*seampb.CursorResponse, error)
}

type setup struct {
	Config
	Host
}

// Local is a shortcut to the node that a client runs in.
type Local interface {
	// Addr is the node's advertised address.
	Addr() string
	// Now is the cluster's clock.
	Now() int64
	// Routes is the KV service's call of that name.
	Routes(context.Context, *seampb.RoutesRequest) (*seampb.RoutesResponse, error)
	// Submit starts requests, which it may keep, though not the slice. It responds to
	// each exactly once, from any goroutine, with a response that the client may keep.
	Submit(reqs []*seampb.Request, respond Responder)
	// Witness answers questions as the KV service's stream does.
	Witness([]*seampb.Question) []*seampb.Word
	// Account returns that of the caller whose call a context is part of, or nil.
	Account(context.Context) Account
}

// An Account is the memory that a [Local] node lets one of its callers take.
type Account interface {
	// Take counts bytes, or reports that there is no room.
	Take(bytes int64) bool
	// TakeSpare is Take for work that can be done without.
	TakeSpare(bytes int64) bool
	Release(bytes int64)
	// Limit is what all of the node's callers may take together.
	Limit() int64
}

// Responder receives the responses to requests given to a [Local]. Respond
// does not block and does not call back into the Local.
type Responder interface {
	// Context is that of the first request, and tells whom they are for. It is asked before any response.
	Context() context.Context
	Respond(*seampb.Response)
}

// Client is a connection to a cluster. It is safe for concurrent use, and
// batches best when a whole process shares one.
type Client struct {
	config  setup
	connect func(ctx context.Context, addr string) (net.Conn, error)
	// untimed is for tests of where requests go, which a busy machine must not change.
	untimed bool

	// lifetime ends with Close.
	lifetime context.Context
	stop     context.CancelFunc

	identity identity

	routes *directory.Table
	nodes  addressBook
	finder finder
	stalls stalls
	// overloaded has the calls that try again after a node was too busy.
	overloaded turns
	relays     relays
	marks      markRounds
	candidates candidates
	gathering  gathering
	pieces     knownPieces
	spareCalls spare.Pool[call, *call]
	// feeds has each open one's follower as a key.
	feeds sync.Map
	// feedsHold is what their rounds have charged to accounts.
	feedsHold atomic.Int64

	// These change all the time, so they keep off the cache lines of the rest.
	_       prefetch.Gap
	clock   clock
	_       prefetch.Gap
	pending atomic.Int64
	_       prefetch.Gap
}

// New returns a client. It connects on first use; see [Client.Connect]. Until it is
// closed, it also asks a node for the cluster's addresses every few seconds.
func New(config Config) (*Client, error) {
	if err := config.checkSecurity(); err != nil {
		return nil, err
	}
	return NewInside(Host{}, config)
}

// NewInside returns a node's own client.
func NewInside(host Host, config Config) (*Client, error) {
	if len(config.Endpoints) == 0 && host.Local == nil {
		return nil, fmt.Errorf("%w: no endpoints", ErrInvalid)
	}
	for _, addr := range config.Endpoints {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("%w: endpoint %q is not host:port", ErrInvalid, addr)
		}
	}
	if config.Timeout <= 0 {
		config.Timeout = defaultTimeout
	}
	if config.MaxPending <= 0 {
		config.MaxPending = defaultMaxPending
	}
	c := &Client{config: setup{config, host}, connect: socket.Dial, routes: directory.New()}
	if host.Scratch == nil {
		c.config.Scratch = &scratch.Space{Limit: feedScratchBytes}
	}
	if config.Dial != nil {
		c.connect = config.Dial
	}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	if config.Cluster != "" {
		c.identity.id.Store(&config.Cluster)
	}
	c.joinParts()
	if host.Local == nil {
		go c.finder.refresh()
	}
	return c, nil
}

func (c *Client) joinParts() *Client {
	c.clock.c, c.clock.epoch, c.finder.c, c.candidates.c = c, time.Now(), c, c
	c.nodes.init(c)
	return c
}

// Connect checks that some node answers. Unlike a request, it gives up as soon
// as every known node has refused. Calling it is optional.
func (c *Client) Connect(ctx context.Context) error {
	if _, err := c.finder.fetchRoutes(ctx, keys.Span{}, 1, 0); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// Close closes all connections. Unfinished requests fail with [ErrClosed].
func (c *Client) Close() error {
	c.stop()
	return nil
}

// accountOf returns nil outside a node, and for a node's own work.
func (c *Client) accountOf(ctx context.Context) Account {
	if c.config.Local == nil {
		return nil
	}
	return c.config.Local.Account(ctx)
}
