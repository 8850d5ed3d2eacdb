package clienttest

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/testcluster"
	"github.com/seamkv/seam/internal/txn/plan"
)

func TestOneRequestIDPaysOnceWhateverItsDates(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Config{Nodes: 1}), t.Context()
	c := clientOf(t, cluster.Endpoints()...)
	alice, bob := []byte("alice"), []byte("bob")
	check(t, c.Split(ctx, bob))
	date := c.Now()
	for _, id := range []client.WriteOption{client.DatedRequestID("pay", date), client.DatedRequestID("pay", date+1), client.RequestID("pay")} {
		_, err := c.DeleteSpan(ctx, []byte("a"), []byte("c"), id)
		check(t, err)
		_, err = c.Add(ctx, bob, 5, id)
		check(t, err)
		var transfer client.Txn
		transfer.Add(alice, -70)
		transfer.Add(bob, 70)
		_, err = c.Commit(ctx, &transfer, id)
		check(t, err)
		_, err = c.Add(ctx, bob, 1000)
		check(t, err)
	}
	if got, err := c.Get(ctx, bob); err != nil || string(got.Value) != "3075" {
		t.Errorf("bob has %s (%v)", got.Value, err)
	}
}

// fillWithRequestIDs adds 1 to a key until it spills, under the IDs 1, 2 and so on. It returns how often.
func fillWithRequestIDs(t *testing.T, c *client.Client, key []byte) (adds int64) {
	for adds = 1; adds < 100_000; adds++ {
		id := fmt.Sprint(adds)
		_, err := c.Add(t.Context(), key, 1, client.DatedRequestID(id, c.Now()))
		if check(t, err); adds%50 != 0 {
			continue
		}
		other := &seampb.Txn{RequestId: plan.SpillID(key, []byte(id))}
		if _, err = c.Transact(t.Context(), other); errors.Is(err, client.ErrRequestIDReused) {
			return adds
		}
	}
	t.Fatal("the key never spills")
	return 0
}

func TestBusyKeyForgetsNoRequestID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Config{Nodes: 1, Settings: func(s *settings.Settings) {
		s.RangeMaxBytes, s.RequestMaxBytes = 8<<10, 16<<10
	}})
	ctx, c, house, quiet := t.Context(), clientOf(t, cluster.Endpoints()...), []byte("house"), []byte("quiet")
	check(t, c.Split(ctx, house))
	closing := client.DatedRequestID("close", c.Now())
	closed, err := c.DeleteSpan(ctx, []byte("c"), []byte("j"), closing)
	check(t, err)
	for i := range fillWithRequestIDs(t, c, house) + 20 {
		for _, id := range []client.WriteOption{client.RequestID(fmt.Sprint(i + 1)), client.DatedRequestID(fmt.Sprint(i+1), c.Now())} {
			if got, err := c.Add(ctx, house, 1, id); err != nil || got.Total != i+1 {
				t.Fatalf("add %d is answered %d (%v)", i+1, got.Total, err)
			}
		}
	}
	if again, err := c.DeleteSpan(ctx, []byte("c"), []byte("j"), closing); err != nil || again != closed {
		t.Errorf("the span delete was at %d, and its repeat says %d (%v)", closed, again, err)
	}

	// Every kind of write is answered as a key with room answers it, and so is its repeat.
	_, err = c.Delete(ctx, house)
	check(t, err)
	never := []*seampb.Condition{{Target: seampb.Condition_VERSION, Number: -1}}
	add := func(delta int64) *seampb.Mutation {
		return &seampb.Mutation{Kind: seampb.Mutation_ADD, Delta: delta, Floor: new(int64(0))}
	}
	must(c.Delete(ctx, house, client.RequestID("job")))
	if _, err := c.DeleteSpan(ctx, house, append(house, 0), client.RequestID("job")); !errors.Is(err, client.ErrRequestIDReused) {
		t.Errorf("a span delete under the ID of a write that has spilled got %v", err)
	}
	longest := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: []byte("7")}
	for range seampb.MaxChain - 1 {
		longest = &seampb.Mutation{Conditions: never, Otherwise: longest}
	}
	for round, previous := range []client.WriteOption{{}, client.WithPrevious()} {
		for i, m := range []*seampb.Mutation{
			{Kind: seampb.Mutation_TOUCH}, add(-1), add(5), add(-6), add(math.MaxInt64), {}, {Kind: seampb.Mutation_TOUCH},
			{Conditions: never}, {Conditions: never, Otherwise: add(1)}, {Conditions: never, Otherwise: add(-9)},
			{Conditions: never, Otherwise: &seampb.Mutation{Conditions: never}}, longest,
			{Kind: seampb.Mutation_PUT, Value: []byte("text")}, add(1), {Kind: seampb.Mutation_DELETE}, {Kind: seampb.Mutation_DELETE},
		} {
			id := client.RequestID(fmt.Sprint("kind ", round, i))
			answer := func(key []byte) string {
				r, err := c.Do(ctx, client.OpMutate(key, m, id, previous))
				status := must(c.RequestStatus(ctx, key, id))
				if (status.State == client.RequestApplied) != (err == nil) || status.Timestamp == 0 {
					t.Errorf("{%v} at %s got %v, and its status is %v", m, key, err, status)
				}
				return fmt.Sprint(r.Found, r.Value, r.Version, r.Total, r.Skipped, err, errors.Is(err, client.ErrOverflow))
			}
			if want, got, again := answer(quiet), answer(house), answer(house); got != want || again != want {
				t.Errorf("{%v} is answered %q and then %q, and should be %q", m, got, again, want)
			}
		}
	}
}

func TestSpanDeleteIsAppliedOnlyOnceAllItsPiecesAre(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, stop := t.Context(), errors.New("stop")
	for name, start := range map[string][]byte{"a key": key("a"), "the keyspace's": nil} {
		id := client.RequestID(name)
		status := func() client.RequestStatus { return must(c.RequestStatus(ctx, start, id, client.FromStart())) }
		for _, last := range []string{"h", "t"} {
			var reached int64
			_, err := c.DeleteSpan(ctx, start, key("z"), id, client.FromStart(), client.EachPiece(func(p client.Piece) error {
				if reached = max(reached, p.Timestamp); string(p.End) == string(key(last)) {
					return stop
				}
				return nil
			}))
			if want := (client.RequestStatus{State: client.RequestPartial, Timestamp: reached}); !errors.Is(err, client.ErrUnknownOutcome) || status() != want {
				t.Errorf("from %s up to %s: the error is %v, and the status %v", name, last, err, status())
			}
		}
		at := must(c.DeleteSpan(ctx, start, key("z"), id, client.FromStart()))
		if got := status(); got != (client.RequestStatus{State: client.RequestApplied, Timestamp: at}) {
			t.Errorf("from %s: it was finished at %d, and the status is %v", name, at, got)
		}
	}
	id := client.RequestID("nothing")
	at := must(c.DeleteSpan(ctx, key("k"), key("k"), id))
	if got := must(c.RequestStatus(ctx, key("k"), id)); got != (client.RequestStatus{State: client.RequestApplied, Timestamp: at}) {
		t.Errorf("an empty span was deleted at %d, and the status is %v", at, got)
	}
}

func TestTransferIsNotCalledAbsentAtOneOfItsAccounts(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, id := t.Context(), client.RequestID("pay")
	if got := must(c.RequestStatus(ctx, key("a"), id)); got.State != client.RequestAbsent {
		t.Errorf("before the transfer, the status is %v", got)
	}
	must(c.Commit(ctx, client.NewTxn().Transfer(key("a"), key("z"), 5), id))
	if got, err := c.RequestStatus(ctx, key("a"), id); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("after it, the status is %v (%v)", got, err)
	}
	if got := must(c.RequestStatus(ctx, key("fees"), id)); got.State != client.RequestAbsent {
		t.Errorf("its fee, which is yet to be paid under the same ID, has the status %v", got)
	}
	added := must(c.Add(ctx, key("a"), 1, id))
	if got := must(c.RequestStatus(ctx, key("a"), id)); got.Timestamp != added.Timestamp {
		t.Errorf("the key's own write has the status %v", got)
	}
}

func TestFailedConditionIsDeclinedWhateverItsOtherwiseNests(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	note := &seampb.Txn{Then: []*seampb.Step{{Kind: seampb.Step_PUT, Key: key("a")}}}
	must(c.Transact(t.Context(), &seampb.Txn{
		RequestId: key("a"), Checks: []*seampb.Check{{Key: key("a"), Condition: client.VersionIs(9)}}, Otherwise: []*seampb.Step{{Kind: seampb.Step_NESTED, Nested: note}},
	}))
	if got := must(c.TransactionStatus(t.Context(), client.RequestID(string(key("a"))))); got.State != client.RequestDeclined {
		t.Errorf("the status is %v", got)
	}
}

func TestRepeatThatIsDatedAheadGetsTheFirstAnswer(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, ahead := t.Context(), client.DatedRequestID("pay", c.Now()+int64(time.Hour))
	first := must(c.Add(ctx, key("a"), 70, client.RequestID("pay")))
	again, status := must(c.Add(ctx, key("a"), 70, ahead)), must(c.RequestStatus(ctx, key("a"), ahead))
	if again.Timestamp != first.Timestamp || again.Total != 70 || status.Timestamp != first.Timestamp {
		t.Errorf("it got %+v, then %+v, and its status is %v", first, again, status)
	}
}
