package wire

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/internal/base/invariant"
)

// framesField is Batch.frames.
const framesField = 20

// keptAppends is the most room for appends that a free frame keeps.
const keptAppends = 64 << 10

var frames = sync.Pool{New: func() any { return new(Frame) }}

// NewFrame returns an empty frame, in the memory of one that was released.
func NewFrame() *Frame { return frames.Get().(*Frame) }

// Release lets a frame's memory be used again. None has to be released.
func (f *Frame) Release() {
	if invariant.Poison(f.Appends); cap(f.Appends) > keptAppends {
		f.Appends = nil
	}
	*f = Frame{Appends: f.Appends[:0], Acked: f.Acked[:0]}
	frames.Put(f)
}

// Decode is UnmarshalVT, with each frame from NewFrame.
func (b *Batch) Decode(data []byte) error {
	for at := 0; at < len(data); {
		field, kind, size := protowire.ConsumeField(data[at:])
		if size < 0 {
			break
		} else if field != framesField || kind != protowire.BytesType {
			at += size
			continue
		}
		_, _, tag := protowire.ConsumeTag(data[at:])
		body, _ := protowire.ConsumeBytes(data[at+tag:])
		f := NewFrame()
		if err := b.UnmarshalVT(data[:at]); err != nil {
			return err
		} else if err := f.UnmarshalVT(body); err != nil {
			return err
		}
		b.Frames, data, at = append(b.Frames, f), data[at+size:], 0
	}
	return b.UnmarshalVT(data)
}
