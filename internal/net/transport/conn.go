package transport

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"sync/atomic"

	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/socket"
)

// Each side opens with magic, one byte of version, and a frame that holds a
// Hello.
const (
	magic   = "SEAM"
	version = 18

	// maxHello has room for credentials that name some 30,000 reboots.
	maxHello = 512 << 10
	maxFrame = 64 << 20
)

// Conn is a connection to a peer, after the hellos. One goroutine may send while
// another receives. Use either frames or the raw Read and Write, not both.
type Conn struct {
	net.Conn
	// Peer is the other side's hello.
	Peer *Hello

	raw    net.Conn     // under TLS
	out    *socket.Conn // between the two
	frames *bufio.Reader
	forget func() // undoes the endpoint's hold on the connection
	// evicted keeps the frames that were already read from being acted on.
	evicted atomic.Bool
}

// Close drops the connection without blocking, as TLS's farewell could.
func (c *Conn) Close() error {
	if c.forget != nil {
		c.forget()
	}
	return c.raw.Close()
}

func (c *Conn) evict() {
	c.evicted.Store(true)
	c.raw.Close()
}

// Send writes one frame.
func (c *Conn) Send(m frame.Message) error {
	_, err := c.Write(frame.Append(nil, m, m.SizeVT()))
	return err
}

// Receive reads one frame of at most limit bytes into m.
func (c *Conn) Receive(m interface{ UnmarshalVT([]byte) error }, limit int) error {
	if c.frames == nil {
		c.frames = bufio.NewReader(c.Conn)
	}
	body, err := frame.Read(c.frames, limit)
	if err != nil {
		return err
	}
	return m.UnmarshalVT(body)
}

func writeHello(w io.Writer, h *Hello) error {
	_, err := w.Write(frame.Append(append([]byte(magic), version), h, h.SizeVT()))
	return err
}

// versionError is a hello in a protocol that this program does not speak.
type versionError byte

func (v versionError) Error() string {
	return fmt.Sprintf("the peer speaks protocol version %d, and this node version %d: they cannot work together (see docs/upgrading.md)", byte(v), version)
}

// readHello reads what follows the magic, and not a byte more.
func readHello(r io.Reader) (*Hello, error) {
	var theirs [1]byte
	if _, err := io.ReadFull(r, theirs[:]); err != nil {
		return nil, err
	}
	if theirs[0] != version {
		return nil, versionError(theirs[0])
	}
	body, err := frame.ReadExactly(r, maxHello)
	if err != nil {
		return nil, err
	}
	h := new(Hello)
	return h, h.UnmarshalVT(body)
}
