package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// RequestState is what became of a request ID.
type RequestState = seampb.RequestStatus_State

// The states of a request ID.
const (
	// RequestAbsent means that no write to the key, or without a key no transaction, was decided under
	// the ID within request.keep. One may still be on its way.
	RequestAbsent = seampb.RequestStatus_ABSENT
	// RequestApplied means that the request did what it asked for. Of a chain, some mutation ran.
	RequestApplied = seampb.RequestStatus_APPLIED
	// RequestDeclined means that a condition failed, or that an add could not be done. Nothing
	// has changed, but for the legs of a [Txn.Else] after a failed condition.
	RequestDeclined = seampb.RequestStatus_DECLINED
	// RequestPartial means that a span delete has deleted only a part of its span so far. A repeat finishes it.
	RequestPartial = seampb.RequestStatus_PARTIAL
	// RequestUnknown means that the ID's record may have been forgotten or lost.
	RequestUnknown = seampb.RequestStatus_UNKNOWN
)

// RequestStatus is the answer of [Client.RequestStatus].
type RequestStatus struct {
	State RequestState
	// Timestamp is when the request was applied or declined, or when the latest piece of a span was deleted.
	Timestamp int64
}

// RequestStatus says what became of a [RequestID] or a [DatedRequestID], and changes nothing.
//
// The key is that of a single write, the start of a span delete, or empty for a transaction. For a span delete with
// an empty start, add [FromStart]. If the key has no such ID, but a transaction has, the question is [ErrInvalid].
func (c *Client) RequestStatus(ctx context.Context, key []byte, id WriteOption, options ...WriteOption) (RequestStatus, error) {
	o := mergeWriteOptions(append([]WriteOption{id}, options...))
	switch err := o.check(aQuestion); {
	case err != nil:
		return RequestStatus{State: RequestUnknown}, err
	case o.requestID == "":
		return RequestStatus{State: RequestUnknown}, invalid("RequestStatus needs a RequestID")
	case len(key) == 0 && !o.given.has(optFromStart):
		return c.KeyRequestStatus(ctx, []byte(o.requestID), WriteOption{date: o.date})
	}
	status, err := c.KeyRequestStatus(ctx, key, o)
	if err != nil || status.State != RequestAbsent {
		return status, err
	}
	// A caller that means a transfer, and names one of its accounts, would take "absent" for "not paid".
	// The question as it was asked has its answer, so it does not wait long for another range.
	ctx, cancel := context.WithTimeout(ctx, secondLook)
	defer cancel()
	if other, _ := c.askStatus(ctx, []byte(o.requestID), WriteOption{}); other.GetTimestamp() != 0 {
		return RequestStatus{State: RequestUnknown}, invalid("no write to the key has this request ID, but a transaction has: ask about that without a key")
	}
	return status, nil
}

const secondLook = 2 * time.Second

// KeyRequestStatus is RequestStatus that looks under the key alone. It follows a span delete through its pieces.
func (c *Client) KeyRequestStatus(ctx context.Context, key []byte, id WriteOption) (RequestStatus, error) {
	var deleted int64
	for {
		piece, err := c.askStatus(ctx, key, id)
		switch {
		case err != nil, piece.State == RequestUnknown:
			return RequestStatus{State: RequestUnknown}, err
		case piece.State == RequestAbsent && deleted != 0:
			return RequestStatus{State: RequestPartial, Timestamp: deleted}, nil
		case piece.State != RequestPartial:
			return RequestStatus{State: piece.State, Timestamp: max(deleted, piece.Timestamp)}, nil
		}
		// A piece that is as old as this one may have been forgotten, which only a date shows.
		id.requestID, id.date = nextPieceID(id.requestID, key, piece.Timestamp), cmp.Or(id.date, min(piece.Timestamp, c.estimate()))
		key, deleted = piece.Resume, max(deleted, piece.Timestamp)
	}
}

// askStatus reads the record of a write's request ID, or with none that of the transaction whose ID is key.
func (c *Client) askStatus(ctx context.Context, key []byte, id WriteOption) (*seampb.RequestStatus, error) {
	k := c.newCall(ctx)
	k.setWrite(key, &k.mutation, id)
	k.write.Asks, k.write.Date = true, id.date
	resp, err := k.wait()
	if err == nil && resp.Request == nil {
		err = fmt.Errorf("%w: the node gave no status", ErrUnavailable)
	}
	return resp.GetRequest(), err
}
