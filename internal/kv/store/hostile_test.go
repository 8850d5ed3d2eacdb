package store

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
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
