package client

import (
	"bytes"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	pb "github.com/seamkv/seam/internal/base/protofield"
)

// The tags of ResponseBatch.responses, and of the fields that a plain response and its item may have.
const (
	responsesTag = 1*pb.Number + pb.Bytes

	tagTag, timestampTag, itemTag       = 1*pb.Number + pb.Varint, 3*pb.Number + pb.Fixed64, 4*pb.Number + pb.Bytes
	skippedTag, totalTag, byFollowerTag = 5*pb.Number + pb.Varint, 6*pb.Number + pb.Varint, 14*pb.Number + pb.Varint

	valueTag, modifiedTag  = 2*pb.Number + pb.Bytes, 3*pb.Number + pb.Fixed64
	createdTag, versionTag = 4*pb.Number + pb.Fixed64, 5*pb.Number + pb.Varint
)

var errMalformed = errors.New("a malformed batch of responses")

// A response from a connection has one owner, as a call does. An [Op]'s goes back to these pools once its
// [Result] is made. The bytes of a value never do, since they are the caller's.
var (
	responsePool = sync.Pool{New: func() any { return new(seampb.Response) }}
	itemPool     = sync.Pool{New: func() any { return new(seampb.Item) }}
)

func recycleResponse(resp *seampb.Response) {
	if item := resp.Item; item != nil {
		*item = seampb.Item{}
		itemPool.Put(item)
	}
	*resp = seampb.Response{}
	responsePool.Put(resp)
}

// An arrival is a ResponseBatch, whose responses are in answers.
type arrival struct {
	seampb.ResponseBatch
	answers []answer
	spent   []*call

	// lent holds each plain answer to an Op in turn.
	lent     seampb.Response
	lentItem seampb.Item
}

// An answer is a response, and the call that it is for, if that still waits. Nearly all are plain: they say
// how a read or a write of one key went, and take a fraction of a Response's memory.
type answer struct {
	tag uint64
	k   *call
	// full is nil if the answer is plain.
	full *seampb.Response

	timestamp, total           int64
	skipped                    uint32
	byFollower, found          bool
	value                      []byte
	modified, created, version int64
}

// decode is UnmarshalVT, except that it reuses the lists.
func (in *arrival) decode(data []byte) error {
	in.ResponseBatch, in.answers = seampb.ResponseBatch{Words: in.Words[:0]}, in.answers[:0]
	for len(data) > 0 {
		tag, _, encoded, rest := pb.Cut(data)
		if tag == responsesTag {
			in.answers, data = append(in.answers, answer{}), rest
			if err := in.answers[len(in.answers)-1].decode(encoded); err != nil {
				return err
			}
			continue
		}
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return errMalformed
		} else if err := in.UnmarshalVT(data[:size]); err != nil { // which merges
			return err
		}
		data = data[size:]
	}
	return nil
}

func (a *answer) decode(data []byte) error {
	if a.decodePlain(data) {
		a.value = bytes.Clone(a.value)
		return nil
	}
	resp := responsePool.Get().(*seampb.Response)
	if a.found {
		resp.Item = itemPool.Get().(*seampb.Item)
	}
	err := resp.UnmarshalVT(data)
	*a = answer{tag: resp.Tag, full: resp}
	return err
}

func (a *answer) decodePlain(data []byte) bool {
	for len(data) > 0 {
		tag, n, item, rest := pb.Cut(data)
		switch data = rest; tag {
		case tagTag:
			a.tag = n
		case timestampTag:
			a.timestamp = int64(n)
		case itemTag:
			if a.found = true; !a.decodeItem(item) {
				return false
			}
		case skippedTag:
			a.skipped = uint32(n)
		case totalTag:
			a.total = protowire.DecodeZigZag(n)
		case byFollowerTag:
			a.byFollower = n != 0
		default:
			return false
		}
	}
	return true
}

func (a *answer) decodeItem(data []byte) bool {
	for len(data) > 0 {
		tag, n, value, rest := pb.Cut(data)
		switch data = rest; tag {
		case valueTag:
			a.value = value
		case modifiedTag:
			a.modified = int64(n)
		case createdTag:
			a.created = int64(n)
		case versionTag:
			a.version = int64(n)
		default:
			return false
		}
	}
	return true
}

// failure returns the response's error.
func (a *answer) failure() *seampb.Error { return a.full.GetError() }

// response returns one that its call may keep.
func (a *answer) response() *seampb.Response {
	if a.full != nil {
		return a.full
	}
	var item *seampb.Item
	if a.found {
		item = itemPool.Get().(*seampb.Item)
	}
	return a.fill(responsePool.Get().(*seampb.Response), item)
}

// fill puts a plain answer in a response, which may have held another.
func (a *answer) fill(resp *seampb.Response, item *seampb.Item) *seampb.Response {
	resp.Tag, resp.Timestamp, resp.Total, resp.Skipped, resp.ByFollower, resp.Item = a.tag, a.timestamp, a.total, a.skipped, a.byFollower, nil
	if a.found {
		resp.Item, item.Value, item.Modified, item.Created, item.Version = item, a.value, a.modified, a.created, a.version
	}
	return resp
}

// meet gives an answer its call, which may be nil.
func (a *answer) meet(k *call) {
	if a.k = k; k != nil {
		prefetch.Between(&k.mu, &k.astray)
	}
}

// transactionTook returns 0 for any other answer.
func (a *answer) transactionTook(now time.Duration) time.Duration {
	if a.k == nil || a.full.GetResult() == nil {
		return 0
	}
	return now - a.k.sent
}

// together reports whether the answer is plain, and for an Op whose caller is not blocked, and so cannot abandon it.
func (a *answer) together() bool { return a.k != nil && a.full == nil && a.k.isOp && a.k.done != nil }

// deliver gives the calls their answers. What all of a client's calls share is told of most of them together,
// since other processors write to it too. That comes first: a callback may rely on it.
func (in *arrival) deliver(c *Client) {
	var ending, latest int64
	for i := range in.answers {
		if a := &in.answers[i]; a.together() {
			ending, latest = ending+1, max(latest, a.timestamp)
			prefetch.Closure(a.k.done)
		}
	}
	if ending > 0 {
		c.clock.reach(latest)
		c.pending.Add(-ending)
	}
	for i := range in.answers {
		switch a := &in.answers[i]; {
		case a.together():
			k, done := a.k, a.k.done
			k.end(true)
			result, err := k.resultOf(a.fill(&in.lent, &in.lentItem), nil)
			if k.large {
				k.wipe()
			}
			in.spent = append(in.spent, k)
			done(result, err)
		case a.k != nil:
			a.k.answered(a.response())
		}
	}
	c.spareCalls.Put(in.spent...)
	clear(in.spent)
	clear(in.answers)
	in.spent, in.lentItem.Value = in.spent[:0], nil
}
