package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"slices"
)

// Each side opens with magic, one byte of version, and a frame that holds a
// Hello. A frame is three 32-bit big-endian numbers and a body: the body's length,
// the CRC32C of the length, and that of the body. The length has its own so that a
// damaged one is noticed at once, and not after waiting for megabytes.
const (
	magic   = "SEAM"
	version = 2

	headerSize = 12
	maxHello   = 4 << 10
	maxFrame   = 64 << 20
)

var (
	errOversized = errors.New("oversized frame")
	errDamaged   = errors.New("damaged frame")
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

func (b Bytes) SizeVT() int                                    { return len(b) }
func (b Bytes) MarshalToSizedBufferVT(buf []byte) (int, error) { return copy(buf, b), nil }

// Conn is a connection to a peer, after the hellos. One goroutine may send while
// another receives. Use either frames or the raw Read and Write, not both.
type Conn struct {
	net.Conn
	// Peer is the other side's hello.
	Peer *Hello

	raw    net.Conn // under TLS
	frames *bufio.Reader
	forget func() bool // undoes the endpoint's hold on the connection
}

// Close drops the connection without blocking, as TLS's farewell could.
func (c *Conn) Close() error {
	if c.forget != nil {
		c.forget()
	}
	return c.raw.Close()
}

// Send writes one frame.
func (c *Conn) Send(m Message) error {
	_, err := c.Write(appendFrame(nil, m, m.SizeVT()))
	return err
}

// Receive reads one frame of at most limit bytes into m.
func (c *Conn) Receive(m interface{ UnmarshalVT([]byte) error }, limit int) error {
	if c.frames == nil {
		c.frames = bufio.NewReader(c.Conn)
	}
	frame, err := readFrame(c.frames, limit)
	if err != nil {
		return err
	}
	return m.UnmarshalVT(frame)
}

func appendFrame(buf []byte, m Message, size int) []byte {
	start := len(buf)
	buf = slices.Grow(buf, headerSize+size)[:start+headerSize+size]
	header, body := buf[start:], buf[start+headerSize:]
	if _, err := m.MarshalToSizedBufferVT(body); err != nil {
		panic(fmt.Sprintf("transport: encoding a %T: %v", m, err))
	}
	binary.BigEndian.PutUint32(header, uint32(size))
	binary.BigEndian.PutUint32(header[4:], checksum(header[:4]))
	binary.BigEndian.PutUint32(header[8:], checksum(body))
	return buf
}

// parseHeader returns the size and the checksum of the body that follows.
func parseHeader(header []byte, limit int) (size int, sum uint32, err error) {
	switch size := binary.BigEndian.Uint32(header); {
	case checksum(header[:4]) != binary.BigEndian.Uint32(header[4:]):
		return 0, 0, errDamaged
	case size > uint32(limit):
		return 0, 0, fmt.Errorf("%w: %d bytes, of %d allowed", errOversized, size, limit)
	default:
		return int(size), binary.BigEndian.Uint32(header[8:]), nil
	}
}

// readBody reads a body into memory of its own.
func readBody(r io.Reader, size int, sum uint32) ([]byte, error) {
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	return verified(body, sum)
}

func verified(body []byte, sum uint32) ([]byte, error) {
	if checksum(body) != sum {
		return nil, errDamaged
	}
	return body, nil
}

// readFrame returns the next frame's body, which is valid until r is used again.
func readFrame(r *bufio.Reader, limit int) ([]byte, error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	size, sum, err := parseHeader(header, limit)
	if err != nil {
		return nil, err
	}
	r.Discard(headerSize)
	if size > r.Size() {
		return readBody(r, size, sum)
	}
	body, err := r.Peek(size)
	if err != nil {
		return nil, err
	}
	r.Discard(size)
	return verified(body, sum)
}

func writeHello(w io.Writer, h *Hello) error {
	_, err := w.Write(appendFrame(append([]byte(magic), version), h, h.SizeVT()))
	return err
}

// versionError is a hello in a protocol that this program does not speak.
type versionError byte

func (v versionError) Error() string {
	return fmt.Sprintf("the peer speaks protocol version %d, and this node version %d", byte(v), version)
}

// readHello reads what follows the magic, and not a byte more.
func readHello(r io.Reader) (*Hello, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:1]); err != nil {
		return nil, err
	}
	if header[0] != version {
		return nil, versionError(header[0])
	}
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size, sum, err := parseHeader(header[:], maxHello)
	if err != nil {
		return nil, err
	}
	frame, err := readBody(r, size, sum)
	if err != nil {
		return nil, err
	}
	h := new(Hello)
	return h, h.UnmarshalVT(frame)
}
