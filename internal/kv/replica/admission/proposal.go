package admission

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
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
	// The lists of a single write lie in one, so that they are fetched with the rest.
	one single
}

type single struct {
	call     [1]Call
	write    [1]*seampb.Write
	item     [1]seampb.Item
	response [1]seampb.Response
	// value is room for the item's.
	value [256]byte
}

// keptCalls is the most calls whose memory an idle queue keeps. A busy one borrows from longLists.
const keptCalls = 32

var longLists sync.Pool

// proposals has a pool for each power of two, so that none takes much more memory than its calls need.
var proposals [bits.UintSize]sync.Pool

func poolFor(calls int) int { return bits.Len(uint(calls - 1)) }

func newProposal(timestamp int64, calls int) *Proposal {
	p, _ := proposals[poolFor(calls)].Get().(*Proposal)
	if p == nil {
		p = new(Proposal)
		if p.calls, p.writes.Writes = p.one.call[:0], p.one.write[:0]; calls != 1 {
			p.calls = make([]Call, 0, 1<<poolFor(calls))
		}
	}
	prefetch.Between(&p.Position, &p.one.write)
	p.writes.Proposed, p.bytes = timestamp, 0
	return p
}

// Responses returns an empty response and an empty item for each write, or nil if p is.
func (p *Proposal) Responses() ([]seampb.Response, []seampb.Item) {
	if p == nil {
		return nil, nil
	}
	n := len(p.calls)
	if n == 1 && p.calls[0].Arena != nil { // any other's responder may keep them
		p.responses, p.items, p.one.item[0].Value = p.one.response[:], p.one.item[:], p.one.value[:0]
		return p.responses, p.items
	}
	p.responses, p.items = slices.Grow(p.responses[:0], n)[:n], slices.Grow(p.items[:0], n)[:n]
	return p.responses, p.items
}

// answer responds to the calls, and ends the proposal.
func (p *Proposal) answer(replies *Replies) {
	for i, c := range p.calls {
		replies.Add(c, &p.responses[i])
	}
	replies.proposals = append(replies.proposals, p)
}

// recycle follows the last of its responses.
func (p *Proposal) recycle() {
	lent := true // only the responder of a call that has an arena promises not to keep the response
	for _, c := range p.calls {
		lent = lent && c.Arena != nil
	}
	if own := &p.one; !lent || len(p.responses) == 1 && &p.responses[0] == &own.response[0] {
		own.response[0], own.item[0], p.responses, p.items = seampb.Response{}, seampb.Item{}, nil, nil
	}
	clear(p.writes.Writes)
	clear(p.calls)
	clear(p.responses)
	clear(p.items)
	p.writes, p.locking = wire.Writes{Writes: p.writes.Writes[:0]}, 0
	p.calls, p.responses, p.items = p.calls[:0], p.responses[:0], p.items[:0]
	if cap(p.calls) > 1 || cap(p.writes.Writes) > 1 { // they may have outgrown it
		p.one.call, p.one.write = [1]Call{}, [1]*seampb.Write{}
	}
	proposals[poolFor(cap(p.calls))].Put(p)
}

// reuse returns a list of calls, in the memory of one that has been dealt with if that is worth keeping.
func reuse(spent, calls []Call) []Call {
	if clear(spent); cap(spent) > keptCalls {
		longLists.Put(new(spent[:0]))
		return calls
	} else if len(calls) > cap(spent) {
		return calls
	}
	return append(spent[:0], calls...)
}

// enlist is append, for a list that will be given to reuse.
func enlist(calls []Call, c Call) []Call {
	if len(calls) == cap(calls) && 2*len(calls) > keptCalls {
		if long, _ := longLists.Get().(*[]Call); long != nil {
			calls = append(*long, calls...)
		}
	}
	return append(calls, c)
}
