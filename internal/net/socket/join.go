package socket

import (
	"errors"
	"net"
	"os"
)

// joined is a connection whose Read gives all that has arrived.
type joined struct {
	net.Conn
	under *Conn
	// err came after some bytes, and is for the next Read.
	err error
}

// Join is for TLS over c, whose Read gives one record however many have come. Its reader
// could not otherwise tell that more is waiting, and would answer each record by itself.
func (c *Conn) Join(secure net.Conn) net.Conn { return &joined{Conn: secure, under: c} }

// NetConn returns the connection that was wrapped.
func (j *joined) NetConn() net.Conn { return j.Conn }

// errNothingYet is a timeout, since TLS can go on after one of those.
var errNothingYet = os.ErrDeadlineExceeded

func (j *joined) Read(p []byte) (int, error) {
	if j.err != nil {
		return 0, j.err
	}
	n, err := j.Conn.Read(p)
	if err != nil {
		return n, err
	}
	j.under.hasty = true
	for more := 0; err == nil && n < len(p); n += more {
		more, err = j.Conn.Read(p[n:])
	}
	if j.under.hasty = false; !errors.Is(err, errNothingYet) {
		j.err = err
	}
	return n, nil
}
