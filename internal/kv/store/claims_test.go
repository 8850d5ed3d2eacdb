package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// A holder is a caller with a certificate of its own.
type holder struct {
	c        *stepped
	s        *steppedStore
	prepared int
	nonce    uint64
}

func (h *holder) Certificate() any { return h }

func (h *holder) Respond(r *seampb.Response) {
	if r.Error == nil {
		h.prepared++
	}
}

// prepare asks to hold some keys, and claims an age.
func (h *holder) prepare(since int64, keys ...string) {
	step := &seampb.TxnCommand{Home: []byte(keys[0]), Since: since, Patience: int64(time.Minute)}
	for i, key := range keys {
		step.Legs = append(step.Legs, &seampb.Leg{Key: []byte(key), Index: uint32(i), Writes: []*seampb.LegWrite{{Kind: seampb.Step_PUT}}})
	}
	h.send(step)
}

func (h *holder) send(step *seampb.TxnCommand) {
	h.nonce++
	h.s.Submit([]*seampb.Request{{Write: &seampb.Write{Key: step.Legs[0].Key, Nonce: h.nonce, Born: h.s.Now(), Mutation: &seampb.Mutation{}, Txn: step}}}, h)
}

func twoHolders(t *testing.T) (guest, honest *holder) {
	c, s := leaderWithKey(t)
	s.env.Recoverer = noRecovery{}
	return &holder{c: c, s: s}, &holder{c: c, s: s, nonce: 1 << 32}
}

// A client that may write "a/" and "z/" waits for a hold of its own, with many keys of both.
func TestWaitingTransactionClaimsNoKeyBetweenItsOwn(t *testing.T) {
	guest, honest := twoHolders(t)
	wait := func() { guest.c.run(50 * time.Millisecond) }
	guest.prepare(1, "a/0")
	wait()
	guest.prepare(1, "a/0", "a/1", "a/2", "a/3", "a/4", "z/0", "z/1", "z/2", "z/3", "z/4")
	wait()
	honest.prepare(honest.s.Now(), "m")
	if wait(); honest.prepared != 1 {
		t.Fatal("a key that nobody else needs could not be held")
	}
	honest.prepare(honest.s.Now(), "n", "z/3")
	if wait(); honest.prepared != 1 {
		t.Error("a younger transaction took a key that an older one waits for")
	}
}

// A client says that all its transactions are ancient. Others' must still keep their own order, on their own keys.
func TestClaimedAgeTakesNoOthersPlaceInLine(t *testing.T) {
	guest, honest := twoHolders(t)
	wait := func() { guest.c.run(50 * time.Millisecond) }
	began := honest.s.Now()
	honest.prepare(began, "m")
	for range 2 { // the first hold the keys, and the second wait for them
		for i := range 200 {
			guest.prepare(1, fmt.Sprint("guest/", i))
		}
		wait()
	}
	honest.prepare(began+1, "m", "n")
	wait()
	honest.prepare(began+2, "n")
	if wait(); honest.prepared != 1 {
		t.Errorf("%d transactions hold keys, where the youngest should wait", honest.prepared)
	}
}

// Each Prepare is small, and takes as many holds as one may. All come before the first is applied.
func TestBurstOfPreparesCannotPassTheLimitsOnHolds(t *testing.T) {
	t.Parallel()
	const legs = 129
	for name, c := range map[string]struct {
		home []byte
		most int
	}{"a short home": {[]byte("g"), 8 << 10}, "a long home": {bytes.Repeat([]byte("g"), keys.MaxKeySize), 2 << 10}} {
		guest, honest := twoHolders(t)
		for range 150 {
			step := &seampb.TxnCommand{Home: c.home}
			for i := range uint32(legs) {
				step.Legs = append(step.Legs, &seampb.Leg{Key: []byte{'g', byte(i)}, Index: i})
			}
			guest.send(step)
		}
		honest.prepare(honest.s.Now(), "m")
		if guest.c.run(50 * time.Millisecond); guest.prepared == 0 || guest.prepared*legs > c.most || honest.prepared != 1 {
			t.Errorf("with %s, one caller took %d holds, and the other %d", name, guest.prepared*legs, honest.prepared)
		}
		before := guest.prepared
		guest.prepare(guest.s.Now(), "g/later")
		if guest.c.run(50 * time.Millisecond); guest.prepared == before {
			t.Errorf("with %s, the caller is still refused after its burst", name)
		}
	}
}

// Each leg is compared with all the spans that are held.
func TestCallsThatMeetManyHoldsAreBoundedByCertificate(t *testing.T) {
	t.Parallel()
	guest, honest := twoHolders(t)
	for range 10 {
		step := &seampb.TxnCommand{Home: []byte("g"), Patience: int64(time.Minute)}
		for i := range uint32(128) {
			step.Legs = append(step.Legs, &seampb.Leg{Key: []byte("g"), End: []byte("h"), Index: i})
		}
		guest.send(step)
	}
	guest.c.run(50 * time.Millisecond)
	guest.prepared = 0
	const sent = 100
	for range sent {
		step := &seampb.TxnCommand{Kind: seampb.TxnCommand_AWAIT}
		for i := range uint32(128) {
			step.Legs = append(step.Legs, &seampb.Leg{Key: []byte{'g', byte(i)}, Index: i})
		}
		guest.send(step)
	}
	honest.prepare(honest.s.Now(), "m")
	if guest.c.run(50 * time.Millisecond); guest.prepared == 0 || guest.prepared == sent || honest.prepared != 1 {
		t.Errorf("%d of the %d costly steps were served, and %d of the other caller's", guest.prepared, sent, honest.prepared)
	}
}

// They cost little when they come, and are looked at again after every entry.
func TestWaitingReadsCountAgainstTheHoldsThatTheirCallerAdds(t *testing.T) {
	t.Parallel()
	guest, _ := twoHolders(t)
	guest.prepare(1, "g")
	guest.c.run(10 * time.Millisecond)
	for range 12_000 {
		guest.s.Submit([]*seampb.Request{{Read: &seampb.Read{Key: []byte("g"), End: []byte("h"), Shape: seampb.Read_SCAN}}}, guest)
	}
	guest.c.run(5 * time.Millisecond)
	guest.prepared = 0
	for range 40 {
		step := &seampb.TxnCommand{Home: []byte("g"), Since: 1}
		for i := range uint32(128) {
			step.Legs = append(step.Legs, &seampb.Leg{Key: []byte{'i', byte(i)}, Index: i})
		}
		guest.send(step)
	}
	if guest.c.run(5 * time.Millisecond); guest.prepared == 0 || guest.prepared > 30 {
		t.Errorf("%d of 40 Prepares were taken", guest.prepared)
	}
}

// Prepares wait for holds that only Commits in other ranges can end. Were they to keep Commits out, two ranges would stall each other.
func TestWaitingPreparesLeaveRoomForTheirCallersCommits(t *testing.T) {
	t.Parallel()
	guest, _ := twoHolders(t)
	send := func(times int, kind seampb.TxnCommand_Kind, prefix byte) (served int) {
		guest.prepared = 0
		for range times {
			step := &seampb.TxnCommand{Kind: kind, Home: []byte{prefix, 0}, Since: 2}
			for i := range uint32(128) {
				step.Legs = append(step.Legs, &seampb.Leg{Key: []byte{prefix, byte(i)}, Index: i})
			}
			guest.send(step)
		}
		guest.c.run(20 * time.Millisecond)
		return guest.prepared
	}
	guest.prepare(1, "g\x00")
	guest.c.run(10 * time.Millisecond)
	if served := send(60, seampb.TxnCommand_PREPARE, 'g') + send(1, seampb.TxnCommand_PREPARE, 'h'); served > 0 {
		t.Fatalf("%d Prepares neither waited nor were refused", served)
	}
	const sent = 100
	if served := send(sent, seampb.TxnCommand_COMMIT, 'h'); served == 0 || served == sent {
		t.Errorf("%d of %d Commits were served", served, sent)
	}
}
