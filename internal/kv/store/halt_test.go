package store

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
)

// strangeEntries are what a newer version, or a bug, might put in a log.
func strangeEntries() map[string][]byte {
	unknown := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	encode := func(tag byte, m proto.Message) []byte {
		data, _ := proto.MarshalOptions{}.MarshalAppend([]byte{tag}, m)
		return data
	}
	// These have a sound checksum, or a replica would halt for the lack of one, whatever they held.
	write := func(change func(*seampb.Write)) []byte {
		w := put("a", "strange").Write
		change(w)
		return wire.EncodeChecked(1, &wire.Writes{Writes: []*seampb.Write{put("a", "first half").Write, w}})
	}
	writes := &wire.Writes{}
	writes.ProtoReflect().SetUnknown(unknown)
	thresholds := &wire.Thresholds{}
	thresholds.ProtoReflect().SetUnknown(unknown)
	return map[string][]byte{
		"format":                {99, 1},
		"undecodable writes":    {1, 0xff},
		"undecodable change":    {2, 0xff},
		"kind of change":        append([]byte{2}, unknown...),
		"empty change":          {2},
		"field of a change":     encode(2, &wire.Change{Thresholds: thresholds}),
		"kind of member change": encode(2, &wire.Change{Members: &wire.MemberChange{Kind: 99}}),
		"field of an entry":     wire.EncodeChecked(1, writes),
		"no checksum":           encode(1, &wire.Writes{Writes: []*seampb.Write{put("a", "strange").Write}}),
		"kind of write":         write(func(w *seampb.Write) { w.Mutation.Kind = 99 }),
		"field of a write":      write(func(w *seampb.Write) { w.Mutation.ProtoReflect().SetUnknown(unknown) }),
	}
}

// garble swaps the range's next entry for another, on its way to a store.
func (c *stepped) garble(to *steppedStore, rangeID uint64, with []byte) (index uint64) {
	index = c.info(c.stores[0], rangeID).Applied + 1
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			if i := index - m.Index - 1; b.To == to.ID() && m.Range == rangeID && i < uint64(len(m.Entries)) {
				m.Entries[i] = with
			}
		}
	}
	return index
}

func (c *stepped) info(s *steppedStore, rangeID uint64) *seampb.ReplicaInfo {
	infos := s.Replicas()
	return infos[slices.IndexFunc(infos, func(info *seampb.ReplicaInfo) bool { return info.Route.Range.Id == rangeID })]
}

func (c *stepped) restart(i int) *steppedStore {
	old := c.stores[i]
	old.stopped.Store(true)
	c.runTasks()
	if err := old.Close(); err != nil {
		c.t.Fatal(err)
	}
	c.stores[i] = c.open(uint64(10+i)+c.restarts<<8, old.fs) // no two starts may have one boot ID
	c.restarts++
	return c.stores[i]
}

func (c *stepped) serves(s *steppedStore, key string) (served bool) {
	read := &seampb.Read{Key: []byte(key), Mode: seampb.Read_RECENT}
	s.Submit([]*seampb.Request{{Read: read}}, responder(func(r *seampb.Response) { served = r.Error == nil }))
	return c.runUntil(time.Second, func() bool { return served })
}

func TestReplicaHaltsAtAnEntryThatItCannotApply(t *testing.T) {
	for name, entry := range strangeEntries() {
		t.Run(name, func(t *testing.T) {
			c := newStepped(t)
			c.ask(split("m"))
			c.run(2 * time.Second)
			s := c.stores[2]
			index := c.garble(s, 1, entry)
			for _, when := range []string{"at first", "after a restart"} {
				if !c.ask(put("a", when)) {
					t.Fatalf("%s, the other two do not go on", when)
				}
				c.run(3 * time.Second)
				if info := c.info(s, 1); info.Halted == "" || info.Applied >= index || s.Stats().Halted != 1 || s.failure() != nil {
					t.Fatalf("%s, entry %d left %v, and the store's failure is %v", when, index, info, s.failure())
				}
				if c.serves(s, "a") || !c.serves(s, "z") {
					t.Fatalf("%s, the store does not serve just its other range", when)
				}
				s = c.restart(2)
			}
		})
	}
}

// The entry is in its log when it is elected, and it commits the entry itself.
func TestHaltedLeaderIsReplaced(t *testing.T) {
	c := newStepped(t)
	c.run(2 * time.Second)
	s := c.stores[2]
	index := c.garble(s, 1, strangeEntries()["kind of write"])
	garble := c.tap
	c.tap = func(b *wire.Batch) {
		garble(b)
		for _, m := range b.Messages {
			if b.To == s.ID() {
				m.Commit = min(m.Commit, index-1)
			}
		}
	}
	c.ask(put("a", "1"))
	c.ask(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Store: s.ID()}})
	if c.run(time.Second); s.Stats().Elections == 0 || s.Stats().Halted != 1 {
		t.Fatalf("it did not lead and halt: %+v", s.Stats())
	}
	for try := 0; !c.ask(put("a", "2")); try++ {
		if c.run(time.Second); try == 3 {
			t.Fatal("the other two do not go on")
		}
	}
}

// The right half hears from its leader before this store has applied the split that fills it.
func TestSplitFillsAReplicaThatHasHalted(t *testing.T) {
	c := newStepped(t)
	c.run(2 * time.Second)
	s, strange := c.stores[2], strangeEntries()["format"]
	applied := c.info(s, 1).Applied
	c.tap = func(b *wire.Batch) {
		for _, m := range b.Messages {
			switch {
			case b.To != s.ID():
			case m.Range == 1:
				m.Commit = min(m.Commit, applied)
			case len(m.Entries) > 0:
				m.Entries[0] = strange
			}
		}
	}
	c.ask(split("m"))
	if !c.runUntil(time.Second, func() bool { return s.Stats().Halted == 1 }) || c.info(s, 1).Applied != applied {
		t.Fatalf("the right half did not halt before the split: %v", s.Replicas())
	}
	c.tap = func(b *wire.Batch) {
		if b.From == s.ID() && slices.ContainsFunc(b.Messages, func(m *wire.Message) bool { return m.Range != 1 && m.Control == nil }) {
			t.Fatalf("the right half takes part in Raft: %v", b)
		}
	}
	c.ask(put("a", "1"))
	c.run(time.Second)
	if s.Stats().Halted != 1 || s.failure() != nil || !c.serves(s, "a") || c.serves(s, "z") {
		t.Fatalf("the store does not serve just the left half: %v, and its failure is %v", s.Replicas(), s.failure())
	}
	c.tap, s = func(*wire.Batch) {}, c.restart(2)
	if c.run(3 * time.Second); !c.serves(s, "z") {
		t.Fatalf("the right half did not keep what the split gave it: %v", s.Replicas())
	}
}
