package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/hedge"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/net/certs"
)

// cursorHedge is how long a node has for a call about a cursor, before another is asked too.
const cursorHedge = time.Second

var (
	// ErrNoCursor means that no cursor has the name. If one had, it was dropped or has expired, and the reader must begin with a new copy.
	ErrNoCursor = errors.New("there is no such cursor")
	// ErrCursorDenied means that the certificate may not read a cursor's keys, or would change another's cursor. It is also an ErrInvalid.
	ErrCursorDenied = fmt.Errorf("%w: permission denied", ErrInvalid)
)

// A Cursor keeps the history of a span from its timestamp on, so that the reader of a feed can be away for longer than history.keep.
type Cursor struct {
	Name string
	// An empty End is the end of the keyspace.
	Start, End []byte
	Timestamp  int64
	// Position is the timestamp and its cluster, for [WatchOptions].
	Position string
	// The cursor ends once its timestamp is TTL old.
	TTL time.Duration
	// By is the name in its creator's certificate. Only that and an admin's may change it.
	By string
	// New is set until it is first advanced. Its reader must then begin with a copy at its timestamp, whoever created it and when.
	New bool

	created int64
}

// CreateCursor makes a cursor at the present: after every write to the span that has been acknowledged, and before any that is sent
// after the call. A scan At its timestamp gives the copy from which a feed can begin. A ttl of 0 is 48 hours, and the most is a week.
//
// If the certificate has that cursor already, it stays where it is, and takes any new ttl. So a reader may call this at each start,
// and take a copy if the cursor is [Cursor.New]. One that has lapsed is [ErrNoCursor] until it is dropped, since its reader has missed changes.
func (c *Client) CreateCursor(ctx context.Context, name string, start, end []byte, ttl time.Duration) (Cursor, error) {
	return CreateCursorAsOf(ctx, c, 0, name, start, end, ttl)
}

// CreateCursorAsOf is [Client.CreateCursor] for a call that began at a moment from [CursorsAsOf]. With 0, it begins now.
func CreateCursorAsOf(ctx context.Context, c *Client, asOf int64, name string, start, end []byte, ttl time.Duration) (Cursor, error) {
	ctx, cancel := c.cursorContext(ctx)
	defer cancel()
	span, err := spanOf(start, end)
	if err == nil && asOf == 0 {
		_, asOf, err = CursorsAsOf(ctx, c)
	}
	if err != nil {
		return Cursor{}, err
	}
	asked := &seampb.Cursor{Name: name, Start: span.Start, End: span.End, Ttl: int64(ttl)}
	return c.oneCursor(ctx, &seampb.CursorRequest{Kind: seampb.CursorRequest_CREATE, Cursor: asked, AsOf: asOf})
}

// AdvanceCursor gives up the history before a feed's position, or before a timestamp in decimal. Call it once the changes through
// there are saved, and at most every few seconds. A cursor never goes back.
func (c *Client) AdvanceCursor(ctx context.Context, name, position string) (Cursor, error) {
	to, err := strconv.ParseInt(strings.TrimSpace(position), 10, 64)
	if err != nil {
		p, err := ParsePosition(position)
		if err != nil {
			return Cursor{}, err
		} else if err := c.learnCluster(ctx); err != nil {
			return Cursor{}, err
		} else if to = p.Checkpoint; p.Cluster != c.identity.cluster() {
			return Cursor{}, fmt.Errorf("%w: it names %.80q, and this is %q", ErrOtherCluster, p.Cluster, c.identity.cluster())
		}
	}
	return c.oneCursor(ctx, &seampb.CursorRequest{Kind: seampb.CursorRequest_ADVANCE, Cursor: &seampb.Cursor{Name: name, Timestamp: to}})
}

// Cursor returns one, or [ErrNoCursor].
func (c *Client) Cursor(ctx context.Context, name string) (Cursor, error) {
	return c.oneCursor(ctx, &seampb.CursorRequest{Kind: seampb.CursorRequest_GET, Cursor: &seampb.Cursor{Name: name}})
}

// Cursors returns those whose keys the certificate may read, the furthest behind first.
func (c *Client) Cursors(ctx context.Context) ([]Cursor, error) {
	list, _, err := CursorsAsOf(ctx, c)
	return list, err
}

// CursorsAsOf is [Client.Cursors], and also names that moment. That is 0 before cluster version 5.
func CursorsAsOf(ctx context.Context, c *Client) (list []Cursor, asOf int64, _ error) {
	return c.askCursors(ctx, &seampb.CursorRequest{Kind: seampb.CursorRequest_LIST})
}

// DropCursor ends a cursor, so that its history can be collected. It also frees the name of one that has lapsed.
func (c *Client) DropCursor(ctx context.Context, name string) error {
	return DropCursorAsOf(ctx, c, 0, name)
}

// DropCursorAsOf is to [Client.DropCursor] what [CreateCursorAsOf] is to [Client.CreateCursor].
func DropCursorAsOf(ctx context.Context, c *Client, asOf int64, name string) (err error) {
	ctx, cancel := c.cursorContext(ctx)
	defer cancel()
	var cursor Cursor
	if asOf == 0 {
		_, asOf, err = CursorsAsOf(ctx, c)
	}
	if err == nil && asOf == 0 { // the cluster is at version 4, where a drop names the cursor's first timestamp instead
		cursor, err = c.Cursor(ctx, name)
	}
	if err == nil {
		_, err = c.oneCursor(ctx, &seampb.CursorRequest{Kind: seampb.CursorRequest_DROP, Cursor: &seampb.Cursor{Name: name, Created: cursor.created}, AsOf: asOf})
	}
	return err
}

func (c *Client) cursorContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, limited := ctx.Deadline(); limited {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}

func (c *Client) oneCursor(ctx context.Context, req *seampb.CursorRequest) (Cursor, error) {
	list, _, err := c.askCursors(ctx, req)
	if err != nil {
		return Cursor{}, err
	} else if len(list) != 1 {
		return Cursor{}, fmt.Errorf("%w: the node gave %d cursors", ErrUnavailable, len(list))
	}
	return list[0], nil
}

func (c *Client) learnCluster(ctx context.Context) error {
	if c.identity.cluster() != "" {
		return nil
	} else if c.config.Local != nil {
		_, err := ClusterVersion(ctx, c)
		return err
	}
	return c.Connect(ctx)
}

// cursorErrors has the answers of a node. After any other error, the next node is asked.
var cursorErrors = map[codes.Code]error{
	codes.NotFound: ErrNoCursor, codes.PermissionDenied: ErrCursorDenied, codes.InvalidArgument: ErrInvalid, codes.FailedPrecondition: ErrRefused,
	codes.Unimplemented: fmt.Errorf("%w: the node's release has no cursors", ErrRefused),
}

func (c *Client) askCursors(ctx context.Context, req *seampb.CursorRequest) (list []Cursor, asOf int64, _ error) {
	ctx, cancel := c.cursorContext(ctx)
	defer cancel()
	if !utf8.ValidString(req.Cursor.GetName()) {
		return nil, 0, invalid("a cursor's name must be UTF-8")
	} else if err := c.learnCluster(ctx); err != nil {
		return nil, 0, err
	}
	if c.config.Local != nil { // another node may be able to judge the caller, so this one must not keep it waiting
		if err := certs.GrantIn(ctx).AwaitJudgment(ctx); err != nil {
			return nil, 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	type answer struct {
		*seampb.CursorResponse
		err error
	}
	req.Cluster = c.identity.cluster()
	reads := req.Kind == seampb.CursorRequest_LIST || req.Kind == seampb.CursorRequest_GET
	var reached atomic.Int32 // attempts that may have reached a node
	for cause := error(nil); ; {
		nodes := c.nodes.inOrder(0)
		if c.config.Local != nil { // another node would not know who asks
			nodes = nodes[:1]
		}
		a, failures := hedge.First(ctx, len(nodes), cursorHedge, func(ctx context.Context, i int) (answer, error) {
			resp, err := c.callCursors(ctx, nodes[i].addr, req, &reached)
			if meaning := cursorErrors[status.Code(err)]; meaning != nil {
				return answer{err: fmt.Errorf("%w: %s", meaning, status.Convert(err).Message())}, nil
			}
			return answer{CursorResponse: resp}, err
		})
		if failures == nil {
			// A refusal speaks only for its own attempt. But if there is no cursor, nothing is left of what another did.
			if a.err != nil && !reads && reached.Load() > 1 && !errors.Is(a.err, ErrNoCursor) {
				return nil, 0, fmt.Errorf("%w, since an earlier attempt had no answer: %v", ErrUnknownOutcome, a.err)
			}
			for _, cursor := range a.GetCursors() {
				c.clock.reach(cursor.Created) // its timestamp is a caller's word, and may be ahead
				list = append(list, Cursor{cursor.Name, cursor.Start, cursor.End, cursor.Timestamp, PositionAt(c, cursor.Timestamp), time.Duration(cursor.Ttl), cursor.By, cursor.Timestamp == cursor.Created, cursor.Created})
			}
			return list, a.GetAsOf(), a.err
		} else if cause == nil || ctx.Err() == nil {
			cause = failures[0]
		}
		if !sleep.For(ctx, feedRetryAfter) || c.lifetime.Err() != nil {
			if reads {
				return nil, 0, fmt.Errorf("%w: %s", ErrUnavailable, status.Convert(cause).Message())
			}
			return nil, 0, fmt.Errorf("%w, and the call is safe to repeat: %s", ErrUnknownOutcome, status.Convert(cause).Message())
		}
	}
}

// callCursors has a connection of its own. Such calls are rare, and may wait for seconds.
func (c *Client) callCursors(ctx context.Context, addr string, req *seampb.CursorRequest, reached *atomic.Int32) (*seampb.CursorResponse, error) {
	if c.config.Local != nil {
		reached.Add(1)
		return c.config.Cursors(ctx, req)
	}
	creds := insecure.NewCredentials()
	if c.config.TLS != nil {
		creds = credentials.NewTLS(c.config.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(creds), grpc.WithNoProxy(),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := c.connect(ctx, addr)
			if err == nil {
				reached.Add(1)
			}
			return conn, err
		}))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return seampb.NewCursorsClient(conn).Do(ctx, req)
}
