package rpc

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

// stream is a streaming call as its handler sees it.
type stream struct {
	grpc.ServerStream
	call *call
	// more is set if the client may send more than one message.
	more bool

	// mu orders the handler's end against a reader that outlives it.
	mu    sync.Mutex
	ended bool
}

func serveStreaming(handler grpc.StreamHandler, clientStreams bool) grpc.StreamHandler {
	return func(impl any, inner grpc.ServerStream) error {
		st := &stream{ServerStream: inner, call: inner.Context().Value(callKey{}).(*call), more: clientStreams}
		defer st.end()
		c := st.call.conn
		defer c.streams.Add(-1)
		if c.streams.Add(1) > maxStreaming {
			return errStreams
		}
		// A window's worth may have come before the message that is awaited.
		c.account.Charge(streamWindow)
		defer c.account.Release(streamWindow)
		return handler(impl, st)
	}
}

func (st *stream) end() {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.ended = true
	st.call.end()
}

func (st *stream) Context() context.Context { return st.call }

func (st *stream) SendMsg(m any) error { return st.call.send(st.ServerStream, m) }

func (st *stream) RecvMsg(m any) error {
	st.mu.Lock()
	st.call.release()
	st.mu.Unlock()
	var data mem.BufferSlice
	if err := st.ServerStream.RecvMsg(&data); err != nil {
		return err
	}
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.ended {
		return context.Canceled
	}
	err := st.call.decode(data, m, 0)
	if st.more {
		st.call.conn.await(st.call)
	}
	return err
}
