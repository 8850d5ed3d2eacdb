package wire

import (
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/seamkv/seam/internal/base/protofield"
)

// A step's lists repeat their keys' prefixes and their timestamps, and each entry is copied, summed, sent and synced
// on every replica. So one with steps is compressed (journal/decisions/compressed-steps.md). That needs version.Five.

const (
	// compressedTag is that of the field which then stands for all but the checksum.
	compressedTag = 102*pb.Number + pb.Bytes
	// An entry outside these sizes is left as it is. No header can then ask for much memory.
	leastCompressed, mostCompressed = 256, 16 << 20
)

// CompressIn returns a shorter form of what EncodeChecked has made of some writes, in the place of an earlier result. It is empty if there is none.
func CompressIn(memory, entry []byte) []byte {
	if len(entry) < leastCompressed || len(entry) > mostCompressed {
		return memory[:0]
	}
	const mostHeader = 8 // the entry's tag, and the field's tag and length
	body := entry[1 : len(entry)-ChecksumSize]
	memory = slices.Grow(memory[:0], mostHeader+s2.MaxEncodedLen(len(body))+ChecksumSize)
	block := s2.Encode(memory[mostHeader:cap(memory)], body)
	if len(block) > len(body)-len(body)/8 {
		return memory
	}
	return appendChecksum(protowire.AppendBytes(protowire.AppendVarint(append(memory, entry[0]), compressedTag), block))
}

// compressedIn returns nil unless some encoded writes are compressed.
func compressedIn(data []byte) (block []byte) {
	if tag, _, block, _ := pb.Cut(data); tag == compressedTag {
		return block
	}
	return nil
}

// Saved returns by how many bytes compression has shortened some encoded writes.
func Saved(data []byte) int {
	block := compressedIn(data)
	if size, err := s2.DecodedLen(block); err == nil {
		return max(size-len(block), 0)
	}
	return 0
}

// expand returns encoded writes that are not compressed. It takes new memory for that, since a range may keep a step's keys.
func expand(data []byte) ([]byte, error) {
	block := compressedIn(data)
	if block == nil {
		return data, nil
	} else if Saved(data) > mostCompressed {
		return nil, errMalformed
	}
	return s2.Decode(nil, block)
}
