package store

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
)

// A touch is a few bytes in the log, and a copy of the value on every replica.
func TestSmallWritesCannotMultiplyAValueWithoutBound(t *testing.T) {
	t.Parallel()
	const valueBytes, writes, mostInARound = 256 << 10, 100, 10 << 20
	touch := &seampb.Mutation{Kind: seampb.Mutation_TOUCH}
	for name, write := range map[string]func(i int) *seampb.Write{
		"touches": func(i int) *seampb.Write { return &seampb.Write{RequestId: fmt.Append(nil, i), Mutation: touch} },
		"touches without a record": func(i int) *seampb.Write { // which only the leader has an answer for
			return &seampb.Write{Nonce: uint64(1 + i), Born: int64(1000 * time.Hour), Mutation: touch}
		},
		"records": func(i int) *seampb.Write {
			return &seampb.Write{RequestId: fmt.Append(nil, i), Mutation: &seampb.Mutation{}, WantPrevious: true}
		},
		"repeats": func(int) *seampb.Write {
			return &seampb.Write{RequestId: []byte("same"), Mutation: &seampb.Mutation{}, WantPrevious: true}
		},
	} {
		c, s := leaderWithKey(t)
		large := put("key", "large")
		if large.Write.Mutation.Value = []byte(strings.Repeat("x", valueBytes)); !c.ask(large) {
			t.Fatal("the large write failed")
		}
		var requests []*seampb.Request
		for i := range writes {
			requests = append(requests, &seampb.Request{Write: write(i)})
			requests[i].Write.Key = []byte("key")
		}
		served, inRound := 0, map[time.Duration]int{}
		s.Submit(requests, responder(func(r *seampb.Response) {
			if inRound[c.now]++; r.Error == nil {
				served++
			}
		}))
		if !c.runUntil(time.Second, func() bool { return served == writes }) {
			t.Errorf("%s: %d of %d were served", name, served, writes)
		}
		for _, n := range inRound {
			if n*valueBytes > mostInARound {
				t.Errorf("%s: one round handled the value %d times", name, n)
			}
		}
		expectSameItem(t, c, "key")
	}
}

// Each may step over any number of deleted keys, while the worker's other ranges wait.
func TestConditionsOnAnEmptiedSpanLeaveOtherRangesServing(t *testing.T) {
	const callers = 50
	c, s := leaderWithKey(t)
	empty := &seampb.LegCheck{Id: &seampb.CheckID{Block: 1}, Condition: &seampb.Condition{Target: seampb.Condition_VERSION}}
	var requests []*seampb.Request
	for nonce := range uint64(callers) {
		step := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: []*seampb.Leg{{Key: []byte("day/"), End: []byte("day0"), Checks: []*seampb.LegCheck{empty}}}}
		requests = append(requests, &seampb.Request{Write: &seampb.Write{Key: []byte("day/"), Nonce: 1 + nonce, Born: s.Now(), Mutation: &seampb.Mutation{}, Txn: step}})
	}
	rounds := map[time.Duration]bool{}
	s.Submit(requests, responder(func(r *seampb.Response) {
		if r.Error == nil {
			rounds[c.now] = true
		}
	}))
	if c.run(time.Second); len(rounds) != callers {
		t.Errorf("%d transactions that read a span were applied in %d rounds", callers, len(rounds))
	}
}

// Each has an entry of its own, so no entry is cut short. Yet each leaves a decision with all that it read.
func TestStepsThatListASpanCannotMultiplyItWithoutBound(t *testing.T) {
	t.Parallel()
	const valueBytes, callers = 1 << 20, 200
	c, s := leaderWithKey(t)
	large := put("key", "large")
	if large.Write.Mutation.Value = make([]byte, valueBytes); !c.ask(large) {
		t.Fatal("the large write failed")
	}
	var requests []*seampb.Request
	for nonce := range uint64(callers) {
		legs := []*seampb.Leg{{Key: []byte("key"), End: []byte("kez"), Report: seampb.Leg_WHOLE}}
		step := &seampb.TxnCommand{Kind: seampb.TxnCommand_COMMIT, Legs: legs, Held: []*seampb.Leg{{Key: []byte("other")}}}
		requests = append(requests, &seampb.Request{Write: &seampb.Write{Key: []byte("key"), Nonce: 1 + nonce, Born: s.Now(), Mutation: &seampb.Mutation{}, Txn: step}})
	}
	var answered, kept int64
	s.Submit(requests, responder(func(r *seampb.Response) {
		answered, kept = answered+1, kept+int64(r.Txn.SizeVT())
	}))
	if room := memory.Holds(s.env.Settings().NodeMemory); !c.runUntil(2*time.Second, func() bool { return answered == callers }) || kept > room+10*valueBytes {
		t.Errorf("%d of %d were answered. Their decisions take %d bytes, where there is room for %d", answered, callers, kept, room)
	}
}

// A bar is kept until the GC threshold has passed its birth, and no span delete removes it.
func TestInquireFromTheFutureLeavesNothingForEver(t *testing.T) {
	c, s := leaderWithKey(t)
	inquire := func(born int64) (stored int64) {
		before := s.Replicas()[0].StoredBytes
		c.ask(&seampb.Request{Write: &seampb.Write{Key: []byte("key"), Nonce: 1, Born: born, Mutation: &seampb.Mutation{}, Txn: &seampb.TxnCommand{Kind: seampb.TxnCommand_INQUIRE}}})
		return s.Replicas()[0].StoredBytes - before
	}
	if far, near := inquire(math.MaxInt64/2), inquire(s.Now()+int64(time.Second)); far != 0 || near == 0 {
		t.Errorf("an Inquire from the far future stored %d bytes, and one that is only a little early %d", far, near)
	}
}

// The attempt of a repeat has the birth that one range would take, and that may be ahead of another's clock.
// Its coordinator takes any answer to mean that the first call's write is resolved.
func TestAwaitIsNotAnsweredWhileTheHoldIsThere(t *testing.T) {
	c, s := leaderWithKey(t)
	step := func(nonce uint64, born int64, step *seampb.TxnCommand) *seampb.Request {
		step.Legs = []*seampb.Leg{{Key: []byte("key"), Writes: []*seampb.LegWrite{{Kind: seampb.Step_PUT}}}}
		return &seampb.Request{Write: &seampb.Write{Key: []byte("key"), Nonce: nonce, Born: born, Mutation: &seampb.Mutation{}, Txn: step}}
	}
	if !c.ask(step(1, s.Now(), &seampb.TxnCommand{Patience: int64(time.Minute)})) {
		t.Fatal("the Prepare failed")
	}
	await := &seampb.TxnCommand{Kind: seampb.TxnCommand_AWAIT, Outcome: &seampb.Outcome{Timestamp: s.Now() + 1}}
	if c.ask(step(2, s.Now()+int64(time.Second), await)) {
		t.Error("the Await was answered")
	}
}

func expectSameItem(t *testing.T, c *stepped, key string) {
	t.Helper()
	c.run(time.Second)
	var items []*seampb.Item
	for _, s := range c.stores {
		read := &seampb.Read{Key: []byte(key), Mode: seampb.Read_AT, Timestamp: c.stores[0].Now()}
		s.Submit([]*seampb.Request{{Read: read}}, responder(func(r *seampb.Response) { items = append(items, r.Item) }))
	}
	if !c.runUntil(time.Second, func() bool { return len(items) == len(c.stores) }) {
		t.Fatal("a replica did not answer")
	}
	for _, item := range items {
		if item == nil || !item.EqualVT(items[0]) {
			t.Errorf("one replica has version %d, and another %d", item.GetVersion(), items[0].GetVersion())
		}
	}
}

// FuzzSubmit has a client ask for anything at all, twice. No store may stop, and the
// cluster must go on serving.
func FuzzSubmit(f *testing.F) {
	now := int64(1000*time.Hour + 2*time.Second)
	write := func(key string, m *seampb.Mutation) *seampb.Request {
		return &seampb.Request{Write: &seampb.Write{Key: []byte(key), Nonce: 1, Born: now, Replay: true, WantPrevious: true, Mutation: m}}
	}
	add := &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: math.MinInt64, Floor: new(int64(1))}
	for _, requests := range [][]*seampb.Request{
		{put("a\x00", "1"), split("a\x00\xff"), write("", &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN}), merge("a", "a\x00\xff")},
		{put("a", "1"), write("a", &seampb.Mutation{Kind: seampb.Mutation_TOUCH, Conditions: []*seampb.Condition{{}}, Otherwise: add})},
		{{Read: &seampb.Read{Shape: seampb.Read_SCAN, Mode: seampb.Read_AT, Timestamp: now + int64(23*time.Hour), Confirmed: true}}, put("a", "2")},
		{split("m"), {RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Store: 1}}, {Read: &seampb.Read{Shape: seampb.Read_DIGEST, Limit: 1}}},
	} {
		data, _ := (&seampb.RequestBatch{Requests: requests}).MarshalVT()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		batch := new(seampb.RequestBatch)
		if batch.UnmarshalVT(data) != nil {
			return
		}
		c := newStepped(t)
		for _, request := range batch.Requests[:min(len(batch.Requests), 16)] {
			c.ask(request)
		}
		for _, s := range c.stores {
			s.Submit(batch.Requests, responder(func(*seampb.Response) {}))
		}
		c.run(2 * time.Second)
		if !c.ask(put("afterwards", "a write")) {
			t.Error("the cluster no longer serves")
		}
		for _, s := range c.stores {
			if s.failure() != nil {
				t.Error(s.failure())
			}
		}
	})
}

// The gate refuses such a read, and so there is nothing for a majority to confirm.
func TestCurrentReadOfATimeThatIsNotKeptIsRefused(t *testing.T) {
	c, s := leaderWithKey(t)
	for at, want := range map[int64]seampb.Error_Code{1: seampb.Error_TOO_OLD, s.Now() + int64(time.Hour): seampb.Error_FUTURE} {
		for _, shape := range []seampb.Read_Shape{seampb.Read_GET, seampb.Read_SCAN} {
			var got *seampb.Response
			read := &seampb.Read{Key: []byte("key"), Shape: shape, IfUnchanged: true, Timestamp: at}
			s.Submit([]*seampb.Request{{Read: read}}, responder(func(r *seampb.Response) { got = r }))
			if c.run(time.Second); got.GetError().GetCode() != want {
				t.Errorf("%v is answered %v", read, got)
			}
		}
	}
}
