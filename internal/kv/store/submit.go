package store

import (
	"slices"
	"sync"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/readindex"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// maxInboxCalls bounds the calls waiting for a worker, besides those that take turns.
const maxInboxCalls = 32 << 10

// A routing is the lists of one goroutine that takes calls to their replicas.
type routing struct {
	*Store
	// writes has range operations too.
	writes, reads []admission.Call
	ahead         mvcc.Lookahead
	queued        []assignedCall
	current       []readindex.Held
	replies       admission.Replies
	counts        admission.ReadCounts
	// crowded is set once the reads that await confirmation have had no room for one.
	crowded bool
}

var routings = sync.Pool{New: func() any { return new(routing) }}

// Submit is SubmitIn for requests that lie in no arena.
func (s *Store) Submit(requests []*seampb.Request, to Responder) {
	s.SubmitIn(arena.Outside(requests...), to)
}

// SubmitIn takes requests from clients. It keeps them and their arenas, but not the slice. Reads of
// one key are done on the caller's goroutine, and never wait for a worker or the disk.
func (s *Store) SubmitIn(requests []arena.Request, to Responder) {
	r := s.beginRouting()
	defer r.end()
	for _, request := range requests {
		c := admission.Call{Request: request.Request, Arena: request.Arena, To: to}
		if invalid := eval.Validate(c.Request); invalid != nil {
			c.Respond(&seampb.Response{Error: invalid})
		} else if s.Ended() {
			c.Refuse(seampb.Error_REFUSED, nil, "%v", seampb.ErrEnded)
		} else if refusal := s.System().Refuses(c.Request); refusal != nil {
			c.Respond(&seampb.Response{Error: refusal})
		} else if c.Request.Write.Revives() && !s.env.Versions.MayWrite(version.Five) {
			c.Refuse(seampb.Error_REFUSED, nil, "%s", seampb.WhyNoRevival)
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
	switch read := c.Request.Read; {
	case read == nil:
		s.writes = append(s.writes, c)
	case read.Shape == seampb.Read_IDLE:
		s.floor.take(c)
	default:
		s.reads = append(s.reads, c)
	}
}

// end sends on their way all the calls that were added.
func (s *routing) end() {
	defer s.visitors.Add(-1)
	if len(s.writes) > 0 { // they have further to go, so they leave first
		s.routeWrites()
		s.enqueueAll()
	}
	if len(s.reads) > 0 {
		s.routeReads()
		s.enqueueAll()
	}
	s.confirmer.Confirm(s.current)
	s.replies.Send()
	clear(s.writes)
	clear(s.reads)
	clear(s.current)
	s.Store, s.writes, s.reads, s.current, s.crowded = nil, s.writes[:0], s.reads[:0], s.current[:0], false
	routings.Put(s)
}

func (s *routing) enqueueAll() {
	s.enqueue(s.queued)
	clear(s.queued)
	s.queued = s.queued[:0]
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
		w.scheduler.deposit(func(in *inbox) {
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
