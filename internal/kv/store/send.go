package store

import (
	"cmp"
	"slices"

	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/wire"
)

// batchBytes is the size of log entries at which a batch takes no more messages.
const batchBytes = 1 << 20

// anyBoot stands for whichever process runs a store when a batch sets out.
const anyBoot = 0

func (w *worker) Send(store uint64, m *wire.Message) {
	if m.IsAnswer() {
		panic("an answer must name the process that it is for: " + m.Kind.String())
	}
	w.say(raftgroup.Sender{Store: store, Boot: anyBoot}, m)
}

func (w *worker) Answer(to raftgroup.Sender, m *wire.Message) { w.say(to, m) }

// say is the one place that decides when a replica's message leaves (R34).
func (w *worker) say(to raftgroup.Sender, m *wire.Message) {
	if m.WaitsForLog() {
		w.logWrite.promises = append(w.logWrite.promises, promise{to: to, message: m})
	} else {
		w.outbox.add(to.Store, to.Boot, m)
	}
}

// outbox gathers messages by the store that they are for, and for answers by its boot. It uses its batches again.
type outbox []outgoing

type outgoing struct {
	*wire.Batch
	bytes int
}

func (o *outbox) add(store, boot uint64, m *wire.Message) {
	b := o.batchFor(store, boot, weight(m))
	b.Messages = append(b.Messages, m)
}

func (o *outbox) addFrame(to raftgroup.Sender, f *wire.Frame) {
	b := o.batchFor(to.Store, to.Boot, frameWeight(f))
	b.Frames = append(b.Frames, f)
}

// batchFor returns the batch that is to carry so many more bytes.
func (o *outbox) batchFor(store, boot uint64, bytes int) *wire.Batch {
	i := len(*o) - 1
	for i >= 0 && (*o)[i].To != store {
		i--
	}
	if i < 0 || (*o)[i].bytes >= batchBytes || !(*o)[i].takes(boot) {
		i, *o = len(*o), slices.Grow(*o, 1)[:len(*o)+1]
		if (*o)[i].Batch == nil {
			(*o)[i].Batch = new(wire.Batch)
		}
		(*o)[i].To = store
	}
	b := &(*o)[i]
	b.ToBoot, b.bytes = cmp.Or(b.ToBoot, boot), b.bytes+bytes
	return b.Batch
}

// takes reports whether a message for a boot can share the batch. One that is for any boot
// is then lost with the rest if that boot has ended, as it would have been a moment earlier.
func (b outgoing) takes(boot uint64) bool {
	return boot == anyBoot || b.ToBoot == anyBoot || b.ToBoot == boot
}

// weight is roughly a message's size.
func weight(m *wire.Message) int { return 64 + entryBytes(m) }

func entryBytes(m *wire.Message) (bytes int) {
	for _, e := range m.Entries {
		bytes += len(e)
	}
	return bytes
}

func frameWeight(f *wire.Frame) int { return 64 + len(f.Appends) }

func (o *outbox) send(s *Store) {
	for i := range *o {
		b := &(*o)[i]
		s.send(b.Batch)
		clear(b.Frames)
		*b.Batch, b.bytes = wire.Batch{Frames: b.Frames[:0]}, 0
	}
	*o = (*o)[:0]
}

// send reports whether the batch set out. None is sent to a silent peer, or to a boot that has ended.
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
