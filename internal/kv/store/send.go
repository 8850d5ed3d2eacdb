package store

import "github.com/seamkv/seam/internal/kv/wire"

// batchBytes is the size of log entries at which a batch takes no more messages.
const batchBytes = 1 << 20

// outbox gathers messages by the store that they are for.
type outbox []outgoing

type outgoing struct {
	*wire.Batch
	bytes int
}

func (o *outbox) add(store uint64, m *wire.Message) {
	i := len(*o) - 1
	for i >= 0 && (*o)[i].To != store {
		i--
	}
	if i < 0 || (*o)[i].bytes >= batchBytes {
		i, *o = len(*o), append(*o, outgoing{Batch: &wire.Batch{To: store}})
	}
	b := &(*o)[i]
	b.Messages, b.bytes = append(b.Messages, m), b.bytes+weight(m)
}

// weight is roughly a message's size.
func weight(m *wire.Message) int {
	bytes := 64
	for _, e := range m.Entries {
		bytes += len(e)
	}
	return bytes
}

func (o *outbox) send(s *Store) {
	for _, b := range *o {
		if s.send(b.Batch); b.To != s.env.Store { // the network has encoded it
			for _, m := range b.Messages {
				m.Recycle()
			}
		}
	}
	clear(*o)
	*o = (*o)[:0]
}

// send reports whether the batch set out. None is sent to a silent peer.
func (s *Store) send(b *wire.Batch) bool {
	if s.stopped.Load() {
		return false
	}
	if b.To == s.env.Store {
		b.From, b.FromBoot = s.env.Store, s.env.Boot
		s.dispatch(b)
		return true
	}
	out := s.env.Peers.Address(b)
	if out != nil {
		s.network.Send(out)
	}
	return out == b
}
