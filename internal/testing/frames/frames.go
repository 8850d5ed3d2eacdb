// Package frames shows a test the messages of plain Raft that the frames between stores stand for (R40), and
// packs again what the test has left of them. So a test can watch, hold, drop or repeat one range's
// append, acknowledgement or notice, and the stores still get frames.
package frames

import (
	"fmt"
	"slices"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A Book has every append that has been sent in a frame. The zero value is empty.
type Book struct {
	appends map[place]extent
	workers map[uint64]int // by boot
}

// A place is a number on a link.
type place struct {
	leaderBoot, followerBoot     uint64
	leaderWorker, followerWorker uint32
	number                       uint64
}

type extent struct{ rangeID, leader, follower, term, last uint64 }

// Unpack returns a batch that has messages in place of frames, each with its Number. It must be shown every batch
// as it is sent. It returns the batch as it is if two appends have one number, or an answer has one that no append had.
func (k *Book) Unpack(b *wire.Batch) (*wire.Batch, error) {
	if k.appends == nil {
		k.appends, k.workers = map[place]extent{}, map[uint64]int{}
	}
	if k.workers[b.FromBoot] = int(b.Workers); len(b.Frames) == 0 {
		return b, nil
	}
	var messages []*wire.Message
	var err error
	expand := func(runs wire.Runs, link place, message func(extent, uint64) *wire.Message) {
		for lo, hi := range runs.All {
			for link.number = lo; link.number < hi && err == nil; link.number++ {
				e, ok := k.appends[link]
				if messages = append(messages, message(e, link.number)); !ok {
					err = fmt.Errorf("a frame names append %d, which was never sent", link.number)
				}
			}
		}
	}
	unpacked := b.CloneVT()
	for _, f := range unpacked.Frames {
		link := place{b.FromBoot, b.ToBoot, f.FromWorker, f.ToWorker, 0}
		expand(f.Acked, place{b.ToBoot, b.FromBoot, f.ToWorker, f.FromWorker, 0}, extent.ack)
		expand(f.Committed, link, extent.committed)
		expand(f.Kept, link, extent.kept)
		for appends, m := f.Read(), new(wire.Message); appends.Next(m); m = new(wire.Message) {
			link.number = m.Number
			if had, ok := k.appends[link]; ok && had != extentOf(m) {
				err = fmt.Errorf("two appends have the number %d", m.Number)
			}
			k.appends[link], messages = extentOf(m), append(messages, m)
		}
	}
	if err != nil {
		return b, err
	}
	unpacked.Frames, unpacked.Messages = nil, append(messages, unpacked.Messages...)
	return unpacked, nil
}

func extentOf(m *wire.Message) extent {
	return extent{m.Range, m.From, m.To, m.Term, m.Index + uint64(len(m.Entries))}
}

func (e extent) ack(number uint64) *wire.Message {
	return &wire.Message{Kind: wire.Message_APPEND_RESPONSE, Range: e.rangeID, From: e.follower, To: e.leader, Term: e.term, Index: e.last, Number: number}
}

func (e extent) committed(number uint64) *wire.Message {
	return &wire.Message{Kind: wire.Message_NOTICE, Range: e.rangeID, From: e.leader, To: e.follower, Term: e.term, Commit: e.last, Number: number}
}

func (e extent) kept(number uint64) *wire.Message {
	m := e.committed(number)
	m.Kept = e.last
	return m
}

// Pack undoes Unpack. An acknowledgement or a notice that was changed meanwhile stays a message.
func (k *Book) Pack(b *wire.Batch) *wire.Batch {
	if !slices.ContainsFunc(b.Messages, func(m *wire.Message) bool { return m.Number != 0 }) {
		return b
	}
	b = b.CloneVT()
	var next uint64 // the number that the last frame would give an append
	frameFor := func(m *wire.Message) *wire.Frame {
		from, to := uint32(wire.WorkerOf(m.Range, k.workers[b.FromBoot])), uint32(wire.WorkerOf(m.Range, k.workers[b.ToBoot]))
		if n := len(b.Frames) - 1; n < 0 || b.Frames[n].FromWorker != from || b.Frames[n].ToWorker != to ||
			m.Kind == wire.Message_APPEND && b.Frames[n].First != 0 && m.Number != next {
			b.Frames = append(b.Frames, &wire.Frame{FromWorker: from, ToWorker: to})
		}
		return b.Frames[len(b.Frames)-1]
	}
	b.Messages = slices.DeleteFunc(b.Messages, func(m *wire.Message) bool {
		if m.Number == 0 {
			return false
		}
		f := frameFor(m)
		sent, answered := k.appends[place{b.FromBoot, b.ToBoot, f.FromWorker, f.ToWorker, m.Number}], k.appends[place{b.ToBoot, b.FromBoot, f.ToWorker, f.FromWorker, m.Number}]
		switch {
		case m.Kind == wire.Message_APPEND:
			if f.First == 0 {
				f.First = m.Number
			}
			f.Add(m)
			next = m.Number + 1
		case m.EqualVT(answered.ack(m.Number)):
			f.Acked = wire.Runs(f.Acked).With(m.Number)
		case m.EqualVT(sent.committed(m.Number)):
			f.Committed = wire.Runs(f.Committed).With(m.Number)
		case m.EqualVT(sent.kept(m.Number)):
			f.Kept = wire.Runs(f.Kept).With(m.Number)
		default:
			return false
		}
		return true
	})
	return b
}
