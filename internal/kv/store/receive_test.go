package store

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// exercise has the stores say most of what they can.
func exercise(c *stepped) {
	for _, request := range []*seampb.Request{
		put("a", "1"), split("m"), put("n", "2"), {Read: &seampb.Read{Key: []byte("n")}}, merge("a", "m"),
	} {
		c.ask(request)
	}
	c.run(300 * time.Millisecond)
}

// FuzzReceive has one store send another anything at all, under a true header.
// The receiver may be misled, and may stop, but must not panic.
func FuzzReceive(f *testing.F) {
	add := func(from, to int, b *wire.Batch) {
		data, _ := b.MarshalVT()
		f.Add(uint8(from), uint8(to), data)
	}
	// Every run has the same stores, so what they say in this one is true in the next.
	c := newStepped(f)
	number := map[uint64]int{}
	for i, s := range c.stores {
		number[s.ID()] = i
	}
	type kind struct {
		message wire.Message_Kind
		size    int
	}
	seen := map[kind]bool{}
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			if k := (kind{m.Kind, m.SizeVT() / 32}); !seen[k] {
				seen[k] = true
				add(number[b.From], number[b.To], &wire.Batch{Messages: []*wire.Message{m}, ReadIndexRequest: b.ReadIndexRequest})
			}
		}
	}
	exercise(c)
	for _, b := range onceFatal(c.stores[1].Replicas()[0].Route.Range, c.stores[0].ID(), c.stores[1].ID()) {
		add(0, 1, b)
	}

	f.Fuzz(func(t *testing.T, from, to uint8, data []byte) {
		b := new(wire.Batch)
		if from, to = from%3, to%3; from == to || b.UnmarshalVT(data) != nil {
			return
		}
		c := newStepped(t)
		b.To = c.stores[to].ID()
		if b = c.stores[from].env.Peers.Address(b); b != nil {
			c.stores[to].Receive(b)
		}
		c.run(time.Second)
		exercise(c)
	})
}

// onceFatal returns batches that crashed their receiver, or come close to some that did.
func onceFatal(desc *seampb.Descriptor, from, to uint64) (batches []*wire.Batch) {
	message := func(kind wire.Message_Kind, edit func(*wire.Message)) {
		m := &wire.Message{Kind: kind, Range: desc.Id, From: desc.OnStore(from).Replica, To: desc.OnStore(to).Replica, Term: 9}
		edit(m)
		batches = append(batches, &wire.Batch{Messages: []*wire.Message{m}})
	}
	message(wire.Message_VOTE, func(m *wire.Message) { m.Term = math.MaxUint64 })
	message(wire.Message_HEARTBEAT, func(m *wire.Message) { m.Range, m.To, m.Introduction = 7, math.MaxUint64, &wire.Introduction{} })
	message(wire.Message_APPEND, func(m *wire.Message) {
		write := []byte{1, 0x12, 3, 0x0a, 1, 'a'} // to a replica that holds no keys
		m.Range, m.Introduction, m.Commit, m.EntriesTerm, m.Entries = 7, &wire.Introduction{}, 1, 9, [][]byte{write}
	})

	for _, runs := range [][]uint64{{0, math.MaxUint64}, {math.MaxUint64, 2}, {1, 99, 1, 99, 5}} {
		batches = append(batches, &wire.Batch{Frames: []*wire.Frame{{FromWorker: 1, ToWorker: 1, Acked: runs, Committed: runs, Kept: runs}}})
	}
	packed := &wire.Frame{First: math.MaxUint64}
	for _, rangeID := range []uint64{desc.Id, desc.Id, 0, 3} {
		packed.Add(&wire.Message{Range: rangeID, From: 1, To: desc.OnStore(to).Replica, Term: 9, Index: 1, EntriesTerm: 9, Entries: [][]byte{nil, {1}}})
	}
	for worker := range uint32(4) {
		for _, appends := range [][]byte{packed.Appends, packed.Appends[:len(packed.Appends)-1], bytes.Repeat([]byte{0xff, 0x7f}, 20)} {
			batches = append(batches, &wire.Batch{Frames: []*wire.Frame{{FromWorker: worker, ToWorker: worker % 2, First: packed.First, Appends: appends}}})
		}
	}

	offer := func(edit func(*wire.RangeState)) {
		h := &wire.SnapshotHeader{
			From: desc.OnStore(from).Replica, To: desc.OnStore(to).Replica, Term: 9,
			RangeState: &wire.RangeState{Range: desc.CloneVT()}, Progress: &wire.Progress{Index: 99, Term: 9},
		}
		edit(h.RangeState)
		batches = append(batches, &wire.Batch{Transfer: &wire.Transfer{Header: h}})
	}
	offer(func(*wire.RangeState) {})
	offer(func(l *wire.RangeState) { l.Splits = []*wire.OpenSplit{{}} })
	offer(func(l *wire.RangeState) { l.Frozen = &wire.Freeze{} })
	return batches
}
