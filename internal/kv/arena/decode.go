package arena

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
)

// Largest is the most bytes in the encoding of a request that gets an arena.
const Largest = 16 << 10

// The fields that hold messages.
const (
	writeField, readField = 2, 3 // of a Request
	mutationField         = 2    // of a Write
	conditionsField       = 6    // of a Mutation
)

// fields is a set of field numbers. A request with any other is not plain, so one that is added to the
// protocol gets no arena until somebody has seen to it that the store keeps none of its bytes.
type fields [512]bool

func fieldsOf(numbers ...int) (set fields) {
	for _, n := range numbers {
		set[n] = true
	}
	return set
}

var (
	requestFields  = fieldsOf(1, writeField, readField)
	readFields     = fieldsOf(1, 2, 4, 5, 31, 80, 81, 280)
	writeFields    = fieldsOf(1, mutationField, 3, 4, 5, 6, 7, 100)
	mutationFields = fieldsOf(1, 2, 3, 4, conditionsField, 7, 9)
)

// Decode returns the request that some bytes encode, in an arena that keeps a copy of them.
// It reports false if the request is not plain, or is malformed.
func Decode(data []byte) (Request, bool) {
	if len(data) > Largest {
		return Request{}, false
	}
	r := take()
	if len(data) <= len(r.bytes) {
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

// Each message is cut around the first that it holds, which then lies in the arena. The generated code decodes the
// pieces in order, and that is the same as decoding the whole.
func (r *Arena) decode(data []byte) bool {
	p, ok := cut(data, &requestFields, writeField, readField)
	if !ok || r.request.UnmarshalVTUnsafe(p.before) != nil {
		return false
	}
	switch p.field {
	case readField:
		r.request.Read = &r.read
		_, ok = cut(p.inner, &readFields, 0, 0)
		ok = ok && r.read.UnmarshalVTUnsafe(p.inner) == nil
	case writeField:
		r.request.Write = &r.write.Write
		ok = r.write.decodePlain(p.inner)
	}
	return ok && p.field != 0 && !p.again && r.request.UnmarshalVTUnsafe(p.after) == nil && !r.request.Write.DeletesSpan()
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
	p, ok := cut(data, &writeFields, mutationField, mutationField)
	w.Mutation = &w.mutation
	return ok && p.field != 0 && !p.again && w.UnmarshalVTUnsafe(p.before) == nil && w.decodeMutation(p.inner) && w.UnmarshalVTUnsafe(p.after) == nil
}

func (w *Write) decodeMutation(data []byte) bool {
	p, ok := cut(data, &mutationFields, conditionsField, conditionsField)
	if !ok || w.mutation.UnmarshalVTUnsafe(p.before) != nil {
		return false
	} else if p.field == 0 {
		return true
	}
	w.first[0], w.mutation.Conditions = &w.condition, w.first[:]
	return w.condition.UnmarshalVTUnsafe(p.inner) == nil && w.mutation.UnmarshalVTUnsafe(p.after) == nil
}

// pieces is a message, cut around one field. If field is 0, it is all in before.
type pieces struct {
	before, inner, after []byte
	field                protowire.Number
	// again is set if after has another of the fields that were sought.
	again bool
}

// cut seeks the first field that has one of two numbers. It reports false unless all the fields are allowed.
func cut(data []byte, allowed *fields, one, other protowire.Number) (p pieces, ok bool) {
	p.before = data
	for at := 0; at < len(data); {
		number, kind, tag := protowire.ConsumeTag(data[at:])
		if tag < 0 || int(number) >= len(allowed) || !allowed[number] || kind == protowire.StartGroupType {
			return p, false
		}
		size := protowire.ConsumeFieldValue(number, kind, data[at+tag:])
		switch sought := number == one || number == other; {
		case size < 0, sought && kind != protowire.BytesType:
			return p, false
		case sought && p.field != 0:
			p.again = true
		case sought:
			p.before, p.after, p.field = data[:at], data[at+tag+size:], number
			p.inner, _ = protowire.ConsumeBytes(data[at+tag:])
		}
		at += tag + size
	}
	return p, true
}

// Outside wraps requests that lie in no arena.
func Outside(requests ...*seampb.Request) []Request {
	wrapped := make([]Request, len(requests))
	for i, r := range requests {
		wrapped[i].Request = r
	}
	return wrapped
}
