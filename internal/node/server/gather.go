package server

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/frame"
)

// gatherer receives a stream's batches in order, and joins those that are waiting.
//
// A client sends a batch whenever it has anything, so they are small however far behind the
// node is. Taken one by one they would cost the most just then, and none would be large enough to
// share with another core: the reader would stay behind for as long as the load lasted.
type gatherer struct {
	conn     batches
	sequence uint64
	// err is what ended the last gathering, if that had something to return first.
	err error
}

// next also reports whether any of the batches was empty, which asks for a sign of life.
// They stay charged to the connection until it is called again.
func (g *gatherer) next() (all *seampb.RequestBatch, pinged bool, err error) {
	g.release()
	for g.err == nil && (all == nil || g.waiting()) {
		var batch *seampb.RequestBatch
		if batch, g.err = g.receive(); g.err != nil {
			break
		}
		pinged = pinged || len(batch.Requests)+len(batch.Questions) == 0
		if all == nil {
			all = batch
		} else {
			all.Requests, all.Questions = append(all.Requests, batch.Requests...), append(all.Questions, batch.Questions...)
		}
	}
	if all == nil {
		return nil, false, g.err
	}
	return all, pinged, nil
}

func (g *gatherer) release() {
	if f, ok := g.conn.(*framed); ok {
		f.release()
	}
}

func (g *gatherer) receive() (*seampb.RequestBatch, error) {
	batch, err := g.conn.Recv()
	// A first attempt that came twice would apply twice (R3).
	if g.sequence++; err == nil && batch.Sequence != g.sequence && batch.Sequence != 0 {
		return nil, status.Errorf(codes.Unavailable, "batch %d came in the place of batch %d", batch.Sequence, g.sequence)
	}
	return batch, err
}

// waiting reports whether a whole batch has been read from the socket, so no more than one buffer is gathered.
func (g *gatherer) waiting() bool {
	f, ok := g.conn.(*framed)
	return ok && frame.Batch.Buffered(f.in)
}
