package store

import (
	"time"

	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
)

// inbox is what has arrived for a worker since its last round.
type inbox struct {
	posts []func()
	// durable is the worker's writes that have become so.
	durable []*logWrite
	// bulk is visits, which come by the thousand. A few are made in each round.
	bulk     []visit
	messages []delivery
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
