package transfer

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// yieldPause comes before each chunk, while the store is sending something more urgent.
const yieldPause = 200 * time.Millisecond

// Offer is a leader's wish to send a snapshot.
type Offer struct {
	To       uint64
	Priority Priority
	// Bytes is about how large the snapshot will be.
	Bytes int64
	// Pin gets the snapshot when its turn comes, and passes it to pinned on any
	// goroutine; or passes nils, if it is no longer wanted.
	Pin func(pinned func(*wire.SnapshotHeader, *mvcc.View))
	// NoRoom, if it is set, is called on the loop when the receiver's disk has no room for it.
	NoRoom func()
	// Differs, likewise, is called when the receiver's data contradicts it.
	Differs func()
	// Ended is called once, on the loop.
	Ended func(installed bool)
}

// SenderOptions size a Sender.
type SenderOptions struct {
	// FirstID should be random, so that boots do not share IDs.
	FirstID uint64
	// ChunkBytes leaves room for many transfers at once. Each chunk waits for both disks in turn, however
	// small it is, so a snapshot without which its range cannot commit goes in chunks of up to NeededChunkBytes.
	ChunkBytes, NeededChunkBytes int
	BytesPerSecond               int64
	// Fail is told if the store's own data cannot be read.
	Fail   func(error)
	Logger *slog.Logger
}

// Sender sends a store's snapshots.
type Sender struct {
	host    Host
	options SenderOptions
	nextID  uint64
	waiting []Offer
	active  []*outgoing
	slots   [priorities]slots
	// paidUntil is when the bytes sent so far will have been within the rate. Each
	// priority counts its own, and those of the more urgent.
	paidUntil [priorities]time.Duration

	// Sent counts snapshots that were installed, and Backlog those not yet ended.
	Sent    atomic.Uint64
	Backlog atomic.Int64
}

type outgoing struct {
	Offer
	id   uint64
	data *mvcc.View
	// attachment is what is yet to be sent of the header's.
	attachment []byte
	sequence   uint64
	// chunkBytes is the size that the receiver has asked for, or 0 until it has.
	chunkBytes int
	deadline   time.Duration
	state      sendState
}

type sendState int

const (
	// preparing transfers are being pinned or read from, and cannot be closed yet.
	preparing sendState = iota
	// abandoned ones end as soon as that is done.
	abandoned
	awaitingRequest
	awaitingRate
	awaitingVerdict
)

// NewSender returns an idle Sender.
func NewSender(host Host, options SenderOptions) *Sender {
	return &Sender{host: host, options: options, nextID: options.FirstID}
}

// SetOptions changes all but FirstID. If the rate rises, the bytes that are still owed are paid for at the new one.
func (s *Sender) SetOptions(options SenderOptions) {
	if options.BytesPerSecond > s.options.BytesPerSecond {
		now, share := s.host.Now(), float64(s.options.BytesPerSecond)/float64(options.BytesPerSecond)
		for p, until := range s.paidUntil {
			s.paidUntil[p] = now + time.Duration(float64(max(until-now, 0))*share)
		}
	}
	s.options = options
}

// Offer queues a snapshot.
func (s *Sender) Offer(o Offer) {
	s.Backlog.Add(1)
	if s.slots[o.Priority].take(o.Bytes, 1) {
		s.begin(o)
	} else {
		s.waiting = append(s.waiting, o)
	}
}

func (s *Sender) begin(o Offer) {
	s.nextID++
	t := &outgoing{Offer: o, id: s.nextID}
	s.active = append(s.active, t)
	o.Pin(func(header *wire.SnapshotHeader, data *mvcc.View) {
		t.data = data // at once, so that Close finds it even if the loop never runs again
		s.host.Post(func() {
			if data == nil || t.state == abandoned {
				s.end(t, false)
				return
			}
			bytes := header.Progress.StoredBytes + int64(len(header.Attachment))
			if len(header.Attachment) > s.options.ChunkBytes {
				t.attachment, header.Attachment = header.Attachment, nil
			}
			s.send(t, awaitingRequest, &wire.Transfer{Kind: wire.Transfer_OFFER, Header: header, Bytes: bytes})
		})
	})
}

func (s *Sender) send(t *outgoing, next sendState, m *wire.Transfer) {
	t.state, t.deadline, m.Id = next, s.host.Now()+stallTimeout, t.id
	s.host.Send(t.To, m)
}

// Step takes a receiver's message.
func (s *Sender) Step(from uint64, m *wire.Transfer) {
	i := slices.IndexFunc(s.active, func(t *outgoing) bool { return t.id == m.Id && t.To == from })
	if i < 0 {
		return
	}
	switch t := s.active[i]; {
	case m.Kind == wire.Transfer_REFUSED:
		s.options.Logger.Debug("snapshot refused", "store", from, "reason", m.Reason)
		if m.NoRoom && t.NoRoom != nil {
			t.NoRoom()
		}
		if m.Differs && t.Differs != nil {
			t.Differs()
		}
		s.abandon(t)
	case m.Kind == wire.Transfer_INSTALLED && t.state == awaitingVerdict:
		s.Sent.Add(1)
		s.end(t, true)
	case m.Kind == wire.Transfer_WAIT && (t.state == awaitingRequest || t.state == awaitingVerdict):
		t.deadline = s.host.Now() + stallTimeout
	case m.Kind == wire.Transfer_NEXT && t.state == awaitingRequest && m.Sequence == t.sequence:
		most := s.options.ChunkBytes
		if t.Priority == ForMajority {
			most = max(most, s.options.NeededChunkBytes)
		}
		t.chunkBytes = int(min(max(m.Bytes, 1), int64(most)))
		t.state, t.deadline = awaitingRate, s.turn(t)
	}
}

// turn returns when a transfer may send its next chunk.
func (s *Sender) turn(t *outgoing) (at time.Duration) {
	if t.Bytes > largeBytes {
		at = s.paidUntil[t.Priority]
	}
	if slices.ContainsFunc(s.active, func(o *outgoing) bool { return o.Priority < t.Priority && o.chunkBytes > 0 }) {
		at = max(at, s.host.Now()+yieldPause)
	}
	return min(at, s.host.Now()+stallTimeout/2) // the rate gives way rather than have the receiver give up
}

// pay counts bytes that were sent against the rate. Each priority gets what the more urgent leave
// of it, and is not charged for what it could not have used.
func (s *Sender) pay(p Priority, bytes int) {
	now, cost := s.host.Now(), time.Duration(bytes)*time.Second/time.Duration(s.options.BytesPerSecond)
	for lower := p; lower < priorities; lower++ {
		s.paidUntil[lower] = max(s.paidUntil[lower], now) + cost
		if lower != p {
			s.paidUntil[lower] = min(s.paidUntil[lower], s.paidUntil[p]+stallTimeout)
		}
	}
}

func (s *Sender) sendChunk(t *outgoing) {
	t.state = preparing
	m := &wire.Transfer{Kind: wire.Transfer_CHUNK, Sequence: t.sequence}
	var err error
	s.host.Go(func() {
		if n := min(len(t.attachment), t.chunkBytes); n > 0 {
			m.Header, t.attachment = &wire.SnapshotHeader{Attachment: t.attachment[:n]}, t.attachment[n:]
		} else if m.Chunk, m.Last, err = t.data.Export(t.chunkBytes); m.Last {
			t.data.Close()
			t.data = nil
		}
	}, func() {
		if err != nil {
			s.options.Fail(err)
		}
		if err != nil || t.state == abandoned {
			s.end(t, false)
			return
		}
		t.sequence++
		s.pay(t.Priority, len(m.Chunk)+len(m.Header.GetAttachment()))
		if m.Last {
			s.send(t, awaitingVerdict, m)
		} else {
			s.send(t, awaitingRequest, m)
		}
	})
}

// Tick sends what the rate allows and drops what has stalled. It returns the
// earlier of next and the time of its next task.
func (s *Sender) Tick(next time.Duration) time.Duration {
	for _, t := range slices.Clone(s.active) {
		switch {
		case t.state == preparing || t.state == abandoned:
		case s.host.Now() < t.deadline:
			next = min(next, t.deadline)
		case t.state == awaitingRate:
			s.sendChunk(t)
		default:
			s.host.Send(t.To, &wire.Transfer{Kind: wire.Transfer_CANCEL, Id: t.id})
			s.end(t, false)
		}
	}
	return next
}

// Lost ends the transfers to a store that has fallen silent or restarted.
func (s *Sender) Lost(store uint64) {
	s.waiting = slices.DeleteFunc(s.waiting, func(o Offer) bool {
		if o.To == store {
			s.Backlog.Add(-1)
			o.Ended(false)
		}
		return o.To == store
	})
	for _, t := range slices.Clone(s.active) {
		if t.To == store {
			s.abandon(t)
		}
	}
}

func (s *Sender) abandon(t *outgoing) {
	if t.state == preparing || t.state == abandoned {
		t.state = abandoned
	} else {
		s.end(t, false)
	}
}

func (s *Sender) end(t *outgoing, installed bool) {
	if t.data != nil {
		s.host.Go(t.data.Close, func() {}) // the last to hold old tables cleans up after them
	}
	s.active = slices.DeleteFunc(s.active, func(other *outgoing) bool { return other == t })
	s.slots[t.Priority].release(t.Bytes)
	s.Backlog.Add(-1)
	t.Ended(installed)
	if i := slices.IndexFunc(s.waiting, func(o Offer) bool { return s.slots[o.Priority].take(o.Bytes, 1) }); i >= 0 {
		next := s.waiting[i]
		s.waiting = slices.Delete(s.waiting, i, i+1)
		s.begin(next)
	}
}

// Close releases the pinned data. No work may be running.
func (s *Sender) Close() {
	for _, t := range s.active {
		if t.data != nil {
			t.data.Close()
		}
	}
}
