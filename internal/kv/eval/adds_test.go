package eval

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	. "github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/locks"
	"github.com/seamkv/seam/internal/txn/steps"
)

var third = New("home", 3)

// addLock returns the grant of one, which must have an allowance.
func (r *replica) addLock(s Session, key string, amount, floor, allowance int64) int64 {
	r.t.Helper()
	g := Grant(r.apply(s.AddLock(key, amount, floor)))
	if g.Status != steps.Granted || !g.Adds || g.Allowance != allowance || g.Value != nil {
		r.t.Fatalf("an add lock for %d down to %d was answered %+v, and should allow %d", amount, floor, g, allowance)
	}
	return g.Timestamp
}

// R60
func TestAddLocksShareAKeyOnlyWithEachOther(t *testing.T) {
	r := newReplica(t)
	r.do("k", put("100"))
	r.do("x", put("100"))
	first := r.addLock(ours, "k", 0, steps.NoFloor, 0)
	r.addLock(theirs, "k", 0, steps.NoFloor, 0)
	r.expectStatuses(third.Lock("k"), steps.Busy)
	r.expectStatuses(third.Lock("a..m"), steps.Busy)
	if r.do("k", add(1)) != nil {
		t.Error("a write passed the add locks")
	}
	for _, again := range []*seampb.Write{ours.Lock("k"), ours.AddLock("k", 50, 0)} {
		if g := Grant(r.apply(again)); g.Status != steps.Unread || !g.Adds || g.Timestamp != first {
			t.Errorf("a lock that the session had already was answered %+v", g)
		}
	}
	r.lock(ours, "x")
	r.expectStatuses(theirs.AddLock("x", 0, steps.NoFloor), steps.Busy)
}

func TestClaimKeepsOutOnlyAddLocksThatWouldJoinAnother(t *testing.T) {
	r := newReplica(t)
	r.do("k", put("100"))
	for i, s := range []Session{ours, theirs} {
		w := s.AddLock("k", 0, steps.NoFloor)
		w.Step.Fenced = steps.AppendLock(nil, steps.Lock{Extent: Extent("k"), Flags: steps.Joined})
		r.expectStatuses(w, []steps.Status{steps.Granted, steps.Busy}[i])
	}
}

// R61
func TestAllowanceKeepsEveryHoldersFloor(t *testing.T) {
	r := newReplica(t)
	r.do("k", put("100"))
	r.addLock(ours, "k", 50, 20, 50)
	grant := r.addLock(theirs, "k", 40, steps.NoFloor, 30)
	r.apply(theirs.Unlock(Part("k", grant, Add(grant+1, -25)))) // which is deferred
	grant = r.addLock(theirs, "k", 40, 0, 5)
	r.addLock(third, "k", 1, 30, -10)
	r.apply(theirs.Unlock(Part("k", grant)))
	r.addLock(theirs, "k", 1, 0, -5) // a negative allowance spares nothing
}

func TestLoneAddLockIsExclusiveWhereAnAllowanceWouldNotDo(t *testing.T) {
	for _, value := range []string{"", "text", "9", fmt.Sprint(int64(steps.Roomy) + 1), fmt.Sprint(math.MinInt64)} {
		r := newReplica(t)
		if value != "" {
			r.do("k", put(value))
		}
		if g := Grant(r.apply(ours.AddLock("k", 10, 0))); g.Status != steps.Granted || g.Adds || string(g.Value) != value {
			t.Errorf("a key that holds %q was answered %+v", value, g)
		}
		r.expectStatuses(theirs.AddLock("k", 0, steps.NoFloor), steps.Busy)
	}
}

func TestDeferredAddsCannotOverflow(t *testing.T) {
	r := newReplica(t)
	r.do("k", put(fmt.Sprint(steps.Roomy-1)))
	r.addLock(ours, "k", 0, steps.NoFloor, 0)
	grant := r.addLock(theirs, "k", 0, steps.NoFloor, 0)
	r.apply(theirs.Unlock(Part("k", grant, Add(grant+1, 2), Add(grant+2, -2))))
	r.expectStatuses(theirs.AddLock("k", 0, steps.NoFloor), steps.Busy)
}

// R63
func TestAnotherSessionsAddDoesNotPassForALostOne(t *testing.T) {
	for _, lostFirst := range []bool{false, true} {
		r := newReplica(t)
		r.do("k", put("0"))
		holder := r.addLock(New("home", 4), "k", 0, steps.NoFloor, 0)
		var lost int64
		if lostFirst {
			lost = r.addLock(ours, "k", 0, steps.NoFloor, 0)
		}
		grants := []int64{r.addLock(theirs, "k", 0, steps.NoFloor, 0), r.addLock(third, "k", 0, steps.NoFloor, 0)}
		if !lostFirst {
			lost = r.addLock(ours, "k", 0, steps.NoFloor, 0)
		}
		at := r.Closed + 1
		r.apply(ours.Unlock(Part("k", lost)))
		r.apply(theirs.Unlock(Part("k", grants[0], Add(at, 1))))
		r.apply(third.Unlock(Part("k", grants[1], Add(at, 1))))
		proof := func(grant int64) *seampb.Response {
			e := steps.Effect{Extent: Extent("k"), Did: steps.Added, Grant: grant}
			return r.apply(about("k", &seampb.Subject{Timestamp: at, Effects: steps.AppendEffect(nil, e)}))
		}
		audit := func() {
			r.expectFate(Part("k", lost, Add(at, 1)), "lost")
			for _, grant := range grants {
				r.expectFate(Part("k", grant, Add(at, 1)), "applied")
			}
		}
		if audit(); proof(grants[0]) != nil {
			t.Error("a question has not waited for an earlier lock")
		}
		r.apply(New("home", 4).Unlock(Part("k", holder)))
		r.expectValue("k", "2")
		audit()
		expect(t, proof(lost), `request {state: UNKNOWN}`)
		for _, grant := range grants {
			expect(t, proof(grant), `request {state: APPLIED}`)
		}
		r.GCThreshold = r.Closed
		r.RaiseDoubt(r.Closed, 0)
		expect(t, proof(lost), `request {state: UNKNOWN}`)
	}
}

// R62. One session may hold its locks for long, so that the others' adds fill many records.
func TestAddsBecomeVersionsInTheOrderOfTheirTimestamps(t *testing.T) {
	names := []string{"a", "b", "c", "d"}
	for seed := range uint64(6) {
		r, random := newReplica(t), rand.New(rand.NewPCG(seed, 0))
		added, held := map[string]map[int64]int64{}, [5]map[string]int64{}
		for _, key := range names {
			added[key] = map[int64]int64{r.do(key, put("0")).Timestamp: 0}
		}
		for i := range held {
			held[i] = map[string]int64{}
		}
		unlock := func(by int, key string) {
			var changes []steps.Change
			for at := held[by][key]; random.IntN(4) > 0; {
				at += 1 + random.Int64N(6)
				changes = append(changes, Add(at, random.Int64N(200)-100))
				added[key][at] += changes[len(changes)-1].Delta
			}
			r.apply(New("home", uint64(by)).Unlock(Part(key, held[by][key], changes...)))
			delete(held[by], key)
		}
		judge := func(key string) {
			total, resolved := int64(0), r.Closed
			if lock := r.Locks.Earliest(Extent(key)); lock != nil {
				resolved = lock.Number
			}
			for _, at := range slices.Sorted(maps.Keys(added[key])) {
				if total += added[key][at]; at > resolved {
					break
				} else if got := r.read(at, &seampb.Read{Key: []byte(key)}).Item; string(got.GetValue()) != fmt.Sprint(total) || got.Modified != at {
					t.Fatalf("seed %d: at %d %s is %v, and its adds come to %d", seed, at, key, got, total)
				}
			}
		}
		for step := range 1500 {
			switch by, key := random.IntN(len(held)), names[random.IntN(len(names))]; {
			case held[by][key] == 0:
				held[by][key] = r.addLock(New("home", uint64(by)), key, 0, steps.NoFloor, 0)
			case by > 0 || seed%2 == 0 || random.IntN(100) == 0:
				unlock(by, key)
			}
			if step%100 == 0 {
				r.merge(r.split(names[1+random.IntN(3)]))
				var err error
				r.Locks, _, err = locks.Decode(r.Locks.Encode(nil), 0)
				check(t, err)
				judge(names[random.IntN(len(names))])
			}
		}
		for _, key := range names {
			for by := range held {
				if held[by][key] != 0 {
					unlock(by, key)
				}
			}
			judge(key)
		}
		if r.Locks != nil {
			t.Errorf("seed %d: %d records are left", seed, len(r.Locks.Records()))
		}
	}
}

func TestDeferredAddsAreBoundedAndFullRecordsStayAsTheyAre(t *testing.T) {
	r := newReplica(t)
	r.do("k", put("0"))
	r.do("other", put("0"))
	stranded, total := r.addLock(ours, "k", 0, steps.NoFloor, 0), 0
	var oldest *locks.Record
	for g := Grant(r.apply(theirs.AddLock("k", 0, steps.NoFloor))); g.Status == steps.Granted; g = Grant(r.apply(theirs.AddLock("k", 0, steps.NoFloor))) {
		changes := make([]steps.Change, 3000)
		for i := range changes {
			changes[i], total = Add(g.Timestamp+int64(i)+1, 1), total+1
		}
		if r.apply(theirs.Unlock(Part("k", g.Timestamp, changes...))); oldest == nil {
			oldest = r.Locks.Piles(nil)[0]
		} else if r.Locks.Piles(nil)[0] != oldest || r.Locks.Bytes() > 16<<20 {
			t.Fatalf("after %d adds the first record was written again, or the table takes %d bytes", total, r.Locks.Bytes())
		}
	}
	r.addLock(ours, "other", 0, steps.NoFloor, 0)
	r.addLock(theirs, "other", 0, steps.NoFloor, 0)
	r.apply(ours.Unlock(Part("k", stranded)))
	r.expectValue("k", fmt.Sprint(total))
}

// R37, R63
func TestMarkOfADroppedAddLockDoubtsOnlyItsOwnAdds(t *testing.T) {
	r := newReplica(t)
	r.do("k", put("0"))
	r.Closed, r.GCThreshold = 100, 100
	check(t, r.MarkDroppedAdds(r.batch, []byte("k"), 10, 100))
	for grant, want := range map[int64]string{10: "UNKNOWN", 11: "APPLIED"} {
		e := steps.Effect{Extent: Extent("k"), Did: steps.Added, Grant: grant}
		expect(t, r.apply(about("k", &seampb.Subject{Timestamp: 20, Effects: steps.AppendEffect(nil, e)})), "request {state: "+want+"}")
	}
}

// A scan's seal goes by the closed timestamp to find writes.
func TestBareUnlockThatMakesVersionsRaisesTheClosedTimestamp(t *testing.T) {
	r := newReplica(t)
	r.do("k", put("0"))
	first, second := r.addLock(ours, "k", 0, steps.NoFloor, 0), r.addLock(theirs, "k", 0, steps.NoFloor, 0)
	r.apply(theirs.Unlock(Part("k", second, Add(second+1, 1))))
	before := r.Closed
	if r.apply(ours.Unlock(Part("k", first))); r.Closed == before {
		t.Error("it wrote, and left the closed timestamp")
	}
}
