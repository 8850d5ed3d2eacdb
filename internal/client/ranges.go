package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/directory"
)

// Range is a range as its leader describes it.
type Range struct {
	ID uint64
	// An empty Start or End is that end of the keyspace.
	Start, End []byte
	// Generation rises with every split, merge and change of replicas.
	Generation uint64
	Leader     Replica
	Replicas   []Replica
	// State is the leader's lifecycle state.
	State string
	// Closed is the latest timestamp at which the replica can be read, and GCThreshold the earliest.
	Closed, GCThreshold int64
	LiveBytes           int64
	// StoredBytes also counts history, span deletes and request records.
	StoredBytes int64
	// Load is in small requests a second. A large one counts as several.
	Load float64
	// MergeStatus says why the range is not absorbing its right neighbor.
	MergeStatus string
	// Disputed is set while its replicas differ and nothing shows which is right.
	Disputed bool
}

// Replica says where a copy of a range is.
type Replica struct {
	Store uint64
	// Addr is empty if no node knows where the store is.
	Addr, Zone string
	Learner    bool
}

// Describe returns the range that holds key, which may be empty.
func (c *Client) Describe(ctx context.Context, key []byte) (Range, error) {
	return c.changeRange(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_DESCRIBE, Key: key})
}

// Split makes key the first key of a range, if it is not already. Like Merge and
// TransferLeader it changes no key. If it runs out of time, it may still
// take effect, and the error is [ErrUnknownOutcome]. Split and TransferLeader are safe to repeat.
func (c *Client) Split(ctx context.Context, key []byte) error {
	_, err := c.askRange(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: key})
	return err
}

// Merge makes the range that holds key absorb its right neighbor, and returns
// the merged range.
func (c *Client) Merge(ctx context.Context, key []byte) (Range, error) {
	ctx = sharingTimeout(ctx)
	left, err := c.askRange(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_DESCRIBE, Key: key})
	if err != nil {
		return Range{}, err
	}
	// Naming the boundary keeps a retry from absorbing a second neighbor.
	boundary := left.Route.Range.End
	if len(boundary) == 0 {
		return Range{}, fmt.Errorf("%w: the range of %q is the last, and has no right neighbor", ErrRefused, key)
	}
	return c.changeRange(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_MERGE, Key: key, Boundary: boundary})
}

// TransferLeader hands the leadership of key's range to its replica on a store.
func (c *Client) TransferLeader(ctx context.Context, key []byte, store uint64) error {
	_, err := c.askRange(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Key: key, Store: store})
	return err
}

// KeepReplica ends the dispute of key's range in favor of its replica on a store. The replicas that
// may differ from that one are rebuilt from it. It does nothing to a range that is not disputed.
func (c *Client) KeepReplica(ctx context.Context, key []byte, store uint64) error {
	_, err := c.askRange(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_KEEP, Key: key, Store: store})
	return err
}

// Ranges lists the ranges that overlap a span, in order. They tile it, even if
// ranges split and merge meanwhile. Every one of them must have a leader.
func (c *Client) Ranges(ctx context.Context, start, end []byte) ([]Range, error) {
	span, err := spanOf(start, end)
	if err != nil || span.Empty() {
		return nil, err
	}
	ctx = sharingTimeout(ctx)
	newest, infos := directory.New(), make(map[*seampb.Route]*seampb.ReplicaInfo)
	w := walk{c: c, width: maxWidth}
	w.ask = func(ctx context.Context, piece keys.Span) (*seampb.Response, error) {
		info, err := c.askRange(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_DESCRIBE, Key: piece.Start})
		return &seampb.Response{Replica: info, Resume: info.GetRoute().GetRange().GetEnd()}, err
	}
	w.take = func(_ keys.Span, resp *seampb.Response) bool {
		newest.Learn(resp.Replica.Route)
		infos[resp.Replica.Route] = resp.Replica
		return true
	}
	// A range that a newer one overlaps has changed since it was described.
	for round, stale := 0, []keys.Span{span}; len(stale) > 0; round++ {
		if round > 1 {
			time.Sleep(backoff(round)) // a deposed leader may not know it yet
		}
		for _, part := range stale {
			if err := w.run(ctx, part); err != nil {
				return nil, err
			}
		}
		stale = stale[:0]
		for _, route := range newest.Span(span, 0) {
			if part := route.Range.Span().Intersect(span); len(newest.Span(part, 2)) > 1 {
				stale = append(stale, part)
			}
		}
	}
	routes := newest.Span(span, 0)
	if slices.ContainsFunc(routes, c.lacksAddress) {
		c.finder.checkRoutes(ctx, span, walkRoutes, false)
	}
	ranges := make([]Range, len(routes))
	for i, route := range routes {
		ranges[i] = c.rangeOf(infos[route])
	}
	return ranges, nil
}

// Digest sums up a replica's items in a span, for comparing replicas.
type Digest struct {
	Timestamp  int64
	Count, Sum uint64
}

// Digest hashes a span that lies in one range. To compare replicas, read each
// [OnNode] and [At] the same timestamp. If the replica holds only the start of
// the span, as after a split, the error is [ErrNoReplica].
func (c *Client) Digest(ctx context.Context, start, end []byte, options ...ReadOption) (Digest, error) {
	span, err := spanOf(start, end)
	o := readOptionsOf(options)
	if err := cmp.Or(err, o.check(aDigest)); err != nil {
		return Digest{}, err
	}
	k := c.newCall(ctx)
	k.setRead(span.Start, seampb.Read_DIGEST, o)
	k.read.End = span.End
	resp, err := k.wait()
	if err != nil {
		return Digest{}, err
	}
	if len(resp.Resume) > 0 {
		return Digest{}, fmt.Errorf("%w: the range ends at %q", ErrNoReplica, resp.Resume)
	}
	return Digest{Timestamp: resp.Timestamp, Count: resp.Count, Sum: resp.Digest}, nil
}

// askRange sends a RangeOp. The answer has a route with a range.
func (c *Client) askRange(ctx context.Context, op *seampb.RangeOp) (*seampb.ReplicaInfo, error) {
	k := c.newCall(ctx)
	if op.Kind != seampb.RangeOp_DESCRIBE {
		op.Call = rand.Uint64()
	}
	k.req.RangeOp, k.target = op, target{leader: true}
	resp, err := k.wait()
	if op.Kind != seampb.RangeOp_DESCRIBE && IsRetryable(err) && !errors.Is(err, errRestoring) { // a range goes on with a change, whatever it answers meanwhile
		return nil, unknownAfter(ctx, "the range may yet be changed", err)
	} else if err != nil {
		return nil, err
	}
	if resp.Replica.GetRoute().GetRange() == nil {
		return nil, fmt.Errorf("%w: the node did not describe the range", ErrUnavailable)
	}
	c.routes.Learn(resp.Replica.Route)
	return resp.Replica, nil
}

func (c *Client) changeRange(ctx context.Context, op *seampb.RangeOp) (Range, error) {
	info, err := c.askRange(ctx, op)
	if err != nil {
		return Range{}, err
	}
	if c.lacksAddress(info.Route) {
		c.finder.checkRoutes(ctx, info.Route.Range.Span(), walkRoutes, false)
	}
	return c.rangeOf(info), nil
}

func (c *Client) lacksAddress(route *seampb.Route) bool {
	stores := c.nodes.stores()
	return slices.ContainsFunc(route.Range.Members, func(m *seampb.Member) bool { return stores[m.Store].node == nil })
}

func (c *Client) rangeOf(info *seampb.ReplicaInfo) Range {
	d := info.Route.Range
	r := Range{
		ID: d.Id, Start: slices.Clone(d.Start), End: slices.Clone(d.End), Generation: d.Generation,
		State: info.State, Closed: info.Closed, GCThreshold: info.GcThreshold,
		LiveBytes: info.LiveBytes, StoredBytes: info.StoredBytes, Load: info.Load, MergeStatus: info.MergeStatus, Disputed: info.Disputed,
	}
	stores := c.nodes.stores()
	for _, m := range d.Members {
		replica := Replica{Store: m.Store, Learner: m.Learner}
		if s, ok := stores[m.Store]; ok {
			replica.Addr, replica.Zone = s.node.addr, s.zone
		}
		if r.Replicas = append(r.Replicas, replica); m.Store == info.Route.Leader {
			r.Leader = replica
		}
	}
	return r
}
