package store

import (
	"slices"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/readindex"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/kv/room"
	"github.com/seamkv/seam/internal/kv/salvage"
)

// maxInboxCalls bounds the calls waiting for a worker, besides those that take turns.
const maxInboxCalls = 32 << 10

// A routing is the lists of one goroutine that takes calls to their replicas.
type routing struct {
	*Store
	reads   []admission.Call
	queued  []assignedCall
	current []readindex.Read
	replies admission.Replies
	// crowded is set once the reads that await confirmation have had no room for one.
	crowded bool
}

var routings = sync.Pool{New: func() any { return new(routing) }}

// Submit is SubmitIn for requests that lie in no room.
func (s *Store) Submit(requests []*seampb.Request, to Responder) {
	s.SubmitIn(room.Outside(requests...), to)
}

// SubmitIn takes requests from clients. It keeps them and their rooms, but not the slice. Reads of
// one key are done on the caller's goroutine, and never wait for a worker or the disk.
func (s *Store) SubmitIn(requests []room.Request, to Responder) {
	r := s.beginRouting()
	defer r.end()
	for _, request := range requests {
		c := admission.Call{Request: request.Request, Room: request.Room, To: to}
		if invalid := eval.Validate(c.Request); invalid != nil {
			c.Respond(&seampb.Response{Error: invalid})
		} else if s.Ended() {
			c.Refuse(seampb.Error_REFUSED, nil, "%v", salvage.ErrEnded)
		} else {
			r.add(c)
		}
	}
}

// route takes each call to the replica that holds its key.
func (s *Store) route(calls []admission.Call) {
	r := s.beginRouting()
	defer r.end()
	for _, c := range calls {
		r.add(c)
	}
}

func (s *Store) beginRouting() *routing {
	s.visitors.Add(1)
	r := routings.Get().(*routing)
	r.Store = s
	return r
}

func (s *routing) add(c admission.Call) {
	if c.Request.Read != nil {
		s.reads = append(s.reads, c)
	} else if r := s.holderFor(c); r == nil {
		return
	} else if fetch := r.Requests().FetchFor(c); fetch != nil {
		s.fetchFor(c, fetch)
	} else {
		s.queued = append(s.queued, assignedCall{c, r})
	}
}

// end sends on their way all the calls that were added.
func (s *routing) end() {
	defer s.visitors.Add(-1)
	s.enqueueAll() // writes have further to go, so they leave first
	if len(s.reads) > 0 {
		now := s.Now()
		s.eachRead(s.reads, func(c admission.Call, r *replica.Replica) { s.read(c, r, now) })
		s.enqueueAll()
	}
	s.confirmer.Confirm(s.current)
	s.replies.Send()
	clear(s.reads)
	s.Store, s.reads, s.current, s.crowded = nil, s.reads[:0], nil, false
	routings.Put(s)
}

func (s *routing) enqueueAll() {
	s.enqueue(s.queued)
	clear(s.queued)
	s.queued = s.queued[:0]
}

func (s *routing) read(c admission.Call, r *replica.Replica, now int64) {
	if s.crowded { // one caller's large reads would each be copied only to be refused
		s.refuseLargeRead(c)
		return
	}
	switch reading, wait, err := r.Read(c, now); {
	case err != nil:
		s.failCall(c, err)
	case wait:
		s.queued = append(s.queued, assignedCall{c, r})
	case reading.Fetch != nil:
		s.fetchFor(reading.Call, reading.Fetch)
	case reading.Slow():
		s.scan(reading)
	default:
		s.conclude(reading)
	}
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
func (s *routing) conclude(reading replica.Reading) {
	if reading.Refused() || reading.Call.Request.Read.Mode != seampb.Read_CURRENT || s.confirmer.Delegate(reading) {
		s.replies.Add(reading.Call, reading.Response)
	} else if read, ok := s.confirmer.Hold(reading); ok {
		s.current = append(s.current, read)
	} else {
		s.refuseLargeRead(reading.Call)
		s.crowded = true
	}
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
