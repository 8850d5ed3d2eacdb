package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/replica"
	"github.com/seamkv/seam/internal/wire"
)

// A current read is answered only after a majority has said, since the read was
// done, that it has voted for no later leader (R2). That is Raft's ReadIndex,
// except that one message asks a peer about all the ranges of a batch of reads,
// and is answered from atomics, so neither end involves a worker.

const (
	// confirmTimeout is when the reads of an unanswered round are refused, but for any slack.
	confirmTimeout = 500 * time.Millisecond
	// Responses of up to smallResponse bytes are bounded by the number of requests.
	smallResponse = 512
)

type confirmer struct {
	mu        sync.Mutex
	lastRound uint64
	rounds    map[uint64]*round
	// held is the size of the larger responses that await confirmation.
	held  atomic.Int64
	limit int64
}

// hold counts a response until release, unless the limit has been reached.
func (c *confirmer) hold(resp *seampb.Response) bool {
	size := int64(resp.SizeVT())
	if size > smallResponse && c.held.Add(size)-size >= c.limit {
		c.held.Add(-size)
		return false
	}
	return true
}

func (c *confirmer) release(resp *seampb.Response) {
	if size := int64(resp.SizeVT()); size > smallResponse {
		c.held.Add(-size)
	}
}

func (c *confirmer) respond(reading replica.Reading) {
	c.release(reading.Response)
	reading.Call.Respond(reading.Response)
}

type round struct {
	at    time.Duration
	reads []replica.Reading
	// needs is how many more peers must vouch for each read.
	needs []int8
	// open counts the reads that still need any.
	open int
	asks []ask
}

// ask is the claims put to one peer; reads says which read each is for.
type ask struct {
	store  uint64
	claims []uint64
	reads  []int32
}

func (s *Store) confirm(reads []replica.Reading) {
	if len(reads) == 0 {
		return
	}
	rd := &round{at: s.runtime.Mono(), reads: reads, needs: make([]int8, len(reads))}
	for i, reading := range reads {
		if rd.plan(s.env.Store, i) == 0 {
			s.confirmer.respond(reading)
		}
	}
	if rd.open == 0 {
		return
	}
	asks := slices.Clone(rd.asks)
	c := &s.confirmer
	c.mu.Lock()
	c.lastRound++
	id := c.lastRound
	if c.rounds == nil {
		c.rounds = map[uint64]*round{}
	}
	c.rounds[id] = rd
	c.mu.Unlock()
	for _, a := range asks {
		s.send(&wire.Batch{To: a.store, Confirm: &wire.Confirm{Round: id, Claims: a.claims}})
	}
}

// plan adds the claims for one read, and returns how many peers must vouch for it.
func (rd *round) plan(self uint64, read int) int8 {
	view := rd.reads[read].View
	desc, voters := view.Layout.Range, 0
	for _, m := range desc.Members {
		if m.Learner {
			continue
		}
		if voters++; m.Store == self {
			continue
		}
		i := slices.IndexFunc(rd.asks, func(a ask) bool { return a.store == m.Store })
		if i < 0 {
			room := min(len(rd.reads)-read, 64)
			i, rd.asks = len(rd.asks), append(rd.asks, ask{m.Store, make([]uint64, 0, 3*room), make([]int32, 0, room)})
		}
		a := &rd.asks[i]
		a.claims, a.reads = append(a.claims, desc.Id, m.Replica, view.Term), append(a.reads, int32(read))
	}
	if rd.needs[read] = int8(voters / 2); voters > 1 {
		rd.open++
	}
	return rd.needs[read]
}

// vouch answers a peer's claims.
func (s *Store) vouch(from uint64, c *wire.Confirm) {
	answer := &wire.Confirmed{Round: c.Round}
	s.index.mu.RLock()
	for i := range len(c.Claims) / 3 {
		rangeID, id, term := c.Claims[3*i], c.Claims[3*i+1], c.Claims[3*i+2]
		if r := s.index.replicas[rangeID]; r == nil || r.ID() != id || !r.Vouches(term) {
			answer.Denied = append(answer.Denied, uint32(i))
		}
	}
	s.index.mu.RUnlock()
	s.send(&wire.Batch{To: from, Confirmed: answer})
}

func (s *Store) takeConfirmed(from uint64, answer *wire.Confirmed) {
	c := &s.confirmer
	c.mu.Lock()
	rd := c.rounds[answer.Round]
	if rd == nil {
		c.mu.Unlock()
		return
	}
	confirmed := rd.count(from, answer.Denied)
	over := rd.open == 0 || len(rd.asks) == 0
	if over {
		delete(c.rounds, answer.Round)
	}
	c.mu.Unlock()
	for _, i := range confirmed {
		c.respond(rd.reads[i])
	}
	if over {
		s.refuseRest(rd)
	}
}

// count takes a peer's answer, once, and returns the reads that it completes.
func (rd *round) count(from uint64, denied []uint32) []int32 {
	i := slices.IndexFunc(rd.asks, func(a ask) bool { return a.store == from })
	if i < 0 {
		return nil
	}
	reads := rd.asks[i].reads
	rd.asks = slices.Delete(rd.asks, i, i+1)
	confirmed := reads[:0]
	for position, read := range reads {
		if len(denied) > 0 && int(denied[0]) == position {
			denied = denied[1:]
		} else if rd.needs[read]--; rd.needs[read] == 0 {
			confirmed = append(confirmed, read)
		}
	}
	rd.open -= len(confirmed)
	return confirmed
}

// refuseRest ends a round. The leaders that were not vouched for look into it.
func (s *Store) refuseRest(rd *round) {
	for i, reading := range rd.reads {
		if rd.needs[i] > 0 {
			r := reading.Replica
			s.confirmer.release(reading.Response)
			s.env.Counters.Refused.Add(1)
			reading.Call.Refuse(seampb.Error_UNAVAILABLE, nil, "range %d: no majority confirmed that this replica still leads", r.RangeID())
			s.workerOf(r.RangeID()).Post(r.Doubt)
		}
	}
}

func (s *Store) expireRounds(now time.Duration) {
	c := &s.confirmer
	var expired []*round
	timeout := confirmTimeout + s.env.Peers.Slack(s.env.Store)
	c.mu.Lock()
	for _, id := range slices.Sorted(maps.Keys(c.rounds)) {
		if rd := c.rounds[id]; now >= rd.at+timeout {
			expired = append(expired, rd)
			delete(c.rounds, id)
		}
	}
	c.mu.Unlock()
	for _, rd := range expired {
		s.refuseRest(rd)
	}
}
