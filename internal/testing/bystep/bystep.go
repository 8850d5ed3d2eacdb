// Package bystep makes a session's steps by hand, for tests that play its coordinator.
package bystep

import (
	"strings"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/steps"
)

// Session makes its steps.
type Session struct{ *seampb.Session }

// New returns a session that no home has opened. It can lock and unlock all the same.
func New(home string, nonce uint64) Session {
	return Session{&seampb.Session{Home: []byte(home), Nonce: nonce, Opened: 1}}
}

// Extent reads "key", or "start..end".
func Extent(text string) steps.Extent {
	if start, end, ok := strings.Cut(text, ".."); ok {
		return steps.Extent{Key: []byte(start), End: append([]byte{}, end...)}
	}
	return steps.Extent{Key: []byte(text)}
}

// Part returns one whose changes all have its extent. Without any it is bare.
func Part(extent string, grant int64, changes ...steps.Change) steps.Part {
	p := steps.Part{Extent: Extent(extent), Grant: grant}
	for _, c := range changes {
		if p.IsSpan() {
			c.Extent = p.Extent
		}
		p.Through, p.Changes = c.Timestamp, steps.AppendChange(p.Changes, c)
	}
	return p
}

// Put returns a change.
func Put(at int64, value string) steps.Change {
	return steps.Change{Timestamp: at, Value: []byte(value), Writes: 1}
}

// Delete returns a change.
func Delete(at int64) steps.Change { return steps.Change{Kind: steps.Delete, Timestamp: at} }

// Record returns the change that records a transaction's request ID.
func Record(at int64) steps.Change {
	return steps.Change{Kind: steps.Record, Timestamp: at, Value: steps.AppendRecord(nil, 1, &seampb.Outcome{Timestamp: at})}
}

// Exchange unlocks some parts and locks some extents. It goes to the range of the first.
func (s Session) Exchange(parts []steps.Part, flags steps.Flags, extents ...string) *seampb.Write {
	w := s.AtHome(seampb.SessionStep_EXCHANGE, parts...)
	for _, e := range extents {
		w.Step.Locks = steps.AppendLock(w.Step.Locks, steps.Lock{Extent: Extent(e), Flags: flags})
	}
	if len(parts) > 0 {
		w.Key = parts[0].Key
	} else {
		w.Key = Extent(extents[0]).Key
	}
	return w
}

// Lock asks for values and records.
func (s Session) Lock(extents ...string) *seampb.Write {
	return s.Exchange(nil, steps.WantsValue|steps.WantsRecord|steps.Grows, extents...)
}

// Unlock locks nothing.
func (s Session) Unlock(parts ...steps.Part) *seampb.Write { return s.Exchange(parts, 0) }

// Commit says that no earlier batch is needed any more.
func (s Session) Commit(batch uint64, parts ...steps.Part) *seampb.Write {
	w := s.AtHome(seampb.SessionStep_COMMIT, parts...)
	w.Step.Batch = batch
	return w
}

// AtHome returns any other step.
func (s Session) AtHome(kind seampb.SessionStep_Kind, parts ...steps.Part) *seampb.Write {
	w := &seampb.Write{Key: s.Home, Step: &seampb.SessionStep{Kind: kind, Session: s.CloneVT()}}
	for _, p := range parts {
		w.Step.Parts = steps.AppendPart(w.Step.Parts, p)
	}
	return w
}

// Grant returns the first in a response. It is Moved if there is none.
func Grant(r *seampb.Response) steps.Grant {
	for g := range steps.Grants(r.GetStep().GetGrants()) {
		return g
	}
	return steps.Grant{Status: steps.Moved}
}

// Add returns a change for an add lock.
func Add(at, delta int64) steps.Change {
	return steps.Change{Kind: steps.Add, Timestamp: at, Delta: delta, Writes: 1}
}

// AddLock asks for one on a key, to take an amount down to a floor.
func (s Session) AddLock(key string, amount, floor int64) *seampb.Write {
	w := s.AtHome(seampb.SessionStep_EXCHANGE)
	lock := steps.Lock{Extent: Extent(key), Flags: steps.Adds | steps.WantsValue, Escrow: steps.Escrow{Allowance: amount, Need: amount, Floor: floor}}
	w.Key, w.Step.Locks = lock.Key, steps.AppendLock(nil, lock)
	return w
}
