package server

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/seampb"
)

// codec uses the generated code of Seam's messages, and reflection for others.
type codec struct{}

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

func (codec) Append(buf []byte, v any) ([]byte, error) {
	m, ok := v.(generated)
	if !ok {
		return proto.MarshalOptions{}.MarshalAppend(buf, v.(proto.Message))
	}
	size := m.SizeVT()
	buf = slices.Grow(buf, size)[:len(buf)+size]
	_, err := m.MarshalToSizedBufferVT(buf)
	return buf, err
}

func (codec) Decode(data []byte, v any) error {
	m, ok := v.(generated)
	if !ok {
		return proto.Unmarshal(data, v.(proto.Message))
	}
	if err := m.UnmarshalVT(data); err != nil || len(data) <= maxSurplus || len(data) <= m.SizeVT()+maxSurplus {
		return err
	}
	plain, err := codec{}.Append(nil, m)
	if err != nil {
		return err
	}
	proto.Reset(v.(proto.Message))
	return m.UnmarshalVT(plain)
}

// A field may come twice, and the decoder keeps the first one's buffer for the second. Requests are
// charged for what they hold, so one that came in maxSurplus more than that is decoded afresh.
const maxSurplus = 128

// Two bytes can encode a message that takes two hundred, and the generated decoders recurse without
// limit. So a request is measured before it is decoded. Of a tiny one only the top is, and so of a batch
// that is too small to nest deeply, whose requests are each charged their footprint before they wait.
const (
	tiny      = 256
	shallow   = 16 << 10
	partBytes = 192
	maxParts  = 128 << 10
	maxDepth  = 1000
)

var errMisshapen = fmt.Errorf("the request is malformed, has too many parts (the limit is %d), or is nested too deeply", maxParts)

func (codec) Weigh(data []byte, v any) (int64, error) {
	if _, batch := v.(*seampb.RequestBatch); len(data) <= tiny || batch && len(data) <= shallow {
		return int64(2*len(data) + countFields(data)*partBytes), nil
	}
	parts := 0
	if !countParts(data, v.(proto.Message).ProtoReflect().Descriptor(), 0, &parts) {
		return 0, errMisshapen
	}
	return int64(len(data) + parts*partBytes), nil
}

func countFields(data []byte) (fields int) {
	for ; len(data) > 0; fields++ {
		_, _, n := protowire.ConsumeField(data)
		if n < 0 {
			break // the decoder will say so
		}
		data = data[n:]
	}
	return fields
}

// countParts adds up the messages and the elements of lists within a message, and reports whether it is in bounds.
func countParts(data []byte, message protoreflect.MessageDescriptor, depth int, parts *int) bool {
	for len(data) > 0 {
		number, kind, n := protowire.ConsumeTag(data)
		if n < 0 || depth > maxDepth || kind == protowire.StartGroupType {
			return false
		}
		size := protowire.ConsumeFieldValue(number, kind, data[n:])
		if size < 0 {
			return false // the decoder might read it some other way
		}
		if field := message.Fields().ByNumber(number); field != nil && (field.Message() != nil || field.IsList()) {
			if *parts++; *parts > maxParts {
				return false
			}
			if inner, _ := protowire.ConsumeBytes(data[n:]); field.Message() != nil && kind == protowire.BytesType && !countParts(inner, field.Message(), depth+1, parts) {
				return false
			}
		}
		data = data[n+size:]
	}
	return true
}
