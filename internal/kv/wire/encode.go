package wire

import "slices"

// Encodable is any of the generated messages.
type Encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encode returns a message's bytes.
func Encode(m Encodable) []byte { return encode(nil, 0, m, 0) }

// EncodeAfter returns a tag, followed by a message's bytes.
func EncodeAfter(tag byte, m Encodable) []byte {
	data := encode(nil, 1, m, 0)
	data[0] = tag
	return data
}

func encode(memory []byte, prefix int, m Encodable, spare int) []byte {
	size := prefix + m.SizeVT()
	data := slices.Grow(memory[:0], size+spare)[:size]
	if _, err := m.MarshalToSizedBufferVT(data[prefix:]); err != nil {
		panic(err) // generated code has no way to fail
	}
	return data
}
