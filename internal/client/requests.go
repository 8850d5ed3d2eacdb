package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

// RequestState is what became of a request ID.
type RequestState = seampb.RequestStatus_State

// The states of a request ID.
const (
	// RequestAbsent means that no write to the key, or no transaction, whichever was asked about, was
	// decided under the ID within request.keep. One may still be on its way.
	RequestAbsent = seampb.RequestStatus_ABSENT
	// RequestApplied means that the request did what it asked for. Of a chain, some mutation ran.
	RequestApplied = seampb.RequestStatus_APPLIED
	// RequestDeclined means that a condition failed, or that an add could not be done. Nothing
	// has changed, but for the legs of a [Txn.Else] after a failed condition.
	RequestDeclined = seampb.RequestStatus_DECLINED
	// RequestPartial means that a span delete has deleted only a part of its span so far. A repeat finishes it.
	RequestPartial = seampb.RequestStatus_PARTIAL
	// RequestUnknown means that the ID's record may have been forgotten or lost, or does not say enough.
	RequestUnknown = seampb.RequestStatus_UNKNOWN
)

// RequestStatus is the answer of [Client.TransactionStatus] and [Client.RequestStatus].
type RequestStatus struct {
	State RequestState
	// Timestamp is when the request was applied or declined, or when the latest piece of a span was deleted.
	Timestamp int64
}

// TransactionStatus says what became of a transaction's [RequestID] or [DatedRequestID], and changes nothing.
// It knows nothing of writes that were not transactions, such as those of [Client.Add].
func (c *Client) TransactionStatus(ctx context.Context, id WriteOption) (RequestStatus, error) {
	if err := id.checkQuestion(); err != nil {
		return RequestStatus{State: RequestUnknown}, err
	}
	return c.follow(sharingTimeout(ctx), []byte(id.requestID), WriteOption{date: id.date})
}

// RequestStatus says what became of the [RequestID] or [DatedRequestID] of a write to one key, or of a span delete that
// starts at the key, and changes nothing. The key may be empty only with [FromStart].
//
// If the key has no such ID, but a transaction with it names the key, the question is [ErrInvalid]. If one may, the state is [RequestUnknown].
func (c *Client) RequestStatus(ctx context.Context, key []byte, options ...WriteOption) (RequestStatus, error) {
	ctx, id := sharingTimeout(ctx), mergeWriteOptions(options)
	if err := id.checkQuestion(); err != nil {
		return RequestStatus{State: RequestUnknown}, err
	} else if len(key) == 0 && !id.given.has(optFromStart) {
		return RequestStatus{State: RequestUnknown}, invalid("RequestStatus needs the write's key; for a transaction, use TransactionStatus")
	}
	status, err := c.follow(ctx, key, id)
	if err != nil || status.State != RequestAbsent || len(key) == 0 { // no transaction names the keyspace's start
		return status, err
	}
	status.State, err = c.stateAmongTransactions(ctx, key, id)
	return status, err
}

// stateAmongTransactions is for a caller that means a transfer and names one of its accounts, and would take "absent" for "not paid".
// A fee may share its transfer's ID, so the ID is still absent at a key that the transaction is known not to name.
func (c *Client) stateAmongTransactions(ctx context.Context, key []byte, id WriteOption) (RequestState, error) {
	name, dated := []byte(id.requestID), WriteOption{date: id.date}
	other, err := c.askAbout(ctx, name, dated, &seampb.Subject{Key: key})
	if errors.Is(err, ErrRefused) || errors.Is(err, ErrInvalid) { // the cluster is not yet upgraded, so its records name no keys
		if other, err = c.askStatus(ctx, name, dated); errors.Is(err, ErrRefused) {
			return RequestUnknown, nil
		}
	}
	switch {
	case err != nil:
		return RequestUnknown, err
	case other.State == RequestAbsent:
		return RequestAbsent, nil
	case other.NamesKey:
		return RequestUnknown, invalid("no write to the key has this request ID, but a transaction has: ask for the status of the transaction")
	}
	return RequestUnknown, nil
}

func (o *WriteOption) checkQuestion() error {
	if err := o.check(aQuestion); err != nil || o.requestID != "" {
		return err
	}
	return invalid("a question about a request needs its RequestID")
}

// follow goes through the pieces of a span delete. Any other request has one.
func (c *Client) follow(ctx context.Context, key []byte, id WriteOption) (RequestStatus, error) {
	var deleted int64
	for ask := c.askStatus; ; ask = c.askLaterPiece {
		piece, err := ask(ctx, key, id)
		switch {
		case err != nil, piece.State == RequestUnknown:
			return RequestStatus{State: RequestUnknown}, err
		case piece.State == RequestAbsent && deleted != 0:
			return RequestStatus{State: RequestPartial, Timestamp: deleted}, nil
		case piece.State != RequestPartial:
			return RequestStatus{State: piece.State, Timestamp: max(deleted, piece.Timestamp)}, nil
		}
		// A piece that is as old as this one may have been forgotten, which only a date shows.
		id.requestID, id.date = nextPieceID(id.requestID, key, piece.Timestamp), cmp.Or(id.date, min(piece.Timestamp, c.clock.estimate()))
		key, deleted = piece.Resume, max(deleted, piece.Timestamp)
	}
}

// askStatus reads the record of a write's request ID, or with none that of the transaction whose ID is key.
func (c *Client) askStatus(ctx context.Context, key []byte, id WriteOption) (*seampb.RequestStatus, error) {
	return c.askAbout(ctx, key, id, nil)
}

func (c *Client) askAbout(ctx context.Context, key []byte, id WriteOption, subject *seampb.Subject) (*seampb.RequestStatus, error) {
	resp, err := c.question(ctx, key, id, subject)
	return resp.GetRequest(), err
}

func (c *Client) question(ctx context.Context, key []byte, id WriteOption, subject *seampb.Subject) (*seampb.Response, error) {
	k := c.newCall(ctx)
	k.setWrite(key, &k.mutation, id)
	k.write.Asks, k.write.Date, k.write.Subject = true, id.date, subject
	resp, err := k.wait()
	if err == nil && resp.Request == nil {
		err = fmt.Errorf("%w: the node gave no status", ErrUnavailable)
	}
	return resp, err
}

// dateAhead ends the attempts at a write whose date is far ahead of the clock. No caller sees it.
type dateAhead struct{ error }

// repeatIfRecorded owns such a call. A repeat gets the first answer whatever its date, so it is sent again with that answer's.
func (k *call) repeatIfRecorded(refusal error) {
	k.mu.Lock()
	if k.finished {
		k.mu.Unlock()
		return
	}
	key, id := bytes.Clone(k.req.Write.Key), WriteOption{requestID: string(k.req.Write.RequestId)}
	if k.req.Write.Asks { // and one that is ahead has outlived no record
		k.req.Write.Date = 0
		k.mu.Unlock()
		k.attempt()
		return
	}
	k.mu.Unlock()
	ctx, cancel := context.WithDeadline(k.ctx, k.c.clock.epoch.Add(k.deadline()))
	defer cancel()
	switch first, err := k.c.askStatus(ctx, key, id); {
	case err != nil:
		k.finish(nil, err)
	case first.State == RequestAbsent:
		k.finish(nil, refusal)
	case first.State == RequestUnknown:
		k.finish(nil, fmt.Errorf("%w: %s", ErrForgotten, seampb.WhyForgotten))
	default:
		k.mu.Lock()
		k.req.Write.Date = min(first.Timestamp, k.c.clock.estimate())
		k.mu.Unlock()
		k.attempt()
	}
}
