// Package frame cuts a connection into checksummed messages, between nodes and
// between a node and the Go client.
//
// A frame is three 32-bit big-endian numbers and a body: the body's length, the
// CRC32C of the length, and that of the body. The length has its own so that a
// damaged one is noticed at once, and not after waiting for megabytes.
package frame

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
)

// HeaderSize is what a frame adds to its body.
const HeaderSize = 12

// These mean that the other side, or the way from it, is at fault.
var (
	ErrOversized = errors.New("oversized frame")
	ErrDamaged   = errors.New("damaged frame")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// Message is anything that can be put in a frame.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Bytes is a Message that is its own encoding.
type Bytes []byte

func (b Bytes) SizeVT() int { return len(b) }
func (b Bytes) MarshalToSizedBufferVT(buf []byte) (int, error) {
	return copy(buf[len(buf)-len(b):], b), nil
}

// Append adds a frame that holds m, whose size is known, to buf.
func Append(buf []byte, m Message, size int) []byte {
	start := len(buf)
	buf = reserve(buf, size)
	seal(buf[start:], m)
	return buf
}

func reserve(buf []byte, size int) []byte {
	return slices.Grow(buf, HeaderSize+size)[:len(buf)+HeaderSize+size]
}

// seal encodes m into the end of a frame, and fills in the header.
func seal(frame []byte, m Message) {
	body := frame[HeaderSize:]
	if _, err := m.MarshalToSizedBufferVT(body); err != nil {
		panic(fmt.Sprintf("frame: encoding a %T: %v", m, err))
	}
	binary.BigEndian.PutUint32(frame, uint32(len(body)))
	binary.BigEndian.PutUint32(frame[4:], checksum(frame[:4]))
	binary.BigEndian.PutUint32(frame[8:], checksum(body))
}

// parseHeader returns the size and the checksum of the body that follows.
func parseHeader(header []byte, limit int) (size int, sum uint32, err error) {
	switch size := binary.BigEndian.Uint32(header); {
	case checksum(header[:4]) != binary.BigEndian.Uint32(header[4:]):
		return 0, 0, ErrDamaged
	case size > uint32(limit):
		return 0, 0, fmt.Errorf("%w: %d bytes, of %d allowed", ErrOversized, size, limit)
	default:
		return int(size), binary.BigEndian.Uint32(header[8:]), nil
	}
}

func readBody(r io.Reader, body []byte, sum uint32) ([]byte, error) {
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	return verified(body, sum)
}

func growBody(r *bufio.Reader, size int, sum uint32, grew func(more int)) (body []byte, _ error) {
	if _, err := r.Peek(r.Size()); err != nil {
		return nil, err
	}
	for len(body) < size {
		more := min(max(len(body), 2*r.Size()), size-len(body))
		grew(more)
		body = append(make([]byte, 0, len(body)+more), body...)
		if _, err := io.ReadFull(r, body[len(body):cap(body)]); err != nil {
			return nil, err
		}
		body = body[:cap(body)]
	}
	return verified(body, sum)
}

func verified(body []byte, sum uint32) ([]byte, error) {
	if checksum(body) != sum {
		return nil, ErrDamaged
	}
	return body, nil
}

func peekHeader(r *bufio.Reader, limit int) (size int, sum uint32, err error) {
	header, err := r.Peek(HeaderSize)
	if err != nil {
		return 0, 0, err
	}
	return parseHeader(header, limit)
}

// NextSize waits for a frame to begin, and returns the size of its body without taking it.
func NextSize(r *bufio.Reader, limit int) (int, error) {
	size, _, err := peekHeader(r, limit)
	return size, err
}

// Read returns the next frame's body, which is valid until r is used again.
func Read(r *bufio.Reader, limit int) ([]byte, error) { return ReadGrowing(r, limit, nil) }

// ReadGrowing is Read for a sender that may announce more than it sends. A body that r cannot hold
// is given at most twice the memory of what has come, and grew is told of each increase first.
func ReadGrowing(r *bufio.Reader, limit int, grew func(more int)) ([]byte, error) {
	size, sum, err := peekHeader(r, limit)
	if err != nil {
		return nil, err
	}
	r.Discard(HeaderSize)
	if size > r.Size() && grew != nil {
		return growBody(r, size, sum, grew)
	} else if size > r.Size() {
		return readBody(r, make([]byte, size), sum)
	}
	body, err := r.Peek(size)
	if err != nil {
		return nil, err
	}
	r.Discard(size)
	return verified(body, sum)
}

// A Spare has memory for the bodies that a reader's own buffer cannot hold. It is shared between connections, so idle ones keep none.
type Spare struct{ body *[]byte }

var spares = sync.Pool{New: func() any { return new([]byte) }}

// keptBytes is the most that a spare keeps.
const keptBytes = 4 << 20

// Read returns the next frame's body, which is valid until r is used again, or until Release.
func (s *Spare) Read(r *bufio.Reader, limit int) ([]byte, error) {
	size, sum, err := peekHeader(r, limit)
	if err != nil {
		return nil, err
	} else if size <= r.Size() {
		return Read(r, limit)
	}
	r.Discard(HeaderSize)
	if s.body == nil {
		s.body = spares.Get().(*[]byte)
	}
	*s.body = slices.Grow((*s.body)[:0], size)
	return readBody(r, (*s.body)[:size], sum)
}

// Release follows the use of a body.
func (s *Spare) Release() {
	if s.body != nil && cap(*s.body) <= keptBytes {
		spares.Put(s.body)
	}
	s.body = nil
}

// ReadExactly is Read for a connection of which not a byte more may be taken.
func ReadExactly(r io.Reader, limit int) ([]byte, error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size, sum, err := parseHeader(header[:], limit)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(r, int64(size))) // a header alone costs no memory
	if err != nil {
		return nil, err
	} else if len(body) < size {
		return nil, io.ErrUnexpectedEOF
	}
	return verified(body, sum)
}
