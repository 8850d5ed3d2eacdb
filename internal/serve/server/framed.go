package server

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/memory"
	pb "github.com/seamkv/seam/internal/base/protofield"
	"github.com/seamkv/seam/internal/kv/arena"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/rpc"
	"github.com/seamkv/seam/internal/net/transport"
)

// The numbers of RequestBatch.requests and RequestBatch.questions.
const requestsField, questionsField = 1, 30

// framed is the KV service on a connection of its own.
type framed struct {
	s       *Server
	client  *transport.Client
	in      *bufio.Reader
	trickle trickle
	ctx     context.Context
	cancel  context.CancelFunc
	// held is what the frames in hand take of the account, until release.
	account *memory.Account
	held    int64
	// turn is the reader's, and is held from the decoding of a frame until its requests are in the store.
	turn    rpc.Turn
	decoder arena.Decoder

	sending sync.Mutex
	// deadlineSet is when the time for writes was last extended.
	deadlineSet time.Time
}

func (s *Server) serveFrames(ctx context.Context, c *transport.Client) {
	f := &framed{s: s, client: c, trickle: trickle{from: c.Conn}, account: memory.AccountOf(ctx)}
	f.in = bufio.NewReaderSize(&f.trickle, readBuffer)
	f.ctx, f.cancel = context.WithCancel(ctx)
	defer f.cancel()
	f.turn = rpc.TurnIn(f.ctx)
	context.AfterFunc(f.ctx, func() {
		c.SetDeadline(time.Now()) // TLS's farewell must not wait for a write
		c.Close()
	})
	err := f.open()
	if err == nil {
		err = s.serveStream(f)
	}
	defer time.AfterFunc(lingerTime, f.cancel).Stop()
	f.write(frame.Farewell.Append(nil, frame.Bytes(status.Convert(err).Message())))
	<-f.ctx.Done()
}

func (f *framed) open() error {
	defer time.AfterFunc(openingTime, f.cancel).Stop()
	version, err := f.in.ReadByte()
	if err == nil && version != frame.ClientVersion {
		return fmt.Errorf("the client speaks protocol version %d, and the node version %d: rebuild the program with the Go client of the node's release", version, frame.ClientVersion)
	}
	return err
}

func (f *framed) Context() context.Context { return f.ctx }

func (f *framed) next(in *intake) error {
	for {
		f.trickle.begin(in.st)
		body, err := f.read()
		if err != nil {
			if !errors.Is(err, frame.ErrOversized) && !errors.Is(err, frame.ErrDamaged) {
				f.cancel()
			}
			return err
		}
		switch kind, data := frame.Cut(body); kind {
		case frame.Batch:
			return f.take(data, in)
		case frame.Routes:
			if err := f.answerRoutes(data); err != nil {
				return err
			}
			f.release() // it is never gathered with a batch
		default:
			return fmt.Errorf("a frame of unknown kind %d", kind)
		}
	}
}

// waiting keeps a gathering to what one read of the socket has brought.
func (f *framed) waiting() bool { return frame.Batch.Buffered(f.in) }

func (f *framed) release() {
	if f.held > 0 {
		f.account.Release(f.held)
	}
	f.held = 0
}

// read charges a large frame as its bytes come.
func (f *framed) read() ([]byte, error) {
	return frame.ReadGrowing(f.in, rpc.MaxMessage, func(more int) {
		f.held += int64(more)
		f.account.Charge(int64(more))
	})
}

// take decodes a batch one part at a time, so that no more than a group is ever in hand.
// A part that is malformed ends the stream, and those before it are served.
func (f *framed) take(batch []byte, in *intake) error {
	if err := f.turn.Take(); err != nil {
		return err
	}
	sequence, parts, err := survey(batch)
	if err == nil {
		err = in.begin(sequence, parts)
	}
	defer f.decoder.Expect(0)
	for ; err == nil && len(batch) > 0; parts-- {
		var field protowire.Number
		var part []byte
		switch field, part, batch = cutPart(batch); field {
		case requestsField:
			f.decoder.Expect(max(parts, 1))
			err = f.takeRequest(part, in)
		case questionsField:
			var q seampb.Question
			if err = q.UnmarshalVT(part); err == nil {
				in.addQuestion(&q)
			}
		}
		if err == nil && in.full() {
			f.decoder.Expect(0)
			err = cmp.Or(in.submit(false), in.st.awaitRoom(), f.turn.Take())
		}
	}
	return err
}

// survey returns a batch's sequence, and counts its requests and questions.
func survey(batch []byte) (sequence uint64, parts int, err error) {
	var own seampb.RequestBatch
	for len(batch) > 0 {
		field, _, rest := cutPart(batch)
		if len(rest) == len(batch) || parts > maxParts {
			return 0, 0, errMisshapen
		} else if field != 0 {
			parts++
		} else if err := own.UnmarshalVT(batch[:len(batch)-len(rest)]); err != nil {
			return 0, 0, err
		}
		batch = rest
	}
	return own.Sequence, parts, nil
}

// cutPart takes a field off a batch, unless it is malformed. It returns its number only if it is a request or a question.
func cutPart(batch []byte) (_ protowire.Number, part, rest []byte) {
	if tag, _, part, rest := pb.Cut(batch); tag == requestsField*pb.Number+pb.Bytes || tag == questionsField*pb.Number+pb.Bytes {
		return protowire.Number(tag / pb.Number), part, rest
	}
	_, kind, _ := protowire.ConsumeTag(batch)
	if kind == protowire.StartGroupType {
		return 0, nil, batch
	}
	_, _, size := protowire.ConsumeField(batch)
	return 0, nil, batch[max(size, 0):]
}

func (f *framed) takeRequest(data []byte, in *intake) error {
	rpc.NoteRequest(f.ctx, len(data))
	req, ok := f.decoder.Decode(data)
	if !ok {
		if req.Request = new(seampb.Request); len(data) > shallow {
			return f.takeHeavy(data, req, in)
		} else if err := (codec{}).Decode(data, req.Request); err != nil {
			return err
		}
	}
	in.addRequest(req, len(data))
	return nil
}

// takeHeavy makes a group of one request, which is weighed and charged before it is decoded.
func (f *framed) takeHeavy(data []byte, req arena.Request, in *intake) error {
	f.decoder.Expect(0)
	weight, err := codec{}.Weigh(data, req.Request)
	if err = cmp.Or(err, in.submit(false)); err != nil {
		return err
	}
	f.account.Charge(weight)
	defer f.account.Release(weight)
	if !f.s.decoded.TryAcquire(weight) {
		f.turn.End()
		if err := f.s.decoded.Acquire(f.ctx, weight); err != nil {
			return err
		}
	}
	defer f.s.decoded.Release(weight)
	if err := cmp.Or(f.ctx.Err(), f.turn.Take()); err != nil {
		return err
	}
	if err := (codec{}).Decode(data, req.Request); err != nil {
		return err
	}
	in.addRequest(req, len(data))
	return in.submit(false)
}

func (f *framed) answerRoutes(data []byte) error {
	var req seampb.RoutesRequest
	if err := f.turn.Take(); err != nil {
		return err
	}
	err := req.UnmarshalVT(data)
	if f.turn.End(); err != nil {
		return err
	}
	resp, err := f.s.Routes(f.ctx, &req)
	if err != nil {
		return err
	}
	size := int64(resp.SizeVT())
	f.held += size
	f.account.Charge(size)
	return f.write(frame.Routes.Append(nil, resp))
}

func (f *framed) send(batch []byte) error {
	frame.Batch.Seal(batch)
	return f.write(batch)
}

func (f *framed) write(data []byte) error {
	f.sending.Lock()
	defer f.sending.Unlock()
	if time.Since(f.deadlineSet) > time.Second {
		f.deadlineSet = time.Now()
		f.client.SetWriteDeadline(f.deadlineSet.Add(frameTime))
	}
	_, err := f.client.Write(data)
	if err != nil {
		f.cancel()
	}
	return err
}
