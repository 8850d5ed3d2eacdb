package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
)

// prepareAdd returns a Prepare that reserves a credit. No coordinator follows it up, and here no recovery is answered.
func prepareAdd(s *steppedStore, nonce uint64, key, home string) *seampb.Request {
	leg := &seampb.Leg{Key: []byte(key), Writes: []*seampb.LegWrite{{Kind: seampb.Step_ADD, Delta: 1}}}
	step := &seampb.TxnCommand{Kind: seampb.TxnCommand_PREPARE, Legs: []*seampb.Leg{leg}, Home: []byte(home), Since: s.Now()}
	return &seampb.Request{Write: &seampb.Write{Key: leg.Key, Nonce: nonce, Born: s.Now(), Mutation: new(seampb.Mutation), Txn: step}}
}

func TestNoMoreHoldsAreTakenForALostHome(t *testing.T) {
	c, s := leaderWithKey(t)
	s.env.Recoverer = noRecovery{}
	if !c.ask(split("m")) {
		t.Fatal("the split failed")
	}
	for i := range uint64(40) {
		if !c.ask(prepareAdd(s, 1+i, fmt.Sprint("entry", i), "lost")) {
			t.Fatal("a hold was refused while its home might still answer")
		}
	}
	c.run(2 * time.Second)
	if c.ask(prepareAdd(s, 100, "entry", "lost too")) {
		t.Error("another hold was taken for the range that answers no recovery")
	}
	if !c.ask(prepareAdd(s, 101, "entry", "well")) {
		t.Error("a hold was refused for another home")
	}
}

func TestManyLostHomesShareOneAllowanceOfHolds(t *testing.T) {
	t.Parallel()
	const homes = 200
	c, s := leaderWithKey(t)
	s.env.Recoverer = noRecovery{}
	home := func(i int) string { return fmt.Sprintf("m%03d", i%homes) }
	for i := range homes {
		if !c.ask(split(home(i))) {
			t.Fatal("a split failed")
		}
	}
	held := 0
	for i := range 20 * homes {
		s.Submit([]*seampb.Request{prepareAdd(s, uint64(1+i), fmt.Sprint("entry", i), home(i))}, responder(func(r *seampb.Response) {
			if r.Error == nil {
				held++
			}
		}))
		if i%homes == homes-1 {
			c.run(2 * time.Second)
		}
	}
	if held < homes || held > 10*homes {
		t.Errorf("%d holds were taken for %d homes that answer no recovery", held, homes)
	}
}

func TestWaitingForALostHomeKeepsNobodyFromOtherKeys(t *testing.T) {
	c, s := leaderWithKey(t)
	s.env.Recoverer = noRecovery{}
	if !c.ask(prepareAdd(s, 1, "entry1", "lost")) {
		t.Fatal("the hold was refused")
	}
	c.run(2 * time.Second)
	archive := prepareAdd(s, 2, "entry", "well")
	archive.Write.Txn.Legs[0] = &seampb.Leg{Key: []byte("entry"), End: []byte("f"), Writes: []*seampb.LegWrite{{Kind: seampb.Step_DELETE}}}
	waits := true
	s.Submit([]*seampb.Request{archive}, responder(func(*seampb.Response) { waits = false }))
	c.run(200 * time.Millisecond)
	if served := c.ask(prepareAdd(s, 3, "entry2", "well")); !served || !waits {
		t.Errorf("a key that nobody holds was served: %v, while the older request still waited: %v", served, waits)
	}
}

// Readers share a span. A writer of one of its keys must wait for them, but has no say over the rest.
func TestWaitingForAnOverdueSpanClaimsOnlyOnesOwnKeys(t *testing.T) {
	c, s := leaderWithKey(t)
	s.env.Recoverer = noRecovery{}
	read := func(nonce uint64, home string, leg *seampb.Leg) bool {
		prepare := prepareAdd(s, nonce, string(leg.Key), home)
		prepare.Write.Txn.Legs[0] = leg
		return c.ask(prepare)
	}
	if !read(1, "lost", &seampb.Leg{Key: []byte("a"), End: []byte("z")}) {
		t.Fatal("the hold was refused")
	}
	c.run(2 * time.Second)
	s.Submit([]*seampb.Request{put("guest/1", "0")}, responder(func(*seampb.Response) {}))
	c.run(100 * time.Millisecond)
	if began := s.Now(); !read(2, "well", &seampb.Leg{Key: []byte("ledger/1")}) || s.Now()-began > int64(500*time.Millisecond) {
		t.Error("a reader of another key was kept waiting")
	}
}

// A call is sent away after a second, and must have had its turn by then.
func TestOlderRequestWoundsAReservedAddHoweverPatient(t *testing.T) {
	c, s := leaderWithKey(t)
	s.env.Recoverer = noRecovery{}
	patient := prepareAdd(s, 1, "counter", "home")
	patient.Write.Txn.Patience, patient.Write.Txn.Since = int64(5*time.Second), s.Now()+int64(time.Minute)
	if !c.ask(patient) {
		t.Fatal("the hold was refused")
	}
	s.Submit([]*seampb.Request{put("counter", "0")}, responder(func(*seampb.Response) {}))
	if c.run(900 * time.Millisecond); s.Stats().Recoveries == 0 {
		t.Error("the younger hold was left alone")
	}
}

type rationedResponder struct {
	responder
	left *int
}

func (r rationedResponder) Ration(bytes int) bool {
	*r.left -= bytes
	return *r.left >= 0
}

func TestHoldsAreBoundedInAllRangesTogetherAndRationedBeyond(t *testing.T) {
	t.Parallel()
	c, s := leaderWithKey(t)
	s.env.Recoverer, s.env.Settings().NodeMemory = noRecovery{}, memory.Smallest
	const ranges = 8
	for i := range ranges {
		if !c.ask(split(fmt.Sprint("m", i))) {
			t.Fatal("a split failed")
		}
	}
	nonce, value := uint64(0), make([]byte, 1<<20)
	takes := func(key string, ration *int) (taken bool) {
		nonce++
		req := prepareAdd(s, nonce, key, key)
		req.Write.Txn.Legs[0].Writes[0] = &seampb.LegWrite{Kind: seampb.Step_PUT, Value: value}
		answered := false
		s.Submit([]*seampb.Request{req}, rationedResponder{func(r *seampb.Response) { answered, taken = true, r.Error == nil }, ration})
		for !answered {
			c.run(time.Millisecond)
		}
		return taken
	}
	greedy, modest, held := 2<<20, 2<<20, int64(0)
	for i := range 7 * ranges {
		if takes(fmt.Sprint("m", i%ranges, "/", i), &greedy) {
			held += int64(len(value))
		}
	}
	if share := memory.PlanFor(memory.Smallest).Holds; held < share || held > share+2<<20 {
		t.Errorf("one caller holds %d MiB, and the store's share is %d", held>>20, share>>20)
	}
	if !takes("m0/other", &modest) {
		t.Error("another caller was refused")
	}
}

// A repeat goes through every piece again. If each waited for its keys, one on busy keys might never reach the last.
func TestRepeatOfASpanDeleteDoesNotWaitForHeldKeys(t *testing.T) {
	c, s := leaderWithKey(t)
	s.env.Recoverer = noRecovery{}
	deleteSpan := func(id string) *seampb.Request {
		span := &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: []byte("z")}
		return &seampb.Request{Write: &seampb.Write{Key: []byte("a"), RequestId: []byte(id), Born: s.Now(), Mutation: span}}
	}
	if !c.ask(deleteSpan("first")) || !c.ask(put("later", "id")) || !c.ask(prepareAdd(s, 1, "key", "lost")) {
		t.Fatal("a write failed")
	}
	if !c.ask(deleteSpan("first")) {
		t.Error("the repeat was not answered")
	}
	if c.ask(deleteSpan("second")) {
		t.Error("a new delete passed the hold")
	}
	var got *seampb.Response
	s.Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte("later")}}}, responder(func(r *seampb.Response) { got = r }))
	if c.run(time.Second); got.GetItem() == nil {
		t.Errorf("a key that was put after the delete is read as %v", got)
	}
}
