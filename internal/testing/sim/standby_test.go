//go:build !race

package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/txn/steps"
)

// A madeUpBackup follows a cluster that does not exist. Its times are a minute apart, and long ago.
type madeUpBackup struct {
	t      *testing.T
	bucket backup.Bucket
	at     int64
	items  map[string]*seampb.Item
	// doubt is what is left of a salvage's.
	doubt int64
	// requests has the ID of each that the cluster remembers.
	requests map[byte]int64
}

func makeUpBackup(t *testing.T, keys ...string) *madeUpBackup {
	b := &madeUpBackup{t, backup.InMemory(), epoch - int64(time.Hour), map[string]*seampb.Item{}, 0, map[byte]int64{}}
	b.change(keys, nil)
	b.full()
	return b
}

func (b *madeUpBackup) change(puts, deletes []string) map[string]*seampb.Item {
	b.at += int64(time.Minute)
	changes := map[string]*seampb.Item{}
	for _, key := range puts {
		item := &seampb.Item{Key: []byte(key), Value: fmt.Append(nil, b.at), Created: b.at - 1, Modified: b.at - 1, Version: 1}
		if old := b.items[key]; old != nil {
			item.Created, item.Version = old.Created, old.Version+1
		}
		changes[key], b.items[key] = item, item
	}
	for _, key := range deletes {
		changes[key] = &seampb.Item{Key: []byte(key), Modified: b.at - 1}
		delete(b.items, key)
	}
	return changes
}

func (b *madeUpBackup) write(name backup.Name, items map[string]*seampb.Item) {
	page := &seampb.Changes{Doubt: b.doubt}
	for _, key := range slices.Sorted(maps.Keys(items)) {
		page.Versions = append(page.Versions, items[key])
	}
	for _, id := range slices.Sorted(maps.Keys(b.requests)) {
		if at := b.requests[id]; at > name.Since {
			answer := steps.AppendRecord(nil, 0, &seampb.Response{Timestamp: at})
			page.Records = append(page.Records, &seampb.RequestRecord{Key: []byte("paid"), Id: bytes.Repeat([]byte{id}, seampb.RecordIDSize), Timestamp: at, Committed: at, Data: answer})
		}
	}
	spans, err := backup.Copy{
		Name: name, Read: func(context.Context, *seampb.Read) (*seampb.Changes, error) { return page, nil }, Enough: func(*seampb.Changes) bool { return false },
	}.To(b.t.Context(), b.bucket, keys.Span{}, "0")
	if err = errors.Join(err, backup.WriteManifest(b.t.Context(), b.bucket, &backup.Manifest{Cluster: "old", Since: name.Since, Timestamp: name.Timestamp, Spans: spans})); err != nil {
		b.t.Fatal(err)
	}
}

func (b *madeUpBackup) full() { b.write(backup.Name{Timestamp: b.at}, b.items) }

func (b *madeUpBackup) add(puts, deletes []string) {
	since := b.at
	changes := b.change(puts, deletes)
	b.write(backup.Name{Since: since, Timestamp: b.at}, changes)
}

func TestStandbysInStorms(t *testing.T) {
	t.Parallel()
	total := eachSalvageSeed(t, 2**salvageSeeds, func(seed uint64) *Cluster {
		config := randomConfig(seed)
		config.Pace, config.Pins, config.Settings.HistoryKeep = Calm, true, time.Second
		c := New(config)
		some := func() (keys []string) {
			for range c.rnd.IntN(30) {
				keys = append(keys, fmt.Sprintf("k%02d", c.rnd.IntN(60)))
			}
			return keys
		}
		b := makeUpBackup(t, some()...)
		for range 30 {
			if b.add(some(), some()); c.chance(0.2) {
				b.full()
			}
		}
		place := newGrowingPlace(b.bucket)
		place.grow()
		c.standByInStorm(place)
		return c
	})
	if total.Stores[rewoundStandbys] == 0 || total.Stores[wholeRounds] == 0 || total.Stores[readsOfOpenings] == 0 {
		t.Errorf("the standbys did too little: %v", total.Stores)
	}
}

// A scriptedStandby has begun with a made-up backup.
type scriptedStandby struct {
	*restore.Standby
	*madeUpBackup
	c *Cluster
	// sent has the loads, which are not delivered while lose is set. With stall, a round ends just before it moves the record.
	sent        []*seampb.Request
	lose, stall bool
}

func newScriptedStandby(t *testing.T, keys ...string) *scriptedStandby {
	return standByFor(t, makeUpBackup(t, keys...))
}

func standByFor(t *testing.T, b *madeUpBackup) *scriptedStandby {
	s := &scriptedStandby{madeUpBackup: b, c: emptyCluster(t, func(config *Config) { config.Pins = true })}
	s.Standby = s.c.standby(s.bucket, func(ctx context.Context, r *seampb.Request) (*seampb.Response, error) {
		if r.Write != nil {
			if s.sent = append(s.sent, r.CloneVT()); s.lose {
				return nil, errInterrupted
			}
		} else if s.stall && len(s.sent) > 0 {
			return nil, errInterrupted
		}
		return s.c.asAdmin()(ctx, r)
	})
	s.must(beginStandby(s.Standby, s.bucket))
	return s
}

func (s *scriptedStandby) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// round returns its loads.
func (s *scriptedStandby) round(whole bool) []*seampb.Request {
	s.t.Helper()
	s.sent = nil
	if _, err := s.Step(s.t.Context(), whole); (err != nil) != (s.lose || s.stall) {
		s.t.Fatal("the round got", err)
	}
	s.lose, s.stall = false, false
	return s.sent
}

func (s *scriptedStandby) deliver(loads []*seampb.Request) {
	for _, load := range loads {
		_, _ = s.c.asAdmin()(s.t.Context(), load.CloneVT()) // it may be refused
	}
}

func (s *scriptedStandby) collect() { s.c.RunFor(s.c.config.Settings.HistoryKeep + 5*time.Minute) }

func (s *scriptedStandby) openAt(at int64) {
	s.t.Helper()
	if s.must(s.Open(s.t.Context(), s.c.Clock())); s.Record.Through != at {
		s.t.Fatalf("it opened at %d, not %d", s.Record.Through, at)
	}
	s.c.requireImage(s.bucket, at)
	s.collect()
	s.c.requireImage(s.bucket, at)
}

func TestAStandbyTakesBackARoundHoweverLongItHasWaited(t *testing.T) {
	for name, change := range map[string][2][]string{"mixed": {{"a", "new"}, {"b"}}, "all deleted": {nil, {"a", "b", "c"}}} {
		t.Run(name, func(t *testing.T) {
			s := newScriptedStandby(t, "a", "b", "c")
			s.add([]string{"a", "b", "c"}, nil)
			s.round(false)
			whole := s.at
			s.add(change[0], change[1])
			s.stall = true
			loads := s.round(false)
			s.collect()
			s.openAt(whole)
			s.deliver(loads)
			s.c.requireImage(s.bucket, whole)
		})
	}
}

func TestALateLoadBringsBackNoKeyWhoseDeletionIsCollected(t *testing.T) {
	s := newScriptedStandby(t, "a")
	s.add([]string{"b"}, nil)
	late := s.round(false)
	s.add(nil, []string{"b"})
	s.round(false)
	s.collect()
	ranges, err := s.Send.Look(t.Context(), keys.Span{})
	if s.must(err); ranges[0].GcThreshold != s.at {
		t.Errorf("the standby has collected up to %d, not %d", ranges[0].GcThreshold, s.at)
	}
	for _, n := range s.c.Nodes { // a cache may still have the deletion
		n.Stop()
		n.Start()
		s.c.RunFor(5 * time.Second)
	}
	s.deliver(late)
	s.openAt(s.at)
}

func TestALateLoadBringsBackNoKeyThatAWholeRoundLacks(t *testing.T) {
	var many []string
	for i := range 9000 { // more than one load deletes
		many = append(many, fmt.Sprint("m", i))
	}
	s := newScriptedStandby(t, append(many, "a", "z")...)
	s.add([]string{"b"}, nil)
	s.lose = true
	late := s.round(false)
	s.change([]string{"a", "c"}, append(many, "b", "z"))
	s.full()
	s.round(true)
	s.deliver(late)
	s.openAt(s.at)
}

// Its nodes, and the logs that they leave, have the ranges find the keys to delete.
func TestAWholeRoundOfReleaseFourStillSweeps(t *testing.T) {
	s := newScriptedStandby(t, "a", "b", "c")
	s.rewrite(func(b *madeUpBackup) { b.change([]string{"c"}, []string{"b"}) })
	load := &seampb.Load{Backup: s.Record.Backup, Through: s.at, Versions: []*seampb.Item{s.items["a"], s.items["c"]}, Sweep: true}
	s.deliver([]*seampb.Request{{Write: &seampb.Write{Key: []byte("a"), Mutation: &seampb.Mutation{}, Load: load}}})
	if left := s.round(false); len(left) > 0 {
		t.Error("it has left", left)
	}
	s.openAt(s.at)
}

func TestAnOvertakenCommandMovesNoRecord(t *testing.T) {
	s := newScriptedStandby(t, "a")
	slow := s.c.standby(s.bucket, s.c.asAdmin())
	s.must(slow.Read(t.Context()))
	s.add([]string{"a"}, nil)
	at := s.at
	s.round(false)
	s.openAt(at)
	s.add([]string{"b"}, nil)
	if _, err := slow.Step(t.Context(), false); err != nil || !slow.Record.At(s.Record) {
		t.Errorf("it got %v, and left %v", err, slow.Record)
	}
}

func TestARestoreAndAStandbyAreNeverMixed(t *testing.T) {
	s := newScriptedStandby(t, "a")
	first := &backup.Manifest{Cluster: "old", Timestamp: s.at, Spans: []*backup.Span{{}}}
	s.add([]string{"a"}, nil)
	s.stall = true
	s.round(false)
	if err := restoreFrom(s.bucket, first, s.c.asAdmin()); !errors.Is(err, restore.ErrStandby) {
		t.Error("a restore got", err)
	}
	review := &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Restore: &seampb.RestoreStep{Phase: seampb.Restoration_REVIEW, Backup: first.ID()}}
	if r, err := s.c.asAdmin()(t.Context(), &seampb.Request{RangeOp: review}); err != nil || r.Restore.Phase() != seampb.Restoration_LOADED {
		t.Errorf("a restore's last steps got %v, %v", r, err)
	}
	s.openAt(first.Timestamp)
}

func TestAClusterThatHasCollectedHistoryIsNoStandbyOfAnEarlierTime(t *testing.T) {
	c, b := emptyCluster(t), makeUpBackup(t, "a")
	c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_PUT}))
	c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_DELETE}))
	c.RunFor(c.config.Settings.HistoryKeep + 5*time.Minute)
	if err := beginStandby(c.standby(b.bucket, c.asAdmin()), b.bucket); !errors.Is(err, restore.ErrCollected) {
		t.Fatal(err)
	}
	c.require(mutate("a", &seampb.Mutation{Kind: seampb.Mutation_PUT}))
}

func TestAStandbyIsInDoubtForAsLongAsTheClusterThatItFollows(t *testing.T) {
	b := makeUpBackup(t, "a")
	b.doubt = b.at
	b.add([]string{"a"}, nil)
	s := standByFor(t, b)
	for _, doubt := range []int64{b.doubt, 0} {
		s.doubt = doubt
		s.add([]string{"a"}, nil)
		s.round(false)
		ranges, err := s.Send.Look(t.Context(), keys.Span{})
		if s.must(err); ranges[0].InDoubt != (doubt != 0) {
			t.Errorf("with the doubt %d, it has %v", doubt, ranges[0])
		}
	}
	s.openAt(s.at)
}

func TestAStandbysRangesMerge(t *testing.T) {
	s := newScriptedStandby(t, "a", "z")
	s.split()
	s.c.RunFor(time.Minute)
	if ranges, err := s.Send.Look(t.Context(), keys.Span{}); err != nil || len(ranges) != 1 {
		t.Errorf("it has %d ranges, %v", len(ranges), err)
	}
	s.openAt(s.at)
}

func (s *scriptedStandby) split() {
	_, err := s.c.asAdmin()(s.t.Context(), &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte("m"), Restore: &seampb.RestoreStep{}}})
	s.must(err)
}

// The stores have yet to hear of the opening, which has reached one of the two ranges.
func TestAMergeThatAnOpeningOvertakesIsCalledOff(t *testing.T) {
	for _, first := range []keys.Span{{End: []byte("m")}, {Start: []byte("m")}} {
		t.Run(first.String(), func(t *testing.T) {
			s := newScriptedStandby(t, "a", "z")
			whole := s.at
			s.add([]string{"a", "z"}, nil)
			s.stall = true
			s.round(false)
			s.split()
			for _, phase := range []seampb.Restoration_Phase{seampb.Restoration_REVIEW, seampb.Restoration_OPEN} {
				step := &seampb.RestoreStep{Phase: phase, Backup: s.Record.Backup, Through: whole * int64(seampb.Restoration_OPEN-phase)}
				_, err := s.c.asAdmin()(t.Context(), &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Key: first.Start, Boundary: first.End, Restore: step}})
				s.must(err)
			}
			s.c.RunFor(time.Minute)
			s.openAt(whole)
		})
	}
}
