package admission

import (
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/arena"
)

// An Answer is a response, and whom it is for.
type Answer struct {
	To       Responder
	Response *seampb.Response
}

// A BulkResponder takes the answers to many calls that have arenas, for little more than the cost of one. They may be
// for other responders, to which it passes them on. It may reorder the slice.
type BulkResponder interface {
	RespondAll([]Answer)
}

// A response with a longer value leaves at once, so that no copies pile up uncounted. No more than mostGathered wait together.
const gatheredValue, mostGathered = 4 << 10, 128

// Replies gathers the answers of one goroutine. Send must follow before that goroutine waits.
type Replies struct {
	answers []Answer
	arenas  []*arena.Arena
	// proposals hold some of the responses.
	proposals []*Proposal
}

// Add is c.Respond, but may put that off until Send.
func (r *Replies) Add(c Call, response *seampb.Response) {
	if _, bulk := c.To.(BulkResponder); !bulk || c.Arena == nil || response.Error != nil || len(response.Item.GetValue()) > gatheredValue {
		c.Respond(response)
		return
	}
	c.address(response)
	r.answers, r.arenas = append(r.answers, Answer{c.To, response}), append(r.arenas, c.Arena)
	if len(r.answers) == mostGathered {
		r.Send()
	}
}

// Send answers the calls that have gathered.
func (r *Replies) Send() {
	if len(r.answers) > 0 {
		r.answers[0].To.(BulkResponder).RespondAll(r.answers)
	}
	arena.ReleaseAll(r.arenas)
	for _, p := range r.proposals {
		p.recycle()
	}
	clear(r.answers)
	clear(r.arenas)
	clear(r.proposals)
	r.answers, r.arenas, r.proposals = r.answers[:0], r.arenas[:0], r.proposals[:0]
}
