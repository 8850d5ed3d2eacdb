package client

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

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
// If the certificate has that cursor already, it stays where it is, and takes any new ttl. One that has ended begins anew.
// So a reader may call this at each start, and take a copy if the cursor is [Cursor.New].
func (c *Client) CreateCursor(ctx context.Context, name string, start, end []byte, ttl time.Duration) (Cursor, error) {
	span, err := spanOf(start, end)
	if err != nil {
		return Cursor{}, err
	}
	return c.oneCursor(ctx, seampb.CursorRequest_CREATE, &seampb.Cursor{Name: name, Start: span.Start, End: span.End, Ttl: int64(ttl)})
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
	return c.oneCursor(ctx, seampb.CursorRequest_ADVANCE, &seampb.Cursor{Name: name, Timestamp: to})
}

// Cursor returns one, or [ErrNoCursor].
func (c *Client) Cursor(ctx context.Context, name string) (Cursor, error) {
	return c.oneCursor(ctx, seampb.CursorRequest_GET, &seampb.Cursor{Name: name})
}

// Cursors returns those whose keys the certificate may read, the furthest behind first.
func (c *Client) Cursors(ctx context.Context) ([]Cursor, error) {
	return c.askCursors(ctx, seampb.CursorRequest_LIST, nil)
}

// DropCursor ends a cursor, so that its history can be collected.
func (c *Client) DropCursor(ctx context.Context, name string) error {
	cursor, err := c.Cursor(ctx, name)
	if err == nil { // an attempt that arrives late must not end a later cursor of that name
		_, err = c.oneCursor(ctx, seampb.CursorRequest_DROP, &seampb.Cursor{Name: name, Created: cursor.created})
	}
	return err
}

func (c *Client) oneCursor(ctx context.Context, kind seampb.CursorRequest_Kind, asked *seampb.Cursor) (Cursor, error) {
	list, err := c.askCursors(ctx, kind, asked)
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

func (c *Client) askCursors(ctx context.Context, kind seampb.CursorRequest_Kind, asked *seampb.Cursor) (list []Cursor, _ error) {
	if _, limited := ctx.Deadline(); !limited {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.config.Timeout)
		defer cancel()
	}
	if asked != nil && strings.ToValidUTF8(asked.Name, "") != asked.Name {
		return nil, invalid("a cursor's name must be UTF-8")
	} else if err := c.learnCluster(ctx); err != nil {
		return nil, err
	}
	if c.config.Local != nil { // another node may be able to judge the caller, so this one must not keep it waiting
		if err := certs.GrantIn(ctx).AwaitJudgment(ctx); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	type answer struct {
		*seampb.CursorResponse
		err error
	}
	req := &seampb.CursorRequest{Kind: kind, Cursor: asked, Cluster: c.identity.cluster()}
	for cause := error(nil); ; {
		nodes := c.nodes.inOrder(0)
		if c.config.Local != nil { // another node would not know who asks
			nodes = nodes[:1]
		}
		a, failures := hedge.First(ctx, len(nodes), cursorHedge, func(ctx context.Context, i int) (answer, error) {
			resp, err := c.callCursors(ctx, nodes[i].addr, req)
			if meaning := cursorErrors[status.Code(err)]; meaning != nil {
				return answer{err: fmt.Errorf("%w: %s", meaning, status.Convert(err).Message())}, nil
			}
			return answer{CursorResponse: resp}, err
		})
		if failures == nil {
			for _, cursor := range a.GetCursors() {
				list = append(list, Cursor{cursor.Name, cursor.Start, cursor.End, cursor.Timestamp, PositionAt(c, cursor.Timestamp), time.Duration(cursor.Ttl), cursor.By, cursor.Timestamp == cursor.Created, cursor.Created})
			}
			return list, a.err
		} else if cause == nil || ctx.Err() == nil {
			cause = failures[0]
		}
		if !sleep.For(ctx, feedRetryAfter) || c.lifetime.Err() != nil {
			if kind == seampb.CursorRequest_LIST || kind == seampb.CursorRequest_GET {
				return nil, fmt.Errorf("%w: %s", ErrUnavailable, status.Convert(cause).Message())
			}
			return nil, fmt.Errorf("%w, and the call is safe to repeat: %s", ErrUnknownOutcome, status.Convert(cause).Message())
		}
	}
}

// callCursors has a connection of its own. Such calls are rare, and may wait for seconds.
func (c *Client) callCursors(ctx context.Context, addr string, req *seampb.CursorRequest) (*seampb.CursorResponse, error) {
	if c.config.Local != nil {
		return c.config.Cursors(ctx, req)
	}
	creds := insecure.NewCredentials()
	if c.config.TLS != nil {
		creds = credentials.NewTLS(c.config.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(creds), grpc.WithNoProxy(),
		grpc.WithContextDialer(c.connect))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return seampb.NewCursorsClient(conn).Do(ctx, req)
}
