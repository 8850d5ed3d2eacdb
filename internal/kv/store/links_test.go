package store

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

func (c *stepped) allHaveApplied(rangeID uint64) bool {
	return !slices.ContainsFunc(c.stores, func(s *steppedStore) bool {
		return c.info(s, rangeID).Applied != c.info(c.stores[0], rangeID).LastIndex
	})
}

func TestSteadyWritesNeedNoMessages(t *testing.T) {
	c := newStepped(t)
	c.run(2 * time.Second)
	const writes = 50
	var inFrames, alone int
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			if m.Number != 0 {
				inFrames++
			} else if m.Control == nil {
				alone++
			}
		}
	}
	for i := range writes {
		c.stores[0].Submit([]*seampb.Request{put("a", fmt.Sprint(i))}, responder(func(*seampb.Response) {}))
		c.run(time.Duration(i) * 5 * time.Millisecond)
	}
	if c.run(time.Second); !c.allHaveApplied(1) {
		t.Error("the followers have not heard of the last commit")
	}
	if inFrames < 6*writes || alone > writes/4 { // a change of thresholds is committed in a hurry, by messages
		t.Errorf("frames stood for %d messages, and %d went alone", inFrames, alone)
	}
}

func TestLostNumbersAreMadeUpFor(t *testing.T) {
	for _, lost := range []wire.Message_Kind{wire.Message_APPEND, wire.Message_APPEND_RESPONSE, wire.Message_NOTICE} {
		t.Run(lost.String(), func(t *testing.T) {
			c := newStepped(t)
			c.run(2 * time.Second)
			dropped := 0
			c.tap = func(b *wire.Batch) {
				before := len(b.Messages)
				b.Messages = slices.DeleteFunc(b.Messages, func(m *wire.Message) bool { return m.Number != 0 && m.Kind == lost && dropped < 2 })
				dropped += before - len(b.Messages)
			}
			c.stores[0].Submit([]*seampb.Request{put("a", "1")}, responder(func(*seampb.Response) {}))
			if c.run(700 * time.Millisecond); dropped != 2 || !c.allHaveApplied(1) {
				t.Errorf("%d were lost, and the replicas are %v and %v", dropped, c.info(c.stores[1], 1), c.info(c.stores[2], 1))
			}
		})
	}
}

// The leader's next process gives the same numbers to other appends.
func TestFrameIsForOneBoot(t *testing.T) {
	c := newStepped(t)
	c.run(2 * time.Second)
	var promised outbox
	promised.addFrame(c.stores[1].workerOf(1).Link(c.stores[0].ID(), 1).Peer, &wire.Frame{Acked: []uint64{1, 1}})
	waiting := promised[0].Batch
	c.restart(0)
	if c.run(2 * time.Second); c.stores[1].env.Peers.Address(waiting) != nil {
		t.Error("an acknowledgement that waited for the log sets out for the next boot")
	}
}

func TestWhatWaitedWhileItsBootEndedIsDropped(t *testing.T) {
	c := newStepped(t)
	c.run(2 * time.Second)
	old, s := c.stores[2].Store, c.stores[1]
	c.restart(2)
	c.run(2 * time.Second)
	v, w := s.index.get(1).View(), s.workerOf(1)
	m := &wire.Message{
		Range: 1, From: v.Latest.OnStore(old.ID()).Replica, To: v.Latest.OnStore(s.ID()).Replica, Term: v.Term + 9,
		Index: v.Applied(), LogTerm: v.Term, EntriesTerm: v.Term + 9, Entries: [][]byte{nil},
	}
	f := &wire.Frame{FromWorker: uint32(w.loop), ToWorker: uint32(w.loop), First: 1}
	f.Add(m)
	w.accept(&wire.Batch{From: old.ID(), FromBoot: old.Boot(), FromIncarnation: old.Incarnation(), Frames: []*wire.Frame{f}, Messages: []*wire.Message{m}})
	w.scheduler.wake()
	if c.run(5 * time.Millisecond); s.index.get(1).View().Term != v.Term {
		t.Error("it was taken")
	}
}

// A range whose entries stay uncommitted shares its frames with one that applies its own at once.
func TestEntriesThatWaitKeepLittleOfTheirFrames(t *testing.T) {
	const frames, allowed = 200, 1 << 20
	for _, others := range []int{16 << 10, 512 << 10} {
		c := newStepped(t)
		c.run(2 * time.Second)
		leader, s := c.stores[0], c.stores[1]
		v, loop := s.index.get(1).View(), uint32(s.workerOf(1).loop)
		last := c.info(s, 1).LastIndex
		leader.paused = true
		var sent []weak.Pointer[byte]
		for i := range uint64(frames) {
			f := &wire.Frame{FromWorker: loop, ToWorker: loop}
			f.Add(&wire.Message{
				Range: 1, From: v.Latest.OnStore(leader.ID()).Replica, To: v.Latest.OnStore(s.ID()).Replica, Term: v.Term,
				Index: last + i, LogTerm: v.Term, EntriesTerm: v.Term, Entries: [][]byte{wire.EncodeChecked(1, &wire.Writes{})},
			})
			f.Add(&wire.Message{Range: 99, Entries: [][]byte{make([]byte, others)}})
			sent = append(sent, weak.Make(&f.Appends[0]))
			s.Receive(leader.env.Peers.Address(&wire.Batch{To: s.ID(), Frames: []*wire.Frame{f}}))
			c.run(time.Millisecond)
		}
		runtime.GC()
		runtime.GC() // which empties the pool of free frames
		kept := len(slices.DeleteFunc(sent, func(p weak.Pointer[byte]) bool { return p.Value() == nil }))
		if logged := c.info(s, 1).LastIndex - last; logged != frames || kept*others > allowed {
			t.Errorf("%d entries, which count as %d bytes, keep %d frames of %d", logged, s.env.Log.Unreleased(), kept, others)
		}
	}
}
