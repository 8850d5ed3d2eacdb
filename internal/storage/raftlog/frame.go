package raftlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A frame is what one sync writes: a header and whole batches of records. It
// is recovered entirely or not at all. The header is, in little-endian order:
//
//	 0  segment number   tells it from a frame left by the file's earlier use
//	 8  position         of this header in the stream; exposes lost frames
//	16  sequence         counts frames
//	24  payload length
//	32  format version
//	36  payload checksum
//	40  header checksum
//
// A frame is written only after the one before it is durable. So only the last
// can be torn, and a sound header after a bad frame proves corruption.
const (
	headerBytes   = 44
	formatVersion = 6
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

type header struct {
	position, sequence, length uint64
	version, checksum          uint32
}

// seal fills in the header at the front of a frame's bytes.
func seal(frame []byte, segment, position, sequence uint64) {
	header{position, sequence, uint64(len(frame) - headerBytes), formatVersion, checksum(frame[headerBytes:])}.put(frame, segment)
}

func (h header) put(b []byte, segment uint64) {
	le := binary.LittleEndian
	le.PutUint64(b, segment)
	le.PutUint64(b[8:], h.position)
	le.PutUint64(b[16:], h.sequence)
	le.PutUint64(b[24:], h.length)
	le.PutUint32(b[32:], h.version)
	le.PutUint32(b[36:], h.checksum)
	le.PutUint32(b[40:], checksum(b[:40]))
}

// parseHeader reads the header at the front of b, if a sound one of this
// segment is there.
func parseHeader(b []byte, segment uint64) (header, bool) {
	le := binary.LittleEndian
	if len(b) < headerBytes || le.Uint64(b) != segment || le.Uint32(b[40:]) != checksum(b[:40]) {
		return header{}, false
	}
	return header{
		position: le.Uint64(b[8:]),
		sequence: le.Uint64(b[16:]),
		length:   le.Uint64(b[24:]),
		version:  le.Uint32(b[32:]),
		checksum: le.Uint32(b[36:]),
	}, true
}

// payload returns the records of the frame at the front of b, if they are whole.
func (h header) payload(b []byte) ([]byte, bool) {
	b = b[headerBytes:]
	if h.length > uint64(len(b)) || checksum(b[:h.length]) != h.checksum {
		return nil, false
	}
	return b[:h.length], true
}

// laterHeader returns b from the next header of this segment on, not counting one at its front, or nil.
func laterHeader(b []byte, segment uint64) []byte {
	tag := binary.LittleEndian.AppendUint64(nil, segment)
	for len(b) > headerBytes {
		i := bytes.Index(b[1:], tag)
		if i < 0 {
			break
		}
		b = b[1+i:]
		if _, ok := parseHeader(b, segment); ok {
			return b
		}
	}
	return nil
}
