package etcdapi

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/memory"
)

// smallResponse is the size up to which a response is not counted while it is being made.
const smallResponse = memory.SmallResponse

var errNoMemory = status.Error(codes.ResourceExhausted, "seam: the node holds too many large requests and responses; try again")

// budget keeps one request for everything from exhausting a node.
type budget struct{ most int64 }

// afterWrite is the budget of a response that was within this one when it was measured, and may have grown since.
func (b *budget) afterWrite() *budget { return &budget{b.most * 3 / 2} }

func (b *budget) checkResponse(bytes int) error {
	if int64(bytes) > b.most {
		return status.Errorf(codes.ResourceExhausted, "seam: the response would be larger than %d MiB; ask for a smaller span, or set a limit", b.most>>20)
	}
	return nil
}

// A claim is what a response that is being made takes of its connection's account.
type claim struct {
	account *memory.Account
	// draft is set if the call could begin again.
	draft *memory.Draft
	bytes int64
}

func claimFor(ctx context.Context) claim {
	return claim{account: memory.AccountOf(ctx), draft: memory.DraftOf(ctx)}
}

// resize fails if the pool is tight and the connection's other calls hold much. A
// call that is alone may grow until its connection is the largest that there is.
func (c *claim) resize(bytes int) error {
	if c.account == nil || bytes <= smallResponse && c.bytes == 0 {
		return nil
	}
	c.release()
	take := c.account.Take
	if c.draft != nil {
		take = c.draft.Grow
	}
	if !take(int64(bytes)) {
		return errNoMemory
	}
	c.bytes = int64(bytes)
	return nil
}

func (c *claim) release() {
	if c.draft != nil {
		c.draft.Grow(-c.bytes)
	} else if c.account != nil {
		c.account.Release(c.bytes)
	}
	c.bytes = 0
}
