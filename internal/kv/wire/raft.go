// Package wire defines the formats that are Seam's own business: messages
// between stores, log entries, and the records that describe replicas on disk.
package wire

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// A message takes 200 bytes, and a write needs several, so they are used again.
var spareMessages = sync.Pool{New: func() any { return new(Message) }}

// NewMessage returns an empty message.
func NewMessage() *Message { return spareMessages.Get().(*Message) }

// Recycle gives a message that nobody refers to any more to NewMessage.
func (m *Message) Recycle() {
	*m = Message{}
	spareMessages.Put(m)
}

// FromRaft converts a message that the Raft library wants sent. It shares the
// entries' data.
func FromRaft(rangeID uint64, m *raftpb.Message) *Message {
	out := NewMessage()
	out.Range, out.From, out.To, out.Type = rangeID, m.GetFrom(), m.GetTo(), uint32(m.GetType())
	out.Term, out.LogTerm, out.Index, out.Commit = m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit()
	out.Reject, out.RejectHint, out.Context = m.GetReject(), m.GetRejectHint(), m.GetContext()
	if n := len(m.Entries); n > 0 {
		slab := make([]Entry, n)
		out.Entries = make([]*Entry, n)
		for i, e := range m.Entries {
			slab[i].Term, slab[i].Type, slab[i].Data = e.GetTerm(), uint32(e.GetType()), e.Data
			out.Entries[i] = &slab[i]
		}
	}
	return out
}

// raftTypes has a pointer to each type that a well-formed message can have.
var raftTypes = func() (types [32]*raftpb.MessageType) {
	for i := range types {
		types[i] = new(raftpb.MessageType(i))
	}
	return types
}()

// RaftType is the type of a message of kind RAFT.
func (m *Message) RaftType() raftpb.MessageType { return raftpb.MessageType(m.Type) }

// ToRaft converts a message into out, for the Raft library to step. The library
// keeps a message's fields, but not the message. Every number there is a pointer;
// these point into m, or into one slab, to spare an allocation each.
func (m *Message) ToRaft(out *raftpb.Message) *raftpb.Message {
	*out = raftpb.Message{Type: raftTypes[m.Type], From: &m.From, To: &m.To}
	out.Term, out.LogTerm, out.Index, out.Commit = &m.Term, &m.LogTerm, &m.Index, &m.Commit
	out.Reject, out.RejectHint, out.Context = &m.Reject, &m.RejectHint, m.Context
	if len(m.Entries) == 0 {
		return out
	}
	slab := make([]struct {
		raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}, len(m.Entries))
	out.Entries = make([]*raftpb.Entry, len(slab))
	for i, from := range m.Entries {
		e := &slab[i]
		e.index, e.term, e.kind = m.Index+1+uint64(i), from.Term, raftpb.EntryType(from.Type)
		e.Index, e.Term, e.Type, e.Data = &e.index, &e.term, &e.kind, from.Data
		out.Entries[i] = &e.Entry
	}
	return out
}

// Before orders log positions as Raft's elections do.
func (p *Position) Before(o *Position) bool {
	return p.GetTerm() < o.GetTerm() || p.GetTerm() == o.GetTerm() && p.GetIndex() < o.GetIndex()
}
