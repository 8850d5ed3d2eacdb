package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/txn/plan"
)

func expectAllServed(t *testing.T, c *Cluster, calls []*Call) {
	t.Helper()
	for i, call := range calls {
		if r := call.Wait(); r.GetError() != nil || c.Err() != nil {
			t.Fatalf("call %d got %v (%v)", i, r, c.Err())
		}
	}
}

func TestDeletesWhoseSpansOverlapShareBatches(t *testing.T) { expectDeletesToShare(t, 500) }

func TestThousandsOfDeletesWhoseSpansOverlapTakeSeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes over a minute under the race detector")
	}
	expectDeletesToShare(t, 2000)
}

func expectDeletesToShare(t *testing.T, deletes uint64) {
	t.Parallel()
	c := startStill("a", "o/5")
	defer c.Close()
	co, calls := c.NewCoordinator("X"), make([]*Call, deletes)
	for i := range calls {
		del := &seampb.Step{Kind: seampb.Step_DELETE, Key: []byte("o/"), End: fmt.Append(nil, "o/", i)}
		calls[i] = co.Transact(&seampb.Txn{Then: []*seampb.Step{del}, RequestId: fmt.Append(nil, "id", i)}, 5*time.Second, nil)
	}
	if expectAllServed(t, c, calls); co.Stats().Batches > deletes/20 {
		t.Errorf("%d deletes took %d batches", len(calls), co.Stats().Batches)
	}
}

// R26: each finds what those with earlier timestamps have left, though they wrote and emptied its spans under the same locks.
func TestMembersOfAPartySeeEachOthersWrites(t *testing.T) {
	t.Parallel()
	c := New(Config{Seed: 1, Still: true, Settings: settings.Default(), Keys: strings.Fields("k0 k1 k2 k3 k4 k5 k6")})
	defer c.Close()
	c.Do(&seampb.Request{RangeOp: &seampb.RangeOp{Kind: seampb.RangeOp_SPLIT, Key: []byte("k3")}}, time.Minute, nil).Wait()
	co := c.NewCoordinator("X")
	co.Home = []byte("a")
	key := func(i int) []byte { return fmt.Append(nil, "k", i) }
	model := serialModel{}
	for round := range 120 {
		fill := new(seampb.Txn)
		for range c.rnd.IntN(3) {
			fill.Then = append(fill.Then, &seampb.Step{Kind: seampb.Step_PUT, Key: key(3*len(fill.Then) + c.rnd.IntN(3)), Value: fmt.Append(nil, round)})
		}
		if fill.Then != nil {
			call := co.TransactUnjudged(fill, time.Minute, nil)
			expectAllServed(t, c, []*Call{call})
			model.play(t, fill, call.Result)
		}
		c.RunFor(20 * time.Millisecond)
		calls, asked := make([]*Call, 6), map[*Call]*seampb.Txn{}
		for i := range calls {
			from := c.rnd.IntN(5)
			start, end, name := key(from), key(from+1+c.rnd.IntN(6-from)), fmt.Append(nil, round, "-", i)
			own := &seampb.Txn{RequestId: name, Then: []*seampb.Step{{Key: start, End: end, WantValue: c.rnd.IntN(2) == 0}}}
			if c.rnd.IntN(3) == 0 {
				own.Checks = []*seampb.Check{{Key: start, End: end, Condition: &seampb.Condition{Target: seampb.Condition_VERSION, Relation: seampb.Condition_EQUAL}}}
			}
			if c.rnd.IntN(2) == 0 {
				own.Then[0].Kind = seampb.Step_DELETE
			} else {
				own.Otherwise = []*seampb.Step{{Kind: seampb.Step_DELETE, Key: start, End: end}}
			}
			if k := key(c.rnd.IntN(7)); own.Then[0].Kind != seampb.Step_DELETE || string(k) < string(start) || string(k) >= string(end) {
				own.Then = append(own.Then, &seampb.Step{Kind: seampb.Step_PUT, Key: k, Value: name})
			}
			calls[i] = co.TransactUnjudged(own, time.Minute, nil)
			asked[calls[i]] = own
		}
		expectAllServed(t, c, calls)
		slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Result.Timestamp, b.Result.Timestamp) })
		for i, call := range calls {
			for _, earlier := range calls[:i] {
				a, b := asked[earlier].Then[0], asked[call].Then[0]
				if earlier.Result.Timestamp == call.Result.Timestamp && string(a.Key) < string(b.End) && string(b.Key) < string(a.End) {
					t.Fatalf("{%v} and {%v} have one timestamp", a, b)
				}
			}
			model.play(t, asked[call], call.Result)
		}
	}
	if stats := co.Stats(); stats.Batches > stats.Transactions*2/3 {
		t.Errorf("%d transactions took %d batches", stats.Transactions, stats.Batches)
	}
}

// A serialModel runs transactions one at a time. Their only check is that a span is empty.
type serialModel map[string]string

func (m serialModel) within(start, end []byte) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(k string) bool { return k < string(start) || k >= string(end) })
}

func (m serialModel) play(t *testing.T, asked *seampb.Txn, got *seampb.TxnResult) {
	t.Helper()
	taken, holds := asked.Then, len(asked.Checks) == 0 || len(m.within(asked.Checks[0].Key, asked.Checks[0].End)) == 0
	if got.Branch.Succeeded != holds {
		t.Fatalf("{%v} got {%v} from %v", asked, got, m)
	} else if !holds {
		taken = asked.Otherwise
	}
	for i, s := range taken {
		var want, found []string
		for _, k := range m.within(s.Key, s.End) {
			if want = append(want, k, m[k]); s.Kind == seampb.Step_DELETE {
				delete(m, k)
			}
		}
		for _, item := range got.Branch.Steps[i].Items {
			found = append(found, string(item.Key), string(item.Value))
		}
		if s.WantValue && !slices.Equal(found, want) {
			t.Fatalf("{%v} found %q, want %q", asked, found, want)
		} else if s.Kind == seampb.Step_PUT {
			m[string(s.Key)] = string(s.Value)
		}
	}
}

// tooLargeToShare adds so many keys to a step that no two such transactions make a party.
func (c *Cluster) tooLargeToShare(span *seampb.Step) *seampb.Txn {
	t := &seampb.Txn{Then: []*seampb.Step{span}}
	for range plan.MaxLegs / 2 {
		t.Then = append(t.Then, &seampb.Step{Key: fmt.Appendf(nil, "%s%d", span.Key, c.rnd.Uint64())})
	}
	return t
}
