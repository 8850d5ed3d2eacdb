package admission

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/probe"
	"github.com/seamkv/seam/internal/kv/arena"
)

// A BulkResponder takes the responses to many calls that have arenas, for little more than the cost of one.
type BulkResponder interface {
	RespondAll([]*seampb.Response)
}

// A response with a longer value leaves at once, so that no copies pile up uncounted.
const gatheredValue = 4 << 10

// Replies gathers the answers that one goroutine has for one responder. Send must follow before that goroutine waits.
type Replies struct {
	to        BulkResponder
	responses []*seampb.Response
	arenas    []*arena.Arena
}

// Add is c.Respond, but may put that off until Send.
func (r *Replies) Add(c Call, response *seampb.Response) {
	to, bulk := c.To.(BulkResponder)
	if !bulk || c.Arena == nil || response.Error != nil || len(response.Item.GetValue()) > gatheredValue {
		c.Respond(response)
		return
	}
	if to != r.to {
		r.Send()
	}
	response.Tag = c.Request.Tag
	r.to, r.responses, r.arenas = to, append(r.responses, response), append(r.arenas, c.Arena)
}

// Send answers the calls that have gathered.
func (r *Replies) Send() {
	if r.to == nil {
		return
	}
	for _, response := range r.responses {
		probe.At(probe.Answered, response.Tag, 0)
	}
	r.to.RespondAll(r.responses)
	for _, arena := range r.arenas {
		arena.Release()
	}
	clear(r.responses)
	clear(r.arenas)
	r.to, r.responses, r.arenas = nil, r.responses[:0], r.arenas[:0]
}
