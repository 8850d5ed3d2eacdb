package store

import (
	"sync"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/wire"
)

// forReads is the store as readindex.Host.
type forReads struct{ *Store }

func (s forReads) Mono() time.Duration { return s.runtime.Mono() }
func (s forReads) Send(b *wire.Batch)  { s.send(b) }
func (s forReads) Wake()               { s.control.wake() }
func (s forReads) CheckLeadership(r *replica.Replica) {
	s.workerOf(r.RangeID()).Post(r.Raft().Replicator().CheckLeadership)
}

type readAnswer struct {
	batch  wire.Batch
	answer wire.ReadIndexResponse
}

var readAnswers = sync.Pool{New: func() any { return new(readAnswer) }}

// answerReadIndex answers a peer's claims to lead. It is the other end of package readindex.
func (s forReads) answerReadIndex(from raftgroup.Sender, c *wire.ReadIndexRequest) {
	room := readAnswers.Get().(*readAnswer)
	defer readAnswers.Put(room)
	*room = readAnswer{wire.Batch{To: from.Store, ToBoot: from.Boot, ReadIndexResponse: &room.answer}, wire.ReadIndexResponse{Round: c.Round}}
	answer := &room.answer
	for first := 0; first < len(c.Claims)/3; first += prefetch.Group {
		claims, replicas := c.Claims[3*first:], make([]*replica.Replica, 0, prefetch.Group)
		s.index.mu.RLock()
		for i := range min(len(claims)/3, prefetch.Group) {
			if replicas = append(replicas, s.index.replicas[claims[3*i]]); replicas[i] != nil {
				replicas[i].Raft().PrefetchShared()
			}
		}
		s.index.mu.RUnlock()
		for i, r := range replicas {
			if id, term := claims[3*i+1], claims[3*i+2]; r == nil || r.ID() != id || !r.Raft().Log().ConfirmsTerm(term) {
				answer.Denied = append(answer.Denied, uint32(first+i))
			}
		}
	}
	s.send(&room.batch)
}

// Witness answers a caller's question about a range, for a read that its leader has not confirmed (R2).
func (s *Store) Witness(q *seampb.Question, word *seampb.Word) {
	s.index.mu.RLock()
	defer s.index.mu.RUnlock()
	if r := s.index.replicas[q.Range]; r != nil && !s.stopped.Load() {
		if term, ok := r.Raft().Log().Promised(); ok {
			word.Range, word.Replica, word.Incarnation, word.Term = q.Range, r.ID(), s.env.Incarnation, term
		}
	}
}
