package eval

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	. "github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

var ours, theirs = New("home", 1), New("home", 2)

// lock returns the grant of an extent.
func (r *replica) lock(s Session, extent string) int64 {
	r.t.Helper()
	g := Grant(r.apply(s.Lock(extent)))
	if g.Status != steps.Granted {
		r.t.Fatalf("%s was answered %+v", extent, g)
	}
	return g.Timestamp
}

func (r *replica) open(home string) Session {
	s := New(home, 1)
	s.Opened = r.apply(s.AtHome(seampb.SessionStep_OPEN)).Timestamp
	return s
}

func (r *replica) expectStatuses(w *seampb.Write, want ...steps.Status) {
	r.t.Helper()
	var got []steps.Status
	for g := range steps.Grants(r.apply(w).Step.Grants) {
		got = append(got, g.Status)
	}
	if !slices.Equal(got, want) {
		r.t.Fatalf("the locks were answered %v, want %v", got, want)
	}
}

func (r *replica) expectValue(key, want string) {
	r.t.Helper()
	if got := r.get(key); string(got.GetValue()) != want {
		r.t.Fatalf("%s is %v, want %q", key, got, want)
	}
}

// split returns the right half.
func (r *replica) split(at string) *replica {
	right := &replica{t: r.t, engine: r.engine, batch: r.batch, bounds: keys.Span{Start: []byte(at), End: r.bounds.End}}
	r.bounds.End = right.bounds.Start
	right.State = r.Divide(r.bounds, right.bounds, 0)
	return right
}

func (r *replica) merge(right *replica) { r.Join(&right.State); r.bounds.End = right.bounds.End }

func TestLocksExcludeAndAreGivenAgain(t *testing.T) {
	r := newReplica(t)
	written := r.do("b", put("old")).Timestamp
	first := Grant(r.apply(ours.Lock("b", "m..p")))
	if first.Timestamp <= written || first.Timestamp != r.Closed || string(first.Value) != "old" || first.Modified != written || first.Version != 1 {
		t.Fatalf("the grant is %+v, and the range has closed %d", first, r.Closed)
	}
	r.expectStatuses(theirs.Lock("a..c", "d", "n", "o..z"), steps.Busy, steps.Granted, steps.Busy, steps.Busy)
	if r.do("b", put("new")) != nil || r.do("n", put("new")) != nil || r.do("a", deleteUpTo("c")) != nil {
		t.Error("a write passed a lock")
	}
	if again := Grant(r.apply(ours.Lock("b"))); again.Timestamp != first.Timestamp || string(again.Value) != "old" {
		t.Errorf("a copy of the Lock got %+v", again)
	}
	// A late copy of a span's Lock may have left one that the coordinator knows nothing of. A key's part would not release it.
	r.expectStatuses(ours.Lock("b..c", "n"), steps.Busy, steps.Busy)
}

func TestPartAppliesOnceAndOnlyUnderItsOwnLock(t *testing.T) {
	r := newReplica(t)
	grant := r.lock(ours, "k")
	shared := Put(grant+2, "70")
	shared.Writes = 3
	part := Part("k", grant, Put(grant+1, "1"), shared)
	r.apply(theirs.Unlock(part))
	r.apply(ours.Unlock(Part("k", grant+1, Put(grant+5, "of another grant"))))
	if r.expectValue("k", ""); !r.Locks.Locked() {
		t.Fatal("the lock was released")
	}
	again := Grant(r.apply(ours.Exchange([]steps.Part{part}, steps.WantsValue, "k")))
	if again.Timestamp <= part.Through || string(again.Value) != "70" || again.Version != 4 || again.Created != grant+1 {
		t.Fatalf("the next grant is %+v", again)
	}
	r.apply(ours.Unlock(part))
	if r.Locks.Resolved(r.Closed+100) != again.Timestamp {
		t.Error("a copy of the Unlock released the next lock")
	}
}

func TestPartThatOnlyReadKeepsLaterWritesAboveIt(t *testing.T) {
	r := newReplica(t)
	r.apply(ours.Unlock(steps.Part{Extent: Extent("k"), Grant: r.lock(ours, "k"), Through: 500}))
	if got := r.do("k", put("v")); got.Timestamp <= 500 {
		t.Errorf("a write committed at %d", got.Timestamp)
	}
}

// A scan's seal goes by the closed timestamp to find writes.
func TestUnlockBeneathTheClosedTimestampRaisesIt(t *testing.T) {
	r := newReplica(t)
	grant := r.lock(ours, "k")
	r.Closed = 100
	if r.apply(ours.Unlock(Part("k", grant, Put(grant+1, "v")))); r.Closed == 100 {
		t.Error("it wrote, and left the closed timestamp")
	}
}

func TestOnlyAnOpenSessionCommits(t *testing.T) {
	r := newReplica(t)
	s := r.open("home")
	commits := func(s Session, batch uint64) bool {
		return r.apply(s.Commit(batch)).Step.Status == seampb.StepReply_DONE
	}
	if commits(New("home", 9), 1) || !commits(s, 1) {
		t.Fatal("a session that was never opened commits, or an open one does not")
	}
	if r.apply(s.AtHome(seampb.SessionStep_END)); commits(s, 2) || !commits(s, 1) {
		t.Fatal("after its End, a new batch commits, or a copy of the old one is refused")
	}
	r.apply(s.AtHome(seampb.SessionStep_FORGET))
	if r.Locks != nil {
		t.Fatal("the home has not forgotten it")
	}
	if r.apply(s.AtHome(seampb.SessionStep_OPEN)); commits(s, 2) {
		t.Error("a copy of its Open revived it")
	}
}

func TestEndGivesEachLockItsKeptPart(t *testing.T) {
	r := newReplica(t)
	s := r.open("home")
	r.apply(s.Commit(1, Part("done", 5, Put(6, "1"))))
	r.apply(s.Commit(2, Part("late", 5, Put(6, "2")), Part("m..p", 5, Delete(6)), Part("p..t", 5, Delete(7))))
	third := s.Commit(3, Part("again", 5, Put(6, "3")), Part("last", 8, Put(9, "4")))
	third.Step.Unfinished = []uint64{2}
	r.apply(third)
	r.apply(s.Commit(1, Part("done", 5, Put(6, "1")))) // a late copy, which must drop no later batch
	r.apply(third)
	end := s.AtHome(seampb.SessionStep_END, Part("again", 8), Part("last", 8), Part("late", 5), Part("n..z", 5), Part("unused", 5))
	var got []string
	for p := range steps.Parts(r.apply(end).Step.Parts) {
		got = append(got, fmt.Sprint(string(p.Key), "@", p.Grant, ":", p.Through))
	}
	if want := "again@8:0 last@8:9 late@5:6 m@5:6 p@5:7 unused@5:0"; strings.Join(got, " ") != want {
		t.Errorf("got %v, want %s", got, want)
	}
}

func TestHomeDropsFinishedBatches(t *testing.T) {
	r := newReplica(t)
	s := r.open("home")
	for batch := range uint64(10) {
		r.apply(s.Commit(1 + batch))
	}
	if kept := len(slices.Collect(r.Locks.Each(locks.Batch))); kept != 1 {
		t.Errorf("it keeps %d", kept)
	}
}

// No reply may be too large to send, and none may give a bare part to a lock that has another.
func TestLargeRepliesAreCutShort(t *testing.T) {
	r, large := newReplica(t), strings.Repeat("v", maxGrantBytes)
	r.do("a", put(large))
	r.expectStatuses(ours.Lock("a", "b"), steps.Granted, steps.Unread)
	r.expectStatuses(theirs.Lock("b"), steps.Busy)
	s := r.open("home")
	r.apply(s.Commit(1, Part("x", 5, Put(6, large)), Part("y", 5, Put(6, large))))
	parts := slices.Collect(steps.Parts(r.apply(s.AtHome(seampb.SessionStep_END, Part("x", 5), Part("y", 5))).Step.Parts))
	if len(parts) != 1 || parts[0].Through != 6 {
		t.Errorf("an End was given %d parts", len(parts))
	}
}

func TestLocksAndSessionsGoWithTheirKeys(t *testing.T) {
	left := newReplica(t)
	for _, key := range []string{"c", "n"} {
		left.do(key, put("old"))
	}
	s := left.open("x")
	grant := Grant(left.apply(s.Lock("a..p", "q"))).Timestamp
	right := left.split("m")
	left.expectStatuses(theirs.Lock("c", "q"), steps.Busy, steps.Moved)
	right.expectStatuses(theirs.Lock("n", "q"), steps.Busy, steps.Busy)
	if right.apply(s.Commit(1)).Step.Status != seampb.StepReply_DONE || len(left.Locks.Records()) != 1 {
		t.Fatal("the session is not with its home alone")
	}
	unlock := s.Unlock(Part("a..p", grant, Delete(grant+1)), Part("q", grant, Put(grant+1, "new")))
	if reply := left.apply(unlock).Step; string(reply.End) != "m" {
		t.Fatalf("the left half answers %v", reply)
	}
	left.expectValue("c", "")
	right.expectValue("n", "old")
	left.do("c", put("later"))
	left.merge(right)
	if g := Grant(left.apply(s.Lock("a..p"))); string(g.End) != "m" || g.Timestamp == grant {
		t.Fatalf("a span that meets a piece of its own is granted %+v", g)
	}
	left.apply(unlock)
	for key, want := range map[string]string{"c": "later", "n": "", "q": "new"} {
		left.expectValue(key, want)
	}
}

func TestLeaderRefusesOnlyNewLocks(t *testing.T) {
	r := newReplica(t)
	grant := r.lock(ours, "a")
	r.lock(ours, "b")
	w := ours.Exchange([]steps.Part{Part("a", grant, Put(grant+1, "v"))}, steps.Grows, "a", "b", "x")
	w.Step.Fenced = steps.AppendLock(nil, steps.Lock{Extent: Extent("a..m")})
	r.expectStatuses(w, steps.Fenced, steps.Granted, steps.Granted)
	r.expectValue("a", "v")
	insisting := ours.Exchange(nil, steps.Insists, "c")
	insisting.Step.Fenced, insisting.Step.Refused = w.Step.Fenced, uint32(steps.Grows)
	r.expectStatuses(insisting, steps.Granted)
	growing := ours.Lock("b", "d")
	growing.Step.Refused = uint32(steps.Grows)
	r.expectStatuses(growing, steps.Granted, steps.Full)
}

func TestLockTellsOfWritesThatASalvageMayHaveLost(t *testing.T) {
	r := newReplica(t)
	mayHaveLost := func(key string, ts int64) bool {
		response := r.apply(ours.Lock(key))
		g := Grant(response)
		return g.MayHaveLost(ts, response.Step.Memory)
	}
	check(t, r.MarkDropped(r.batch, []byte("dropped"), 10, 50))
	check(t, r.MarkDropped(r.batch, []byte("dropped"), 60, 70)) // by a second salvage
	if mayHaveLost("dropped", 10) || !mayHaveLost("dropped", 11) || mayHaveLost("dropped", 51) || mayHaveLost("other", 11) {
		t.Error("a dropped lock casts doubt on other times or keys than its own")
	}
	if r.RaiseDoubt(100, 10); mayHaveLost("other", 10) || !mayHaveLost("other", 11) || mayHaveLost("other", 101) {
		t.Error("a doubtful span casts doubt on other times than those before its cluster")
	}
	if r.Join(&State{Doubt: 100, Intact: 5}); !mayHaveLost("other", 6) {
		t.Error("a merge has vouched for what its right range may have lost")
	}
}

func TestStepsThatNoCoordinatorMakesAreRefused(t *testing.T) {
	outside := Part("a..c", 5)
	outside.Through, outside.Changes = 6, steps.AppendChange(nil, steps.Change{Kind: steps.Delete, Timestamp: 6, Extent: Extent("b..d")})
	late, cut, elsewhere := Part("k", 5, Put(7, "v")), ours.Lock("key"), ours.Commit(1)
	late.Through, cut.Step.Locks, elsewhere.Key = 6, cut.Step.Locks[:3], []byte("z")
	for name, w := range map[string]*seampb.Write{
		"a write at its grant":        ours.Unlock(Part("k", 5, Put(5, "v"), Put(6, "v"))),
		"a write after its part":      ours.Unlock(late),
		"versions out of order":       ours.Unlock(Part("k", 5, Put(7, "v"), Put(6, "v"), Put(8, "v"))),
		"two versions at once":        ours.Commit(1, Part("k", 5, Put(6, "v"), Delete(6))),
		"a provisional timestamp":     ours.Unlock(Part("k", 5, Put(seampb.ProvisionalFrom(9), "v"))),
		"a delete outside its lock":   ours.Unlock(outside),
		"a put under a span":          ours.Unlock(Part("a..c", 5, Put(6, "v"))),
		"locks out of order":          ours.Lock("b", "a"),
		"locks that overlap":          ours.Lock("a..c", "b"),
		"an empty span":               ours.Lock("a..a"),
		"a list that is cut short":    cut,
		"a Commit away from its home": elsewhere,
	} {
		if ValidateWrite(w) == nil {
			t.Errorf("%s is valid", name)
		}
	}
}

// BenchmarkExchange is one replica's work for a key that is unlocked with a new version, and locked again.
func BenchmarkExchange(b *testing.B) {
	for _, size := range []int{1, 64} {
		b.Run(fmt.Sprint(size, " keys"), func(b *testing.B) {
			r, w, names := newReplica(b), ours.Lock("k"), make([][]byte, size)
			w.Step.Locks = nil
			for i := range names {
				names[i] = []byte("balance/" + numbered(i))
				w.Step.Locks = steps.AppendLock(w.Step.Locks, steps.Lock{Extent: steps.Extent{Key: names[i]}, Flags: steps.WantsValue})
			}
			var changes []byte
			b.ReportAllocs()
			for range b.N / size {
				check(b, Unlock(r.batch, &r.State, r.proposal, w.Step))
				_, err := Write(r.batch, &r.State, r.bounds, r.proposal, w, nil)
				check(b, err)
				check(b, r.batch.Commit())
				at := seampb.CommitFrom(r.Closed + 1)
				changes, w.Step.Parts = steps.AppendChange(changes[:0], steps.Change{Timestamp: at, Value: names[0], Writes: 1}), w.Step.Parts[:0]
				for _, name := range names {
					w.Step.Parts = steps.AppendPart(w.Step.Parts, steps.Part{Extent: steps.Extent{Key: name}, Grant: r.Closed, Through: at, Changes: changes})
				}
			}
		})
	}
}

// A late one keeps the collection under way from dropping any. If all counted, a queue that
// is trimmed by transactions would keep every tombstone for ever.
func TestOnlyASpanDeleteBeneathTheThresholdIsLate(t *testing.T) {
	r := newReplica(t)
	for i := range 2 * maxPointDeletes {
		r.do(numbered(i), put("v"))
	}
	for late := range 2 {
		at := r.lock(ours, "k..l") + 1
		r.Closed, r.GCThreshold = at, at-1+int64(late)
		if r.apply(ours.Unlock(Part("k..l", at-1, Delete(at)))); r.Tombstones.Len() != late+1 || r.LateTombstones != late {
			t.Fatalf("%d of %d tombstones are late, and %d should be", r.LateTombstones, r.Tombstones.Len(), late)
		}
	}
}
