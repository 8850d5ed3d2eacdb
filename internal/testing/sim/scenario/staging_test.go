//go:build !race

// It runs on one goroutine, so the race detector would only slow it down.

package scenario

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/sim"
)

const (
	manyRanges = 8000
	// The first few hold two versions of a large value. Their snapshots come in two
	// chunks and are staged in files, and three of them fill the budget.
	largeRanges   = 120
	largeValue    = 9 << 10
	stagingBudget = 64 << 10
)

// A store that was away needs a snapshot of each of 8,000 ranges, and those go wrong
// in every way. What it stages must stay within the budget and end at nothing (R13).
func TestStagedBytesWith8000Ranges(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Keys, config.CheckEvery = nil, time.Second
	for i := range manyRanges {
		config.Keys = append(config.Keys, fmt.Sprintf("k%04d", i))
	}
	config.Settings.LogMaxEntries, config.Settings.SnapshotBudget, config.Settings.NodeMemory = 4, stagingBudget, 2<<20
	s := start(t, config)
	do(t, s, "transfer k0000 A", "crash C kill")
	makeRanges(t, s, config.Keys)

	c := s.Nodes[2]
	saboteur := &saboteur{s: s, offers: make(map[uint64]sim.Packet), met: make(map[string]int)}
	s.Drop(saboteur.strike)
	c.Start()
	var peak int64
	caughtUp, nextLook := false, s.Now()
	s.RunUntil(time.Minute, func() bool {
		files, staged := c.Staged()
		peak = max(peak, staged)
		if files > 1 && saboteur.met["crash"] == 0 {
			saboteur.met["crash"]++
			clear(saboteur.offers)
			c.Crash(sim.LoseWrites)
			c.Start()
		}
		if s.Now() >= nextLook {
			nextLook, caughtUp = s.Now()+time.Second, live(c) == manyRanges && c.Store().Stats().StagedBytes == 0
		}
		return caughtUp || peak > stagingBudget
	})
	t.Logf("by %v the peak on disk was %d bytes, and snapshots had met with %v", s.Now(), peak, saboteur.met)
	if files, staged := c.Staged(); !caughtUp || files > 0 {
		t.Fatalf("C has %d ranges, and %d bytes in %d staged files: %v", live(c), staged, files, s.Err())
	}
	for _, fate := range append(refusals, "crash") {
		if saboteur.met[fate] == 0 {
			t.Errorf("no snapshot met with %q", fate)
		}
	}
	do(t, s, "audit C", "compare C")
}

// refusals are parts of the reasons that receivers give.
var refusals = []string{"are staged", "in the way", "already reaches", "no longer leads", "checksum", "went quiet"}

// A saboteur spoils the first snapshots of the large ranges, each in one way.
type saboteur struct {
	s *Script
	// offers holds those of the large snapshots, by their IDs. The first range's is
	// spared, since the replica that it replaces is in the way of all the others.
	offers  map[uint64]sim.Packet
	spoiled int
	met     map[string]int
}

// strike reports whether to drop a packet.
func (b *saboteur) strike(p sim.Packet) bool {
	switch t := p.Batch.Transfer; {
	case t == nil:
	case t.Kind == wire.Transfer_OFFER && t.Header.Progress.LiveBytes > largeValue && t.Header.RangeState.Range.Id != 1:
		p.Batch = p.Batch.CloneVT()
		b.offers[t.Id] = p
	case t.Kind == wire.Transfer_CHUNK && t.Last && b.offers[t.Id].Batch != nil && b.spoiled < largeRanges/2:
		b.spoiled++
		return b.spoil(p, b.offers[t.Id])
	case t.Kind == wire.Transfer_CANCEL:
		return true
	case t.Kind == wire.Transfer_REFUSED:
		for _, fate := range refusals {
			if strings.Contains(t.Reason, fate) {
				b.met[fate]++
			}
		}
	}
	return false
}

// spoil takes a snapshot's last chunk. The rest is in a file by now.
func (b *saboteur) spoil(last, offer sim.Packet) (drop bool) {
	s := b.s
	switch {
	case b.met["crash"] > 0 && b.met["cut"] == 0: // cut off, with no crash to tidy up
		b.met["cut"]++
		return true
	case b.spoiled%20 == 11: // superseded by the next leader's
		successor := s.Nodes[0]
		if successor == last.From {
			successor = s.Nodes[1]
		}
		start := offer.Batch.Transfer.Header.RangeState.Range.Start
		s.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Key: start, Store: successor.ID()}}, time.Second, nil)
		last.Batch = last.Batch.CloneVT()
		s.After(500*time.Millisecond, func() { s.Repeat(last) })
		return true
	case b.spoiled%2 == 0: // offered again, when Raft would ignore it
		s.After(100*time.Millisecond, func() { s.Repeat(offer) })
	default: // corrupt
		last.Batch.Transfer.Chunk[100] ^= 1
	}
	return false
}

// makeRanges gives each key a value, and a range of its own.
func makeRanges(t *testing.T, s *Script, keys []string) {
	random := rand.New(rand.NewPCG(1, 1))
	put := func(size int) func([]byte) *seampb.Request {
		return func(key []byte) *seampb.Request {
			value := make([]byte, size)
			for i := range value {
				value[i] = '1' + byte(random.IntN(9))
			}
			return &seampb.Request{Write: &seampb.Write{Key: key, Mutation: &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: value}}}
		}
	}
	doAll(t, s, keys[largeRanges:], put(1))
	doAll(t, s, keys[:largeRanges], put(largeValue))
	doAll(t, s, keys[:largeRanges], put(largeValue))
	doAll(t, s, keys[1:], func(key []byte) *seampb.Request {
		return &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: key}}
	})
	s.RunFor(time.Second)
}

func doAll(t *testing.T, s *Script, keys []string, request func(key []byte) *seampb.Request) {
	left := len(keys)
	for _, key := range keys {
		s.Do(request([]byte(key)), time.Minute, func(r *seampb.Response) {
			if left--; r.Error != nil {
				s.Failf("%s: %v", key, r.Error)
			}
		})
	}
	if !s.RunUntil(time.Minute, func() bool { return left == 0 }) {
		t.Fatalf("%d requests are left: %v", left, s.Err())
	}
}

func live(n *sim.Node) (count int) {
	for _, info := range n.Store().Replicas() {
		if info.State == "live" {
			count++
		}
	}
	return count
}
