// Package wire defines the formats that are Seam's own business: messages
// between stores, log entries, and the records that describe replicas on disk.
package wire

import (
	"sync"
)

// A message takes 200 bytes, and a write needs several, so they are used again.
var spareMessages = sync.Pool{New: func() any { return new(Message) }}

const maxSpareEntries = 8

// NewMessage returns an empty message.
func NewMessage() *Message { return spareMessages.Get().(*Message) }

// Recycle gives a message that nobody refers to any more to NewMessage.
func (m *Message) Recycle() {
	entries := m.Entries
	if *m = (Message{}); cap(entries) <= maxSpareEntries {
		clear(entries[:cap(entries)])
		m.Entries = entries[:0]
	}
	spareMessages.Put(m)
}

// Before orders log positions as Raft's elections do.
func (p *Position) Before(o *Position) bool {
	return p.GetTerm() < o.GetTerm() || p.GetTerm() == o.GetTerm() && p.GetIndex() < o.GetIndex()
}
