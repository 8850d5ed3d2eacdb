package memory

import (
	"slices"
	"testing"
	"time"
)

func TestConnectionIsNotDroppedForItsReservation(t *testing.T) {
	const limit = 32 << 20
	pool, now := NewPool(limit, 3), time.Now()
	var dropped []string
	open := func(name string) *Account {
		return pool.Open(name, false, func() { dropped = append(dropped, name) }, now)
	}
	review := func() {
		for range 3 {
			now = now.Add(patience)
			pool.Review(now)
		}
	}
	writer, other := open("writer"), open("other")
	r, ok := writer.Reserve(pool.Largest())
	if _, second := other.Reserve(limit / 8); !ok || second || other.Take(limit) || !other.Take(allowance) {
		t.Fatal("the wrong ones were given room")
	}
	other.Charge(limit)
	if review(); !slices.Equal(dropped, []string{"other"}) {
		t.Fatalf("while the change was being made, %v were dropped", dropped)
	}

	r.Use()
	writer.Charge(r.Bytes())
	if review(); len(dropped) != 2 {
		t.Error("a client that does not read its response keeps the pool tight")
	}
	if r.Close(); pool.Used() != 0 || !open("next").Take(pool.Largest()) {
		t.Error("the room was not given back")
	}
}

func TestSmallResponseHasRoomWhateverItsConnectionWasSpared(t *testing.T) {
	const limit = 32 << 20
	pool := NewPool(limit, 2)
	modest, greedy := pool.Open("modest", false, nil, time.Now()), pool.Open("greedy", false, nil, time.Now())
	_, spared := modest.ReserveSpare(0, 2*allowance)
	greedy.Charge(limit)
	if _, ok := modest.Reserve(100); !spared || !ok {
		t.Error("a small write was refused beside another of its connection")
	}
	if _, ok := modest.Reserve(allowance / 2); ok {
		t.Error("a larger one got room beyond the allowance")
	}
	greedy.Charge(Overdraft*limit - pool.Used())
	if _, ok := modest.Reserve(100); ok {
		t.Error("a small one got room beyond the overdraft")
	}
}
