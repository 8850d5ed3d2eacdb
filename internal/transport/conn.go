package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
)

// Each side opens with magic, one byte of version, and a frame that holds a
// Hello. A frame is a 32-bit big-endian length and that many bytes.
const (
	magic   = "SEAM"
	version = 1

	headerSize = 4
	maxHello   = 4 << 10
	maxFrame   = 64 << 20
)

var errOversized = errors.New("oversized frame")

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
	buf = binary.BigEndian.AppendUint32(slices.Grow(buf, headerSize+size), uint32(size))
	if _, err := m.MarshalToSizedBufferVT(buf[len(buf) : len(buf)+size]); err != nil {
		panic(fmt.Sprintf("transport: encoding a %T: %v", m, err))
	}
	return buf[:len(buf)+size]
}

func frameSize(header []byte, limit int) (int, error) {
	size := binary.BigEndian.Uint32(header)
	if size > uint32(limit) {
		return 0, fmt.Errorf("%w: %d bytes, of %d allowed", errOversized, size, limit)
	}
	return int(size), nil
}

// readFrame returns the next frame, which is valid until r is used again.
func readFrame(r *bufio.Reader, limit int) ([]byte, error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	size, err := frameSize(header, limit)
	if err != nil {
		return nil, err
	}
	r.Discard(headerSize)
	if size > r.Size() {
		frame := make([]byte, size)
		_, err := io.ReadFull(r, frame)
		return frame, err
	}
	frame, err := r.Peek(size)
	r.Discard(len(frame))
	return frame, err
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
	var header [1 + headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	if header[0] != version {
		return nil, versionError(header[0])
	}
	size, err := frameSize(header[1:], maxHello)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, err
	}
	h := new(Hello)
	return h, h.UnmarshalVT(frame)
}
