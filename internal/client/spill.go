package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/plan"
)

// errSpill ends a write's attempts at its own key, which keeps no more request IDs. No caller sees it.
var errSpill = errors.New("the write must be made as a transaction")

// ErrNoRoomForID refuses the request ID of a write that sets a version, if its key keeps no more IDs. No transaction can stand for that write.
var ErrNoRoomForID = fmt.Errorf("%w: the key has no room for another request ID", ErrRefused)

// spill owns a call that has met errSpill, and ends it by the transaction that stands for its write.
func (k *call) spill() {
	k.mu.Lock()
	if k.finished {
		k.mu.Unlock()
		return
	}
	if w := k.req.Write; w.Asks {
		w.Key, w.RequestId = plan.SpillID(w.Key, w.RequestId), nil
		k.mu.Unlock()
		k.attempt()
		return
	} else if w.Revives() {
		k.mu.Unlock()
		k.finish(nil, ErrNoRoomForID)
		return
	}
	w := k.req.Write.CloneVT() // a caller that leaves takes its memory back
	k.inFlight, k.remote = true, false
	k.mu.Unlock()

	k.learnFromSuccess()
	ctx, cancel := context.WithDeadline(k.ctx, k.c.clock.epoch.Add(k.deadline()))
	k.c.transact(ctx, plan.Spill(w), k.asked, func(result *seampb.TxnResult, err error) {
		if cancel(); err != nil {
			k.finish(nil, err)
		} else if resp := plan.SpillResponse(w, result); resp.Error != nil {
			k.finish(nil, errorOf(resp.Error))
		} else {
			k.finish(resp, nil)
		}
	})
}

// repeatIfSpilled owns a call whose request ID may have been forgotten. If its key has spilled, another range may still have the record.
// Only then is the transaction sent, so it can only repeat an answer.
func (k *call) repeatIfSpilled(forgotten error) {
	var id []byte
	k.mu.Lock()
	if w := k.req.Write; !k.finished && len(w.GetRequestId()) > 0 && w.Mutation.GetKind() != seampb.Mutation_DELETE_SPAN {
		id = plan.SpillID(w.Key, w.RequestId)
	}
	k.mu.Unlock()
	if id != nil {
		ctx, cancel := context.WithDeadline(k.ctx, k.c.clock.epoch.Add(k.deadline()))
		defer cancel()
		if first, _ := k.c.askStatus(ctx, id, WriteOption{}); first.GetState() == RequestApplied || first.GetState() == RequestDeclined {
			k.spill()
			return
		}
	}
	k.finish(nil, forgotten)
}
