// Package etcdapi serves the etcd v3 KV API on top of Seam's own client, so that
// any node answers for any key. A revision is a Seam timestamp. docs/etcd.md
// lists what is the same as in etcd and what is not.
package etcdapi

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/rpc"
)

// Node is what the API must know of the node that serves it.
type Node struct {
	// Addr is the advertised address, by which the client knows the node.
	Addr string
	// TLS says whether the members' URLs are https.
	TLS bool
	// MaxResponse is the size of the largest response.
	MaxResponse int64
	// IDs goes into every response, and must be cheap.
	IDs       func() (cluster, store uint64)
	DiskBytes func() int64
	Members   func() []*seampb.Address
	History   History
	// Stopping is closed when the node takes no more requests.
	Stopping <-chan struct{}
	// SureTime is the cluster's clock, or 0 while the node is unsure of it.
	SureTime func() int64
	// CutOff says why the node cannot serve, where another might, or returns nil.
	CutOff func() error
	// Outnumbered reports whether the node hears from no more than half of the stores.
	Outnumbered func() bool
	// Caller names the certificate behind a call, as the audit trail does.
	Caller func(context.Context) string
}

// Register adds the KV and Watch services to a server, and the parts of the Maintenance,
// Auth and Cluster services that tools call before they start.
func Register(s *rpc.Server, c *client.Client, node Node) *Watches {
	kv := &kvServer{c: c, node: node, budget: &budget{most: min(node.MaxResponse, 1<<30)}}
	pb.RegisterKVServer(s.Through(guard), kv)
	s.RegisterInline(pb.KV_ServiceDesc.ServiceName, func(ctx context.Context) rpc.Inline {
		if !certs.GrantIn(ctx).Unlimited() {
			return nil // its calls must pass the guard
		}
		if certs.GrantIn(ctx).InDoubt() {
			return nil // they must wait there
		}
		return inline{kv, c.NewBatch()}
	})
	pb.RegisterMaintenanceServer(s, &maintenanceServer{c: c, node: node})
	pb.RegisterAuthServer(s, authServer{})
	pb.RegisterClusterServer(s, &clusterServer{node: node})
	watches := newWatches(stepByStep{c}, node)
	pb.RegisterWatchServer(s, watches)
	return watches
}

type kvServer struct {
	pb.UnimplementedKVServer
	c       *client.Client
	node    Node
	budget  *budget
	deletes deleteLines
}

// raftTerm stands in for what each range has its own of. Clients expect a term
// to be positive and never to fall.
const raftTerm = 1

// unsureFor is how long a call waits for a node that has just started or woken to learn the time.
const unsureFor = time.Second

var errUnsure = status.Error(codes.Unavailable, "seam: the node hears no other, and is unsure of the time")

// awaitTime fails if the node's clock may be behind by any amount.
func (n Node) awaitTime(ctx context.Context) error {
	for began := time.Now(); n.SureTime() == 0; {
		if time.Since(began) > unsureFor || !sleep.For(ctx, 10*time.Millisecond) {
			return errUnsure
		}
	}
	return nil
}

func (n Node) header(revision int64) *pb.ResponseHeader {
	return n.headerIn(new(pb.ResponseHeader), revision)
}

func (n Node) headerIn(h *pb.ResponseHeader, revision int64) *pb.ResponseHeader {
	h.ClusterId, h.MemberId = n.IDs()
	h.Revision, h.RaftTerm = revision, raftTerm
	return h
}

func keyValueOf(item client.Item) *mvccpb.KeyValue { return keyValueIn(new(mvccpb.KeyValue), item) }

func keyValueIn(kv *mvccpb.KeyValue, item client.Item) *mvccpb.KeyValue {
	kv.Key, kv.Value = item.Key, item.Value
	kv.CreateRevision, kv.ModRevision, kv.Version = item.Created, item.Modified, item.Version
	return kv
}

// foundIn returns the item of a result, or nil.
func foundIn(r client.Result) *mvccpb.KeyValue {
	if !r.Found {
		return nil
	}
	return keyValueOf(r.Item)
}

// mayHaveApplied is the code of a write that may have happened, or has, and whose answer is lost. Some libraries
// repeat any call that ends in Unavailable, ResourceExhausted, Unknown, Internal or Aborted.
const mayHaveApplied = codes.DataLoss

// statusOf translates an error of the client.
func statusOf(ctx context.Context, err error) error {
	code := codes.Unavailable
	switch {
	case ctx.Err() != nil:
		code = status.FromContextError(ctx.Err()).Code()
	case errors.Is(err, client.ErrUnknownOutcome):
		code = mayHaveApplied
	case errors.Is(err, client.ErrInvalid):
		code = codes.InvalidArgument
	case errors.Is(err, client.ErrOverloaded):
		code = codes.ResourceExhausted
	}
	return &translated{status.New(code, "seam: "+err.Error()), err}
}

// translated is a status that keeps its cause.
type translated struct {
	status *status.Status
	cause  error
}

func (e *translated) Error() string              { return e.status.String() }
func (e *translated) GRPCStatus() *status.Status { return e.status }
func (e *translated) Unwrap() error              { return e.cause }

// readStatusOf is statusOf for a read. Only a revision that the caller chose can
// be compacted or in the future; if Seam chose it, another try will do better.
func readStatusOf(ctx context.Context, r *pb.RangeRequest, err error) error {
	switch {
	case r.Revision > 0 && errors.Is(err, client.ErrTooOld):
		return rpctypes.ErrGRPCCompacted
	case r.Revision > 0 && errors.Is(err, client.ErrFuture):
		return rpctypes.ErrGRPCFutureRev
	}
	return statusOf(ctx, err)
}
