// Package transfer moves snapshots between stores.
//
//	sender                     receiver
//	OFFER(header)  --------->  checks, and reserves room
//	               <---------  NEXT(0)
//	CHUNK(0)       --------->
//	               <---------  NEXT(1), and stages chunk 0 meanwhile ...
//	CHUNK(n, last) --------->  installs
//	               <---------  INSTALLED, or at any point REFUSED
//
// The receiver decides whose chunk comes next, and how large it is: first the voters without which
// a range cannot commit, then other voters, then learners, and among each the oldest.
// It sends WAIT to those whom it keeps waiting, also while it stages and installs, or
// whose chunk is still on its way. A sender that gave up would let go of the log that
// the snapshot needs next.
//
// A range's span deletes have no bound in bytes. If they outgrow a chunk, they are
// left out of the offer, and the first CHUNKs each bring a header with a part of them.
//
// The sender streams from a pinned view and writes no files. Nothing is sent
// twice: a transfer that stalls is dropped, and the range's leader starts another
// if it still needs one. Receiving destroys nothing (R14).
//
// A Sender and a Receiver belong to one loop, and do blocking work through Host.Go.
package transfer

import (
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	// stallTimeout ends a transfer whose other end has gone quiet.
	stallTimeout = 5 * time.Second
	// waitEvery is how often a receiver tells its senders that it has not.
	waitEvery = time.Second
	// Small snapshots come by the thousand after a merge storm, and must not
	// queue behind large ones. Each kind has its own slots.
	largeBytes = 1 << 20
	largeSlots = 2
	smallSlots = 16
)

// Priority says whom a snapshot is for. Each has slots of its own, at both ends.
type Priority int

// The priorities, the more urgent first.
const (
	ForMajority Priority = iota
	ForVoter
	ForLearner
	priorities
)

// PriorityOf returns that of a snapshot for a member, which its range may need in order to commit.
// One that is unknown counts as a learner.
func PriorityOf(m *seampb.Member, needed bool) Priority {
	switch {
	case m == nil || m.Learner:
		return ForLearner
	case needed:
		return ForMajority
	}
	return ForVoter
}

// Host is the loop that a Sender or Receiver runs on.
type Host interface {
	Now() time.Duration
	// Post runs fn on the loop. It may be called from anywhere.
	Post(fn func())
	// Go runs work elsewhere, and afterwards then on the loop.
	Go(work, then func())
	Send(store uint64, t *wire.Transfer)
}

// slots counts the transfers under way, by size.
type slots struct{ small, large int }

// take reports whether there was a slot for a snapshot of that size, among the
// given multiple of the usual number.
func (s *slots) take(bytes int64, multiple int) bool {
	used, limit := s.kind(bytes)
	if *used >= limit*multiple {
		return false
	}
	*used++
	return true
}

func (s *slots) release(bytes int64) {
	used, _ := s.kind(bytes)
	*used--
}

func (s *slots) kind(bytes int64) (used *int, limit int) {
	if bytes > largeBytes {
		return &s.large, largeSlots
	}
	return &s.small, smallSlots
}
