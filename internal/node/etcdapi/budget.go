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

// checkResponse keeps one request for everything from exhausting a node. For a
// moment a response is held twice: as it is, and encoded.
func (b *budget) checkResponse(bytes int) error {
	if most := min(4*b.limit, 1<<30); int64(bytes) > most {
		return status.Errorf(codes.ResourceExhausted, "seam: the response would be larger than %d MiB; ask for a smaller span, or set a limit", most>>20)
	}
	return nil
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
