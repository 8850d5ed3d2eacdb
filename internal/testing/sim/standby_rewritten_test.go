//go:build !race

package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

// rewrite changes the cluster's past beneath its backup, which then begins anew.
func (b *madeUpBackup) rewrite(change func(*madeUpBackup)) {
	change(b)
	b.change(nil, nil)
	b.full()
}

func (b *madeUpBackup) putAt(key string, at int64) {
	b.items[key] = &seampb.Item{Key: []byte(key), Value: []byte("old"), Created: at, Modified: at, Version: 1}
}

func (b *madeUpBackup) mend(key string) {
	b.items[key] = b.items[key].CloneVT()
	b.items[key].Value = []byte("right")
}

// The cluster that the standby follows is restored, opened, mended or replaced by a copy, or only has a gap in its backup.
func TestStandbysOfARewrittenClusterInStorms(t *testing.T) {
	t.Parallel()
	total := eachSalvageSeed(t, 2**salvageSeeds, func(seed uint64) *Cluster {
		config := randomConfig(seed)
		config.Pace, config.Pins, config.Settings.HistoryKeep = Calm, true, time.Second
		c := New(config)
		some := func() (keys []string) {
			for range 1 + c.rnd.IntN(8) {
				keys = append(keys, fmt.Sprintf("k%02d", c.rnd.IntN(60)))
			}
			return keys
		}
		b := makeUpBackup(t, some()...)
		first, earlier, contradicts := b.at, maps.Clone(b.items), int64(0)
		rewrites := []func(*madeUpBackup){
			func(b *madeUpBackup) { // by a restore, or an opening
				clear(b.items)
				for _, key := range some() {
					b.putAt(key, first-int64(time.Minute)+c.rnd.Int64N(b.at-first+int64(time.Minute)))
				}
			},
			func(b *madeUpBackup) {
				for _, key := range slices.Sorted(maps.Keys(b.items)) {
					if c.chance(0.2) {
						b.mend(key)
					}
				}
			},
			func(b *madeUpBackup) { // the standby has followed a copy
				b.items = maps.Clone(earlier)
				b.change(some(), some())
			},
		}
		for range 30 {
			switch b.add(some(), some()); {
			case c.chance(0.1):
				b.rewrite(func(b *madeUpBackup) { b.change(some(), some()) })
			case c.chance(0.15):
				b.rewrite(pick(c, rewrites...))
				contradicts = cmp.Or(contradicts, b.at)
			case c.chance(0.2):
				earlier = maps.Clone(b.items)
			}
		}
		place := newGrowingPlace(b.bucket)
		place.contradicts = contradicts
		place.grow()
		c.standByInStorm(place)
		return c
	})
	if total.Stores[unequalStandbys] == 0 || total.Stores[wholeRounds] <= total.Stores[unequalStandbys] {
		t.Errorf("the standbys did too little: %v", total.Stores)
	}
}

// differs requires that the next round finds a difference, and that it is not looked for again.
func (s *scriptedStandby) differs() {
	s.t.Helper()
	for range 2 {
		s.sent = nil
		_, err := s.Step(s.t.Context(), false)
		if _, found := errors.AsType[restore.Difference](err); !found || s.Record.Unequal != s.Record.Aim {
			s.t.Fatalf("the round got %v, and left %v", err, s.Record)
		}
	}
	if len(s.sent) > 0 {
		s.t.Error("it has loaded again")
	}
}

func TestAStandbyThatCannotEqualItsBackupSaysSo(t *testing.T) {
	minute := int64(time.Minute)
	for name, change := range map[string]func(*madeUpBackup){
		"a key from before its first backup": func(b *madeUpBackup) { b.putAt("old", b.at-10*minute) },
		"a key from before its last round":   func(b *madeUpBackup) { b.putAt("old", b.at-minute/2) },
		"a key that it has seen deleted":     func(b *madeUpBackup) { b.putAt("c", b.at-minute/2) },
		"an earlier version":                 func(b *madeUpBackup) { b.putAt("b", b.at-minute/2) },
		"a mended value":                     func(b *madeUpBackup) { b.mend("a") },
		"a request that it lacks":            func(b *madeUpBackup) { b.requests[2] = b.at - minute/2 },
		"a request that only it has":         func(b *madeUpBackup) { clear(b.requests) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScriptedStandby(t, "a", "b", "c")
			s.requests[1] = s.at + 1
			s.add([]string{"b"}, []string{"c"})
			s.round(false)
			whole := s.at
			s.rewrite(func(b *madeUpBackup) {
				change(b)
				b.change([]string{"0", "z"}, nil)
			})
			s.differs()
			s.openAt(whole)
		})
	}
}

// A copy of the cluster has written the round that was interrupted, and its files have been deleted since.
func TestAStandbyKeepsNothingOfACopysRound(t *testing.T) {
	s := newScriptedStandby(t, "a", "b")
	whole, real := s.at, maps.Clone(s.items)
	s.at += int64(90 * time.Second)
	copied := backup.Name{Since: whole, Timestamp: s.at + int64(time.Minute)}
	s.write(copied, s.change([]string{"a"}, nil))
	s.stall = true
	s.round(false)
	s.must(s.bucket.Delete(t.Context(), copied.File()))
	s.at, s.items = whole, real
	s.add([]string{"a"}, nil)
	for s.at <= copied.Timestamp {
		s.add([]string{"b"}, nil)
	}
	s.differs()
	s.openAt(whole)
}

// The real cluster's manifest covers the time that the copy's has reached.
func TestAStandbyTakesNoChangesThatOnlyOverlapItsTime(t *testing.T) {
	s := newScriptedStandby(t, "a", "b")
	fork, real := s.at, maps.Clone(s.items)
	s.add([]string{"only the copy's"}, nil)
	s.round(false)
	s.must(s.bucket.Delete(t.Context(), backup.Name{Since: fork, Timestamp: s.at}.File()))
	s.items = real
	changes := s.change([]string{"b"}, nil)
	s.write(backup.Name{Since: fork, Timestamp: s.at}, changes)
	s.round(false)
	s.openAt(s.at)
}

func TestAWholeRoundLoadsOnlyWhatDiffers(t *testing.T) {
	var many []string
	for i := range 30000 { // more than a page
		many = append(many, fmt.Sprint("m", i))
	}
	s := newScriptedStandby(t, append(many, strings.Repeat("\xff", keys.MaxKeySize))...)
	s.requests[1] = s.at + 1
	s.add(nil, nil)
	s.round(false)
	s.split()
	s.rewrite(func(b *madeUpBackup) {
		b.requests[2] = b.at + 1
		b.change([]string{"a", "m5", "m9999"}, []string{"m0"})
	})
	versions, records := 0, 0
	for _, load := range s.round(false) {
		versions, records = versions+len(load.Write.Load.Versions), records+len(load.Write.Load.Records)
	}
	if versions != 4 || records != 1 {
		t.Errorf("it loaded %d versions and %d records", versions, records)
	}
	s.openAt(s.at)
}

func TestTheDoubtOfARestoredSalvageReachesAStandby(t *testing.T) {
	s := newScriptedStandby(t)
	s.add(nil, nil)
	s.round(false)
	s.rewrite(func(b *madeUpBackup) {
		b.change([]string{"a"}, nil)
		b.doubt = b.at
	})
	for _, doubt := range []int64{s.doubt, 0} {
		s.doubt = doubt
		s.add(nil, nil)
		s.round(false)
		ranges, err := s.Send.Look(t.Context(), keys.Span{})
		if s.must(err); ranges[0].InDoubt != (doubt != 0) {
			t.Errorf("with the doubt %d, it has %v", doubt, ranges[0])
		}
	}
	s.openAt(s.at)
}

// The other command has finished the round, and gone on, while this one compares.
func TestAnOvertakenCommandFindsNoDifference(t *testing.T) {
	s := newScriptedStandby(t, "a")
	s.rewrite(func(b *madeUpBackup) { b.change([]string{"b"}, nil) })
	overtaken := false
	slow := s.c.standby(s.bucket, func(ctx context.Context, r *seampb.Request) (*seampb.Response, error) {
		if r.Read != nil && !overtaken {
			overtaken = true
			s.must(s.Read(ctx))
			s.round(false)
			s.add(nil, []string{"a"})
			s.round(false)
			s.collect()
		}
		return s.c.asAdmin()(ctx, r)
	})
	s.must(slow.Read(t.Context()))
	_, err := slow.Step(t.Context(), false)
	if s.must(s.Read(t.Context())); err != nil || s.Record.Unequal != 0 {
		t.Errorf("it got %v, and left %v", err, s.Record)
	}
	s.openAt(s.at)
}

func TestAnOpeningCountsTheOldClustersLeadOnce(t *testing.T) {
	const lead = 5 * time.Minute
	s := newScriptedStandby(t, "a")
	wall := s.c.Clock()
	s.at = wall + int64(lead-time.Minute)
	s.full()
	s.add([]string{"a"}, nil)
	s.round(false)
	s.c.RunFor(5 * time.Second)
	s.Record.Lead = int64(lead)
	s.must(s.Open(t.Context(), wall+int64(5*time.Second)))
	if ahead := time.Duration(s.c.answered(mutate("b", &seampb.Mutation{Kind: seampb.Mutation_PUT})).Timestamp - wall); ahead < lead || ahead > lead+time.Minute {
		t.Errorf("its time is %v ahead", ahead)
	}
}

// Release 0.4 raised the floor, dropped the versions that were too old, and moved the record.
func TestAWholeRoundOfAnEarlierReleaseIsComparedAfterwards(t *testing.T) {
	for name, restored := range map[string]bool{"equal": false, "restored": true} {
		t.Run(name, func(t *testing.T) {
			s := newScriptedStandby(t, "a")
			s.rewrite(func(b *madeUpBackup) {
				if restored {
					b.putAt("old", b.at-int64(time.Minute))
				}
			})
			floor := &seampb.RestoreStep{Phase: seampb.Restoration_LOADED, Backup: s.Record.Backup, Through: s.at}
			_, err := s.Send(t.Context(), &seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE, Restore: floor}})
			s.must(err)
			moved := s.Record.CloneVT()
			moved.Through, moved.Aim = s.at, s.at
			s.Record, err = s.Source.Swap(t.Context(), s.Record, moved, nil)
			s.must(err)
			s.add([]string{"b"}, nil)
			if restored {
				s.differs()
				return
			}
			s.round(false)
			s.round(false)
			if unproven, err := s.Unproven(t.Context()); err != nil || unproven {
				t.Errorf("it is still unproven: %v, %v", s.Record, err)
			}
			s.openAt(s.at)
		})
	}
}
