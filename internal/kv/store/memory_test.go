package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/cluster/placement"
)

// fillWithSpanDeletes repeats a delete with long bounds until it is refused.
func (c *stepped) fillWithSpanDeletes(s *steppedStore, prefix string) (taken int) {
	if testing.Short() {
		c.t.Skip("it takes a minute under the race detector, and has one goroutine")
	}
	for i := range 40 { // so many that a delete leaves a tombstone
		c.served(put(fmt.Sprint(prefix, "/m", i), "v"))
	}
	c.served(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_TRANSFER, Key: []byte(prefix), Store: s.ID()}})
	span := &seampb.Mutation{Kind: seampb.Mutation_DELETE_SPAN, End: []byte(prefix + "/" + strings.Repeat("z", 4000))}
	for refused, nonce := false, uint64(1); !refused; {
		var answers []func() *seampb.Response
		for ; len(answers) < 32; nonce++ {
			answers = append(answers, begin(s, step(&seampb.Write{Key: []byte(prefix + "/" + strings.Repeat("a", 4000)), Nonce: nonce, Born: s.Now(), Mutation: span})))
		}
		for _, answer := range answers {
			if c.runUntil(time.Minute, func() bool { return answer() != nil }) && answer().Error == nil {
				taken++
			} else {
				refused = true
			}
		}
	}
	return taken
}

func spanDeleteBytes(s *steppedStore) (total int64) {
	for _, r := range s.index.all() {
		total += r.View().Tombstones.Bytes()
	}
	return total
}

func TestSpanDeletesAreBoundedInAllRangesTogether(t *testing.T) {
	t.Parallel()
	c, s := leaderWithKey(t)
	for _, prefix := range []string{"p", "q", "r", "s", "t"} {
		if c.served(split(prefix)); c.fillWithSpanDeletes(s, prefix) == 0 {
			t.Errorf("the others have left range %s no span delete", prefix)
		}
	}
	if got, share := spanDeleteBytes(s), memory.PlanFor(memory.Smallest).SpanDeletes; got > share*9/8 {
		t.Errorf("they take %d MiB, and the store's share is %d", got>>20, share>>20)
	}
}

// A ledRange is the start of a range, and the store that is to lead it.
type ledRange struct {
	start  string
	leader *steppedStore
}

// followerOfTwoLeaders finds a store with two ranges, each of which has a member that lacks the other, and so finds room in its own store.
func followerOfTwoLeaders(t *testing.T) (*stepped, *steppedStore, []ledRange) {
	c := newStepped(t, func(s *settings.Settings) { s.NodeMemory, s.RangeMergeAfter = memory.Smallest, 24*time.Hour })
	for key := 'a'; key <= 'z'; key++ {
		c.served(split(string(key)))
	}
	for seed := range uint64(3) {
		c.stores = append(c.stores, c.open(3+seed, vfs.NewMem()))
	}
	for range 120 { // the ranges spread
		c.tell(func(facts *placement.Store) {
			i := slices.IndexFunc(c.stores, func(s *steppedStore) bool { return s.ID() == facts.ID })
			facts.Replicas = len(c.stores[i].Replicas())
		})
		c.run(time.Second)
	}
	onlyOf := func(a, b *seampb.Descriptor) int {
		return slices.IndexFunc(c.stores, func(s *steppedStore) bool { return a.OnStore(s.ID()) != nil && b.OnStore(s.ID()) == nil })
	}
	for _, follower := range c.stores {
		for _, first := range follower.Replicas() {
			for _, second := range follower.Replicas() {
				a, b := first.Route.Range, second.Route.Range
				if onlyOf(a, b) < 0 || onlyOf(b, a) < 0 {
					continue
				}
				return c, follower, []ledRange{{string(a.Start), c.stores[onlyOf(a, b)]}, {string(b.Start), c.stores[onlyOf(b, a)]}}
			}
		}
	}
	t.Fatal("no store has two ranges with different members")
	return nil, nil, nil
}

func TestFollowerOfTwoLeadersKeepsToItsShareOfSpanDeletes(t *testing.T) {
	t.Parallel()
	c, follower, ranges := followerOfTwoLeaders(t)
	for _, r := range ranges {
		if c.fillWithSpanDeletes(r.leader, r.start) == 0 {
			t.Errorf("range %q was left no span delete", r.start)
		}
	}
	if got, share := spanDeleteBytes(follower), memory.PlanFor(memory.Smallest).SpanDeletes; got > share*5/4 {
		t.Errorf("they take %d MiB, and the store's share is %d", got>>20, share>>20)
	}
	for _, s := range c.stores {
		s.env.Settings().HistoryKeep = time.Second
	}
	if !c.runUntil(5*time.Minute, func() bool { return !ranges[1].leader.env.Peers.SpanDeletesFull(follower.ID()) }) {
		t.Error("the follower counts as full though their history has expired")
	}
}

func TestSplitsDoNotMultiplySpanDeletesWithoutEnd(t *testing.T) {
	t.Parallel()
	c, s := leaderWithKey(t)
	c.served(split("q"))
	c.fillWithSpanDeletes(s, "p")
	next := func(i int) *seampb.Request { return split(fmt.Sprintf("p/m%02d%s", i, strings.Repeat("m", 4000))) }
	splits := 0
	for ; splits < 12 && c.ask(next(splits)); splits++ {
	}
	if got, share := spanDeleteBytes(s), memory.PlanFor(memory.Smallest).SpanDeletes; got > share*9/4 {
		t.Fatalf("after %d splits they take %d MiB, and the store's share is %d", splits, got>>20, share>>20)
	}
	if c.fillWithSpanDeletes(s, "q") == 0 {
		t.Error("the copies have left another range no span delete")
	}
	s.env.Settings().HistoryKeep = time.Second
	if !c.runUntil(5*time.Minute, func() bool { return spanDeleteBytes(s) == 0 }) || !c.ask(next(splits+1)) {
		t.Errorf("%d bytes of them are left, or the range does not split", spanDeleteBytes(s))
	}
}

// No scan ends until all have been sent, and the write buffer is filled after each.
func TestLongScansKeepFewWriteBuffers(t *testing.T) {
	t.Parallel()
	c, s := leaderWithKey(t)
	scan, served := &seampb.Read{Mode: seampb.Read_AT, Shape: seampb.Read_COUNT, Timestamp: s.Replicas()[0].Closed}, 0
	const scans = minScanSlots + 4
	var running []func()
	for range scans {
		s.Submit([]*seampb.Request{{Read: scan}}, responder(func(r *seampb.Response) {
			if r.Error == nil {
				served++
			}
		}))
		running, c.tasks = append(running, c.tasks...), nil
		for before := int64(0); before <= s.env.Engine.Unflushed(); {
			before = s.env.Engine.Unflushed()
			large := put("large", fmt.Sprint(c.now))
			large.Write.Mutation.Value = make([]byte, 64<<10)
			c.served(large)
		}
	}
	if kept := s.env.Engine.KeptBuffers(); kept == 0 || kept > maxKeptBuffers+1 {
		t.Errorf("%d buffers are kept", kept)
	}
	c.tasks = running
	if c.runTasks(); served != scans || s.env.Engine.KeptBuffers() != 0 {
		t.Errorf("%d of %d were served, and %d buffers are still kept", served, scans, s.env.Engine.KeptBuffers())
	}
}
