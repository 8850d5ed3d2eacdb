package rpc

import (
	"bytes"
	"runtime"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// Messages wait in their calls while the output holds outData bytes, so that a
	// large one delays the others little. Other frames cannot wait, so past outMost
	// the reader stops, which is all that a flood from a client that does not read achieves.
	outData = 128 << 10
	outMost = 4 << 20
	// muchOutput is worth a write at once.
	muchOutput = 16 << 10
)

// write sends the output until the connection ends.
func (c *conn) write() {
	var sending bytes.Buffer
	for {
		select {
		case <-c.wake:
		case <-c.ctx.Done():
			return
		}
		c.mu.Lock()
		if c.out.Len() < muchOutput {
			c.mu.Unlock()
			runtime.Gosched() // whoever is ready to run adds to the output first
			c.mu.Lock()
		}
		sending, c.out = c.out, sending
		finished := c.finished()
		c.writing = sending.Len()
		c.holdNow(&c.ledger.output, c.writing)
		c.pump()
		c.room.Signal()
		c.unlock()
		if _, err := sending.WriteTo(c.nc); err != nil {
			return
		}
		if c.writing >= settleBytes {
			c.wakeWriter() // to count it as gone
		}
		if sending.Reset(); sending.Cap() > 4*outData {
			sending = bytes.Buffer{}
		}
		if finished {
			select {
			case <-c.ctx.Done():
			case <-time.After(lingerTime):
			}
			return
		}
	}
}

// handOver has the writer send what the reader has queued, and waits if that is too much.
func (c *conn) handOver(fetched int) {
	c.mu.Lock()
	defer c.unlock()
	c.holdNow(&c.ledger.fetched, fetched)
	c.holdNow(&c.ledger.output, c.out.Len()+c.writing)
	for c.out.Len() > outMost && !c.closed {
		c.wakeWriter()
		c.room.Wait()
	}
}

// The methods from here on run under mu. The framer writes to memory, so it cannot fail.

// send writes a message as far as flow control allows. It reports whether it has
// kept the rest as the call's backlog, of which there must be none before.
func (call *Call) send(message []byte) (kept bool) {
	c := call.c
	if !call.answering {
		call.answering = true
		if c.usual.headers == nil {
			c.usual.headers = c.writeFields(call.id, false, httpOK, grpcContent)
		} else {
			c.writeBlock(call.id, false, c.usual.headers)
		}
	}
	for len(message) > 0 && call.window > 0 && c.canSend() && len(c.blocked) == 0 {
		message = call.sendFrame(message)
	}
	if len(message) == 0 {
		return false
	}
	call.backlog = message
	c.hold(len(message))
	call.queue()
	c.pump()
	return true
}

func (c *conn) canSend() bool { return c.window > 0 && c.out.Len() < outData }

func (call *Call) sendFrame(data []byte) (rest []byte) {
	c := call.c
	n := min(int64(len(data)), frameSize, call.window, c.window)
	c.frames.WriteData(call.id, false, data[:n])
	call.window -= n
	c.window -= n
	return data[n:]
}

// queue gives the call a turn, if only the connection keeps it from sending.
func (call *Call) queue() {
	if !call.queued && len(call.backlog) > 0 && call.window > 0 {
		call.queued, call.c.blocked = true, append(call.c.blocked, call)
	}
}

// pump sends backlogs, a frame from each in turn.
func (c *conn) pump() {
	for len(c.blocked) > 0 && c.canSend() {
		call := c.blocked[0]
		c.blocked[0], c.blocked, call.queued = nil, c.blocked[1:], false
		if len(call.backlog) == 0 || call.window <= 0 {
			continue
		}
		rest := call.sendFrame(call.backlog)
		c.hold(len(rest) - len(call.backlog))
		if call.backlog = rest; len(rest) > 0 {
			call.queue()
			continue
		}
		call.backlog = nil
		if call.signal(); call.status != nil {
			call.sendTrailers()
		}
	}
}

// finish ends the call with a status, once its backlog has been sent.
func (call *Call) finish(st *status.Status) {
	if call.closed.Load() || call.status != nil {
		return
	} else if call.unfinished {
		call.reset(http2.ErrCodeInternal) // trailers cannot follow half a message, and clients take Cancel for their own
		return
	}
	if st.Code() == codes.ResourceExhausted && !strings.Contains(st.Message(), "larger than") { // gRPC has that code for a fixed limit too
		call.c.ledger.account.NoteShed()
	}
	call.status = st
	call.setInput(nil)
	if call.signal(); len(call.backlog) == 0 {
		call.sendTrailers()
	}
}

func (call *Call) sendTrailers() {
	c, block := call.c, new([]byte)
	if call.status == statusOK && call.answering {
		block = &c.usual.success
	}
	if *block != nil {
		c.writeBlock(call.id, true, *block)
	} else if call.answering {
		*block = c.writeFields(call.id, true, appendStatus(nil, call.status)...)
	} else {
		*block = c.writeFields(call.id, true, onlyTrailers(call.status)...)
	}
	call.end()
}

func onlyTrailers(st *status.Status) []hpack.HeaderField {
	return appendStatus([]hpack.HeaderField{httpOK, grpcContent, noCompression}, st)
}

// refuseHTTP ends a request that is not gRPC.
func (call *Call) refuseHTTP(code, why string) {
	fields := []hpack.HeaderField{{Name: ":status", Value: code}, grpcContent}
	call.c.writeFields(call.id, true, appendStatus(fields, status.New(codes.Internal, why))...)
	call.end()
}

func (call *Call) end() {
	if call.ended {
		call.close()
	} else {
		call.reset(http2.ErrCodeNo) // the rest of the request is not wanted
	}
}

func (call *Call) reset(code http2.ErrCode) {
	call.c.frames.WriteRSTStream(call.id, code)
	call.close()
}

// usualBlocks are encoded headers that nearly every call sends, or nil. They refer to
// HPACK's table, and hold until that changes.
type usualBlocks struct{ headers, success, refusal []byte }

// writeFields returns the block if it could be used again: one that takes a byte for
// each field has only referred to the table.
func (c *conn) writeFields(id uint32, last bool, fields ...hpack.HeaderField) []byte {
	c.block.Reset()
	for _, field := range fields {
		c.headers.WriteField(field)
	}
	c.writeBlock(id, last, c.block.Bytes())
	if c.block.Len() == len(fields) {
		return bytes.Clone(c.block.Bytes())
	}
	c.usual = usualBlocks{}
	return nil
}

func (c *conn) writeBlock(id uint32, last bool, block []byte) {
	c.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true, EndStream: last})
}
