package salvage

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/raftgroup"
)

// Ended stores do not talk to each other, so the salvage carries the entries and the values that they lend.

// withStretches returns the survivors with the outlines of their logs.
func withStretches(survivors []*Survivor, stores Stores) ([]*Survivor, error) {
	var requests []*Request
	for _, s := range survivors {
		requests = append(requests, &Request{Store: s.Store, Incarnation: s.Incarnation, Outline: true})
	}
	responses, err := stores.Examine(requests)
	if err != nil {
		return nil, err
	}
	survivors = slices.Clone(survivors)
	for i, response := range responses {
		survivors[i] = proto.CloneOf(survivors[i])
		survivors[i].Stretches = response.Stretches
	}
	return survivors, nil
}

// carrier gives each request the entries of its loans, and the values that it borrows. It sends such requests one at a time, since they are held in memory.
type carrier struct {
	stores    Stores
	survivors []*Survivor
	// lenders are the sources that may stand in for lost values.
	lenders func() []*Source
	// forLender is set while it fetches what a lender borrows.
	forLender bool
}

// request addresses one to a store.
func (c carrier) request(store uint64, req *Request) *Request {
	req.Store, req.Incarnation = store, c.survivors[slices.IndexFunc(c.survivors, func(s *Survivor) bool { return s.Store == store })].Incarnation
	return req
}

func (c carrier) Examine(requests []*Request) ([]*Response, error) {
	return c.ask(c.stores.Examine, requests, false)
}

func (c carrier) Export(requests []*Request) ([]*Response, error) {
	return c.ask(c.stores.Export, requests, true)
}

func (c carrier) ask(send func([]*Request) ([]*Response, error), requests []*Request, exports bool) ([]*Response, error) {
	behind := func(p *Part) bool { return exports && p.Source.Ahead != nil }
	borrows := func(req *Request) bool {
		return len(req.loans())+len(req.borrowed()) > 0 || slices.ContainsFunc(req.Parts, behind)
	}
	responses, err := send(slices.DeleteFunc(slices.Clone(requests), borrows))
	if err != nil {
		return nil, err
	}
	for i, req := range requests {
		if !borrows(req) {
			continue
		}
		req = proto.CloneOf(req)
		for _, loan := range req.loans() {
			entries, err := c.fetch(loan)
			if err != nil {
				return nil, err
			}
			req.Lent = append(req.Lent, &Lent{Loan: loan, Entries: entries})
		}
		for _, span := range req.borrowed() {
			values, err := c.borrow(req.Store, span)
			if err != nil {
				return nil, err
			}
			req.Values = append(req.Values, values...)
		}
		for _, p := range req.Parts {
			if !behind(p) {
				continue
			}
			logged, err := c.Examine([]*Request{c.request(p.Source.Ahead.Store, &Request{Parts: []*Part{{Source: p.Source.Ahead}}, Logged: true})})
			if err != nil {
				return nil, err
			}
			p.Later = logged[0].Values
		}
		one, err := send([]*Request{req})
		if err != nil {
			return nil, err
		}
		responses = slices.Insert(responses, i, one...)
	}
	return responses, nil
}

func (c carrier) fetch(loan *Loan) (entries []*Entry, _ error) {
	for rest := proto.CloneOf(loan); rest.First <= rest.Last.Index; rest.First = loan.First + uint64(len(entries)) {
		responses, err := c.stores.Examine([]*Request{c.request(loan.Store, &Request{Wanted: rest})})
		if err != nil {
			return nil, err
		} else if len(responses[0].Entries) == 0 {
			return nil, fmt.Errorf("store %d no longer has entry %d of range %d", loan.Store, rest.First, loan.Range)
		}
		entries = append(entries, responses[0].Entries...)
	}
	return entries, nil
}

func (req *Request) loans() (loans []*Loan) {
	for _, part := range req.Parts {
		for _, recipe := range part.Source.Recipes {
			for _, loan := range recipe.Loans {
				if !slices.ContainsFunc(loans, loan.is) {
					loans = append(loans, loan)
				}
			}
		}
	}
	return loans
}

// borrowed returns the spans whose lost values its parts borrow, in order and apart.
func (req *Request) borrowed() (spans []*Hole) {
	all := keys.NewMap[bool]()
	for _, part := range req.Parts {
		for _, span := range part.Source.Borrows {
			all = all.Assign(span.Span(), true)
		}
	}
	for piece := range all.Overlapping(keys.Span{}) {
		if piece.Value {
			spans = append(spans, &Hole{Start: piece.Start, End: piece.End})
		}
	}
	return spans
}

func (l *Loan) is(other *Loan) bool {
	return l.Store == other.GetStore() && l.Range == other.GetRange() && l.First == other.GetFirst() && l.Last.EqualVT(other.GetLast())
}

// Log returns the entries that are to be applied, given those that the replica has yet to apply.
func (r *Recipe) Log(own []raftgroup.Entry, lent []*Lent) []raftgroup.Entry {
	for _, loan := range r.Loans {
		own = slices.DeleteFunc(own, func(e raftgroup.Entry) bool { return e.Index >= loan.First })
		if i := slices.IndexFunc(lent, func(l *Lent) bool { return loan.is(l.Loan) }); i >= 0 {
			own = append(own, logged(lent[i].Entries)...)
		}
	}
	return slices.DeleteFunc(own, func(e raftgroup.Entry) bool { return e.Index > r.Through })
}

// lentBytes is the most that a source borrows.
func (s *Source) lentBytes() (bytes int64) {
	for _, recipe := range s.Recipes {
		for _, loan := range recipe.Loans {
			bytes += loan.Bytes
		}
	}
	return bytes
}

func lentEntries(recipes []*Recipe) (entries uint64) {
	for _, recipe := range recipes {
		for _, loan := range recipe.Loans {
			entries += loan.Last.Index + 1 - loan.First
		}
	}
	return entries
}
