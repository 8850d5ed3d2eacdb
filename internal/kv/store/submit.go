package store

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/readindex"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/salvage"
)

const (
	// maxInboxCalls bounds the calls waiting for a worker, besides those that take turns.
	maxInboxCalls = 32 << 10
	// routeGroup is how many calls are routed without taking memory.
	routeGroup = 64
)

// Submit takes requests from clients. It keeps them, but not the slice. Reads of
// one key are done on the caller's goroutine, and never wait for a worker or the disk.
func (s *Store) Submit(requests []*seampb.Request, to Responder) {
	calls := make([]admission.Call, 0, routeGroup)
	if len(requests) > routeGroup {
		calls = make([]admission.Call, 0, len(requests))
	}
	for _, request := range requests {
		c := admission.Call{Request: request, To: to}
		if invalid := eval.Validate(request); invalid != nil {
			c.Respond(&seampb.Response{Error: invalid})
		} else if s.Ended() {
			c.Refuse(seampb.Error_REFUSED, nil, "%v", salvage.ErrEnded)
		} else {
			calls = append(calls, c)
		}
	}
	s.route(calls)
}

// route takes each call to the replica that holds its key.
func (s *Store) route(calls []admission.Call) {
	s.visitors.Add(1)
	defer s.visitors.Add(-1)
	queued := make([]assignedCall, 0, routeGroup)
	for _, c := range calls {
		if c.Request.Read != nil {
			continue
		}
		r := s.holderFor(c)
		if r == nil {
			continue
		}
		if fetch := r.Requests().FetchFor(c); fetch != nil {
			s.fetchFor(c, fetch)
		} else {
			queued = append(queued, assignedCall{c, r})
		}
	}
	s.enqueue(queued) // writes have further to go, so they leave first

	queued = queued[:0]
	var current []readindex.Read
	now := s.Now()
	crowded := false
	s.eachRead(calls, func(c admission.Call, r *replica.Replica) {
		if crowded { // one caller's large reads would each be copied only to be refused
			s.refuseLargeRead(c)
			return
		}
		switch reading, wait, err := r.Read(c, now); {
		case err != nil:
			s.failCall(c, err)
		case wait:
			queued = append(queued, assignedCall{c, r})
		case reading.Fetch != nil:
			s.fetchFor(reading.Call, reading.Fetch)
		case reading.Slow():
			s.scan(reading)
		default:
			current, crowded = s.conclude(reading, current)
		}
	})
	s.enqueue(queued)
	s.confirmer.Confirm(current)
}

// holderFor returns nil if it has answered the call.
func (s *Store) holderFor(c admission.Call) *replica.Replica {
	if s.stopped.Load() || s.Hung() {
		c.Refuse(seampb.Error_UNAVAILABLE, nil, "the store has stopped, or waits for its disk")
		return nil
	}
	r := s.index.holder(c.Request.Key())
	if r == nil {
		c.Refuse(seampb.Error_REDIRECT, s.env.Directory.Lookup(c.Request.Key()), "this node has no replica of the key")
	}
	return r
}

// conclude answers a read, or adds it to those that must be confirmed first, unless they have no room for it.
func (s *Store) conclude(reading replica.Reading, current []readindex.Read) (_ []readindex.Read, crowded bool) {
	if reading.Refused() || reading.Call.Request.Read.Mode != seampb.Read_CURRENT || s.confirmer.Delegate(reading) {
		reading.Call.Respond(reading.Response)
	} else if read, ok := s.confirmer.Hold(reading); ok {
		return append(current, read), false
	} else {
		s.refuseLargeRead(reading.Call)
		crowded = true
	}
	return current, crowded
}

func (s *Store) refuseLargeRead(c admission.Call) {
	s.env.Counters.Refused.Add(1)
	c.Refuse(seampb.Error_OVERLOADED, nil, "the node has too many large reads awaiting confirmation")
}

func (s *Store) enqueue(calls []assignedCall) {
	if len(calls) == 0 {
		return
	}
	var refused []admission.Call
	for _, w := range s.workers {
		mine := func(c assignedCall) bool { return s.workerOf(c.replica.RangeID()) == w }
		first := slices.IndexFunc(calls, mine)
		if first < 0 {
			continue
		}
		w.deposit(func(in *inbox) {
			for _, c := range calls[first:] {
				switch {
				case !mine(c):
				case c.TakesTurns():
					in.limited = append(in.limited, c)
				case len(in.calls) >= maxInboxCalls:
					refused = append(refused, c.Call)
				default:
					in.calls = append(in.calls, c)
				}
			}
		})
	}
	for _, c := range refused {
		s.env.Counters.Refused.Add(1)
		c.Refuse(seampb.Error_OVERLOADED, nil, "the node has too many requests waiting")
	}
}
