package store

import (
	"time"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/peers"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// inbox is what has arrived for a worker since its last round.
type inbox struct {
	posts []func()
	// durable is the worker's writes that have become so.
	durable []*logWrite
	// bulk is visits, which come by the thousand. A few are made in each round.
	bulk []visit
	// peerChanges are for all the worker's replicas.
	peerChanges []peers.Change
	messages    []delivery
	// limited is the calls that must wait for their turns.
	calls, limited []assignedCall
	// bytes is the size of the log entries in messages, and acks counts the frames among them that only acknowledge.
	bytes, acks int
	// since is when the worker was first wanted for any of it.
	since time.Duration
}

type assignedCall struct {
	admission.Call
	replica *replica.Replica
}

type visit struct {
	replica *replica.Replica
	do      func(*replica.Replica)
}

// hastenFailovers is for a caller that needs the leaders of all of a span's ranges, and may not ask each. It reports whether any was waiting.
func hastenFailovers(s *Store, span keys.Span) bool {
	if s.runtime.Mono() > time.Duration(s.env.LeisureEnds.Load()) {
		return false
	}
	var waiting []*replica.Replica
	for h := range s.index.holders.Load().Overlapping(span) {
		if h.Value != nil && h.Value.Raft().Elector().AtLeisure() {
			waiting = append(waiting, h.Value)
		}
	}
	if len(waiting) > 0 {
		s.visit(waiting, func(r *replica.Replica) { r.Raft().Elector().Hasten() })
	}
	return len(waiting) > 0
}

// passOnPeerChanges visits each replica once for all the changes that have come while the worker was busy with other visits.
// A zone takes many peers with it, and a visit for each would cost peers times replicas.
func (w *worker) passOnPeerChanges() {
	if len(w.peerChanges) == 0 || len(w.bulk) >= maxBulk {
		return
	}
	changes := w.peerChanges
	w.peerChanges = nil
	tell := func(r *replica.Replica) {
		for _, c := range changes {
			r.PeerChanged(c)
		}
	}
	for _, r := range w.store.index.all() {
		if w.store.workerOf(r.RangeID()) == w {
			w.bulk = append(w.bulk, visit{r, tell})
		}
	}
}

// visit has the worker of each of some replicas call do, in no hurry.
func (s *Store) visit(replicas []*replica.Replica, do func(*replica.Replica)) {
	visits := make([][]visit, len(s.workers))
	for loop := range visits {
		visits[loop] = make([]visit, 0, len(replicas)/len(visits)*9/8)
	}
	for _, r := range replicas {
		loop := s.workerOf(r.RangeID()).loop
		visits[loop] = append(visits[loop], visit{r, do})
	}
	for _, w := range s.workers {
		w.scheduler.deposit(func(in *inbox) { in.bulk = append(in.bulk, visits[w.loop]...) })
	}
}
