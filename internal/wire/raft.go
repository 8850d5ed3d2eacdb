// Package wire defines the formats that are Seam's own business: messages
// between stores, log entries, and the records that describe replicas on disk.
package wire

import "go.etcd.io/raft/v3/raftpb"

// FromRaft converts a message that the Raft library wants sent. It shares the
// entries' data.
func FromRaft(rangeID uint64, m *raftpb.Message) *Message {
	out := &Message{
		Range:      rangeID,
		From:       m.GetFrom(),
		To:         m.GetTo(),
		Type:       uint32(m.GetType()),
		Term:       m.GetTerm(),
		LogTerm:    m.GetLogTerm(),
		Index:      m.GetIndex(),
		Commit:     m.GetCommit(),
		Reject:     m.GetReject(),
		RejectHint: m.GetRejectHint(),
		Context:    m.GetContext(),
	}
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

// RaftType is the type of a message of kind RAFT.
func (m *Message) RaftType() raftpb.MessageType { return raftpb.MessageType(m.Type) }

// ToRaft converts a message for the Raft library. Every number there is a
// pointer; these point into m, or into one slab, to spare an allocation each.
func (m *Message) ToRaft() *raftpb.Message {
	box := &struct {
		raftpb.Message
		kind raftpb.MessageType
	}{kind: m.RaftType()}
	out := &box.Message
	out.Type, out.From, out.To = &box.kind, &m.From, &m.To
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
