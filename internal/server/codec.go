package server

import (
	"errors"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
)

// buffers has more sizes than gRPC's own pool, where anything over 32 KiB costs 1 MiB.
var buffers, _ = mem.NewBinaryTieredBufferPool(8, 10, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22)

// codec uses the generated code of Seam's messages, and reflection for others.
type codec struct{ encoding.CodecV2 }

func newCodec() codec { return codec{encoding.GetCodecV2(proto.Name)} }

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

func (c codec) Marshal(v any) (mem.BufferSlice, error) {
	m, ok := v.(generated)
	if !ok {
		return c.CodecV2.Marshal(v)
	}
	size := m.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buf := make([]byte, size)
		_, err := m.MarshalToSizedBufferVT(buf)
		return mem.BufferSlice{mem.SliceBuffer(buf)}, err
	}
	buf := buffers.Get(size)
	_, err := m.MarshalToSizedBufferVT(*buf)
	return mem.BufferSlice{mem.NewBuffer(buf, buffers)}, err
}

func (c codec) Unmarshal(data mem.BufferSlice, v any) error {
	m, ok := v.(generated)
	if !ok {
		return c.CodecV2.Unmarshal(data, v)
	}
	buf := data.MaterializeToBuffer(buffers)
	defer buf.Free()
	if _, ok := v.(*seampb.RequestBatch); ok && tooDeep(buf.ReadOnlyData(), 0) {
		return errors.New("the batch is malformed, or nested too deeply")
	}
	return m.UnmarshalVT(buf.ReadOnlyData())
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
