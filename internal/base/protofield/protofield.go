// Package protofield cuts a protobuf message into its fields, for the few decoders that every request goes through.
// Each takes the common fields itself, and leaves the rest to the generated code, which also says what is malformed.
package protofield

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// A tag is a field's number times Number, plus its kind.
const (
	Number = 8

	Varint  = uint64(protowire.VarintType)
	Fixed64 = uint64(protowire.Fixed64Type)
	Bytes   = uint64(protowire.BytesType)
)

// Cut takes the first field off a message. Its content is in value, or in data, which points into the message.
// The tag is 0 if the field is malformed, or of none of the three kinds.
func Cut(message []byte) (tag, value uint64, data, rest []byte) {
	if len(message) > 1 && message[0] < 0x80 {
		tag, rest = uint64(message[0]), message[1:]
	} else if long, n := protowire.ConsumeVarint(message); n > 0 && n < len(message) {
		tag, rest = long, message[n:]
	} else {
		return 0, 0, nil, nil
	}
	kind, n := tag%Number, 1
	if kind == Fixed64 && len(rest) >= 8 {
		return tag, binary.LittleEndian.Uint64(rest), nil, rest[8:]
	}
	if value = uint64(rest[0]); value >= 0x80 {
		value, n = protowire.ConsumeVarint(rest)
	}
	switch {
	case n < 0:
	case kind == Varint:
		return tag, value, nil, rest[n:]
	case kind == Bytes && value <= uint64(len(rest)-n):
		end := n + int(value)
		return tag, 0, rest[n:end:end], rest[end:]
	}
	return 0, 0, nil, nil
}
