package wire

// Encodable is any of the generated messages.
type Encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encode returns a message's bytes.
func Encode(m Encodable) []byte { return encode(0, m, 0) }

// EncodeAfter returns a tag, followed by a message's bytes.
func EncodeAfter(tag byte, m Encodable) []byte {
	data := encode(1, m, 0)
	data[0] = tag
	return data
}

func encode(prefix int, m Encodable, spare int) []byte {
	size := prefix + m.SizeVT()
	data := make([]byte, size, size+spare)
	if _, err := m.MarshalToSizedBufferVT(data[prefix:]); err != nil {
		panic(err) // generated code has no way to fail
	}
	return data
}
