package store

import (
	"math"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// routeGroup is how many calls are routed together. Each waits for memory at every step, in the index,
// at its replica and in the engine's cache. So a group takes one step at a time, and the waits overlap.
const routeGroup = mvcc.LookaheadKeys

// findHolders sets each call's holder, or answers the call and sets nil.
func (s *Store) findHolders(calls []admission.Call, holders []*replica.Replica) {
	if s.stopped.Load() || s.Hung() {
		for i, c := range calls {
			holders[i] = nil
			c.Refuse(seampb.Error_UNAVAILABLE, nil, "the store has stopped, or waits for its disk")
		}
		return
	}
	var keys [routeGroup][]byte
	for i := range calls {
		keys[i] = calls[i].Request.Key()
	}
	s.index.holders.Load().AtEach(keys[:len(calls)], holders)
	for i, r := range holders[:len(calls)] {
		if r == nil {
			calls[i].Refuse(seampb.Error_REDIRECT, s.env.Directory.Lookup(keys[i]), "this node has no replica of the key")
		}
	}
}

// routeWrites queues the calls that are no reads for their workers.
func (s *routing) routeWrites() {
	var holders [routeGroup]*replica.Replica
	for group := range slices.Chunk(s.writes, routeGroup) {
		s.findHolders(group, holders[:])
		for i, c := range group {
			if r := holders[i]; r == nil {
				continue
			} else if fetch := r.Requests().FetchFor(c); fetch != nil {
				s.fetchFor(c, fetch)
			} else {
				s.queued = append(s.queued, assignedCall{c, r})
			}
		}
	}
}

// routeReads takes the reads through their gates.
func (s *routing) routeReads() {
	var holders [routeGroup]*replica.Replica
	now := s.Now()
	for group := range slices.Chunk(s.reads, routeGroup) {
		s.findHolders(group, holders[:])
		for depth := range replica.ReadPrefetchDepth {
			for _, r := range holders[:len(group)] {
				if r != nil {
					r.PrefetchForRead(depth)
				}
			}
			if depth == 0 && len(group) > 1 {
				s.prefetchVersions(group)
			}
		}
		for i, c := range group {
			if holders[i] != nil {
				s.read(c, holders[i], now)
			}
		}
	}
	s.counts.AddTo(&s.env.Counters)
	s.counts = admission.ReadCounts{}
}

func (s *routing) prefetchVersions(group []admission.Call) {
	for i := range group {
		if read := group[i].Request.Read; read.Mode == seampb.Read_AT {
			s.ahead.Add(read.Key, read.Timestamp)
		} else {
			s.ahead.Add(read.Key, math.MaxInt64)
		}
	}
	s.env.Engine.Prefetch(&s.ahead)
}

func (s *routing) read(c admission.Call, r *replica.Replica, now int64) {
	if s.crowded { // one caller's large reads would each be copied only to be refused
		s.refuseLargeRead(c)
		return
	}
	reading, wait, err := r.Read(c, now)
	switch s.counts.Note(&reading.Reading); {
	case err != nil:
		s.failCall(c, err)
	case wait:
		s.queued = append(s.queued, assignedCall{c, r})
	case reading.Fetch != nil:
		s.fetchFor(reading.Call, reading.Fetch)
	case reading.Slow():
		s.scans.submit(reading)
	default:
		copied := len(reading.Response.GetItem().GetValue())
		s.conclude(reading)
		noteCopy(c.To, copied)
	}
}

// A braking Responder may wait in Copied for the heap to be collected, so no loop may call it.
type braking interface{ Copied(bytes int) }

// noteCopy follows each read. No budget counts a value that is copied and then finds no room, and thousands of reads may be routed together.
func noteCopy(to Responder, bytes int) {
	const smallValue = 4 << 10
	if bytes <= smallValue {
		return
	} else if b, ok := to.(braking); ok {
		b.Copied(bytes)
	}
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

func (s *routing) refuseLargeRead(c admission.Call) {
	s.env.Counters.Refused.Add(1)
	c.Refuse(seampb.Error_OVERLOADED, nil, "the node has too many large reads awaiting confirmation")
}
