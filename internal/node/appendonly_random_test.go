package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/settings"
)

// busyEntry has a range to itself, so its request IDs can spill.
var busyEntry = fmt.Appendf(nil, "a/j/%019d", 7)

// A forger draws requests on a few entries and accounts, valid or not.
type forger struct{ *rand.Rand }

// entry is spelled like a computed key, so the two meet.
func (f forger) entry() []byte { return fmt.Appendf(nil, "a/j/%019d", 1+f.IntN(40)) }

func (f forger) key() []byte {
	if f.IntN(3) == 0 {
		return fmt.Appendf(nil, "a/x%d", f.IntN(3))
	}
	return f.entry()
}

func (f forger) value() []byte { return fmt.Append(nil, f.IntN(1000)) }

func (f forger) condition() *seampb.Condition { return client.VersionIs(f.Int64N(2)) }

func (f forger) steps(depth int) (steps []*seampb.Step) {
	for range f.IntN(3) {
		s := &seampb.Step{Kind: seampb.Step_PUT, Key: f.key(), Value: f.value()}
		switch f.IntN(12) {
		case 0:
			s = &seampb.Step{Kind: seampb.Step_Kind(f.IntN(8)), Key: s.Key}
		case 1:
			s = &seampb.Step{Kind: seampb.Step_Kind(f.IntN(3)), Key: s.Key[:2+f.IntN(3)], End: [][]byte{{}, f.key(), []byte("a0")}[f.IntN(3)]}
		case 2, 3:
			counter := fmt.Appendf(nil, "a/n%d", f.IntN(30))
			steps = append(steps, &seampb.Step{Kind: seampb.Step_ADD, Key: counter, Delta: 1})
			s.Key, s.Placeholders = []byte("a/j/"), []*seampb.Placeholder{{Kind: seampb.Placeholder_SEQUENCE, Key: counter, Offset: 4, InKey: true}}
		case 4:
			s.Key, s.Placeholders = []byte("a/j/"), []*seampb.Placeholder{{Kind: seampb.Placeholder_COMMIT_TIME, Offset: 4, InKey: true}}
		case 5:
			s.Placeholders = []*seampb.Placeholder{{Kind: seampb.Placeholder_COMMIT_TIME}}
		case 6, 7:
			if depth < 3 {
				s = &seampb.Step{Kind: seampb.Step_NESTED, Nested: f.txn(depth + 1)}
			}
		}
		steps = append(steps, s)
	}
	return steps
}

func (f forger) txn(depth int) *seampb.Txn {
	t := &seampb.Txn{Then: f.steps(depth)}
	if f.IntN(2) == 0 {
		t.Checks, t.Otherwise = []*seampb.Check{{Key: f.key(), Condition: f.condition()}}, f.steps(depth)
	}
	return t
}

func (f forger) mutation() *seampb.Mutation {
	m := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: f.value()}
	if f.IntN(8) == 0 {
		m = &seampb.Mutation{Kind: seampb.Mutation_Kind(f.IntN(6))}
	}
	if f.IntN(2) == 0 {
		m.Conditions, m.Otherwise = []*seampb.Condition{f.condition()}, f.mutation()
	}
	return m
}

// send uses few request IDs for some, so that they come again with other bodies.
func (f forger) send(a appender) error {
	ctx, id := a.t.Context(), fmt.Sprint("a/id/", f.IntN(1<<f.IntN(30)))
	switch draw := f.IntN(100); {
	case draw < 15: // here the node itself makes a transaction of a put that spills
		return errOf(a.api.Put(ctx, &apipb.PutRequest{Key: string(busyEntry), Value: new(string(f.value())), RequestId: &id}))
	case draw < 40:
		return errOf(a.kv.Mutate(ctx, [][]byte{f.entry(), busyEntry}[f.IntN(2)], f.mutation(), client.RequestID(id)))
	case draw < 41:
		payroll := client.NewTxn().Put(f.entry(), f.value())
		for i := range 600 {
			payroll.Add(fmt.Appendf(nil, "a/pay/%d", i), 1)
		}
		return errOf(a.kv.Commit(ctx, payroll, client.RequestID(id)))
	}
	t := f.txn(0)
	t.Then = append(t.Then, &seampb.Step{Kind: seampb.Step_ADD, Key: []byte("a/fee"), Delta: 1})
	t.RequestId, t.Ordered, t.Archival = [][]byte{nil, []byte(id), f.entry()}[f.IntN(3)], f.IntN(8) == 0, f.IntN(20) == 0
	result, err := a.kv.Transact(ctx, t)
	if result.GetDecline().GetReason() == seampb.Decline_APPEND_ONLY {
		return client.ErrAppendOnly
	}
	return err
}

// Transactions are spread over the nodes, with add locks, and one entry's request IDs soon spill.
func TestNoRequestOfAnAppenderChangesAnEntry(t *testing.T) {
	t.Parallel()
	a := startAppenderWith(t, func(s *settings.Settings) {
		s.TxnSpreadFrom, s.RequestMaxBytes, s.RangeMaxBytes, s.RangeMinBytes = 1, 1<<10, 8<<10, 1<<10
	})
	must(t, a.root.Split(t.Context(), busyEntry))
	must(t, a.root.Split(t.Context(), keys.Next(busyEntry)))
	seed, known := rand.Uint64(), map[string]client.Item{}
	var declined atomic.Int64
	for round := range uint64(20) {
		var wg sync.WaitGroup
		for caller := range uint64(16) {
			wg.Go(func() {
				f := forger{rand.New(rand.NewPCG(seed, round<<8|caller))}
				for range 12 {
					if errors.Is(f.send(a), client.ErrAppendOnly) {
						declined.Add(1)
					}
				}
			})
		}
		wg.Wait()
		page, err := a.root.Scan(t.Context(), []byte("a/j/"), []byte("a/j0"))
		must(t, err)
		for _, item := range page.Items {
			if was, found := known[string(item.Key)]; item.Version != 1 || found && !reflect.DeepEqual(item, was) {
				t.Fatalf("seed %d: %+v has become %+v", seed, was, item)
			}
			known[string(item.Key)] = item
		}
		if len(known) != len(page.Items) {
			t.Fatalf("seed %d: of %d entries, %d are left", seed, len(known), len(page.Items))
		}
	}
	if len(known) < 40 || declined.Load() < 100 {
		t.Errorf("seed %d: only %d entries were made, and %d puts declined", seed, len(known), declined.Load())
	}
}
