package replay

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
)

// writePublicly makes a write that the public API can express. Each of its calls takes any way, the Go client included.
func (c caller) writePublicly() {
	if c.publicly = true; c.IntN(3) == 0 {
		c.writeOne()
	} else {
		c.transact()
	}
}

// makePublic drops what the public API cannot ask for.
func (o *op) makePublic() {
	o.public, o.how = true, "public "+o.how
	for _, s := range slices.Concat(o.txn.Then, o.txn.Otherwise) {
		if adds := s.Kind == seampb.Step_ADD; o.kind == single && adds {
			s.WantValue, o.txn.Checks = false, nil
		} else if o.kind == commit && !adds {
			s.WantValue = false
		}
	}
}

func (o *op) requestID() *string {
	if o.name == "" {
		return nil
	}
	return &o.name
}

func (c caller) sendPublicSingle(ctx context.Context, o *op) answer {
	s := o.txn.Then[0]
	if s.Kind == seampb.Step_ADD {
		r, err := callPublic(ctx, c, apipb.SeamClient.Add, &apipb.AddRequest{KeyBytes: s.Key, Amount: &s.Delta, Min: s.Floor, RequestId: o.requestID(), RequestDate: o.date})
		if err != nil {
			return c.publicFailure(ctx, o, err)
		}
		return answer{ts: r.Timestamp, text: fmt.Sprintf("then:  %d; ", r.Total)}
	}
	var conditions []*apipb.Comparison
	for _, check := range o.txn.Checks {
		conditions = append(conditions, comparisonOf(check.Condition))
	}
	var r *apipb.WriteResponse
	var err error
	if s.Kind == seampb.Step_PUT {
		r, err = callPublic(ctx, c, apipb.SeamClient.Put, &apipb.PutRequest{
			KeyBytes: s.Key, Value: new(string(s.Value)), Conditions: conditions, ReturnPrevious: s.WantValue, RequestId: o.requestID(), RequestDate: o.date})
	} else {
		r, err = callPublic(ctx, c, apipb.SeamClient.Delete, &apipb.DeleteRequest{
			KeyBytes: s.Key, Conditions: conditions, ReturnPrevious: s.WantValue, RequestId: o.requestID(), RequestDate: o.date})
	}
	if err != nil {
		return c.publicFailure(ctx, o, err)
	}
	was := fmt.Sprint(r.Found)
	if s.WantValue {
		was = append(publicRows(r.Previous), row{})[0].text(true)
	}
	return answer{ts: r.Timestamp, text: "then: " + was + "; "}
}

func isTransfer(t *seampb.Txn) bool {
	other := func(s *seampb.Step) bool { return s.Kind != seampb.Step_ADD || s.WantValue }
	return len(t.Checks) == 0 && len(t.Then) == 2 && !slices.ContainsFunc(t.Then, other) &&
		t.Then[1].Floor == nil && t.Then[1].Delta > 0 && t.Then[0].Delta == -t.Then[1].Delta
}

func (c caller) sendPublicCommit(ctx context.Context, o *op) answer {
	if isTransfer(o.txn) && c.IntN(2) == 0 {
		from, to := o.txn.Then[0], o.txn.Then[1]
		r, err := callPublic(ctx, c, apipb.SeamClient.Transfer, &apipb.TransferRequest{
			From: string(from.Key), To: string(to.Key), Amount: &to.Delta, Min: from.Floor, RequestId: o.requestID(), RequestDate: o.date})
		if err != nil {
			return c.publicFailure(ctx, o, err)
		}
		c.tally("public transfer")
		return answer{ts: r.Timestamp, text: "then: ; ; ", replayed: true}
	}
	r, err := c.commitPublicly(ctx, o.publicTransaction())
	if err != nil {
		return c.publicFailure(ctx, o, err)
	}
	a := answer{ts: r.Timestamp, replayed: r.Replayed, text: "else: "}
	if r.Succeeded {
		a.text = "then: "
	}
	for _, result := range r.Results {
		if result.Total != nil {
			a.text += fmt.Sprint(" ", *result.Total)
		}
		a.text += textOf(publicRows(append(result.Items, result.Item)...), true) + "; "
	}
	return a
}

// commitPublicly may send a transaction in a batch, after one that is wrong in itself.
func (c caller) commitPublicly(ctx context.Context, t *apipb.Transaction) (*apipb.CommitResponse, error) {
	if c.IntN(3) > 0 {
		return callPublic(ctx, c, apipb.SeamClient.Commit, t)
	}
	r, err := callPublic(ctx, c, apipb.SeamClient.BatchCommit, &apipb.BatchCommitRequest{Transactions: []*apipb.Transaction{{}, t}})
	if err != nil {
		return nil, err
	} else if failure := r.Outcomes[1].Error; failure != nil {
		return nil, publicError{failure}
	}
	c.tally("public batch")
	return r.Outcomes[1].Committed, nil
}

// publicFailure turns a decline into an answer. If that has no timestamp, the status of its request ID must give one.
func (c caller) publicFailure(ctx context.Context, o *op, err error) answer {
	a := answer{replayed: true}
	switch e := reasonOf(err); {
	case e.GetReason() == apipb.Error_BELOW_MIN:
		a.ts, a.text = e.GetTimestamp(), declined(slices.Concat(o.txn.Then, o.txn.Otherwise)[e.GetIndex()].Key, true, e.GetTotal())
		return a
	case e.GetReason() == apipb.Error_CONDITION_FAILED:
		a.text = o.otherwise(int(e.GetIndex()), row{})
	case strings.Contains(e.GetMessage(), client.ErrReadsTooLarge.Error()):
		a.text = readsTooLarge
	default:
		return answer{err: err}
	}
	if o.name == "" {
		return answer{} // Nothing has changed, and nothing says when.
	}
	switch s, err := c.statusOf(ctx, o); {
	case err != nil || s.State == apipb.RequestStatusResponse_UNKNOWN:
		a.err = fmt.Errorf("%w: it was declined, and its status is %v: %v", client.ErrUnknownOutcome, s, err)
		a.text = ""
	case s.State != apipb.RequestStatusResponse_DECLINED:
		c.fail(checkStatus, "%v\nwas declined, but its status is %v", o, s)
		fallthrough
	default:
		a.ts = s.Timestamp
	}
	return a
}

func (c caller) statusOf(ctx context.Context, o *op) (*apipb.RequestStatusResponse, error) {
	request := &apipb.RequestStatusRequest{RequestId: o.name, RequestDate: o.date, Transaction: o.kind != single}
	if o.kind == single {
		request.KeyBytes = o.txn.Then[0].Key
	}
	s, err := callPublic(ctx, c, apipb.SeamClient.RequestStatus, request)
	c.checkError(o, err)
	return s, err
}

// askStatus requires the status of a request ID to agree with the answer that its write got.
func (c caller) askStatus() {
	o, age := c.someNamed()
	if o == nil || age > surelyKept || strings.ToValidUTF8(o.name, "") != o.name {
		return
	}
	want := apipb.RequestStatusResponse_DECLINED
	if strings.HasPrefix(o.got, "then") {
		want = apipb.RequestStatusResponse_APPLIED
	}
	c.within(callTimeout, o, func(ctx context.Context) {
		if s, err := c.statusOf(ctx, o); err == nil && (s.State != want || s.Timestamp != o.ts) {
			c.fail(checkStatus, "%v\ngot %.100q, but after %v its status is %v at %d", o, o.got, age, s.State, s.Timestamp)
		} else if err == nil {
			c.tally("request status")
		}
	})
}

func (o *op) publicTransaction() *apipb.Transaction {
	t := &apipb.Transaction{Operations: operationsOf(o.txn.Then), Otherwise: operationsOf(o.txn.Otherwise), RequestId: o.requestID(), RequestDate: o.date}
	for _, check := range o.txn.Checks {
		condition := &apipb.Condition{KeyBytes: check.Key, Is: comparisonOf(check.Condition)}
		if check.End != nil {
			condition.KeyBytes, condition.Span = nil, &apipb.Span{StartBytes: check.Key, EndBytes: check.End}
		}
		t.Conditions = append(t.Conditions, condition)
	}
	return t
}

func comparisonOf(k *seampb.Condition) *apipb.Comparison {
	is := &apipb.Comparison{Relation: apipb.Comparison_Relation(apipb.Comparison_Relation_value[k.Relation.String()])}
	switch k.Target {
	case seampb.Condition_VALUE:
		is.Operand = &apipb.Comparison_Value{Value: string(k.Value)}
	case seampb.Condition_VERSION:
		is.Operand = &apipb.Comparison_Version{Version: k.Number}
	case seampb.Condition_CREATED:
		is.Operand = &apipb.Comparison_Created{Created: k.Number}
	case seampb.Condition_MODIFIED:
		is.Operand = &apipb.Comparison_Modified{Modified: k.Number}
	}
	return is
}

func operationsOf(steps []*seampb.Step) (ops []*apipb.Operation) {
	for _, s := range steps {
		op, span := new(apipb.Operation), &apipb.Span{StartBytes: s.Key, EndBytes: s.End}
		switch {
		case s.Kind == seampb.Step_READ && s.End != nil:
			op.Kind = &apipb.Operation_Scan{Scan: span}
		case s.Kind == seampb.Step_READ:
			op.Kind = &apipb.Operation_Get_{Get: &apipb.Operation_Get{KeyBytes: s.Key}}
		case s.Kind == seampb.Step_PUT:
			op.Kind = &apipb.Operation_Put_{Put: &apipb.Operation_Put{KeyBytes: s.Key, Value: new(string(s.Value))}}
		case s.Kind == seampb.Step_ADD:
			op.Kind = &apipb.Operation_Add_{Add: &apipb.Operation_Add{KeyBytes: s.Key, Amount: &s.Delta, Min: s.Floor, ReturnTotal: s.WantValue}}
		case s.End != nil:
			op.Kind = &apipb.Operation_DeleteSpan{DeleteSpan: span}
		default:
			op.Kind = &apipb.Operation_Delete_{Delete: &apipb.Operation_Delete{KeyBytes: s.Key}}
		}
		ops = append(ops, op)
	}
	return ops
}
