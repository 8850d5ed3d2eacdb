package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// Replicas says, by their stores, which of a range's voters a read should try first, and which it must not ask.
type Replicas struct {
	Prefer uint64
	Except []uint64
}

func (r *Replicas) prefers(store uint64) bool { return r != nil && r.Prefer == store }
func (r *Replicas) excepts(store uint64) bool { return r != nil && slices.Contains(r.Except, store) }

// ReplicaChanges is a page as one store gave it.
type ReplicaChanges struct {
	*seampb.Changes
	Store uint64
	// Voters are the range's. They may be out of date, unless they leave no other to ask.
	Voters []uint64
}

// ReadChanges is for Seam's own commands. It takes a read of CHANGES to one of some replicas, and returns one page.
func (c *Client) ReadChanges(ctx context.Context, read *seampb.Read, from Replicas) (ReplicaChanges, error) {
	k := c.newRead(ctx, read, target{from: &from})
	k.start()
	if err := k.block(); err != nil {
		return ReplicaChanges{}, err
	}
	changes, err := pageIn(k.resp, k.err)
	page := ReplicaChanges{changes, k.store, k.route.GetRange().Voters()}
	if k.recycle(); err != nil || len(page.Voters) > len(from.Except)+1 {
		return page, err
	}
	// A route that works is never renewed, and may be from before the range had its other voters.
	info, err := c.askRange(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_DESCRIBE, Key: read.Key})
	page.Voters = info.GetRoute().GetRange().Voters()
	return page, err
}

func (c *Client) readChanges(ctx context.Context, read *seampb.Read, to target) (*seampb.Changes, error) {
	return pageIn(c.newRead(ctx, read, to).wait())
}

func pageIn(resp *seampb.Response, err error) (*seampb.Changes, error) {
	if err == nil && resp.Changes == nil {
		err = fmt.Errorf("%w: the node gave no page of changes", ErrUnavailable)
	}
	return resp.GetChanges(), err
}
