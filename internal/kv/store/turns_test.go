package store

import (
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
)

// A limitedCaller has a certificate that may not write every key.
type limitedCaller struct {
	c                *stepped
	s                *steppedStore
	answered, served int
	nonce            uint64
}

func (l *limitedCaller) Certificate() any { return l }
func (l *limitedCaller) Unlimited() bool  { return false }

func (l *limitedCaller) Respond(r *seampb.Response) {
	if l.answered++; r.Error == nil {
		l.served++
	}
}

func (l *limitedCaller) flood(times int, key string, m *seampb.Mutation) {
	for range times {
		l.nonce++
		l.s.Submit([]*seampb.Request{{Write: &seampb.Write{Key: []byte(key), Nonce: l.nonce, Born: l.s.Now(), Mutation: m}}}, l)
	}
}

func twoLimitedCallers(t *testing.T) (guest, honest *limitedCaller) {
	c, s := leaderWithKey(t)
	return &limitedCaller{c: c, s: s}, &limitedCaller{c: c, s: s, nonce: 1 << 32}
}

// observe changes nothing, and examines its key's value.
var observe = &seampb.Mutation{}

func (l *limitedCaller) putLarge(key string) {
	large := put(key, "large")
	large.Write.Mutation.Value = make([]byte, 1<<20)
	l.c.ask(large)
}

// awaitPut has the caller put a key, and runs the cluster until that is done.
func (l *limitedCaller) awaitPut(t *testing.T) {
	t.Helper()
	before := l.served
	l.s.Submit([]*seampb.Request{put("own", "1")}, l)
	if !l.c.runUntil(time.Second, func() bool { return l.served > before }) {
		t.Fatal("the put was not done")
	}
}

func TestFloodOfALimitedCallerIsNotAheadOfAnothersPut(t *testing.T) {
	t.Parallel()
	guest, honest := twoLimitedCallers(t)
	const flood = maxInboxCalls + turnCalls
	guest.flood(flood, "g", observe)
	if honest.awaitPut(t); guest.answered > 2*turnCalls {
		t.Errorf("the put waited for %d of the other's calls", guest.answered)
	}
	if guest.c.run(flood / turnCalls * 2 * turnEvery); guest.served != flood {
		t.Errorf("%d of the %d calls were served in the end", guest.served, flood)
	}
}

func TestFloodThatHasReachedItsRangesRateIsNotAheadOfAnothersPut(t *testing.T) {
	t.Parallel()
	guest, honest := twoLimitedCallers(t)
	for range 3 {
		guest.flood(maxInboxCalls/2, "g", observe)
		guest.c.run(25 * turnEvery)
	}
	before := guest.answered
	if honest.awaitPut(t); guest.answered-before > 4*turnCalls {
		t.Errorf("the put waited for %d of the other's calls", guest.answered-before)
	}
}

func TestCallsThatAwaitTheirTurnAreAnsweredWhenTheStoreCloses(t *testing.T) {
	t.Parallel()
	guest, _ := twoLimitedCallers(t)
	guest.flood(8*turnCalls, "g", observe)
	guest.c.run(time.Millisecond)
	guest.flood(1, "g", observe)
	if guest.c.close(); guest.answered != 8*turnCalls+1 {
		t.Errorf("%d of %d calls were answered", guest.answered, 8*turnCalls+1)
	}
}

// An entry has time for only a few such writes, and a round for one such entry.
func TestWritesThatHandleLargeValuesAreNotAheadOfAnothersPut(t *testing.T) {
	t.Parallel()
	guest, honest := twoLimitedCallers(t)
	guest.putLarge("g")
	guest.flood(8*turnCalls, "g", observe)
	guest.c.run(8 * time.Millisecond)
	before := guest.served
	if honest.awaitPut(t); before == 0 || guest.served-before > 20 { // four entries
		t.Errorf("the put waited for %d reads of a large value, after %d", guest.served-before, before)
	}
}

// If more entries followed as fast as those are applied, everyone would wait behind as many for good.
func TestRangeCatchesUpBeforeALimitedCallerAddsToItsLog(t *testing.T) {
	t.Parallel()
	guest, _ := twoLimitedCallers(t)
	guest.putLarge("g")
	for _, s := range guest.c.stores[1:] { // they pause, so that several entries commit at once
		s.paused = true
	}
	for range 6 { // each five have an entry of their own, which takes a round
		guest.flood(5, "g", observe)
		guest.c.run(turnEvery)
	}
	for _, s := range guest.c.stores {
		s.paused = false
	}
	r := guest.s.index.holder([]byte("g"))
	if !guest.c.runUntil(time.Second, r.Backlogged) {
		t.Fatal("the range did not fall behind")
	}
	logged := r.Raft().Committed()
	guest.flood(1, "g", observe)
	if guest.c.runUntil(time.Second, func() bool { return !r.Backlogged() }); r.Raft().Committed() != logged {
		t.Error("the log grew meanwhile")
	}
	if guest.c.run(10 * time.Millisecond); guest.served != 31 {
		t.Errorf("%d of 31 calls were served", guest.served)
	}
}

func TestLargeWritesOfALimitedCallerWaitForCommits(t *testing.T) {
	t.Parallel()
	c := newStepped(t, func(s *settings.Settings) { // followers with room for a few turns
		s.NodeMemory, s.LogMaxBytes, s.LogMaxEntries = 256<<20, 64<<20, 1000
	})
	guest, honest := &limitedCaller{c: c, s: c.stores[0]}, &limitedCaller{c: c, s: c.stores[0]}
	followers := guest.c.stores[1:]
	followers[0].paused, followers[1].paused = true, true
	guest.flood(48, "g", &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: make([]byte, 256<<10)})
	guest.c.run(20 * turnEvery)
	followers[0].paused, followers[1].paused = false, false
	if honest.awaitPut(t); guest.served > 16 {
		t.Errorf("the put waited for %d of the other's", guest.served)
	}
	if !guest.c.runUntil(time.Second, func() bool { return guest.served == 48 }) {
		t.Errorf("%d were answered in the end, and %d served", guest.answered, guest.served)
	}
}

func TestLargeWritesOfALimitedCallerAreNotAheadOfAnothersPut(t *testing.T) {
	t.Parallel()
	guest, honest := twoLimitedCallers(t)
	for range 12 {
		large := put("g", "large")
		large.Write.Mutation.Value = make([]byte, 1<<20)
		guest.s.Submit([]*seampb.Request{large}, guest)
	}
	guest.c.run(time.Microsecond)
	if honest.awaitPut(t); guest.served > 4 {
		t.Errorf("the put waited for %d MiB of the other's", guest.served)
	}
}
