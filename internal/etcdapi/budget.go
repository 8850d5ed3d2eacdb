package etcdapi

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// smallCall is the size up to which a call is not counted.
const smallCall = 16 << 10

var errNoMemory = status.Error(codes.ResourceExhausted, "seam: the node holds too many large requests and responses; try again")

// budget bounds the bytes that large calls hold while they are served.
type budget struct {
	limit int64
	used  atomic.Int64
}

// A claim is one call's part of a budget.
type claim struct {
	*budget
	bytes int64
}

// resize fails if other calls have used the budget up. A call that is alone may
// thus be larger than the budget.
func (c *claim) resize(bytes int) error {
	if bytes <= smallCall && c.bytes == 0 {
		return nil
	}
	others := c.used.Add(int64(bytes)-c.bytes) - int64(bytes)
	if c.bytes = int64(bytes); others >= c.limit {
		return errNoMemory
	}
	return nil
}

func (c *claim) release() { _ = c.resize(0) }
