package rpc

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

var (
	errEnded      = status.Error(codes.Canceled, "the call has ended")
	errNoMetadata = errors.New("rpc: metadata is not supported")
)

// stream is a call as a streaming handler sees it: a grpc.ServerStream.
type stream struct {
	call *Call
	ctx  context.Context
}

func (call *Call) runStream() {
	c, ctx := call.c, call.context()
	defer context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.unlock()
		if !call.closed.Load() && len(call.backlog) > 0 {
			call.reset(http2.ErrCodeCancel) // trailers cannot follow half a message
		}
		call.finish(statusOf(ctx.Err()))
	})()
	st := statusOf(call.method.stream(call.method.impl, stream{call, ctx}))
	c.mu.Lock()
	defer c.unlock()
	call.stopRunning()
	c.streaming--
	call.finish(st)
}

// await runs under mu, and waits until ready or the call's end.
func (call *Call) await(ready func() bool) error {
	if call.changed == nil {
		call.changed = sync.NewCond(&call.c.mu)
	}
	for !call.closed.Load() && call.status == nil {
		if ready() {
			return nil
		}
		call.changed.Wait()
	}
	return errEnded
}

// SendMsg waits until the message before it has left the call.
func (s stream) SendMsg(message any) error {
	call, c := s.call, s.call.c
	buf, err := c.s.encode(message)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.unlock()
	if err := call.await(func() bool { return len(call.backlog) == 0 }); err != nil {
		return err
	}
	call.sendBuffer(buf)
	return nil
}

func (s stream) RecvMsg(message any) error {
	data, err := s.call.receive()
	if err != nil {
		return err
	}
	return s.call.decode(data, message)
}

func (call *Call) receive() ([]byte, error) {
	call.c.mu.Lock()
	defer call.c.unlock()
	var size int
	var refusal *status.Status
	err := call.await(func() bool {
		size, refusal = messageSize(call.in)
		return len(call.in) >= size || call.ended
	})
	switch {
	case err != nil:
		return nil, err
	case len(call.in) == 0:
		return nil, io.EOF
	case len(call.in) < size:
		refusal = errNotOneMessage
	}
	if refusal != nil {
		call.finish(refusal)
		return nil, refusal.Err()
	}
	data, rest := call.in[prefixSize:size], call.in[size:]
	if len(rest) == 0 {
		rest = nil
	}
	call.setInput(rest)
	call.release(size)
	return data, nil
}

func (s stream) Context() context.Context   { return s.ctx }
func (stream) SetHeader(metadata.MD) error  { return errNoMetadata }
func (stream) SendHeader(metadata.MD) error { return errNoMetadata }
func (stream) SetTrailer(metadata.MD)       {}
