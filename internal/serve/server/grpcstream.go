package server

import (
	"cmp"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/frame"
)

// Stream serves batches of requests.
func (s *Server) Stream(conn seampb.KV_StreamServer) error {
	return s.serveStream(&overGRPC{KV_StreamServer: conn})
}

// overGRPC is the KV service on a gRPC stream, whose batches come decoded.
type overGRPC struct {
	seampb.KV_StreamServer
	out seampb.ResponseBatch
}

func (g *overGRPC) next(in *intake) error {
	batch, err := g.Recv()
	if err != nil {
		return err
	}
	if err := cmp.Or(in.begin(batch.Sequence, len(batch.Requests)+len(batch.Questions)), in.st.awaitTurn(batch)); err != nil {
		return err
	}
	for _, q := range batch.Questions {
		if in.addQuestion(q); in.full() {
			if err := cmp.Or(in.submit(false), in.st.awaitRoom(), in.st.awaitTurn(batch)); err != nil {
				return err
			}
		}
	}
	for _, req := range batch.Requests {
		if in.addRequest(arena.Request{Request: req}, 0); in.full() {
			if err := in.submit(false); err != nil {
				return err
			}
		}
	}
	return nil
}

func (*overGRPC) waiting() bool { return false }
func (*overGRPC) release()      {}

func (g *overGRPC) send(batch []byte) error {
	g.out.ProtoReflect().SetUnknown(batch[frame.KindEnd:]) // which is sent as it is
	defer g.out.Reset()
	return g.Send(&g.out)
}

// awaitTurn comes before work on a batch. While that waits it is charged in full, since a small one was not weighed by its parts.
func (st *stream) awaitTurn(batch *seampb.RequestBatch) error {
	if st.turn.Try() {
		return nil
	}
	var size int64
	for _, req := range batch.Requests {
		size += int64(req.Footprint())
	}
	st.account.Charge(size)
	defer st.account.Release(size)
	return st.turn.Take()
}
