package admission

import (
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/arena"
)

// Responder receives the response to a request exactly once, on any goroutine.
// It must not block.
type Responder interface {
	Respond(*seampb.Response)
}

// Call is a request on its way through a store.
type Call struct {
	Request *seampb.Request
	To      Responder
	// Arena, unless it is nil, holds the request. The call owns it, and its responder keeps no response.
	Arena *arena.Arena
	// Fetched is set once its data has been fetched. That is done once at most, so that it ends.
	Fetched bool

	// since is when it first reached a worker.
	since time.Duration
	// A current read waits for index, which was the commit index of the range
	// ofRange in term at some moment after the read arrived.
	ofRange, term, index uint64
	// arrived is the cluster's clock when a current read first had to wait, or 0.
	arrived int64
	// sealDue is set once a seal may be put off no longer.
	sealDue bool
	// phaseTried is set once a load has been let go on, though the range seemed to be in another phase.
	phaseTried bool
	// rides is set while a write is admitted for the entry that unlocks its key.
	rides bool
	// blameless is set once it has had a wait that callers can bring about in a sound range.
	blameless bool
	// waiting is set once it has had to wait for a lock.
	waiting *waiting
}

// Prefetch fetches the request of a write and its responder, which another processor has made.
func (c *Call) Prefetch() {
	c.Arena.Prefetch(true)
	prefetch.Behind(c.To)
}

// arrival returns the moment by which a current read judges the closed timestamp to be too old. If that
// moved on while the read waited, a range with slow commits would never catch up with it.
func (c *Call) arrival(now int64) int64 {
	if c.arrived == 0 || now < c.arrived {
		c.arrived = now
	}
	return c.arrived
}

// Certificate returns whose share the call counts against, or nil if its responder does not say.
func (c *Call) Certificate() any {
	if to, ok := c.To.(interface{ Certificate() any }); ok {
		return to.Certificate()
	}
	return nil
}

// TakesTurns reports whether the call is from a certificate that may not write every key.
func (c *Call) TakesTurns() bool {
	to, ok := c.To.(interface{ Unlimited() bool })
	return ok && !to.Unlimited() && c.Certificate() != nil
}

// unlimited reports whether a scan's step is from a caller that may write every key, and on behalf of no other.
func (c *Call) unlimited() bool {
	to, ok := c.To.(interface{ Unlimited() bool })
	return ok && to.Unlimited() && !c.Request.Read.Fix.Limited
}

// Respond answers the call. Neither its request nor the response may be used afterwards, so whatever notes a key must copy it.
// After an error the arena is not released, since the log or a fetch may still have the request.
func (c Call) Respond(response *seampb.Response) {
	c.address(response)
	done := c.Arena != nil && response.Error == nil
	if c.To.Respond(response); done {
		c.Arena.Release()
	}
}

func (c *Call) address(response *seampb.Response) {
	response.Tag, response.Replayed = c.Request.Tag, response.Replayed && c.Request.Actor != nil // only the audit trail may tell a repeat
}

// Refuse answers the call with an error and, if it is not nil, a better route.
func (c Call) Refuse(code seampb.Error_Code, route *seampb.Route, format string, args ...any) {
	c.Respond(&seampb.Response{Error: &seampb.Error{Code: code, Route: route, Message: fmt.Sprintf(format, args...)}})
}
