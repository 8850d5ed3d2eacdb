package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

// footprint is about what a KeyValue takes in memory.
func footprint(key, value []byte) int { return len(key) + len(value) + 128 }

// weightOf is the footprint of all that a response has.
func weightOf(resp *pb.RangeResponse) (bytes int) {
	for _, kv := range resp.GetKvs() {
		bytes += footprint(kv.Key, kv.Value)
	}
	return bytes
}

// isOneKey reports whether a request's key and range_end name a single key.
func isOneKey(key, rangeEnd []byte) bool {
	return len(rangeEnd) == 0 || len(rangeEnd) == len(key)+1 && rangeEnd[len(key)] == 0 && bytes.HasPrefix(rangeEnd, key)
}

// endOf translates the range_end of a span. In etcd a reversed span is empty.
func endOf(key, rangeEnd []byte) []byte {
	switch {
	case string(rangeEnd) == "\x00":
		return nil
	case bytes.Compare(rangeEnd, key) < 0:
		return key
	}
	return rangeEnd
}

func checkRange(r *pb.RangeRequest) error {
	switch {
	case len(r.GetKey()) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case r.SortOrder < pb.RangeRequest_NONE || r.SortOrder > pb.RangeRequest_DESCEND,
		r.SortTarget < pb.RangeRequest_KEY || r.SortTarget > pb.RangeRequest_VALUE:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

// consistency appends the options that say when and where a Range is read.
func (s *kvServer) consistency(options []client.ReadOption, r *pb.RangeRequest) []client.ReadOption {
	switch {
	case r.Revision > 0:
		options = append(options, client.At(r.Revision), client.Covering())
	case r.Serializable:
		options = append(options, client.Recent())
	default: // callers go on to read other keys at the header's revision
		options = append(options, client.Covering())
	}
	if r.Serializable {
		options = append(options, client.PreferNode(s.node.Addr))
	}
	return options
}

// Range reads a key or a span.
func (s *kvServer) Range(ctx context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := checkRange(r); err != nil {
		return nil, err
	}
	return rpc.Compose(ctx, func(ctx context.Context) (*pb.RangeResponse, error) { return s.read(ctx, r, s.consistency(nil, r)) })
}

// read answers a Range that has been checked, with options that say when and where.
func (s *kvServer) read(ctx context.Context, r *pb.RangeRequest, when []client.ReadOption) (*pb.RangeResponse, error) {
	switch {
	case s.compacted(r):
		return nil, rpctypes.ErrGRPCCompacted
	case isOneKey(r.Key, r.RangeEnd):
		got, err := s.c.Do(ctx, client.OpGet(r.Key, when...))
		return new(oneKey).answer(ctx, s.node, r, got, err)
	case r.CountOnly:
		count, revision, err := s.c.Count(ctx, r.Key, endOf(r.Key, r.RangeEnd), when...)
		if err != nil {
			return nil, readStatusOf(ctx, r, err)
		}
		return &pb.RangeResponse{Header: s.node.header(revision), Count: count}, nil
	}
	return s.scan(ctx, r, when, nil)
}

// RangeStream is Range without a bound on the size of the result.
func (s *kvServer) RangeStream(r *pb.RangeRequest, stream grpc.ServerStreamingServer[pb.RangeStreamResponse]) error {
	if err := permit(stream.Context(), r); err != nil {
		return err
	}
	if err := checkRange(r); err != nil {
		return err
	}
	draft, err := memory.ComposeStream(stream.Context(), time.Now, sleep.For, func(ctx context.Context) error {
		return s.stream(ctx, r, s.consistency(nil, r), func(resp *pb.RangeResponse) error {
			memory.DraftOf(ctx).Finalize()
			return stream.Send(&pb.RangeStreamResponse{RangeResponse: resp})
		})
	})
	draft.Release()
	return err
}

// stream is read, in parts if it can be.
func (s *kvServer) stream(ctx context.Context, r *pb.RangeRequest, when []client.ReadOption, send func(*pb.RangeResponse) error) (err error) {
	var last *pb.RangeResponse
	if s.compacted(r) || isOneKey(r.Key, r.RangeEnd) || r.CountOnly || !byKey(r) {
		last, err = s.read(ctx, r, when)
	} else {
		last, err = s.scan(ctx, r, when, send)
	}
	if err != nil {
		return err
	}
	return send(last)
}

// scan answers a Range of a span. If the result is sorted by key, flush may take its
// items as they come. The last of them are always left for the response, since a caller
// whose page is full looks no further for the revision, or for whether there is more.
func (s *kvServer) scan(ctx context.Context, r *pb.RangeRequest, when []client.ReadOption, flush func(*pb.RangeResponse) error) (*pb.RangeResponse, error) {
	sel := newSelection(r)
	sel.inOrder = byKey(r)
	options := append(slices.Clip(when), direction(r))
	if r.KeysOnly && r.SortTarget != pb.RangeRequest_VALUE {
		options = append(options, client.KeysOnly())
	}
	stopsEarly := r.Limit > 0 && byKey(r) && !hasFilters(r)
	if stopsEarly {
		options = append(options, client.Limit(sel.room+1))
	}
	resp := &pb.RangeResponse{Header: s.node.header(0)}
	held := claimFor(ctx)
	defer held.release()
	if !held.draft.MayBegin() {
		return nil, errNoMemory
	}
	sending := 0 // the items before these, and their encoding, while the caller is slow to read
	for page, err := range s.c.Pages(ctx, r.Key, endOf(r.Key, r.RangeEnd), options...) {
		if err != nil {
			return nil, readStatusOf(ctx, r, err)
		}
		resp.Header.Revision = page.Timestamp
		resp.Count += int64(len(page.Items))
		sel.add(page.Items)
		if err := s.budget.checkResponse(sel.bytes); err != nil {
			return nil, err
		}
		if err := held.resize(sel.bytes + sending); err != nil {
			return nil, err
		}
		if flush == nil {
			continue
		}
		size := sel.bytes
		if next := sel.take(); len(next) > 0 {
			if len(resp.Kvs) > 0 {
				if err := flush(&pb.RangeResponse{Kvs: resp.Kvs}); err != nil {
					return nil, err
				}
			}
			resp.Kvs, sending = next, 2*size
		}
	}
	if flush == nil {
		resp.Kvs = sel.take()
	}
	if resp.More = sel.more; resp.More && stopsEarly {
		beyond, err := s.countBeyond(ctx, r, resp, when)
		if err != nil {
			return nil, readStatusOf(ctx, r, err)
		}
		resp.Count = r.Limit + beyond
	}
	return resp, nil
}

// countBeyond counts the keys that a limit left out, at the page's revision.
func (s *kvServer) countBeyond(ctx context.Context, r *pb.RangeRequest, page *pb.RangeResponse, when []client.ReadOption) (int64, error) {
	if r.Revision <= 0 && !r.Serializable { // the page's revision is current for the whole span, even if it is provisional
		when = nil
	}
	last := page.Kvs[len(page.Kvs)-1].Key
	start, end := append(slices.Clip(last), 0), endOf(r.Key, r.RangeEnd)
	if r.SortOrder == pb.RangeRequest_DESCEND {
		start, end = r.Key, last
	}
	n, _, err := s.c.Count(ctx, start, end, append(slices.Clip(when), client.AtConfirmed(page.Header.Revision))...)
	return n, err
}

// A selection filters, sorts and limits items that arrive in key order. With a
// limit, it holds little more than twice that many.
type selection struct {
	r     *pb.RangeRequest
	room  int // how many more items may be taken
	kvs   []*mvccpb.KeyValue
	bytes int
	more  bool // some were dropped for the limit
	// inOrder is set if they arrive in the order that was asked for instead.
	inOrder bool
}

func newSelection(r *pb.RangeRequest) selection {
	s := selection{r: r, room: math.MaxInt32 - 1}
	if r.Limit > 0 {
		s.room = int(min(r.Limit, int64(s.room)))
	}
	return s
}

func (s *selection) add(items []client.Item) {
	for _, item := range items {
		if passes(s.r, item.Created, item.Modified) {
			s.kvs = append(s.kvs, keyValueOf(item))
			s.bytes += footprint(item.Key, item.Value)
		}
	}
	if len(s.kvs)/2 > s.room {
		s.trim()
	}
}

// trim keeps the items that come first in the requested order.
func (s *selection) trim() {
	if !s.inOrder {
		slices.SortStableFunc(s.kvs, s.compare)
	}
	if len(s.kvs) > s.room {
		for _, kv := range s.kvs[s.room:] {
			s.bytes -= footprint(kv.Key, kv.Value)
		}
		s.kvs, s.more = slices.Delete(s.kvs, s.room, len(s.kvs)), true
	}
}

// take removes the items selected so far.
func (s *selection) take() []*mvccpb.KeyValue {
	s.trim()
	kvs := s.kvs
	s.kvs, s.bytes, s.room = nil, 0, s.room-len(kvs)
	if s.r.KeysOnly {
		for _, kv := range kvs {
			kv.Value = nil
		}
	}
	return kvs
}

func (s *selection) compare(a, b *mvccpb.KeyValue) int {
	if s.r.SortOrder == pb.RangeRequest_DESCEND {
		a, b = b, a
	}
	switch s.r.SortTarget {
	case pb.RangeRequest_VERSION:
		return cmp.Compare(a.Version, b.Version)
	case pb.RangeRequest_CREATE:
		return cmp.Compare(a.CreateRevision, b.CreateRevision)
	case pb.RangeRequest_MOD:
		return cmp.Compare(a.ModRevision, b.ModRevision)
	case pb.RangeRequest_VALUE:
		return bytes.Compare(a.Value, b.Value)
	}
	return bytes.Compare(a.Key, b.Key)
}

func byKey(r *pb.RangeRequest) bool { return r.SortTarget == pb.RangeRequest_KEY }

func direction(r *pb.RangeRequest) (forward client.ReadOption) {
	if byKey(r) && r.SortOrder == pb.RangeRequest_DESCEND {
		return client.Reverse()
	}
	return forward
}

func hasFilters(r *pb.RangeRequest) bool {
	return r.MinCreateRevision|r.MaxCreateRevision|r.MinModRevision|r.MaxModRevision != 0
}

// passes applies a request's filters, of which 0 means none.
func passes(r *pb.RangeRequest, created, modified int64) bool {
	return created >= r.MinCreateRevision && (r.MaxCreateRevision == 0 || created <= r.MaxCreateRevision) &&
		modified >= r.MinModRevision && (r.MaxModRevision == 0 || modified <= r.MaxModRevision)
}
