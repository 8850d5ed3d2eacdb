package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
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
