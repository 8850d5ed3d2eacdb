package publicapi

import (
	"context"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
)

func (s *service) Put(ctx context.Context, r *apipb.PutRequest) (*apipb.WriteResponse, error) {
	p := forWriting(ctx)
	p.confines = true
	key, value, conditions := p.key("key", r.Key, r.KeyBytes), p.value(r.Value, r.ValueBytes), p.conditions(r.Conditions)
	id, previous := p.requestID(r.RequestId, r.RequestDate), onlyIf(r.ReturnPrevious, client.WithPrevious())
	creates, err := p.grant.Creates(key)
	p.deny("", err)
	if p.demandID(r.RequestId); p.err != nil {
		return nil, p.err
	} else if !creates {
		return s.write(ctx, client.OpPut(key, value, client.If(conditions...), id, previous), r.ReturnPrevious)
	}
	put := &seampb.Mutation{Kind: seampb.Mutation_PUT, Value: value, Conditions: conditions, Creates: true}
	resp, err := s.write(ctx, client.OpMutate(key, put, id, previous), r.ReturnPrevious)
	if err != nil && failureOf(err).detail.Reason == apipb.Error_PERMISSION_DENIED {
		p.grant.Declined(key)
	}
	return resp, err
}

func (s *service) Delete(ctx context.Context, r *apipb.DeleteRequest) (*apipb.WriteResponse, error) {
	p := forWriting(ctx)
	op := client.OpDelete(p.key("key", r.Key, r.KeyBytes),
		client.If(p.conditions(r.Conditions)...), p.requestID(r.RequestId, r.RequestDate), onlyIf(r.ReturnPrevious, client.WithPrevious()))
	if p.demandID(r.RequestId); p.err != nil {
		return nil, p.err
	}
	return s.write(ctx, op, r.ReturnPrevious)
}

func (s *service) write(ctx context.Context, op client.Op, previous bool) (*apipb.WriteResponse, error) {
	rooms, err := openRooms(ctx, onlyIf(previous, int64(outcomeBytes)))
	if err != nil {
		return nil, err
	}
	defer rooms.close()
	if ctx, err = (&room{rooms: rooms, bytes: onlyIf(previous, int64(client.MaxValueSize))}).prepare(s.c); err != nil {
		return nil, err
	}
	got, err := s.c.Do(ctx, op)
	if err != nil {
		return nil, failureOf(err)
	}
	resp := &apipb.WriteResponse{Timestamp: got.Timestamp, Found: got.Found}
	if previous && got.Found {
		resp.Previous = itemOf(got.Item)
	}
	return resp, nil
}

func (s *service) Add(ctx context.Context, r *apipb.AddRequest) (*apipb.AddResponse, error) {
	p := forWriting(ctx)
	key, amount, id := p.key("key", r.Key, r.KeyBytes), p.amount(r.Amount), p.requestID(r.RequestId, r.RequestDate)
	if p.demandID(r.RequestId); p.err != nil {
		return nil, p.err
	}
	got, err := s.c.Add(ctx, key, amount, floorOf(r.Min), ceilingOf(r.Max), id)
	if err != nil {
		return nil, failureOfLeg(&client.LegError{Key: key, Total: got.Total, Err: err}, got.Timestamp)
	}
	return &apipb.AddResponse{Timestamp: got.Timestamp, Total: got.Total}, nil
}

var states = map[client.RequestState]apipb.RequestStatusResponse_State{
	client.RequestUnknown:  apipb.RequestStatusResponse_UNKNOWN,
	client.RequestAbsent:   apipb.RequestStatusResponse_ABSENT,
	client.RequestApplied:  apipb.RequestStatusResponse_APPLIED,
	client.RequestDeclined: apipb.RequestStatusResponse_DECLINED,
	client.RequestPartial:  apipb.RequestStatusResponse_PARTIAL,
}

// RequestStatus counts as a write, since the question goes through the range's log.
func (s *service) RequestStatus(ctx context.Context, r *apipb.RequestStatusRequest) (*apipb.RequestStatusResponse, error) {
	if r.RequestId == "" {
		return nil, invalid(`"request_id" is missing or empty`)
	} else if r.Transaction == (r.Key != "" || len(r.KeyBytes) > 0) {
		return nil, invalid(`give either "transaction=true", for a transfer or a transaction, or the "key" of a put, an add or a delete`)
	}
	got, err := s.statusOf(ctx, r)
	if err != nil {
		return nil, failureOf(err)
	}
	return &apipb.RequestStatusResponse{State: states[got.State], Timestamp: got.Timestamp}, nil
}

func (s *service) statusOf(ctx context.Context, r *apipb.RequestStatusRequest) (client.RequestStatus, error) {
	p := forWriting(ctx)
	p.confines = true // a question changes no key
	if r.Transaction {
		if id := p.transactionID(&r.RequestId, r.RequestDate); p.err == nil {
			return s.c.TransactionStatus(ctx, id)
		}
	} else if key, id := p.key("key", r.Key, r.KeyBytes), p.requestID(&r.RequestId, r.RequestDate); p.err == nil {
		return s.c.RequestStatus(ctx, key, id)
	}
	return client.RequestStatus{}, p.err
}
