package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
)

// An answer is the end of one call of a write. A false condition or a decline is no error.
// With an error, ts is set only if the write is known to have happened.
type answer struct {
	ts       int64
	text     string
	replayed bool // or else the answer is of a sort that does not say
	err      error
}

// mayHappen reports whether an honest call may end in an error of the Go client.
func mayHappen(err error) bool {
	return client.IsRetryable(err) || errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrUnknownOutcome)
}

// sendRoughly calls with a deadline that is often too short, and now and then from a client that dies.
func (c caller) sendRoughly(o *op) answer {
	switch n := c.IntN(100); {
	case n < 15:
		return c.send(c.client(), o, c.upTo(20*time.Millisecond))
	case n < 18:
		dying, err := client.New(client.Config{Endpoints: c.cfg().Endpoints, TLS: c.cfg().TLS, Insecure: c.cfg().TLS == nil})
		if err != nil {
			return answer{err: err}
		}
		defer dying.Close()
		death := time.AfterFunc(c.upTo(40*time.Millisecond), func() { dying.Close() })
		defer death.Stop()
		return c.send(dying, o, time.Second)
	}
	return c.send(c.client(), o, callTimeout)
}

// send makes one call. For a public write, that mostly passes over the given client.
func (c caller) send(via *client.Client, o *op, timeout time.Duration) (a answer) {
	c.within(timeout, o, func(ctx context.Context) {
		switch public := o.public && c.IntN(5) > 0; {
		case public && o.kind == single:
			a = c.sendPublicSingle(ctx, o)
		case public:
			a = c.sendPublicCommit(ctx, o)
		case o.kind == single:
			a = sendSingle(ctx, via, o)
		default:
			a = sendCommit(ctx, via, o)
		}
	})
	return a
}

func optionsOf(s *seampb.Step) (options []client.WriteOption) {
	if s.WantValue {
		options = append(options, client.WithPrevious())
	}
	if s.Floor != nil {
		options = append(options, client.Floor(*s.Floor))
	}
	return options
}

func sendSingle(ctx context.Context, via *client.Client, o *op) answer {
	s := o.txn.Then[0]
	options := append(optionsOf(s), o.naming()...)
	for _, check := range o.txn.Checks {
		options = append(options, client.If(check.Condition))
	}
	var write client.Op
	switch s.Kind {
	case seampb.Step_PUT:
		write = client.OpPut(s.Key, s.Value, options...)
	case seampb.Step_ADD:
		write = client.OpAdd(s.Key, s.Delta, options...)
	default:
		write = client.OpDelete(s.Key, options...)
	}
	r, err := via.Do(ctx, write)
	was := o.previous(s, rowOf(s.Key, r.Item))
	switch {
	case errors.Is(err, client.ErrBelowFloor):
		return answer{ts: r.Timestamp, text: declined(s.Key, true, r.Total)}
	case errors.Is(err, client.ErrConditionFailed):
		return answer{ts: r.Timestamp, text: o.otherwise(0, rowOf(s.Key, r.Item))}
	case err != nil:
		return answer{err: err}
	case s.Kind == seampb.Step_ADD:
		was += fmt.Sprint(" ", r.Total)
	}
	return answer{ts: r.Timestamp, text: "then: " + was + "; "}
}

func sendCommit(ctx context.Context, via *client.Client, o *op) answer {
	r, err := via.Commit(ctx, build(o.txn), o.naming()...)
	a := answer{ts: r.Timestamp, replayed: r.Replayed, text: "then: "}
	steps, firstLeg := o.txn.Then, len(o.txn.Checks)
	switch leg, named := errors.AsType[*client.LegError](err); {
	case named && leg.Err == client.ErrConditionFailed:
		a.text, steps, firstLeg = o.otherwise(leg.Leg, row{}), o.txn.Otherwise, firstLeg+len(o.txn.Then)
	case errors.Is(err, client.ErrReadsTooLarge):
		a.text = readsTooLarge
		return a
	case named:
		a.text = declined(leg.Key, leg.Err != client.ErrNotCounter, leg.Total)
		return a
	case err != nil:
		a.err = err
		return a
	}
	for i, s := range steps {
		a.text += o.legText(s, r.Legs[firstLeg+i]) + "; "
	}
	return a
}

func build(txn *seampb.Txn) *client.Txn {
	t := client.NewTxn()
	for _, check := range txn.Checks {
		if check.End != nil {
			t.IfSpan(check.Key, check.End, check.Condition)
		} else {
			t.If(check.Key, check.Condition)
		}
	}
	for i, s := range slices.Concat(txn.Then, txn.Otherwise) {
		if i == len(txn.Then) {
			t.Else()
		}
		switch options := optionsOf(s); {
		case s.Kind == seampb.Step_READ && s.End != nil:
			t.Scan(s.Key, s.End)
		case s.Kind == seampb.Step_READ:
			t.Get(s.Key)
		case s.Kind == seampb.Step_PUT:
			t.Put(s.Key, s.Value, options...)
		case s.Kind == seampb.Step_ADD:
			t.Add(s.Key, s.Delta, options...)
		case s.End != nil:
			t.DeleteSpan(s.Key, s.End, options...)
		default:
			t.Delete(s.Key, options...)
		}
	}
	return t
}

func (o *op) legText(s *seampb.Step, leg client.LegResult) string {
	switch was := rowOf(s.Key, leg.Item); {
	case s.End != nil:
		return textOf(rowsOf(leg.Items), true)
	case s.Kind == seampb.Step_READ && leg.Found:
		return textOf([]row{was}, true)
	case s.Kind == seampb.Step_ADD && s.WantValue:
		return fmt.Sprint(o.previous(s, was), " ", leg.Total)
	case s.Kind != seampb.Step_READ && s.Kind != seampb.Step_ADD:
		return o.previous(s, was)
	}
	return ""
}
