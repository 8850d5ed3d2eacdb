package client

import (
	"context"

	"github.com/seamkv/seam/api/seampb"
)

// RequestState is what became of a request ID.
type RequestState = seampb.RequestStatus_State

// The states of a request ID.
const (
	// RequestAbsent means that no request with the ID was decided within request.keep. One may still be on its way.
	RequestAbsent = seampb.RequestStatus_ABSENT
	// RequestApplied means that the request did what it asked for.
	RequestApplied = seampb.RequestStatus_APPLIED
	// RequestDeclined means that a condition failed, or that an add could not be done.
	RequestDeclined = seampb.RequestStatus_DECLINED
	// RequestUnknown means that the ID's record may have been forgotten or lost.
	RequestUnknown = seampb.RequestStatus_UNKNOWN
)

// RequestStatus is the answer of [Client.RequestStatus].
type RequestStatus struct {
	State RequestState
	// Timestamp is when the request was applied or declined.
	Timestamp int64
}

// RequestStatus says what became of a [RequestID] or a [DatedRequestID], and changes nothing.
// The key is that of a single write, or empty for a transaction.
func (c *Client) RequestStatus(ctx context.Context, key []byte, id WriteOption) (RequestStatus, error) {
	if id.requestID == "" {
		return RequestStatus{}, invalid("the request ID is empty")
	}
	k := c.newCall(ctx)
	k.setWrite(key, &k.mutation, WriteOption{requestID: id.requestID, date: id.date})
	if k.write.Asks = true; len(key) == 0 {
		k.write.Key, k.write.RequestId = k.write.RequestId, nil
	}
	resp, err := k.wait()
	if err != nil {
		return RequestStatus{State: RequestUnknown}, err
	}
	return RequestStatus{State: resp.Request.GetState(), Timestamp: resp.Request.GetTimestamp()}, nil
}
