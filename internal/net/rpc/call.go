package rpc

import (
	"container/list"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

const (
	// maxStreaming is how many streaming calls a connection may have. Each may go on working for ever, at no cost to the client.
	maxStreaming = 256
	// fewCalls may be open even on a connection that crowds the pool, so that one stream does not stop the rest.
	fewCalls = 16
)

var (
	errOverloaded = status.Error(codes.ResourceExhausted, "overloaded: the call would not be answered in time")
	errNoMemory   = status.Error(codes.ResourceExhausted, "overloaded: the node holds too much for this connection")
	errStreams    = status.Error(codes.ResourceExhausted, "the connection has too many streaming calls")
)

// A call is the context of its handler. It has grpc-go's deadline, and its connection's values.
type call struct {
	context.Context
	conn *conn
	// timeout is how long it had at its headers, or 0.
	timeout time.Duration
	// held is what the handler will give back to the account.
	held int64

	// These belong to conn.mu.
	place *list.Element
	since int64
}

type callKey struct{}

func (k *call) Value(key any) any {
	if key == (callKey{}) {
		return k
	}
	if v := k.Context.Value(key); v != nil {
		return v
	}
	return k.conn.ctx.Value(key)
}

// admit judges a call at its headers, on its connection's reader.
func (s *Server) admit(ctx context.Context, info *tap.Info) (context.Context, error) {
	from, _ := peer.FromContext(ctx)
	c := from.LocalAddr.(localAddr).conn
	streaming, known := s.streaming[info.FullMethodName]
	if !known {
		return ctx, status.Errorf(codes.Unimplemented, "there is no method %s", info.FullMethodName)
	} else if c.account.Crowded() && c.open() >= fewCalls {
		return ctx, errNoMemory
	}
	var timeout time.Duration
	if deadline, limited := ctx.Deadline(); limited && !streaming {
		now := time.Now()
		if timeout = deadline.Sub(now); s.shedder.refuses(now, timeout, queue{now.Sub(c.intake.arrived), c.intake.remaining(now)}) {
			return ctx, errOverloaded
		}
	}
	k := &call{Context: ctx, conn: c, timeout: timeout}
	if !streaming {
		s.shedder.begin()
	}
	c.await(k)
	return k, nil
}

func serveUnary(handler grpc.MethodHandler, interceptor grpc.UnaryServerInterceptor) grpc.StreamHandler {
	return func(impl any, stream grpc.ServerStream) error {
		k := stream.Context().Value(callKey{}).(*call)
		defer k.end()
		shedder := &k.conn.s.shedder
		deadline, _ := k.Deadline()
		var err error
		defer func() {
			now := time.Now()
			shedder.end(now, deadline.Sub(now), k.timeout, err == nil && k.timeout > 0)
		}()
		if now := time.Now(); k.timeout > 0 && shedder.startsLate(now, k.timeout-deadline.Sub(now), k.timeout) {
			err = errOverloaded
			return err
		}
		var data mem.BufferSlice
		if err = k.receiveInTurn(stream, &data); err != nil {
			return err
		}
		k.conn.running.Add(1)
		defer k.conn.running.Add(-1)
		resp, err := handler(impl, k, func(request any) error { return k.decode(data, request, callBytes) }, interceptor)
		if err != nil {
			return err
		}
		return k.send(stream, resp)
	}
}

func (k *call) receiveInTurn(stream grpc.ServerStream, data *mem.BufferSlice) error {
	select {
	case k.conn.turns <- struct{}{}:
		defer func() { <-k.conn.turns }()
		return stream.RecvMsg(data)
	case <-k.Done():
		return status.FromContextError(k.Err()).Err()
	}
}

// decode frees data, and keeps the message and some overhead on the account until the call's next message or its end.
func (k *call) decode(data mem.BufferSlice, request any, overhead int64) error {
	c, whole := k.conn, data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer whole.Free()
	data.Free()
	c.arrived(k, whole.Len())
	weight, err := c.s.codec.Weigh(whole.ReadOnlyData(), request)
	if err == nil {
		if err := k.hold(weight, overhead); err != nil {
			return err
		}
		err = c.s.codec.Decode(whole.ReadOnlyData(), request)
	}
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

// hold may refuse a large message. A small one's call was judged at its headers.
func (k *call) hold(weight, overhead int64) error {
	if weight <= streamWindow {
		k.conn.account.Charge(weight + overhead)
	} else if !k.conn.account.Take(weight + overhead) {
		return errNoMemory
	}
	k.held += weight + overhead
	return nil
}

// release gives back what the call's last message took.
func (k *call) release() {
	k.conn.account.Release(k.held)
	k.held = 0
}

func (k *call) end() {
	k.conn.arrived(k, 0)
	k.release()
}

func (k *call) send(stream grpc.ServerStream, response any) error {
	encoded, err := k.conn.encode(response)
	if err != nil {
		return err
	}
	return stream.SendMsg(encoded)
}
