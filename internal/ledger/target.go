package ledger

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
)

// Target is a cluster of Seam or of etcd, and the way to it.
type Target struct {
	Endpoints []string
	TLS       *tls.Config // nil to connect in the clear
	// Etcd sends the traffic through the etcd API.
	Etcd bool
	// Clients is how many of Seam's clients share the traffic; at 0, each lane has its own.
	// Fewer batch better, but each handles a node's answers on one goroutine.
	Clients int
}

// Run connects, and runs the ledger as the function Run does. Against Seam,
// ranges are split and counted through its own API, whichever the traffic uses.
func (t Target) Run(ctx context.Context, cfg Config) (*Report, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	if t.Etcd && cfg.RequestIDs {
		return nil, errors.New("the etcd API has no request IDs")
	} else if t.Etcd && cfg.Feed {
		return nil, errors.New("a feed can be checked only with the native API")
	}
	lister := t.listerOf(cfg.Seed)
	defer lister.close()
	_, err := lister.IDs(ctx)
	isSeam := status.Code(err) != codes.Unimplemented
	switch {
	case isSeam && err != nil:
		return nil, fmt.Errorf("cannot reach the cluster: %s", status.Convert(err).Message())
	case !isSeam && !t.Etcd:
		return nil, errors.New("these endpoints are not Seam's: if they are etcd's, use the etcd API")
	}

	var (
		store  Store
		ranges Ranges
	)
	if isSeam {
		var n native
		for range cmp.Or(max(t.Clients, 0), cfg.lanes()) {
			c, err := client.New(client.Config{Endpoints: t.Endpoints, TLS: t.TLS, Insecure: t.TLS == nil, Timeout: cfg.Timeout})
			if err != nil {
				return nil, err
			}
			defer c.Close()
			n.clients = append(n.clients, c)
		}
		if cfg.Feed {
			if n.watcher, err = client.New(client.Config{Endpoints: t.Endpoints, TLS: t.TLS, Insecure: t.TLS == nil}); err != nil {
				return nil, err
			}
			defer n.watcher.Close()
		}
		store, ranges = n, seamRanges{n, lister}
	}
	if t.Etcd {
		e, err := dialEtcd(t.Endpoints, t.TLS)
		if err != nil {
			return nil, err
		}
		defer e.Close()
		store = e
	}
	return Run(ctx, cfg, store, ranges)
}

type seamRanges struct {
	native
	*lister
}

// lister reads a span's routes from one node, for as long as that node answers. Asking
// the ranges themselves, as the client does, would wake them all each time.
// It is not safe for concurrent use.
type lister struct {
	target Target
	span   keys.Span
	next   int
	conn   *grpc.ClientConn
}

func (t Target) listerOf(seed uint64) *lister {
	return &lister{target: t, span: keys.Prefix([]byte(Prefix(seed)))}
}

// IDs is for Ranges.
func (l *lister) IDs(ctx context.Context) (ids []uint64, err error) {
	var routes []*seampb.Route
	for range l.target.Endpoints {
		if routes, err = l.routes(ctx); err == nil || status.Code(err) == codes.Unimplemented {
			break
		}
		l.close()
	}
	if ids = newest(routes); len(ids) > 0 {
		ids[0] = 0 // it may hold others' keys too, and a split among those would take its ID out of the span with no merge
	}
	return ids, err
}

// newest returns the IDs of the ranges whose first key no newer one holds. While news travels,
// a range that was merged away may be listed beside its heir. It is called
// often, so it must not cost the driver a table of thousands of ranges.
func newest(routes []*seampb.Route) (ids []uint64) {
	routes = slices.DeleteFunc(routes, func(r *seampb.Route) bool { return r.Range == nil })
	slices.SortFunc(routes, func(a, b *seampb.Route) int { return bytes.Compare(a.Range.Start, b.Range.Start) })
	var last *seampb.Descriptor
	for _, route := range routes {
		switch d := route.Range; {
		case last == nil || !last.Span().Contains(d.Start):
			ids, last = append(ids, d.Id), d
		case d.Generation > last.Generation && bytes.Equal(d.Start, last.Start):
			ids[len(ids)-1], last = d.Id, d
		case d.Generation > last.Generation: // it has split from last
			ids, last = append(ids, d.Id), d
		}
	}
	return ids
}

func (l *lister) routes(ctx context.Context) (_ []*seampb.Route, err error) {
	timeout := time.Second
	if l.conn == nil {
		security := insecure.NewCredentials()
		if l.target.TLS != nil {
			security = credentials.NewTLS(l.target.TLS)
		}
		addr := l.target.Endpoints[l.next%len(l.target.Endpoints)]
		l.next++
		if l.conn, err = grpc.NewClient(addr, grpc.WithTransportCredentials(security)); err != nil {
			return nil, err
		}
		timeout *= 2
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	resp, err := seampb.NewKVClient(l.conn).Routes(ctx, &seampb.RoutesRequest{Start: l.span.Start, End: l.span.End}, grpc.MaxCallRecvMsgSize(math.MaxInt32))
	return resp.GetRoutes(), err
}

func (l *lister) close() {
	if l.conn != nil {
		l.conn.Close()
		l.conn = nil
	}
}
