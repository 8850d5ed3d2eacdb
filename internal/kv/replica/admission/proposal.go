package admission

import (
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A Proposal is an entry of writes that this replica put in the log as leader. Its memory is
// used again once its calls are answered, and is left to the collector if they end in any other way.
type Proposal struct {
	rangestate.Position
	at     time.Duration
	writes wire.Writes
	bytes  int
	// locking counts its steps that ask for locks.
	locking int
	calls   []Call
	// Once the entry is applied, calls has those that it answered, each with a response.
	responses []seampb.Response
	items     []seampb.Item
}

// keptCalls is the most calls whose memory an idle queue keeps, and keptProposed the same for a proposal.
const keptCalls, keptProposed = 32, 256

var proposals = sync.Pool{New: func() any { return new(Proposal) }}

func newProposal(timestamp int64) *Proposal {
	p := proposals.Get().(*Proposal)
	p.writes.Proposed, p.bytes = timestamp, 0
	return p
}

// Room returns an empty response and an empty item for each write, or nil if p is.
func (p *Proposal) Room() ([]seampb.Response, []seampb.Item) {
	if p == nil {
		return nil, nil
	}
	n := len(p.calls)
	p.responses, p.items = slices.Grow(p.responses[:0], n)[:n], slices.Grow(p.items[:0], n)[:n]
	return p.responses, p.items
}

// answer responds to the calls, and ends the proposal.
func (p *Proposal) answer() {
	lent := true // only the responder of a call that has a room promises not to keep the response
	for i, c := range p.calls {
		lent = lent && c.Room != nil
		c.Respond(&p.responses[i])
	}
	if !lent {
		p.responses, p.items = nil, nil
	}
	if cap(p.calls) > keptProposed {
		return
	}
	clear(p.writes.Writes)
	clear(p.calls)
	clear(p.responses)
	clear(p.items)
	*p = Proposal{writes: wire.Writes{Writes: p.writes.Writes[:0]}, calls: p.calls[:0], responses: p.responses[:0], items: p.items[:0]}
	proposals.Put(p)
}

// reuse returns a list of calls, in the memory of one that has been dealt with if that is worth keeping.
func reuse(spent, calls []Call) []Call {
	if clear(spent); cap(spent) > keptCalls || len(calls) > cap(spent) {
		return calls
	}
	return append(spent[:0], calls...)
}
