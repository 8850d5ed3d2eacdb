package arena

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/prefetch"
	pb "github.com/seamkv/seam/internal/base/protofield"
)

// Largest is the most bytes in the encoding of a request that gets an arena.
const Largest = 16 << 10

// The tags of the fields that a plain request may have. One that is added to the protocol
// gets no arena until somebody has seen to it that the store keeps none of its bytes.
const (
	tagTag, writeTag, readTag = 1*pb.Number + pb.Varint, 2*pb.Number + pb.Bytes, 3*pb.Number + pb.Bytes

	// Of a Read. The key is also a Write's.
	keyTag, modeTag, timestampTag = 1*pb.Number + pb.Bytes, 2*pb.Number + pb.Varint, 4*pb.Number + pb.Fixed64
	confirmedTag, witnessedTag    = 5*pb.Number + pb.Varint, 31*pb.Number + pb.Varint
	freshTag, notBeforeTag        = 80*pb.Number + pb.Varint, 81*pb.Number + pb.Fixed64
	moreWitnessesTag              = 280*pb.Number + pb.Varint

	// Of a Write.
	mutationTag, wantPreviousTag = 2*pb.Number + pb.Bytes, 3*pb.Number + pb.Varint
	nonceTag, bornTag, replayTag = 4*pb.Number + pb.Fixed64, 5*pb.Number + pb.Fixed64, 6*pb.Number + pb.Varint
	requestIDTag, dateTag        = 7*pb.Number + pb.Bytes, 100*pb.Number + pb.Fixed64

	// Of a Mutation.
	kindTag, valueTag, deltaTag           = 1*pb.Number + pb.Varint, 2*pb.Number + pb.Bytes, 3*pb.Number + pb.Varint
	floorTag, conditionsTag, otherwiseTag = 4*pb.Number + pb.Varint, 6*pb.Number + pb.Bytes, 7*pb.Number + pb.Bytes
	createsTag, beforeTag                 = 9*pb.Number + pb.Varint, 12*pb.Number + pb.Fixed64
)

// A Decoder takes arenas several at a time, so that their waits for memory overlap. It is for one goroutine.
type Decoder struct{ ready []*Arena }

// Expect says how many requests are left to decode, and comes before each. It must be called with 0 before any wait.
func (d *Decoder) Expect(left int) {
	switch {
	case left == 0:
		arenas.Put(d.ready...)
		clear(d.ready)
		d.ready = d.ready[:0]
	case len(d.ready) == 0:
		d.ready = arenas.Take(d.ready, min(left, prefetch.Group))
		for _, r := range d.ready {
			r.Prefetch(false)
		}
	}
}

// Decode returns the request that some bytes encode, in an arena that keeps a copy of them.
// It reports false if the request is not plain, or is malformed.
func (d *Decoder) Decode(data []byte) (Request, bool) {
	if len(data) > Largest {
		return Request{}, false
	}
	var r *Arena
	if last := len(d.ready) - 1; last >= 0 {
		r, d.ready[last], d.ready = d.ready[last], nil, d.ready[:last]
	} else {
		r = arenas.One()
	}
	if r.reuse(); len(data) <= len(r.bytes) {
		r.used = copy(r.bytes[:], data)
		data = r.bytes[:r.used:r.used]
	} else {
		r.long = append(r.long, data...)
		data = slices.Clip(r.long)
	}
	// Fields that come twice would keep more bytes than the request is charged for.
	if !r.decode(data) || len(data) > len(r.bytes) && len(data) > r.request.SizeVT() {
		r.Release()
		return Request{}, false
	}
	return Request{&r.request, r}, true
}

// Decode is that of a Decoder, for a single request.
func Decode(data []byte) (Request, bool) { return new(Decoder).Decode(data) }

func (r *Arena) decode(data []byte) bool {
	req := &r.request
	for len(data) > 0 {
		tag, n, inner, rest := pb.Cut(data)
		switch data = rest; {
		case tag == tagTag:
			req.Tag = n
		case req.Read != nil, req.Write != nil:
			return false
		case tag == readTag:
			if req.Read = &r.read; !decodeRead(&r.read, inner) {
				return false
			}
		case tag == writeTag:
			if req.Write = &r.write.Write; !r.write.decodePlain(inner) {
				return false
			}
		default:
			return false
		}
	}
	return req.Read != nil || req.Write != nil && !req.Write.DeletesSpan()
}

func decodeRead(read *seampb.Read, data []byte) bool {
	for len(data) > 0 {
		tag, n, bytes, rest := pb.Cut(data)
		switch data = rest; tag {
		case keyTag:
			read.Key = bytes
		case modeTag:
			read.Mode = seampb.Read_Mode(n)
		case timestampTag:
			read.Timestamp = int64(n)
		case confirmedTag:
			read.Confirmed = n != 0
		case witnessedTag:
			read.Witnessed = n != 0
		case freshTag:
			read.Fresh = n != 0
		case notBeforeTag:
			read.NotBefore = int64(n)
		case moreWitnessesTag:
			read.MoreWitnesses = uint32(n)
		default:
			return false
		}
	}
	return true
}

// Decode fills in an empty write, plain or not, which then points into data. It always has a mutation.
func (w *Write) Decode(data []byte) error {
	if w.decodePlain(data) {
		w.plain = !w.DeletesSpan()
		return nil
	}
	*w = Write{}
	w.Mutation = &w.mutation
	return w.UnmarshalVTUnsafe(data)
}

func (w *Write) decodePlain(data []byte) bool {
	for len(data) > 0 {
		tag, n, bytes, rest := pb.Cut(data)
		switch data = rest; tag {
		case keyTag:
			w.Key = bytes
		case mutationTag:
			if w.Mutation != nil || !w.decodeMutation(bytes) {
				return false
			}
		case wantPreviousTag:
			w.WantPrevious = n != 0
		case nonceTag:
			w.Nonce = n
		case bornTag:
			w.Born = int64(n)
		case replayTag:
			w.Replay = n != 0
		case requestIDTag:
			w.RequestId = bytes
		case dateTag:
			w.Date = int64(n)
		default:
			return false
		}
	}
	return w.Mutation != nil
}

func (w *Write) decodeMutation(data []byte) bool {
	m := &w.mutation
	for w.Mutation = m; len(data) > 0; {
		tag, n, bytes, rest := pb.Cut(data)
		var err error
		switch {
		case tag == kindTag:
			m.Kind = seampb.Mutation_Kind(n)
		case tag == valueTag:
			m.Value = bytes
		case tag == deltaTag:
			m.Delta = protowire.DecodeZigZag(n)
		case tag == createsTag:
			m.Creates = n != 0
		case tag == beforeTag:
			m.Before = int64(n)
		case tag == conditionsTag && m.Conditions == nil:
			w.first[0], m.Conditions = &w.condition, w.first[:]
			err = w.condition.UnmarshalVTUnsafe(bytes)
		case tag == conditionsTag, tag == floorTag, tag == otherwiseTag:
			err = m.UnmarshalVTUnsafe(data[:len(data)-len(rest)])
		default:
			return false
		}
		if data = rest; err != nil {
			return false
		}
	}
	return true
}

// Outside wraps requests that lie in no arena.
func Outside(requests ...*seampb.Request) []Request {
	wrapped := make([]Request, len(requests))
	for i, r := range requests {
		wrapped[i].Request = r
	}
	return wrapped
}
