package server

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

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
	if _, ok := v.(*seampb.RequestBatch); ok && tooDeep(data, 0) {
		return errors.New("the batch is malformed, or nested too deeply")
	}
	return m.UnmarshalVT(data)
}

// The generated decoder recurses without limit, so a chain of a million mutations
// would overflow the stack. Chains that pass here are left to the store to judge.
const (
	maxDepth = 1000
	// shallow is a size that cannot nest deeply enough to matter.
	shallow = 16 << 10
)

// chainFields lead from a RequestBatch to a request, its write, its mutation,
// and from there on to each alternative.
var chainFields = []protowire.Number{1, 2, 2, 7}

func tooDeep(message []byte, depth int) bool {
	if len(message) <= shallow || depth > maxDepth {
		return depth > maxDepth
	}
	for len(message) > 0 {
		field, kind, n := protowire.ConsumeTag(message)
		if n < 0 {
			return true
		}
		size := protowire.ConsumeFieldValue(field, kind, message[n:])
		if size < 0 {
			return true // the decoder might read it some other way
		}
		if kind == protowire.BytesType && field == chainFields[min(depth, len(chainFields)-1)] {
			if inner, _ := protowire.ConsumeBytes(message[n:]); tooDeep(inner, depth+1) {
				return true
			}
		}
		message = message[n+size:]
	}
	return false
}
