package clienttest

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// books gives a test keys of its own, in three ranges: "a", "m" and "z" are apart.
func books(t *testing.T) (*client.Client, func(string) []byte) {
	c := clientOf(t, testcluster.Start(t, testcluster.Config{Nodes: 1}).Endpoints()...)
	key := func(name string) []byte { return []byte("~" + t.Name() + "/" + name) }
	if err := errors.Join(c.Split(t.Context(), key("h")), c.Split(t.Context(), key("t"))); err != nil {
		t.Fatal(err)
	}
	return c, key
}

func TestAFailedTransactionSaysWhyAndChangesNothing(t *testing.T) {
	c, key := books(t)
	ctx, a, m, z, text := t.Context(), key("a"), key("m"), key("z"), key("text")
	first := must(c.Commit(ctx, client.NewTxn().Add(a, 10).Add(z, math.MaxInt64).Put(text, []byte("hello")), client.RequestID(string(m))))
	begun := func() *client.Txn { return client.NewTxn().Put(m, nil) }
	wide := client.NewTxn()
	for i := range client.MaxKeys + 1 {
		wide.Put(key(fmt.Sprint(i)), nil)
	}
	const noLeg = -1
	for name, test := range map[string]struct {
		txn  *client.Txn
		id   string
		want error
		leg  int
		says string
	}{
		"floor":          {begun().Transfer(a, key("b"), 11, client.Floor(0)), "", client.ErrBelowFloor, 1, "floor"},
		"overflow":       {begun().Transfer(a, z, 1), "", client.ErrOverflow, 2, "overflow"},
		"no counter":     {begun().Add(text, 1), "", client.ErrNotCounter, 1, "counter"},
		"condition":      {begun().If(a, client.VersionIs(1)).PutIfAbsent(text, nil), "", client.ErrConditionFailed, 2, "text"},
		"span":           {begun().IfSpan(key("n"), key("zz"), client.VersionIs(0)), "", client.ErrConditionFailed, 1, "condition"},
		"else declines":  {begun().If(a, client.VersionIs(0)).Else().Put(m, nil).Add(a, -11, client.Floor(0)), "", client.ErrBelowFloor, 3, "floor"},
		"too many legs":  {wide, "", client.ErrInvalid, noLeg, "8192"},
		"written twice":  {begun().Add(a, 1).Delete(m), "", client.ErrInvalid, noLeg, "twice"},
		"to itself":      {begun().Transfer(a, a, 1), "", client.ErrInvalid, noLeg, "twice"},
		"in a span":      {begun().DeleteSpan(a, z), "", client.ErrInvalid, noLeg, "twice"},
		"reused ID":      {begun().Add(a, 1), string(m), client.ErrRequestIDReused, noLeg, "different"},
		"negative":       {begun().Transfer(a, z, -1), "", client.ErrInvalid, noLeg, "negative"},
		"open span":      {client.NewTxn().DeleteSpan(z, nil), "", client.ErrInvalid, noLeg, "ToEnd"},
		"ID on a leg":    {begun().Add(a, 1, client.RequestID("x")), "", client.ErrInvalid, noLeg, "Commit"},
		"late condition": {begun().Else().PutIfAbsent(a, nil), "", client.ErrInvalid, noLeg, "Else"},
		"empty key":      {begun().Get(nil), "", client.ErrInvalid, noLeg, "empty"},
	} {
		var id client.WriteOption
		if test.id != "" {
			id = client.RequestID(test.id)
		}
		_, err := c.Commit(ctx, test.txn, id)
		leg := noLeg
		if e, ok := errors.AsType[*client.LegError](err); ok {
			leg = e.Leg
		}
		if !errors.Is(err, test.want) || leg != test.leg || !strings.Contains(err.Error(), test.says) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	page := must(c.Scan(ctx, key(""), key("~")))
	for _, item := range page.Items {
		if item.Modified != first.Timestamp || len(page.Items) != 3 {
			t.Errorf("%d keys are left, among them %+v", len(page.Items), item)
		}
	}
}

func TestADeclineIsReplayedAfterADeposit(t *testing.T) {
	c, key := books(t)
	pay := func() (client.TxnResult, error) {
		return c.Commit(t.Context(), client.NewTxn().Transfer(key("a"), key("z"), 5, client.Floor(0)), client.RequestID(t.Name()))
	}
	first, err := pay()
	must(c.Add(t.Context(), key("a"), 100))
	again, errAgain := pay()
	if !errors.Is(err, client.ErrBelowFloor) || fmt.Sprint(err) != fmt.Sprint(errAgain) || first.Replayed || !again.Replayed || again.Timestamp != first.Timestamp {
		t.Errorf("first %+v (%v), and then %+v (%v)", first, err, again, errAgain)
	}
}

func TestLegsSeeTheStateBeforeTheTransaction(t *testing.T) {
	c, key := books(t)
	ctx, large := t.Context(), strings.Repeat("v", 100_000)
	must(c.Commit(ctx, client.NewTxn().Add(key("a"), 7).Put(key("m"), []byte(large)).Put(key("y"), []byte("old"))))
	r := must(c.Commit(ctx, client.NewTxn().
		Transfer(key("a"), key("b"), 2, client.WithTotal()).
		Put(key("m"), []byte("new"), client.WithPrevious()).
		DeleteSpan(key("n"), key("z")).
		Get(key("y")).
		Scan(key("b"), key("z"))))
	legs := r.Legs
	if legs[0].Total != 5 || legs[1].Total != 2 || string(legs[2].Value) != large || string(legs[4].Value) != "old" || len(legs[5].Items) != 2 {
		t.Errorf("got %.300v", fmt.Sprintf("%+v", legs))
	}
	var after []string
	for _, item := range must(c.Scan(ctx, key(""), key("~"), client.At(r.Timestamp))).Items {
		after = append(after, string(item.Value))
	}
	if got := strings.Join(after, " "); got != "5 2 new" {
		t.Errorf("the keys hold %.100q", got)
	}
}

// The ranges bound each step, and must leave room for all that a coordinator lets through.
func TestTheLargestTransactionCommits(t *testing.T) {
	c, key := books(t)
	const parts, depth = 1024, 32
	leg := func(i int) []byte { return key(fmt.Sprintf("%c%03d", "amz"[i%3], i%client.MaxLegs/3)) }
	fill, reads := client.NewTxn(), new(seampb.Txn)
	for i := range client.MaxLegs - 3 {
		fill.Put(leg(i), make([]byte, 4<<10))
		reads.Then = append(reads.Then, &seampb.Step{Key: leg(i), WantValue: true})
	}
	must(c.Commit(t.Context(), fill))
	never := func(i int) []*seampb.Check {
		return []*seampb.Check{{Key: leg(i % 100), Condition: client.VersionIs(0)}}
	}
	nested := func(t *seampb.Txn) []*seampb.Step { return []*seampb.Step{{Kind: seampb.Step_NESTED, Nested: t}} }
	deep := &seampb.Txn{Checks: never(0), Otherwise: []*seampb.Step{{Kind: seampb.Step_PUT, Key: leg(1)}}}
	for i := range depth - 1 {
		deep = &seampb.Txn{Checks: never(i), Otherwise: nested(deep)}
	}
	reads.Then = append(reads.Then, nested(deep)...)
	for i := len(reads.Then) + depth; i < parts; i++ {
		reads.Then = append(reads.Then, nested(&seampb.Txn{Checks: never(i)})...)
	}
	txn := &seampb.Txn{Checks: never(0), Otherwise: reads.Then, RequestId: key("zid")}
	for _, replayed := range []bool{false, true} {
		if r := must(c.Transact(t.Context(), txn)); r.Replayed != replayed || r.Decline != nil || len(r.Branch.Steps[0].Before.Value) != 4<<10 {
			t.Fatalf("replayed is %v, and the decline is %v", r.Replayed, r.Decline)
		}
	}
}

// A caller that is told "unknown" repeats until the request ID is forgotten, and then pays again.
func TestRepeatGetsTheFirstAnswerAfterTheHistoryHasGone(t *testing.T) {
	t.Parallel()
	brief := func(s *settings.Settings) { s.HistoryKeep, s.RangeMergeAfter = time.Second, time.Hour }
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: brief}), t.Context()
	c, document := clientOf(t, cluster.Endpoints()...), []byte("document")
	check(t, c.Split(ctx, []byte("rate/2")))
	must(c.Commit(ctx, client.NewTxn().Put(document, make([]byte, client.MaxValueSize)).
		Put([]byte("queue/1"), []byte("a")).Put([]byte("rate/1"), []byte("b")).Put([]byte("rate/2"), []byte("c"))))
	txn := client.NewTxn().Transfer([]byte("alice"), []byte("zoe"), 70).
		Put(document, nil, client.WithPrevious()).
		DeleteSpan([]byte("queue/"), []byte("queue0"), client.WithPrevious()).
		Scan([]byte("rate/"), []byte("rate0"))
	first := must(c.Commit(ctx, txn, client.RequestID("rent")))
	if l := first.Legs; len(l[2].Value) != client.MaxValueSize || len(l[3].Items) != 1 || len(l[4].Items) != 2 || string(l[4].Items[1].Key) != "rate/2" {
		t.Fatalf("it found %d bytes, %v and %v", len(l[2].Value), l[3].Items, l[4].Items)
	}

	// What it reads has since grown too large for a new transaction, which must not hide the old one.
	must(c.Put(ctx, []byte("rate/3"), make([]byte, client.MaxValueSize)))
	must(c.Put(ctx, []byte("rate/4"), make([]byte, client.MaxValueSize)))
	for deadline := time.Now().Add(time.Minute); must(c.Describe(ctx, document)).GCThreshold <= first.Timestamp; time.Sleep(50 * time.Millisecond) {
		if must(c.Put(ctx, document, make([]byte, 64<<10))); time.Now().After(deadline) {
			t.Fatal("the history was not collected")
		}
	}
	again, err := c.Commit(ctx, txn, client.RequestID("rent"))
	if first.Replayed = true; err != nil || !reflect.DeepEqual(again, first) {
		t.Errorf("the repeat got another answer: %v", err)
	}
}

func TestNamedTransactionThatReadsTooMuchToKeepChangesNothing(t *testing.T) {
	c, key := books(t)
	ctx, large := t.Context(), make([]byte, client.MaxValueSize)
	for _, name := range []string{"b", "c", "m", "u"} {
		must(c.Put(ctx, key(name), large))
	}
	pay := func() *client.Txn { return client.NewTxn().Add(key("a"), 1) }
	for name, txn := range map[string]*client.Txn{
		"at the home":       pay().Get(key("b")).Get(key("c")),
		"a span":            pay().Scan(key("b"), key("d")),
		"in two votes":      pay().Get(key("m")).Get(key("u")),
		"with the home's":   pay().Get(key("b")).Put(key("m"), nil, client.WithPrevious()),
		"a span that's cut": pay().DeleteSpan(key("c"), key("z"), client.WithPrevious()),
	} {
		for _, repeat := range []bool{false, true} {
			if r, err := c.Commit(ctx, txn, client.RequestID(string(key("a "+name)))); !errors.Is(err, client.ErrReadsTooLarge) || r.Replayed != repeat {
				t.Errorf("%s: replayed is %v, and the error %v", name, r.Replayed, err)
			}
		}
	}
	r := must(c.Commit(ctx, client.NewTxn().Scan(key(""), key("~"))))
	if items := r.Legs[0].Items; len(items) != 4 || len(items[2].Value) != client.MaxValueSize {
		t.Errorf("%d keys are left", len(items))
	}
}

// The repeat's Commit has all that the span now holds, and the long keys twice. It must still be small enough to send.
func TestRepeatOfALargeTransactionIsAnsweredThoughItsSpanHasGrown(t *testing.T) {
	c, key := books(t)
	ctx, id := t.Context(), client.RequestID(string(key("a")))
	txn := client.NewTxn().Put(key("b"), make([]byte, 1200<<10)).Scan(key("u"), key("z"))
	for i := range 120 {
		txn.Put(key(fmt.Sprintf("c%04000d", i)), nil)
	}
	first := must(c.Commit(ctx, txn, id))
	for _, name := range []string{"v", "w"} {
		must(c.Put(ctx, key(name), make([]byte, 1000<<10)))
	}
	if repeat, err := c.Commit(ctx, txn, id); err != nil || repeat.Timestamp != first.Timestamp {
		t.Errorf("it was done at %d. The repeat says %d, and %v", first.Timestamp, repeat.Timestamp, err)
	}
}

func TestDeleteSpanWithPreviousReturnsWhatItDeleted(t *testing.T) {
	c, key := books(t)
	must(c.Commit(t.Context(), client.NewTxn().Put(key("a"), []byte("x")).Put(key("m"), []byte("y"))))
	r := must(c.Commit(t.Context(), client.NewTxn().DeleteSpan(key("a"), key("z"), client.WithPrevious())))
	if items := r.Legs[0].Items; len(items) != 2 || string(items[1].Value) != "y" {
		t.Errorf("two keys were deleted, and it returns %+v", items)
	}
}

func TestTotalOfAPaddedCounter(t *testing.T) {
	c, key := books(t)
	padded := []byte(strings.Repeat("0", 5000) + "100")
	must(c.Commit(t.Context(), client.NewTxn().Put(key("a"), padded).Put(key("z"), padded)))
	r := must(c.Commit(t.Context(), client.NewTxn().Transfer(key("a"), key("z"), 5, client.WithTotal())))
	if r.Legs[0].Total != 95 || r.Legs[1].Total != 105 {
		t.Errorf("the totals are %d and %d", r.Legs[0].Total, r.Legs[1].Total)
	}
}

func TestUnnamedTransactionIsNotDeclinedForTheTotalsOfItsOtherBranch(t *testing.T) {
	c, key := books(t)
	for _, name := range []string{"b", "u"} {
		must(c.Put(t.Context(), key(name), make([]byte, client.MaxValueSize)))
	}
	txn := client.NewTxn().PutIfAbsent(key("a"), nil).Else().Transfer(key("b"), key("u"), 1, client.WithTotal())
	if _, err := c.Commit(t.Context(), txn); err != nil {
		t.Error(err)
	}
}

// A LegError is an answer, whose caller believes what the legs of Else found.
func TestLostReadsDoNotPassForAnAnswer(t *testing.T) {
	c, key := books(t)
	must(c.Put(t.Context(), key("m"), nil))
	txn, lost := client.NewTxn().If(key("m"), client.VersionIs(0)).Else().Scan(key("a"), key("z")), 0
	for patience := 10 * time.Microsecond; lost < 3 && patience < time.Second; patience += patience / 50 {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		r, err := c.Commit(ctx, txn)
		if cancel(); errors.Is(err, client.ErrConditionFailed) && len(r.Legs[1].Items) != 1 {
			t.Fatalf("the span is said to be empty: %v", err)
		} else if errors.Is(err, client.ErrReadsLost) {
			lost++
		}
	}
}

// On the wire, a missing condition reads as "the value is empty".
func TestMissingConditionIsInvalid(t *testing.T) {
	c, key := books(t)
	ctx, k, value := t.Context(), key("a"), []byte("new")
	chain := &seampb.Mutation{
		Conditions: []*seampb.Condition{client.VersionIs(0)},
		Otherwise:  &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: value, Conditions: []*seampb.Condition{nil}},
	}
	for name, op := range map[string]client.Op{
		"a put":    client.OpPut(k, value, client.If(nil)),
		"a delete": client.OpDelete(k, client.If(nil)),
		"a chain":  client.OpMutate(k, chain),
	} {
		must(c.Put(ctx, k, nil))
		_, err := c.Do(ctx, op)
		if r := must(c.Get(ctx, k)); !errors.Is(err, client.ErrInvalid) || !r.Found || len(r.Value) > 0 {
			t.Errorf("%s: the error is %v, and it left %+v", name, err, r)
		}
	}
}

// Its ID is used up, or a late copy could apply after the caller was told that it had failed.
func TestNamedTransactionThatReadsTooMuchIsDeclined(t *testing.T) {
	c, key := books(t)
	ctx, id := t.Context(), client.RequestID(string(key("id")))
	for _, name := range []string{"b", "c"} {
		must(c.Put(ctx, key(name), make([]byte, client.MaxValueSize)))
	}
	for range 2 {
		_, err := c.Commit(ctx, client.NewTxn().Add(key("a"), 1).Scan(key("b"), key("d")), id)
		if leg, ok := errors.AsType[*client.LegError](err); !ok || leg.Leg != 1 || leg.Err != client.ErrReadsTooLarge {
			t.Errorf("got %v", err)
		}
		must(c.Put(ctx, key("b"), nil))
	}
}
