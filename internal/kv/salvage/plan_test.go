package salvage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/raftgroup"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

// rangeOf returns a range on stores 1 to 3, whose incarnations are named after them.
func rangeOf(id uint64, start, end string, generation uint64) rangestate.State {
	s := &wire.RangeState{Range: &seampb.Descriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: generation, NextReplica: 4}, Incarnations: &wire.Incarnations{}}
	for store := uint64(1); store <= 3; store++ {
		s.Range.Members = append(s.Range.Members, &seampb.Member{Store: store, Replica: store})
		s.Incarnations.Set(store, store)
	}
	return rangestate.State{RangeState: s}
}

// copyOf returns a replica that has applied entry 10 of term 2, with a tail of one term. A nil change is any other entry.
func copyOf(state rangestate.State, term uint64, changes ...*wire.Change) *Replica {
	var tail []raftgroup.Entry
	for i, c := range changes {
		tail = append(tail, raftgroup.Entry{Position: rangestate.Position{Index: uint64(11 + i), Term: term}, Change: c})
	}
	r := new(Replica)
	r.Follow(state, rangestate.Position{Index: 10, Term: 2}, tail)
	r.Last = r.position(r.Usable)
	return r
}

func store(id uint64, replicas ...*Replica) *Survivor {
	for _, r := range replicas {
		r.Id = id
	}
	return &Survivor{Borrows: true, Store: id, Incarnation: id, Ended: true, Replicas: replicas}
}

func (s *Survivor) with(change func(*Survivor)) *Survivor {
	change(s)
	return s
}

func rebooted(s *Survivor) {
	s.Past, s.Incarnation = []*wire.Reach{{Incarnation: s.Incarnation, Syncs: 50}}, 100+s.Store
}

func removed(rangeID uint64) func(*Survivor) {
	return func(s *Survivor) { s.AddTombstone(rangeID, &wire.ReplicaTombstone{Replica: s.Store}) }
}

// summarize shows each source's span and support, and its store, range and last entry.
func summarize(sources []*Source) string {
	var lines []string
	for _, s := range sources {
		lines = append(lines, fmt.Sprintf("%s-%s %v s%d r%d @%d", s.Start, s.End, s.Support, s.Store, s.Range, s.Through))
	}
	return strings.Join(lines, "; ")
}

func expectPlan(t *testing.T, when, want string, survivors ...*Survivor) {
	t.Helper()
	if got := summarize(Plan(survivors, nil)); got != want {
		t.Errorf("%s:\n got %s\nwant %s", when, got, want)
	}
}

func TestPlanOfOneRange(t *testing.T) {
	all := rangeOf(1, "", "", 5)
	short, long := func() *Replica { return copyOf(all, 2) }, func() *Replica { return copyOf(all, 2, nil, nil) }
	expectPlan(t, "no replica is left", "- NONE s0 r0 @0", store(4))
	expectPlan(t, "one is left", "- MINORITY s1 r1 @12", store(1, long()))
	expectPlan(t, "two are left", "- SOUND s2 r1 @12", store(1, short()), store(2, long()))
	expectPlan(t, "a deposed leader has the longer log", "- SOUND s2 r1 @11", store(1, long()), store(2, copyOf(all, 3, nil)))
	expectPlan(t, "a voter has removed its replica", "- MINORITY s1 r1 @10", store(1, short()), store(2).with(removed(1)))
	expectPlan(t, "one has rebooted", "- UNRECORDED s2 r1 @12", store(1, short()), store(2, long()).with(rebooted))
	expectPlan(t, "a node is outdated", "- UNRECORDED s2 r1 @12", store(1, short()).with(func(s *Survivor) { s.Outdated = true }), store(2, long()))

	halted := long()
	halted.Usable = 10
	expectPlan(t, "the later log cannot be applied", "- MINORITY s1 r1 @10", store(1, short()), store(2, halted))

	heardMore := func(s *Survivor) { s.Heard = []*wire.Reach{{Store: 2, Incarnation: 2, Syncs: 51}} }
	expectPlan(t, "a disk is known to be old", "- MINORITY s2 r1 @12", store(1, short()).with(heardMore), store(2, long()).with(rebooted))

	record := &wire.Change{Record: &wire.Incarnations{}}
	record.Record.Set(2, 102)
	expectPlan(t, "the reboot's record is only logged", "- UNRECORDED s1 r1 @11", store(1, copyOf(all, 2, record)), store(2, short()).with(rebooted))
	expectPlan(t, "a copy's record is logged", "- MINORITY s1 r1 @11", store(1, copyOf(all, 2, record)), store(2, short()))

	moved := func(s *Survivor) { s.Known = []*seampb.Descriptor{rangeOf(1, "", "", 9).Range} }
	expectPlan(t, "old copies have missed a move", "- MINORITY s2 r1 @12", store(1, short()).with(rebooted), store(2, long()).with(rebooted), store(4).with(moved))

	move := []*wire.Change{
		{Generation: 5, Members: &wire.MemberChange{Store: 4}},
		{Generation: 6, Members: &wire.MemberChange{Kind: wire.MemberChange_ENTER_JOINT, Store: 4, Outgoing: 1}},
	}
	expectPlan(t, "the tail moves it to lost stores", "- MINORITY s1 r1 @12", store(1, copyOf(all, 2, move...)), store(2, short()))

	verdict := &wire.Change{Generation: 5, Diverged: []uint64{1}}
	expectPlan(t, "one has diverged", "- SOUND s2 r1 @11", store(1, copyOf(all, 2, verdict)), store(2, copyOf(all, 2, verdict)))
	disputed := rangeOf(1, "", "", 5)
	disputed.Disputed = true
	expectPlan(t, "it is disputed", "- UNRECORDED s1 r1 @10", store(1, copyOf(disputed, 2)), store(2, copyOf(disputed, 2)))
}

// Stores 1 to 3 run on copies that held 50 syncs, and their range has recorded them.
func TestOldDisksAreFoundByWhatSurvivorsKnowTogether(t *testing.T) {
	trusted := func(stores ...uint64) (ends []*wire.Reach) {
		for _, id := range stores {
			ends = append(ends, &wire.Reach{Store: id, Incarnation: 7, Syncs: 50})
		}
		return ends
	}
	for name, c := range map[string]struct {
		trusted, alone []*wire.Reach
		heard          uint64
		want           Support
	}{
		"a power cut":            {trusted(1, 2), trusted(1), 50, Support_SOUND},
		"one old disk":           {trusted(1), nil, 51, Support_SOUND},
		"one that was relied on": {trusted(1), trusted(1), 51, Support_UNRECORDED},
		"two old disks":          {trusted(1, 2), nil, 51, Support_UNRECORDED},
	} {
		all := rangeOf(1, "", "", 5)
		leader, witness := store(1, copyOf(all, 2)), store(4)
		leader.Trusted, leader.TrustedAlone = c.trusted, c.alone
		for id := range uint64(3) {
			witness.Heard = append(witness.Heard, &wire.Reach{Store: id + 1, Incarnation: 7, Syncs: c.heard})
		}
		if got := Plan([]*Survivor{leader, store(2, copyOf(all, 2)), witness}, nil)[0].Support; got != c.want {
			t.Errorf("after %s the support is %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyAReplicaThatIsMerelyBehindSaysUntilWhenItIsComplete(t *testing.T) {
	replica := func(change func(*wire.RangeState)) *Replica {
		state := rangeOf(1, "", "", 5)
		if change != nil {
			change(state.RangeState)
		}
		r := copyOf(state, 2)
		r.Complete = 1000
		return r
	}
	moved := store(4).with(func(s *Survivor) { s.Known = []*seampb.Descriptor{rangeOf(1, "", "", 9).Range} })
	loading := &seampb.Restoration{Phase: seampb.Restoration_LOADING}
	for name, c := range map[string]struct {
		survivors []*Survivor
		want      int64
	}{
		"it is alone":                    {[]*Survivor{store(1, replica(nil))}, 1000},
		"it has missed a move":           {[]*Survivor{store(1, replica(nil)), moved}, 1000},
		"a majority has missed a move":   {[]*Survivor{store(1, replica(nil)), store(2, replica(nil)), moved}, 0},
		"old copies have served":         {[]*Survivor{store(1, replica(nil)).with(func(s *Survivor) { s.Outdated = true })}, 0},
		"it was loading":                 {[]*Survivor{store(1, replica(func(s *wire.RangeState) { s.Restoration = loading }))}, 0},
		"it has failed a check":          {[]*Survivor{store(1, replica(func(s *wire.RangeState) { s.Diverged = []uint64{1} }))}, 0},
		"it differs from the other ones": {[]*Survivor{store(1, replica(func(s *wire.RangeState) { s.Disputed = true }))}, 0},
	} {
		if got := Plan(c.survivors, nil)[0]; got.Complete != c.want || !got.Doubtful() {
			t.Errorf("%s: the source is %v, want one that is complete up to %d", name, got, c.want)
		}
	}
}

func TestPlanDuringASplit(t *testing.T) {
	all, split := rangeOf(1, "", "", 5), &wire.Change{Generation: 5, Split: &wire.Split{Key: []byte("m"), Right: 2}}
	left := all.Apply(split, rangestate.Position{Index: 12, Term: 2})
	logged := func() *Replica { return copyOf(all, 2, nil, split, nil) }
	applied := func() *Replica {
		return &Replica{Stages: []*Stage{{Index: 14, Term: 2, State: left.RangeState}}, Committed: 14, Usable: 14, Last: &wire.Position{Index: 14, Term: 2}}
	}
	expectPlan(t, "it is only logged", "-m SOUND s1 r1 @13; m- SOUND s1 r1 @11", store(1, logged()), store(2, copyOf(all, 2)))
	expectPlan(t, "a deposed leader logged it", "- SOUND s2 r1 @11", store(1, logged()), store(2, copyOf(all, 3, nil)))
	expectPlan(t, "one has applied it", "-m SOUND s2 r1 @14; m- SOUND s2 r2 @10", store(1, logged()), store(2, applied(), copyOf(left.RightHalf(), 2)))
	expectPlan(t, "one has skipped it by a snapshot", "-m SOUND s2 r1 @14; m- SOUND s1 r1 @11", store(1, logged()), store(2, applied()))
	expectPlan(t, "and the other has missed it", "-m SOUND s2 r1 @14; m- MINORITY s1 r1 @10", store(1, copyOf(all, 2)), store(2, applied()))
	expectPlan(t, "the left half has no majority", "-m MINORITY s1 r1 @13; m- MINORITY s1 r1 @11", store(1, logged()), store(2).with(removed(1)))
}

func TestPlanDuringAMerge(t *testing.T) {
	right := rangeOf(2, "m", "", 3)
	left := rangeOf(1, "", "m", 8).Apply(&wire.Change{Generation: 8, Begin: right.Range}, rangestate.Position{Index: 9, Term: 2})
	frozen := right.Apply(&wire.Change{Freeze: left.Merge.Attempt}, rangestate.Position{Index: 9, Term: 2})
	commit := &wire.Change{Commit: &wire.Commit{Freeze: frozen.Frozen, Right: right.Range}}
	undecided := func(id uint64) *Survivor { return store(id, copyOf(left, 2), copyOf(frozen, 2)) }
	committing := func(id uint64) *Survivor { return store(id, copyOf(left, 2, commit), copyOf(frozen, 2)) }
	expectPlan(t, "it is undecided", "-m SOUND s1 r1 @10; m- SOUND s2 r2 @10", undecided(1), undecided(2))
	expectPlan(t, "its Commit is logged", "- SOUND s2 r1 @11", undecided(1), committing(2))
	expectPlan(t, "only a minority has the Commit", "- MINORITY s2 r1 @11", committing(2))
	expectPlan(t, "the right range has thawed", "-m MINORITY s2 r1 @10; m- MINORITY s4 r2 @10", committing(2), store(4, copyOf(rangeOf(2, "m", "", 7), 2)))
	expectPlan(t, "the left range may have decided elsewhere", "-m MINORITY s1 r1 @10; m- MINORITY s2 r2 @10", undecided(1), store(2, copyOf(frozen, 2)).with(removed(1)))
}

// A store has logged the Commit of a merge, and applied neither it nor any split that follows.
func TestSourceIsMeasuredByEveryReplicaThatHoldsItsKeys(t *testing.T) {
	right := rangeOf(2, "m", "", 3)
	left := rangeOf(1, "", "m", 8).Apply(&wire.Change{Generation: 8, Begin: right.Range}, rangestate.Position{Index: 9, Term: 2})
	frozen := right.Apply(&wire.Change{Freeze: left.Merge.Attempt}, rangestate.Position{Index: 9, Term: 2})
	commit := &wire.Change{Commit: &wire.Commit{Freeze: frozen.Frozen, Right: right.Range}}
	splitAt := func(key string) *wire.Change {
		return &wire.Change{Generation: 9, Split: &wire.Split{Key: []byte(key), Right: 3}}
	}
	const ofLeft, ofBoth = "until 2000, 30 bytes, in doubt false after 0", "until 1000, 34 bytes, in doubt true after 500"
	for want, tail := range map[string][]*wire.Change{
		"-: " + ofBoth:                      {commit},
		"-t: " + ofBoth + "; t-: " + ofBoth: {commit, splitAt("t")},
		"-c: " + ofLeft + "; c-: " + ofBoth: {commit, splitAt("c")},
	} {
		l, r := copyOf(left, 2, tail...), copyOf(frozen, 2)
		l.Complete, l.LiveBytes = 2000, 30
		r.Complete, r.LiveBytes, r.InDoubt, r.Intact = 1000, 4, true, 500
		var got []string
		for _, s := range Plan([]*Survivor{store(1, l, r)}, nil) {
			got = append(got, fmt.Sprintf("%s-%s: until %d, %d bytes, in doubt %v after %d", s.Start, s.End, s.Complete, s.LiveBytes, s.InDoubt, s.Intact))
		}
		if strings.Join(got, "; ") != want {
			t.Errorf("\n got %s\nwant %s", strings.Join(got, "; "), want)
		}
	}
}

func TestDoubtThatATailRaisesIsTheSources(t *testing.T) {
	doubt := &wire.Thresholds{Doubt: 900, Intact: 500}
	for name, change := range map[string]*wire.Change{"a lost part": {Thresholds: doubt}, "the end of a load": {Restore: &wire.Restore{Next: &seampb.Restoration{}, Thresholds: doubt}}} {
		all := rangeOf(1, "", "", 5)
		lender := store(2).with(func(s *Survivor) {
			s.Stretches = []*Stretch{{Range: 1, TermBefore: 2, Outline: []*Entry{{Index: 11, Term: 2, Change: change}}}}
		})
		for how, survivors := range map[string][]*Survivor{"logged": {store(1, copyOf(all, 2, change))}, "borrowed": {store(1, copyOf(all, 2)), lender}} {
			if s := Plan(survivors, nil)[0]; !s.InDoubt || s.Intact != 500 {
				t.Errorf("with %s that is %s, the source is %v", name, how, s)
			}
		}
	}
}

func TestDifferenceThatOnlyAReplicaKnowsOfLeavesNoSpanSound(t *testing.T) {
	knowing := func(generation uint64) *Replica {
		r := copyOf(rangeOf(1, "", "", generation), 2)
		r.Differs = true
		return r
	}
	long := func() *Replica { return copyOf(rangeOf(1, "", "", 5), 2, nil) }
	expectPlan(t, "one knows", "- UNRECORDED s2 r1 @11", store(1, knowing(5)), store(2, long()))
	expectPlan(t, "it has missed the repair", "- SOUND s2 r1 @11", store(1, knowing(4)), store(2, long()), store(3, long()))
}
