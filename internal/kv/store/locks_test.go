package store

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/testing/bystep"
	"github.com/seamkv/seam/internal/txn/recovery"
	"github.com/seamkv/seam/internal/txn/steps"
)

var ours, theirs = bystep.New("home", 1), bystep.New("home", 2)

// noRecovery leaves a lock until some step releases it.
type noRecovery struct{}

func (noRecovery) End(*seampb.Reminder, time.Duration, *atomic.Bool) {}
func (noRecovery) Finish(*seampb.Session, []*seampb.SessionStep)     {}

func step(w *seampb.Write) *seampb.Request { return &seampb.Request{Write: w} }

func leaderForLocks(t *testing.T) (*stepped, *steppedStore) {
	c, s := leaderWithKey(t)
	s.env.Recoverer = noRecovery{}
	return c, s
}

// lock returns the grant of an extent.
func (c *stepped) lock(s bystep.Session, extent string) int64 {
	c.t.Helper()
	g := bystep.Grant(c.served(step(s.Lock(extent))))
	if g.Status != steps.Granted {
		c.t.Fatalf("%s was answered %+v", extent, g)
	}
	return g.Timestamp
}

// begin submits a request. What it returns is nil until that is answered.
func begin(s *steppedStore, request *seampb.Request) func() *seampb.Response {
	var got *seampb.Response
	s.Submit([]*seampb.Request{request}, responder(func(r *seampb.Response) { got = r }))
	return func() *seampb.Response { return got }
}

// A busyKey is locked again by each step that unlocks it, as a house account is.
type busyKey struct {
	c     *stepped
	s     bystep.Session
	key   string
	grant steps.Grant
	count int
}

func (b *busyKey) turn() {
	var parts []steps.Part
	if b.grant.Timestamp != 0 {
		b.count++
		parts = append(parts, bystep.Part(b.key, b.grant.Timestamp, bystep.Put(seampb.CommitFrom(b.grant.Timestamp+1), fmt.Sprint(b.count))))
	}
	answer := begin(b.c.stores[0], step(b.s.Exchange(parts, steps.WantsValue, b.key)))
	b.c.runUntil(time.Second, func() bool { return answer() != nil })
	b.grant = bystep.Grant(answer())
}

func scanOf(start, end string) *seampb.Request {
	return &seampb.Request{Read: &seampb.Read{Shape: seampb.Read_SCAN, Key: []byte(start), End: []byte(end)}}
}

func deleteSpan(s *steppedStore, id string) *seampb.Request {
	span := &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: []byte("z")}
	return &seampb.Request{Write: &seampb.Write{Key: []byte("a"), RequestId: []byte(id), Born: s.Now(), Mutation: span}}
}

func TestPlainRequestsWaitForOneBatchOfABusyKey(t *testing.T) {
	for name, want := range map[string]string{"get": "1", "scan": "1", "put": "plain", "span delete": ""} {
		c, s := leaderForLocks(t)
		busy := &busyKey{c: c, s: ours, key: "hot"}
		busy.turn()
		answer := begin(s, map[string]*seampb.Request{
			"get": {Read: &seampb.Read{Key: []byte("hot")}}, "scan": scanOf("h", "i"), "put": put("hot", "plain"), "span delete": deleteSpan(s, "id"),
		}[name])
		if c.run(6 * time.Millisecond); answer() != nil {
			t.Fatalf("a %s passed the lock: %v", name, answer())
		}
		busy.turn()
		c.run(5 * time.Millisecond)
		got := answer()
		if got == nil || got.Error != nil || busy.grant.Status != steps.Granted {
			t.Fatalf("a %s got %v, and the next Lock %+v", name, got, busy.grant)
		}
		if read := append(got.Items, got.Item)[0]; string(busy.grant.Value) != want || want == "1" && string(read.GetValue()) != want {
			t.Errorf("a %s got %v, and the next Lock %+v", name, got, busy.grant)
		}
	}
}

// Two sessions' locks overlap in time, so the span is never free by itself. At the earlier grant it
// would show a state that it may never have been in.
func TestWhatNeedsManyKeysAtOnceClaimsThem(t *testing.T) {
	for _, scans := range []bool{true, false} {
		c, s := leaderForLocks(t)
		busy := []*busyKey{{c: c, s: ours, key: "h1"}, {c: c, s: theirs, key: "h2"}}
		busy[0].turn()
		busy[1].turn()
		answer, fenced := begin(s, map[bool]*seampb.Request{true: scanOf("h", "i"), false: deleteSpan(s, "id")}[scans]), false
		for i := 0; answer() == nil; i++ {
			c.run(time.Millisecond)
			busy[i%2].turn()
			fenced = fenced || busy[i%2].grant.Status == steps.Fenced
		}
		if busy[0].turn(); answer().Error != nil || !fenced || busy[0].grant.Status != steps.Granted {
			t.Errorf("it got %v. A Lock was fenced: %v. The next got %+v", answer(), fenced, busy[0].grant)
		}
	}
}

func TestWaitingForALostHomeKeepsNobodyFromOtherKeys(t *testing.T) {
	c, s := leaderForLocks(t)
	c.lock(theirs, "entry1")
	c.run(2 * time.Second)
	answer := begin(s, deleteSpan(s, "id"))
	c.run(200 * time.Millisecond)
	if c.lock(ours, "entry2"); answer() != nil {
		t.Errorf("the span delete got %v", answer())
	}
}

func TestSessionThatFindsAKeyBusyHasTheNextTurn(t *testing.T) {
	c, _ := leaderForLocks(t)
	first, second := &busyKey{c: c, s: ours, key: "hot"}, &busyKey{c: c, s: theirs, key: "hot"}
	for range 3 { // it is kept a turn once it has asked twice
		first.turn()
		second.turn()
	}
	if first.grant.Status != steps.Busy || second.grant.Status != steps.Granted {
		t.Errorf("they have %+v and %+v", first.grant, second.grant)
	}
}

func fix(step seampb.Fix_Step, since int64) *seampb.Request {
	f := &seampb.Fix{Step: step, Fence: 7, Since: since}
	if step == seampb.Fix_FENCE {
		f.Hold = int64(500 * time.Millisecond)
	}
	return &seampb.Request{Read: &seampb.Read{Shape: seampb.Read_BOUNDS, Timestamp: since, Fix: f}}
}

func TestFenceLetsABatchFinishAndKeepsOutTheNext(t *testing.T) {
	c, s := leaderForLocks(t)
	busy := &busyKey{c: c, s: ours, key: "hot"}
	busy.turn()
	fence := begin(s, fix(seampb.Fix_FENCE, 0))
	if c.run(10 * time.Millisecond); fence() != nil {
		t.Fatal("the fence did not wait for the lock")
	}
	busy.turn()
	if busy.turn(); fence() == nil || busy.grant.Status != steps.Fenced {
		t.Fatalf("the fence got %v, and the Lock %+v", fence(), busy.grant)
	}
	if c.served(fix(seampb.Fix_SEAL, fence().Timestamp)).Changed {
		t.Error("a Lock that was refused spoiled the seal")
	}
	// The coordinator need never ask again, and the next scan must not wait for that.
	look := begin(s, fix(seampb.Fix_LOOK, 0))
	if c.run(10 * time.Millisecond); look() == nil {
		t.Error("the next scan waits")
	}
	c.lock(ours, "hot")
}

func TestSealFailsOnALock(t *testing.T) {
	c, _ := leaderForLocks(t)
	if !c.served(fix(seampb.Fix_SEAL, c.lock(ours, "hot"))).Changed {
		t.Error("its transaction may have committed at any moment")
	}
}

func TestReadsOfThePastStopAtTheGrant(t *testing.T) {
	c, s := leaderForLocks(t)
	grant := c.lock(ours, "key")
	later := c.served(put("other", "1")).Timestamp
	at := func(ts int64) *seampb.Request {
		return &seampb.Request{Read: &seampb.Read{Key: []byte("key"), Mode: seampb.Read_AT, Timestamp: ts}}
	}
	c.served(at(grant))
	if recent := c.served(&seampb.Request{Read: &seampb.Read{Key: []byte("key"), Mode: seampb.Read_RECENT}}); recent.Timestamp != grant || c.info(s, 1).Complete != grant {
		t.Errorf("a recent read is at %d and the range resolved at %d, and the grant is %d", recent.Timestamp, c.info(s, 1).Complete, grant)
	}
	waiting := begin(s, at(later))
	c.run(10 * time.Millisecond)
	c.served(step(ours.Unlock(bystep.Part("key", grant, bystep.Put(grant+1, "new")))))
	if c.run(10 * time.Millisecond); string(waiting().GetItem().GetValue()) != "new" {
		t.Errorf("a later read got %v", waiting())
	}
}

func TestUnlockRaisesTheHighWaterMark(t *testing.T) {
	c, s := leaderForLocks(t)
	grant := c.lock(ours, "key")
	at := seampb.CommitFrom(s.Now() + int64(200*time.Millisecond))
	if c.served(step(ours.Unlock(bystep.Part("key", grant, bystep.Put(at, "new"))))); s.env.Peers.HighWater() < at {
		t.Error("an acknowledged write is above the mark")
	}
}

func TestFullDiskRefusesOnlyLocksThatMayAddData(t *testing.T) {
	c, _ := leaderForLocks(t)
	grant := c.lock(ours, "key")
	for _, s := range c.stores {
		s.env.SetSpace(storeenv.Full)
	}
	g := bystep.Grant(c.served(step(ours.Exchange([]steps.Part{bystep.Part("key", grant, bystep.Put(grant+1, "new"))}, steps.Grows, "key"))))
	if read := bystep.Grant(c.served(step(ours.Exchange(nil, steps.WantsValue, "key")))); g.Status != steps.Full || string(read.Value) != "new" {
		t.Errorf("a Lock that may add got %+v, and one that reads %+v", g, read)
	}
}

func TestTransactionsDeleteNoMoreSpansThanARangeHasRoomFor(t *testing.T) {
	t.Parallel()
	c, s := leaderForLocks(t)
	for i := range 40 { // so many that a delete leaves a tombstone
		c.ask(put(fmt.Sprint("a", i), "v"))
	}
	span, most := "a.."+strings.Repeat("b", 4000), int(memory.SpanDeletes(0)/4000)
	var parts []steps.Part
	for range most {
		answer := begin(s, step(ours.Exchange(parts, steps.Clears, span)))
		c.runUntil(time.Second, func() bool { return answer() != nil })
		g := bystep.Grant(answer())
		if g.Status == steps.Full {
			return
		}
		parts = []steps.Part{bystep.Part(span, g.Timestamp, bystep.Delete(seampb.CommitFrom(g.Timestamp+1)))}
	}
	t.Errorf("%d were taken", most)
}

func TestLocksAreBoundedInAllRangesTogether(t *testing.T) {
	t.Parallel()
	c, s := leaderForLocks(t)
	s.env.Settings().NodeMemory = memory.Smallest
	const ranges, each = 8, 256
	for i := range ranges {
		c.served(split(fmt.Sprint("m", i)))
	}
	var held int64
	for i := range 7 * ranges {
		var names []string
		for j := range each {
			names = append(names, fmt.Sprintf("m%d/%d/%04000d", i%ranges, i, j))
		}
		if c.ask(step(ours.Lock(names...))) {
			held += each * 4000
		}
	}
	if share := memory.PlanFor(memory.Smallest).Holds; held < share*9/10 || held > share+2<<20 {
		t.Errorf("the locks take %d MiB, and the store's share is %d", held>>20, share>>20)
	}
}

// A repeat goes through every piece again. If each waited for its keys, one on busy keys might never reach the last.
func TestRepeatOfASpanDeleteDoesNotWaitForLockedKeys(t *testing.T) {
	c, s := leaderForLocks(t)
	c.served(deleteSpan(s, "first"))
	c.served(put("later", "id"))
	c.lock(ours, "key")
	if !c.ask(deleteSpan(s, "first")) {
		t.Error("the repeat was not answered")
	}
	if c.ask(deleteSpan(s, "second")) {
		t.Error("a new delete passed the lock")
	}
	if got := c.served(&seampb.Request{Read: &seampb.Read{Key: []byte("later")}}); got.Item == nil {
		t.Errorf("a key that was put after the delete is read as %v", got)
	}
}

func TestFullKeySendsNewRequestIDsAwayWithNoEntryAndNoWait(t *testing.T) {
	c := newStepped(t, func(s *settings.Settings) { s.RangeMaxBytes, s.RequestMaxBytes = 8<<10, 16<<10 })
	s := c.stores[0]
	c.countRecoveries()
	answerTo := func(id int) (got *seampb.Response) {
		for _, s := range c.stores {
			if r := c.answerOf(s, put("hot", fmt.Sprint(id))); r.Error == nil || r.Error.Code == seampb.Error_SPILL {
				got = r
			}
		}
		return got
	}
	first, id := answerTo(0), 1
	for ; answerTo(id).GetError() == nil; id++ {
		if c.run(10 * time.Millisecond); id > 5000 {
			t.Fatal("the key never spills")
		}
	}
	if again := answerTo(0); again.GetTimestamp() != first.Timestamp {
		t.Errorf("a repeat of an ID that the key keeps got %v", again)
	}
	c.lock(ours, "hot")
	logged := s.index.holder([]byte("hot")).Raft().Committed()
	if got := answerTo(id + 1); got.GetError().GetCode() != seampb.Error_SPILL || s.index.holder([]byte("hot")).Raft().Committed() > logged {
		t.Errorf("a new ID got %v", got)
	}
}

// recoverer runs package recovery against the stores.
type recoverer struct {
	*stepped
	reminded int
	keep     bool
}

func (r *recoverer) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	r.tasks = append(r.tasks, func() {
		refused := 0
		for _, s := range r.stores {
			s.Submit([]*seampb.Request{step(w.CloneVT())}, responder(func(resp *seampb.Response) {
				if resp.Error == nil {
					then(resp, nil)
				} else if refused++; refused == len(r.stores) {
					then(nil, fmt.Errorf("%v", resp.Error))
				}
			}))
		}
	})
}

func (r *recoverer) Remind(reminder *seampb.Reminder, _ time.Duration, then func(bool)) {
	r.reminded++
	then(r.keep && !reminder.Overdue)
}

func (c *stepped) recoverWith(keep bool) *recoverer {
	r := &recoverer{stepped: c, keep: keep}
	for _, s := range c.stores {
		s.env.Recoverer = recovery.New(r)
	}
	return r
}

func (c *stepped) openSession(home string) bystep.Session {
	s := bystep.New(home, 1)
	s.Coordinator = 9
	s.Opened = c.served(step(s.AtHome(seampb.SessionStep_OPEN))).Timestamp
	return s
}

func (c *stepped) values(keys ...string) string {
	var values []string
	for _, key := range keys {
		values = append(values, string(c.served(&seampb.Request{Read: &seampb.Read{Key: []byte(key)}}).Item.GetValue()))
	}
	return strings.Join(values, ",")
}

func TestLeadersFinishWhatADeadCoordinatorHasCommitted(t *testing.T) {
	c, _ := leaderForLocks(t)
	for _, request := range []*seampb.Request{put("c", "old"), put("q", "old"), split("m")} {
		c.served(request)
	}
	s := c.openSession("x")
	a, span, unused := c.lock(s, "a"), c.lock(s, "p..t"), c.lock(s, "c")
	at := seampb.CommitFrom(unused + 1)
	c.served(step(s.Commit(1, bystep.Part("a", a, bystep.Put(at, "new")), bystep.Part("p..t", span, bystep.Delete(at)))))
	c.served(split("q"))
	c.recoverWith(false)
	c.run(time.Second)
	if locks := c.stores[0].Stats().Locks; locks > 0 || c.values("a", "c", "q") != "new,old," {
		t.Fatalf("%d locks are left, and the keys have %s", locks, c.values("a", "c", "q"))
	}
	if c.served(step(s.Commit(2))).Step.Status != seampb.StepReply_ENDED {
		t.Error("the session still commits")
	}
	if c.run(10 * time.Second); slices.ContainsFunc(c.stores, func(s *steppedStore) bool { return s.Stats().Batches > 0 }) {
		t.Error("the home keeps its batch")
	}
}

// Only the home is left to do it, since the locks' own leader has no recoverer that works.
func TestHomeForgetsABatchOnlyOnceEveryRangeHasItsPart(t *testing.T) {
	c, _ := leaderForLocks(t)
	c.served(put("q", "old"))
	s := c.openSession("x")
	a, span := c.lock(s, "a"), c.lock(s, "b..t")
	at := seampb.CommitFrom(span + 1)
	commit := s.Commit(1, bystep.Part("a", a, bystep.Put(at, "new")), bystep.Part("b..t", span, bystep.Delete(at)))
	for _, request := range []*seampb.Request{step(commit), step(s.AtHome(seampb.SessionStep_END)), split("m"), split("a0")} {
		c.served(request)
	}
	recovery.New(&recoverer{stepped: c}).Finish(s.Session, []*seampb.SessionStep{commit.Step})
	if c.run(time.Second); c.stores[0].Stats().Batches > 0 || c.values("a", "q") != "new," {
		t.Errorf("the keys have %s", c.values("a", "q"))
	}
}

func TestCoordinatorThatAnswersItsRemindersKeepsItsLocksForAWhile(t *testing.T) {
	c, s := leaderForLocks(t)
	r := c.recoverWith(true)
	c.lock(c.openSession("x"), "a")
	if c.run(2 * time.Second); r.reminded == 0 || s.Stats().Locks == 0 {
		t.Fatalf("after %d reminders, %d locks are left", r.reminded, s.Stats().Locks)
	}
	if c.run(10 * time.Second); s.Stats().Locks > 0 {
		t.Error("it keeps them for ever")
	}
}

func TestStepFromBeforeTheStoresIncarnationDoesNothing(t *testing.T) {
	c, s := leaderForLocks(t)
	grant := c.lock(ours, "key")
	unlock := step(ours.Unlock(bystep.Part("key", grant, bystep.Put(grant+1, "new"))))
	unlock.Incarnation = new(s.Incarnation() + 1)
	if got := c.served(unlock); got.Step.Status != seampb.StepReply_REBOOTED || got.Incarnation != s.Incarnation() || s.Stats().Locks == 0 {
		t.Errorf("it got %v", got)
	}
}

func TestMarkCoversEntriesThatQueueUp(t *testing.T) {
	c, s := leaderForLocks(t)
	ahead := put("key", "ahead")
	ahead.Write.Born = s.Now() + int64(400*time.Millisecond)
	c.served(ahead)
	var last func() *seampb.Response
	for i := range 3 { // an entry each, none of which is applied before the next is proposed
		large := put("key", fmt.Sprint(i))
		large.Write.Mutation.Value = make([]byte, 256<<10)
		last = begin(s, large)
	}
	if c.run(100 * time.Millisecond); last().GetTimestamp() < ahead.Write.Born || last().Timestamp > s.env.Peers.HighWater() {
		t.Errorf("the mark is %d, and a write was answered with %v", s.env.Peers.HighWater(), last())
	}
}
