package publicapi

import (
	"context"
	"sync"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/rpc"
)

// rooms is the memory for what the writes of one call return.
type rooms struct {
	ctx  context.Context
	held *claim
	// fixed is what the response takes beside that.
	fixed int64

	// entering is held by the one write that looks for room. Once one has found none, no other waits for it.
	entering sync.Mutex
	refusal  error

	mu sync.Mutex
	// read is the part of the claim which answers take, and is not only kept for them.
	read int64
	// owed is the part of maxAnswer that is kept for writes which may have applied, and have left their rooms.
	owed   int64
	closed bool
}

// openRooms comes before a call's first write, so that its response is not dropped once they are closed.
func openRooms(ctx context.Context, fixed int64) (*rooms, error) {
	err := await(ctx, func() bool { return rpc.ReserveSpare(ctx, int(fixed/2)) }) // which allows for twice as much
	return &rooms{ctx: ctx, held: claimFor(ctx), fixed: fixed}, err
}

func (rs *rooms) close() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.closed = true
	rs.held.release()
}

// promise runs under mu, and makes the response's reservation follow the claim.
func (rs *rooms) promise() { rpc.ResizeReservation(rs.ctx, (rs.fixed+rs.held.bytes.Load())/2) }

// A room is for the most that one write could read. It is a [client.Room].
type room struct {
	*rooms
	bytes   int64
	entered bool
	// share is its part of owed.
	share int64
}

// prepare returns the context of the room's write. While others wait for their keys, the client enters the room once it has reached this one's.
func (r *room) prepare(c *client.Client) (_ context.Context, err error) {
	if r.bytes == 0 {
		return r.ctx, nil
	} else if !c.AnyAside() {
		err = r.Enter()
	}
	return client.WithRoom(r.ctx, r), err
}

func (r *room) Entered() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entered
}

// Enter refuses a call that is past maxAnswer. Most need far less than their room, so it waits for memory that is spare, and pushes nobody out.
func (r *room) Enter() error {
	if r.isOwed() { // so the others' refusal, which says that it was not run, is not for it
		return await(r.ctx, r.tryToReturn)
	}
	r.entering.Lock()
	defer r.entering.Unlock()
	if r.refusal != nil {
		return r.refusal
	} else if r.refusal = await(r.ctx, r.tryToEnter); r.refusal == nil && !r.Entered() {
		r.refusal = errBatchHasRead
	}
	return r.refusal
}

func (r *room) tryToEnter() (over bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed || r.read > maxAnswer {
		return true
	}
	return r.held.bytes.Load()+r.owed <= maxAnswer && r.take()
}

func (r *room) isOwed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.share > 0
}

func (r *room) tryToReturn() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.closed && r.take()
}

// take runs under mu.
func (r *room) take() bool {
	if r.entered = r.held.account.TakeSpareBeside(requestBytes(r.ctx), r.bytes); r.entered {
		r.owed, r.share = r.owed-r.share, 0
		r.held.bytes.Add(r.bytes)
		r.promise()
	}
	return r.entered
}

func (r *room) Leave(inDoubt bool) {
	if r.mu.Lock(); inDoubt && r.entered {
		r.owed, r.share = r.owed+r.bytes, r.bytes
	}
	r.mu.Unlock()
	r.settle(0)
}

// settle keeps of the room what its answer takes.
func (r *room) settle(answer int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held.account.NoteProgress(); r.entered && !r.closed {
		r.entered, r.read = false, r.read+min(r.bytes, answer)
		r.held.giveBack(max(r.bytes-answer, 0))
		r.promise()
	}
}
