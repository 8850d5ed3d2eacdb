//go:build !race

// It runs on one goroutine, so the race detector would only slow it down.

package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/cluster/placement"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/sim"
)

const archiveKeep = 30 * time.Second

// archiveConfig makes about 30 ranges of the script's keys, once they are filled.
func archiveConfig() sim.Config {
	config := Config()
	set := &config.Settings
	set.RangeMaxBytes, set.RangeMinBytes, set.SnapshotBudget = 8<<10, 1<<10, 64<<10
	set.RangeMergeAfter, set.HistoryKeep, set.LogMaxEntries = time.Second, archiveKeep, 4
	return config
}

// archiveAll deletes every key, range by range.
func archiveAll(t *testing.T, s *Script) {
	for from := []byte("a"); from != nil; {
		span := &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN}
		response := s.Do(&seampb.Request{Write: &seampb.Write{Key: from, Mutation: span}}, time.Minute, nil).Wait()
		if from = response.Resume; response.Error != nil {
			t.Fatal(response.Error)
		}
	}
}

func largest(n *sim.Node) (stored int64) {
	for _, info := range n.Store().Replicas() {
		stored = max(stored, info.StoredBytes)
	}
	return stored
}

func TestArchivalWhileAFollowerIsAway(t *testing.T) {
	t.Parallel()
	config := archiveConfig()
	s := start(t, config)
	a, c := s.Nodes[0], s.Nodes[2]
	do(t, s, "fill a - 500", "mark before", "run 2s", "crash C kill")
	splits := func() uint64 { return a.Store().Stats().Splits + s.Nodes[1].Store().Stats().Splits }
	ranges, splitsBefore := live(a), splits()
	archiveAll(t, s)
	deleted := s.Now()

	// The emptied ranges merge at once, but only as far as their history allows.
	s.RunFor(archiveKeep / 3)
	if live(a) > ranges*2/3 || largest(a) > placement.MaxStored(&config.Settings) || splits() > splitsBefore {
		t.Errorf("%d ranges became %d, of up to %d bytes, with %d splits", ranges, live(a), largest(a), splits()-splitsBefore)
	}
	do(t, s, "start C", "run 3s", "settle")
	if c.Store().Stats().ReplicasSubsumed == 0 {
		t.Error("no snapshot subsumed a replica")
	}
	for _, key := range config.Keys {
		if got := do(t, s, "on C get "+key+" before"); got != key+"=1\n" {
			t.Fatalf("the follower answered %q", got)
		}
	}

	vacated := func() bool {
		return live(a) == 1 && live(c) == 1 && must(sim.Stored(c.Store().Engine(), keys.Span{})) == 0 && largest(c) == 0
	}
	for !vacated() {
		if s.RunFor(time.Second); s.Now() > deleted+2*archiveKeep || s.Err() != nil {
			t.Fatalf("%d ranges are left, of up to %d bytes: %v", live(c), largest(c), s.Err())
		}
	}
}

func TestDeletedDataIsNotMoved(t *testing.T) {
	t.Parallel()
	config := archiveConfig()
	config.Nodes, config.Still = 9, false
	s := start(t, config)
	do(t, s, "fill a - 500", "run 40s", "settle")
	archiveAll(t, s)
	var moved int
	s.Drop(func(p sim.Packet) bool {
		if p.Batch.Transfer.GetKind() == wire.Transfer_CHUNK {
			moved += len(p.Batch.Transfer.Chunk)
		}
		return false
	})
	s.RunFor(2 * archiveKeep)
	var replicas int
	for _, n := range s.Nodes {
		replicas += live(n)
	}
	if all := len(config.Keys) * 500; moved > all/20 || replicas != placement.Replication {
		t.Errorf("of %d deleted bytes %d were moved, and %d replicas are left", all, moved, replicas)
	}
}

// Small ranges do not wait for their history to expire, on whichever stores they are.
func TestSmallArchiveFoldsAtOnce(t *testing.T) {
	t.Parallel()
	config := archiveConfig()
	config.Nodes, config.Still = 9, false
	config.Settings.SnapshotBudget, config.Settings.HistoryKeep = 1<<30, time.Hour
	s := start(t, config)
	do(t, s, "fill a - 500", "run 40s", "settle")
	archiveAll(t, s)
	s.RunFor(time.Minute)
	var replicas int
	for _, n := range s.Nodes {
		replicas += live(n)
	}
	if replicas != placement.Replication {
		t.Errorf("%d replicas are left", replicas)
	}
}

// The history may be kept for long. Deleted data does not stay for a share of that on top.
func TestDeletedDataGoesSoonAfterItsHistory(t *testing.T) {
	t.Parallel()
	config := Config()
	config.Settings.HistoryKeep, config.CheckEvery = 4*time.Minute, time.Second
	s := start(t, config)
	do(t, s, "fill a - 100", "delete-span a e")
	before := largest(s.Nodes[0])
	if s.RunFor(config.Settings.HistoryKeep + 45*time.Second); largest(s.Nodes[0]) > before*9/10 {
		t.Errorf("%d of %d bytes are left", largest(s.Nodes[0]), before)
	}
}

// Writes that change nothing leave only their records.
func TestRequestRecordsSplitARange(t *testing.T) {
	t.Parallel()
	config := archiveConfig()
	s := start(t, config)
	for round := range 4 {
		doAll(t, s, config.Keys, func(key []byte) *seampb.Request {
			id := fmt.Appendf(nil, "%s/%d", key, round)
			return &seampb.Request{Write: &seampb.Write{Key: key, RequestId: id, Mutation: &seampb.Mutation{Kind: seampb.Mutation_DELETE}}}
		})
	}
	do(t, s, "run 10s", "crash A kill", "start A", "run 10s")
	for _, n := range s.Nodes {
		stored := must(sim.Stored(n.Store().Engine(), keys.Span{}))
		if limit := 2 * config.Settings.RangeMaxBytes; stored < 2*limit || largest(n) > limit || int64(live(n))*limit < stored {
			t.Errorf("%s has %d bytes in %d ranges, of up to %d", n.Name, stored, live(n), largest(n))
		}
	}
}

// Only a range of one key is sent whole, whatever its size.
func TestRangeOverTheBudgetSplitsBeforeItIsSent(t *testing.T) {
	t.Parallel()
	config := archiveConfig()
	config.Settings.RangeMaxBytes, config.Settings.RangeMergeAfter = 1<<20, time.Hour
	s := start(t, config)
	do(t, s, "transfer a A", "crash C kill", "stall search A gc", "fill a - 500")
	for range 3 {
		do(t, s, "fill z9 - 30000")
	}
	s.Drop(func(p sim.Packet) bool {
		if offer := p.Batch.Transfer; offer.GetKind() == wire.Transfer_OFFER && offer.GetBytes() > config.Settings.SnapshotBudget {
			if d := offer.Header.RangeState.Range; string(d.Start) != "z9" {
				t.Errorf("%s was offered with %d bytes", sim.Describe(d), offer.Bytes)
			}
		}
		return false
	})
	do(t, s, "start C", "run 2s", "release search", "run 5s", "settle", "compare C")
	if largest(s.Nodes[2]) <= config.Settings.SnapshotBudget {
		t.Error("the range of one key has not arrived")
	}
}

func TestSpanDeletesOutlastRestartsAndReshaping(t *testing.T) {
	t.Parallel()
	s := start(t, Config())
	do(t, s, "fill a - 1", "mark full", "delete-span a f", "mark first", "delete-span a p", "put b 2", "split c", "delete-span m z",
		"crash B kill", "merge c", "run 2s", "crash A kill", "start A", "start B", "settle")
	for _, node := range []string{"A", "B", "C"} {
		got := do(t, s, "transfer a "+node, "scan a z", "scan a - first")
		if want := "b=2\n231 keys, f=1 to z9=1\n"; got != want {
			t.Errorf("%s answers %q", node, got)
		}
	}
}

// A range that is all garbage is cleared whole. Each of these comes near to that.
func TestOnlyGarbageIsCleared(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][]string{
		"written again": {"delete-span a -", "run 1s", "put n 1"},
		"merged":        {"split m", "delete-span a m", "run 1s", "merge m"},
		"deleted later": {"delete-span a m", "run 20s", "delete-span m -"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := Config()
			config.Settings.HistoryKeep = archiveKeep
			s := start(t, config)
			do(t, s, "fill a - 1")
			do(t, s, commands...)
			do(t, s, "mark then -1ns", "run 20s")
			if name != "deleted later" {
				do(t, s, "run 40s", "get n", "mark then")
			}
			if got := do(t, s, "get n then"); got != "n=1\n" {
				t.Errorf("got %q", got)
			}
		})
	}
}
