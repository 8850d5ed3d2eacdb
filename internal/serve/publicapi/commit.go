package publicapi

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
)

func (s *service) Transfer(ctx context.Context, r *apipb.TransferRequest) (*apipb.TransferResponse, error) {
	began := time.Now()
	resp, err := s.transfer(ctx, r)
	var e *apipb.Error
	if err != nil {
		e = failureOf(err).detail
	}
	s.count(r.RequestId, e, time.Since(began))
	return resp, err
}

func (s *service) transfer(ctx context.Context, r *apipb.TransferRequest) (*apipb.TransferResponse, error) {
	p := forWriting(ctx)
	from, to, amount := p.key("from", r.From, nil), p.key("to", r.To, nil), p.amount(r.Amount)
	id := p.transactionID(r.RequestId, r.RequestDate)
	if amount < 0 {
		p.refuse(`the amount is negative: exchange "from" and "to"`)
	} else if r.From == r.To {
		p.refuse(`"from" and "to" are the same key`)
	}
	if p.demandID(r.RequestId); p.err != nil {
		return nil, p.err
	}
	got, err := s.c.Commit(ctx, client.NewTxn().Counted().Transfer(from, to, amount, floorOf(r.Min), ceilingOf(r.Max), onlyIf(r.MustExist, client.MustExist())), id)
	if leg, ok := errors.AsType[*client.LegError](err); ok {
		return nil, failureOfLeg(leg, got.Timestamp)
	} else if err != nil {
		return nil, failureOf(err)
	}
	return &apipb.TransferResponse{Timestamp: got.Timestamp}, nil
}

func (s *service) Commit(ctx context.Context, r *apipb.Transaction) (*apipb.CommitResponse, error) {
	outcomes, err := s.commitEach(ctx, r)
	if err != nil {
		return nil, err
	} else if outcomes[0].Error != nil {
		return nil, failure{outcomes[0].Error}
	}
	return outcomes[0].Committed, nil
}

func (s *service) BatchCommit(ctx context.Context, r *apipb.BatchCommitRequest) (*apipb.BatchCommitResponse, error) {
	if len(r.Transactions) > maxBatch {
		return nil, invalid("the batch has %d transactions, and the limit is %d", len(r.Transactions), maxBatch)
	}
	outcomes, err := s.commitEach(ctx, r.Transactions...)
	return &apipb.BatchCommitResponse{Outcomes: outcomes}, err
}

// commitEach starts a transaction that reads only once there is room for its answer.
func (s *service) commitEach(ctx context.Context, requests ...*apipb.Transaction) ([]*apipb.BatchCommitResponse_Outcome, error) {
	began := time.Now()
	rooms, err := openRooms(ctx, int64(len(requests))*outcomeBytes)
	if err != nil {
		for _, r := range requests {
			s.count(r.RequestId, failureOf(err).detail, time.Since(began))
		}
		return nil, err
	}
	defer rooms.close()
	outcomes := make([]*apipb.BatchCommitResponse_Outcome, len(requests))
	var wg sync.WaitGroup
	for i, r := range requests {
		ctx, t := ctx, parseTransaction(ctx, r)
		room := &room{rooms: rooms, bytes: t.room}
		if t.err == nil {
			ctx, t.err = room.prepare(s.c)
		}
		if t.err != nil {
			outcomes[i] = &apipb.BatchCommitResponse_Outcome{Error: failureOf(t.err).detail}
			continue
		}
		wg.Add(1)
		s.c.GoCommit(ctx, t.txn, func(got client.TxnResult, err error) {
			defer wg.Done()
			if leg, ok := errors.AsType[*client.LegError](err); ok && leg.Err == client.ErrAppendOnly {
				t.grant.Declined(leg.Key)
			}
			outcomes[i] = outcomeOf(requests[i], got, err)
			room.settle(int64(outcomes[i].SizeVT()))
		}, t.id)
	}
	wg.Wait()
	took := time.Since(began) // each is answered with the last
	for i, r := range requests {
		s.count(r.RequestId, outcomes[i].Error, took)
	}
	return outcomes, nil
}

// A transaction has a leg for each condition, and then for each operation of either branch.
// All its keys count as written, since each is locked.
type transaction struct {
	*parser
	txn *client.Txn
	id  client.WriteOption
	// room is the most that it could read.
	room int64
}

func parseTransaction(ctx context.Context, r *apipb.Transaction) *transaction {
	t := &transaction{parser: forWriting(ctx), txn: client.NewTxn().Counted().LimitReads()}
	t.confines = true
	t.id = t.transactionID(r.RequestId, r.RequestDate)
	if len(r.Conditions) == 0 && (len(r.Operations) == 0 || len(r.Otherwise) > 0) {
		t.refuse(`a transaction with no conditions needs "operations", and has no "otherwise"`)
	}
	if r.Balanced {
		t.txn.Balanced()
	}
	for _, c := range r.Conditions {
		if c.CommitTime != nil {
			if t.txn.IfCommitTime(timesOf(c.CommitTime)...); c.Key != "" || len(c.KeyBytes) > 0 || c.Span != nil || c.Is != nil {
				t.refuse(`a condition with "commit_time" has nothing else`)
			}
		} else if c.Span == nil {
			t.txn.If(t.key("key", c.Key, c.KeyBytes), t.comparison(c.Is))
		} else if span := t.span(c.Span); c.Key == "" && len(c.KeyBytes) == 0 {
			t.txn.IfSpan(span.Start, span.End, t.comparison(c.Is))
		} else {
			t.refuse("a condition has either a key or a span")
		}
	}
	for _, op := range r.Operations {
		t.add(op)
	}
	if len(r.Operations)+len(r.Otherwise) == 0 && !slices.ContainsFunc(r.Conditions, func(c *apipb.Condition) bool { return c.CommitTime == nil }) {
		t.refuse("the transaction names no key")
	}
	t.txn.Else()
	for _, op := range r.Otherwise {
		t.add(op)
	}
	if slices.ContainsFunc(r.Operations, changes) || slices.ContainsFunc(r.Otherwise, changes) {
		t.demandID(r.RequestId)
	}
	t.deny("", t.grant.ConfineSteps(client.StepsOf(t.txn)))
	return t
}

func changes(op *apipb.Operation) bool { return op.GetGet() == nil && op.GetScan() == nil }

func (t *transaction) add(operation *apipb.Operation) {
	switch op := operation.Kind.(type) {
	case *apipb.Operation_Get_:
		t.txn.Get(t.key("key", op.Get.Key, op.Get.KeyBytes))
		t.room = seampb.MaxSeen
	case *apipb.Operation_Scan:
		span := t.span(op.Scan)
		t.txn.Scan(span.Start, span.End)
		t.room = seampb.MaxSeen
	case *apipb.Operation_Put_:
		t.put(op.Put)
	case *apipb.Operation_Delete_:
		t.txn.Delete(t.key("key", op.Delete.Key, op.Delete.KeyBytes))
	case *apipb.Operation_DeleteSpan:
		span := t.span(op.DeleteSpan)
		t.txn.DeleteSpan(span.Start, span.End)
	case *apipb.Operation_Add_:
		t.addTo(op.Add)
	default:
		t.refuse("an operation needs one of get, put, delete, add, scan and delete_span")
	}
}

func (t *transaction) addTo(add *apipb.Operation_Add) {
	key, total, exists := t.key("key", add.Key, add.KeyBytes), onlyIf(add.ReturnTotal, client.WithTotal()), onlyIf(add.MustExist, client.MustExist())
	if w := add.Wide; w == nil {
		t.txn.Add(key, t.amount(add.Amount), floorOf(add.Min), ceilingOf(add.Max), total, exists)
	} else if add.Amount == nil && add.Min == nil && add.Max == nil {
		t.txn.AddWide(key, t.wide("amount", &w.Amount), t.wide("min", w.Min), t.wide("max", w.Max), total, exists)
	} else {
		t.refuse(`an add with "wide" has its amount, min and max there`)
	}
}

func (t *transaction) put(put *apipb.Operation_Put) {
	if len(put.Fields) > 0 && (put.Value != nil || put.ValueBytes != nil) {
		t.refuse(`a put has either a value or "fields"`)
	}
	switch {
	case len(put.KeyFields) > 0:
		t.putLine(put)
	case len(put.Fields) > 0:
		t.txn.PutEntry(t.key("key", put.Key, put.KeyBytes), t.fields(put.Fields))
	default:
		t.txn.Put(t.key("key", put.Key, put.KeyBytes), t.value(put.Value, put.ValueBytes))
	}
}

// putLine needs a certificate that covers whatever number may follow the key's first text.
func (t *transaction) putLine(put *apipb.Operation_Put) {
	if put.Key != "" || len(put.KeyBytes) > 0 {
		t.refuse(`a put has either a key or "key_fields"`)
	}
	reach := seampb.Part{Computed: true}
	for _, f := range put.KeyFields {
		if _, isText := f.Kind.(*apipb.Operation_Field_Text); !isText {
			break
		}
		reach.Key = append(reach.Key, f.GetText()...)
	}
	key, value := t.fields(put.KeyFields), t.fields(put.Fields)
	if len(value) == 0 {
		value = []client.Field{client.Text(string(t.value(put.Value, put.ValueBytes)))}
	}
	t.permit("the computed keys from", reach.Span())
	t.txn.PutLine(key, value)
}

func (t *transaction) fields(list []*apipb.Operation_Field) []client.Field {
	fields := make([]client.Field, len(list))
	for i, f := range list {
		switch kind := f.Kind.(type) {
		case *apipb.Operation_Field_Text:
			fields[i] = client.Text(kind.Text)
		case *apipb.Operation_Field_BalanceOf:
			fields[i] = client.BalanceOf([]byte(kind.BalanceOf))
		case *apipb.Operation_Field_SequenceOf:
			fields[i] = client.SequenceOf([]byte(kind.SequenceOf))
		default:
			if fields[i] = client.CommitTime(); !f.GetCommitTime() {
				t.refuse("a field needs one of text, commit_time, balance_of and sequence_of")
			}
		}
	}
	return fields
}

func outcomeOf(r *apipb.Transaction, got client.TxnResult, err error) *apipb.BatchCommitResponse_Outcome {
	ran, firstLeg, firstOtherwise := r.Operations, len(r.Conditions), len(r.Conditions)+len(r.Operations)
	switch leg, answered := errors.AsType[*client.LegError](err); {
	case err == nil:
	case !answered:
		return &apipb.BatchCommitResponse_Outcome{Error: failureOf(err).detail}
	case leg.Err == client.ErrConditionFailed && len(r.Otherwise) > 0:
		ran, firstLeg = r.Otherwise, firstOtherwise
	default:
		declined, index := failureOfLeg(leg, got.Timestamp).detail, leg.Leg
		if index >= firstLeg {
			index -= firstLeg
		}
		declined.Index, declined.Replayed = new(int32(index)), &got.Replayed
		return &apipb.BatchCommitResponse_Outcome{Error: declined}
	}
	resp := &apipb.CommitResponse{Timestamp: got.Timestamp, Succeeded: err == nil, Replayed: got.Replayed}
	for i, op := range ran {
		resp.Results = append(resp.Results, resultOf(op, got.Legs[firstLeg+i]))
	}
	return &apipb.BatchCommitResponse_Outcome{Committed: resp}
}

func resultOf(op *apipb.Operation, leg client.LegResult) *apipb.Result {
	result := new(apipb.Result)
	if leg.WideTotal != nil {
		result.WideTotal = new(leg.WideTotal.String())
	} else if op.GetAdd().GetReturnTotal() {
		result.Total = new(leg.Total)
	} else if op.GetGet() != nil && leg.Found {
		result.Item = itemOf(leg.Item)
	} else if len(op.GetPut().GetKeyFields()) > 0 {
		result.Key = new(string(leg.Key))
	}
	for _, item := range leg.Items {
		result.Items = append(result.Items, itemOf(item))
	}
	return result
}
