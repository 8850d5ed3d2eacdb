package publicapi

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

const (
	// maxAnswer bounds what the calls of a batch return together.
	maxAnswer = 8 << 20
	// itemBytes is about what an item takes beside its key and its value.
	itemBytes = 256
	// outcomeBytes bounds that of a transaction, but for what it reads.
	outcomeBytes = 2 << 10
	// A write waits for room for its answer for up to reserveWithin.
	reserveWithin, reserveEvery = 2 * time.Second, time.Millisecond
)

var errNoMemory = fail(apipb.Error_OVERLOADED, "the node has no room for so large a request or answer now; try again")

var errBatchHasRead = fail(apipb.Error_OVERLOADED, "the batch's earlier transactions have read over %d MiB, so this one was not run; send it in another", maxAnswer>>20)

func sizeOf(item client.Item) int64 { return int64(len(item.Key) + len(item.Value) + itemBytes) }

// hold counts an item of the response that a read is composing.
func hold(ctx context.Context, item client.Item) error {
	if !memory.DraftOf(ctx).Grow(sizeOf(item)) {
		return errNoMemory
	}
	return nil
}

// A claim is what one call holds of its connection's account.
type claim struct {
	account *memory.Account
	bytes   atomic.Int64
}

func claimFor(ctx context.Context) *claim { return &claim{account: memory.AccountOf(ctx)} }

// bodyKey has the claim for an HTTP request's body.
type bodyKey struct{}

func requestBytes(ctx context.Context) int64 {
	if body, ok := ctx.Value(bodyKey{}).(*claim); ok {
		return body.bytes.Load()
	}
	return rpc.Weight(ctx)
}

// take counts bytes that a call can still give up, since it has changed nothing.
func (c *claim) take(bytes int64) error {
	if !c.account.Take(bytes) {
		return errNoMemory
	}
	c.bytes.Add(bytes)
	return nil
}

func await(ctx context.Context, room func() bool) error {
	for began := time.Now(); !room(); {
		if time.Since(began) > reserveWithin || !sleep.For(ctx, reserveEvery) {
			return errNoMemory
		}
	}
	return nil
}

func (c *claim) giveBack(bytes int64) {
	c.bytes.Add(-bytes)
	c.account.Release(bytes)
}

func (c *claim) release() { c.giveBack(c.bytes.Load()) }
