package clienttest

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
)

func errOf[T any](_ T, err error) error { return err }

func TestAddWithMustExistCreatesNoAccount(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, id := t.Context(), client.RequestID("pay")
	if _, err := c.Add(ctx, key("a"), 70, client.MustExist(), id); !errors.Is(err, client.ErrAbsent) || must(c.Get(ctx, key("a"))).Found {
		t.Fatalf("an add to an absent key got %v", err)
	}
	must(c.Add(ctx, key("a"), 5))
	if _, err := c.Add(ctx, key("a"), 70, client.MustExist(), id); !errors.Is(err, client.ErrAbsent) {
		t.Errorf("its repeat got %v", err)
	}
	if _, err := c.Add(ctx, key("a"), 70, client.MustExist(), client.If(client.VersionIs(9))); !errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrAbsent) {
		t.Errorf("an add whose condition fails got %v", err)
	}
	if got := must(c.Add(ctx, key("a"), 70, client.MustExist())); got.Total != 75 {
		t.Errorf("the total is %d", got.Total)
	}
}

func TestEveryWriteRefusesTheOptionsThatItDoesNotHonor(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, k, end := t.Context(), key("k"), key("l")
	options := map[string]client.WriteOption{
		"Floor": client.Floor(0), "Ceiling": client.Ceiling(1 << 40), "WithPrevious": client.WithPrevious(), "WithTotal": client.WithTotal(), "MustExist": client.MustExist(),
		"If": client.If(client.VersionIs(0)), "EachPiece": client.EachPiece(func(client.Piece) error { return nil }),
	}
	type option = client.WriteOption
	commit := func(txn *client.Txn) error { return errOf(c.Commit(ctx, txn)) }
	for call, do := range map[string]func(option) error{
		"Put: WithPrevious WithTotal If":                                  func(o option) error { return errOf(c.Put(ctx, k, []byte("1"), o)) },
		"Delete: WithPrevious WithTotal If":                               func(o option) error { return errOf(c.Delete(ctx, k, o)) },
		"Add: WithPrevious WithTotal If Ceiling Floor MustExist":          func(o option) error { return errOf(c.Add(ctx, k, 1, o)) },
		"Mutate: WithPrevious WithTotal":                                  func(o option) error { return errOf(c.Mutate(ctx, k, nil, o)) },
		"DeleteSpan: EachPiece":                                           func(o option) error { return errOf(c.DeleteSpan(ctx, k, end, o)) },
		"Commit:":                                                         func(o option) error { return errOf(c.Commit(ctx, client.NewTxn().Get(k), o)) },
		"Txn.Put: WithPrevious WithTotal If":                              func(o option) error { return commit(client.NewTxn().Put(k, []byte("1"), o)) },
		"Txn.Transfer: WithPrevious WithTotal If Ceiling Floor MustExist": func(o option) error { return commit(client.NewTxn().Transfer(k, end, 1, o)) },
		"Txn.DeleteSpan: WithPrevious WithTotal If":                       func(o option) error { return commit(client.NewTxn().DeleteSpan(k, end, o)) },
	} {
		for name, o := range options {
			if err := do(o); errors.Is(err, client.ErrInvalid) == slices.Contains(strings.Fields(call), name) {
				t.Errorf("%s\nwith %s got %v", call, name, err)
			}
		}
	}
}

func TestWhatCannotBeHonoredIsRefused(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, k, end, now := t.Context(), key("k"), key("l"), c.Now()
	pay := func() *client.Txn { return client.NewTxn().Add(k, 1) }
	refusals := make(map[string]error)
	for name, id := range map[string]client.WriteOption{
		"an empty ID":            client.RequestID(""),
		"an empty ID and a date": client.DatedRequestID("", now),
		"a date in seconds":      client.DatedRequestID("x", now/int64(time.Second)),
		"a date of 0":            client.DatedRequestID("x", 0),
	} {
		refusals["Add with "+name] = errOf(c.Add(ctx, k, 1, id))
		refusals["DeleteSpan with "+name] = errOf(c.DeleteSpan(ctx, k, end, id))
		refusals["Commit with "+name] = errOf(c.Commit(ctx, pay(), id))
		refusals["RequestStatus with "+name] = errOf(c.RequestStatus(ctx, k, id))
		refusals["TransactionStatus with "+name] = errOf(c.TransactionStatus(ctx, id))
	}
	longKey := append(key("k"), bytes.Repeat([]byte("k"), 4000)...)
	for name, err := range map[string]error{
		"a date that is hours ahead":   errOf(c.Add(ctx, k, 1, client.DatedRequestID("x", now+int64(time.Hour)))),
		"a transfer dated hours ahead": errOf(c.Commit(ctx, pay(), client.DatedRequestID("x", now+int64(time.Hour)))),
		"Transact with a date in ms":   errOf(c.Transact(ctx, &seampb.Txn{RequestId: k, Date: now / 1e6})),
		"two IDs":                      errOf(c.Add(ctx, k, 1, client.RequestID("a"), client.RequestID("b"))),
		"two floors":                   errOf(c.Add(ctx, k, 1, client.Floor(5), client.Floor(0))),
		"a mutation with no kind":      errOf(c.Mutate(ctx, k, &seampb.Mutation{Delta: 1})),
		"a put with a floor":           errOf(c.Mutate(ctx, k, &seampb.Mutation{Kind: seampb.Mutation_PUT, Floor: new(int64(0))})),
		"a step with no kind":          errOf(c.Transact(ctx, &seampb.Txn{Then: []*seampb.Step{{Key: k, Value: k}}})),
		"a write that could not spill": errOf(c.Put(ctx, longKey, nil, client.RequestID("x"), client.If(slices.Repeat([]*seampb.Condition{client.VersionIs(0)}, 1000)...))),
		"a recent read at a time":      errOf(c.Get(ctx, k, client.At(now), client.Recent())),
		"a recent scan that covers":    errOf(c.Scan(ctx, k, end, client.Covering(), client.Recent())),
	} {
		refusals[name] = err
	}
	for name, err := range refusals {
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s got %v", name, err)
		}
	}
	if page := must(c.Scan(ctx, k, end)); len(page.Items) > 0 {
		t.Errorf("%q was written", page.Items[0].Key)
	}
}

func TestHarmlessOptionsStayHarmless(t *testing.T) {
	t.Parallel()
	c, key := books(t)
	ctx, k, ofAScan := t.Context(), key("k"), []client.ReadOption{client.Limit(1), client.KeysOnly(), client.Reverse()}
	_, _, count := c.Count(ctx, k, key("l"), ofAScan...)
	check(t, errors.Join(count, errOf(c.Get(ctx, k, ofAScan...)), errOf(c.BatchGet(ctx, [][]byte{k}, ofAScan...)), errOf(c.Put(ctx, k, nil, client.ToEnd()))))
}
