package server

import (
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/replica/admission"
	"github.com/seamkv/seam/internal/net/frame"
)

const (
	// responseOverhead is what a queued response is charged beyond its encoding.
	responseOverhead = 256
	// A largeResponse for which the pool has no room becomes an error.
	largeResponse = 1 << 10

	// A chunk fits the buffer that a client reads into. trailerBytes of it are left for the batch's own fields.
	chunkBytes, trailerBytes = 32 << 10, 256
	// A response of more than sharedBytes has a chunk of its own, whose memory is kept if it is within keptBytes.
	sharedBytes, keptBytes = chunkBytes / 2, 2 << 20

	// A stream that gets busyResponses in each sendGap is written to no more often than that, or than its
	// client writes. The last fewOwed responses that a client is waiting for are never held.
	sendGap                = 400 * time.Microsecond
	busyResponses, fewOwed = 8, 12

	// The numbers of ResponseBatch.responses and ResponseBatch.words.
	responsesField, wordsField = 1, 30
)

// A chunk is a ResponseBatch that is being encoded, after room for a frame's header.
type chunk struct {
	data []byte
	// charged is its part of the stream's backlog.
	charged int64
}

// Idle streams keep no chunk.
var sharedChunks, largeChunks sync.Pool

// newChunk returns one with room for a message of some size, and less than twice the memory that it asks for.
func newChunk(size int) *chunk {
	pool, want := &sharedChunks, chunkBytes
	if size > sharedBytes {
		pool, want = &largeChunks, max(size+2*trailerBytes, chunkBytes+1)
	}
	if c, _ := pool.Get().(*chunk); c != nil && want <= cap(c.data) && cap(c.data) < 2*want {
		return c
	}
	return &chunk{data: make([]byte, frame.KindEnd, want)}
}

func (c *chunk) release() {
	switch c.data, c.charged = c.data[:frame.KindEnd], 0; {
	case cap(c.data) == chunkBytes:
		sharedChunks.Put(c)
	case cap(c.data) <= keptBytes:
		largeChunks.Put(c)
	}
}

func (c *chunk) fits(size int) bool { return len(c.data)+size+trailerBytes <= cap(c.data) }

func (c *chunk) add(field protowire.Number, m frame.Message, size int, cost int64) {
	c.data = protowire.AppendVarint(protowire.AppendTag(c.data, field, protowire.BytesType), uint64(size))
	c.data, c.charged = c.data[:len(c.data)+size], c.charged+cost
	_, _ = m.MarshalToSizedBufferVT(c.data) // cannot fail: the size is right
}

// encode runs under mu, and adds a message to those that wait to be sent. It lets go of mu while it encodes a large one.
// wakeSender must follow.
func (st *stream) encode(field protowire.Number, m frame.Message, size int, cost int64) {
	if st.backlog += cost; size > sharedBytes {
		st.mu.Unlock()
		c := newChunk(size)
		c.add(field, m, size, cost)
		st.mu.Lock()
		st.full = append(st.full, c)
		return
	}
	if st.open != nil && !st.open.fits(size) {
		st.full, st.open = append(st.full, st.open), nil
	}
	if st.open == nil {
		st.open = newChunk(size)
	}
	st.open.add(field, m, size, cost)
}

// wakeSender runs under mu.
func (st *stream) wakeSender() {
	if !st.woken && !st.holding && (st.rest == 0 || st.owed == 0 || len(st.full) > 0) {
		st.woken = true
		signal(st.wake)
	}
}

func (st *stream) queued() bool { return st.open != nil || len(st.full) > 0 }

// outlet queues the responses to one group of requests. It encodes them before it returns.
type outlet struct {
	st     *stream
	share  int64
	writes bool
	// counted is set if they are among those that the stream is owed.
	counted bool
}

func (o *outlet) Respond(resp *seampb.Response) { o.respond(resp, time.Since(o.st.s.epoch)) }

func (o *outlet) respond(resp *seampb.Response, now time.Duration) {
	st, size := o.st, resp.SizeVT()
	st.mu.Lock()
	defer st.mu.Unlock()
	st.account.Charge(o.put(resp, size))
	st.sendSoon(1, now)
}

// putOwn queues the stream's own answers, among some that are all for tickets, and returns the others.
func (st *stream) putOwn(answers []admission.Answer, now time.Duration) (others []admission.Answer) {
	others = answers[:0]
	var owed int64
	st.mu.Lock()
	defer st.mu.Unlock()
	for _, a := range answers {
		if o := &a.To.(*ticket).out; o.st == st {
			owed += o.put(a.Response, a.Response.SizeVT())
		} else {
			others = append(others, a)
		}
	}
	st.account.Charge(owed)
	st.sendSoon(len(answers)-len(others), now)
	return others
}

// sendSoon runs under mu, after some responses have been put.
func (st *stream) sendSoon(responses int, now time.Duration) {
	if !st.cork.Holds(now, responses) || st.owed < fewOwed || len(st.full) > 0 {
		st.wakeSender()
	}
}

// put runs under mu, and returns what the account is yet to be charged.
func (o *outlet) put(resp *seampb.Response, size int) (owed int64) {
	st, cost := o.st, int64(size+responseOverhead)
	if o.writes && len(st.grant.AppendOnly) > 0 {
		st.noteDecline(resp)
	}
	switch {
	case st.ended:
	case cost <= largeResponse || resp.Error != nil:
		st.encode(responsesField, resp, size, cost)
		owed = cost
	case st.account.TakeBeside(st.backlog, cost):
		st.encode(responsesField, resp, size, cost)
	default:
		shed := &seampb.Response{Tag: resp.Tag, Error: &seampb.Error{Code: seampb.Error_OVERLOADED, Message: "the client is not reading its responses"}}
		if st.account.NoteShed(); o.writes {
			shed.Error.Code = seampb.Error_UNKNOWN_OUTCOME
		}
		st.encode(responsesField, shed, shed.SizeVT(), responseOverhead)
		owed = responseOverhead
	}
	if o.counted {
		st.owed--
	}
	st.inFlight -= o.share // only now, or the stream might end without the response
	return owed
}
