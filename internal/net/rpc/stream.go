package rpc

import (
	"context"
	"encoding/binary"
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
	errWrongParts = status.Error(codes.Internal, "the parts do not make up the message")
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
	buf, err := s.call.c.s.encode(message)
	if err != nil {
		return err
	}
	return s.call.sendNext(buf, false)
}

// SendInParts sends one message on the stream of a context, without holding all of it. write sends messages that
// merge into it, and whose sizes add up to size. After an error the stream must send nothing more.
func SendInParts(ctx context.Context, size int, write func(send func(part any) error) error) error {
	call := ctx.Value(callKey{}).(*Call)
	if err := call.sendNext(new(binary.BigEndian.AppendUint32([]byte{0}, uint32(size))), size > 0); err != nil {
		return err
	}
	err := write(func(part any) error {
		data, err := call.c.s.codec.Append(nil, part)
		if size -= len(data); err != nil || size < 0 {
			return errWrongParts
		}
		return call.sendNext(&data, size > 0)
	})
	if err == nil && size != 0 {
		return errWrongParts
	}
	return err
}

// sendNext takes over a buffer, after which a message may be unfinished.
func (call *Call) sendNext(buf *[]byte, unfinished bool) error {
	c := call.c
	c.mu.Lock()
	defer c.unlock()
	if err := call.await(func() bool { return len(call.backlog) == 0 }); err != nil {
		return err
	}
	call.unfinished = unfinished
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
		size, refusal = call.method.messageSize(call.in)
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
