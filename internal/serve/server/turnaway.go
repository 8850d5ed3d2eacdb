package server

import (
	"io"
	"time"

	"golang.org/x/net/http2"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/transport"
)

const (
	tooManyConnections = "the node has all the connections that node.memory and its limit on open files allow"
	// turnedAwayAtOnce bounds the refused connections that stay open to be told why.
	turnedAwayAtOnce = 32
	// shutFor is how long a node leads nothing after it has turned away a client that needs the leaders.
	shutFor = 30 * time.Second
)

// Shut reports whether the node has lately turned away a Go client or another node's, which can use a range only through its leader.
func (s *Server) Shut() bool { return int64(time.Since(s.epoch)) < s.shutUntil.Load() }

// turnAway tells a client in its own protocol that there is no place for it, without waiting.
func (s *Server) turnAway(c *transport.Client) {
	if grant := certs.GrantOf(c.TLS); c.Opening == frame.ClientMagic && (s.cfg.Certs == nil || grant.Unlimited()) { // or a limited one could move every leader
		s.shutUntil.Store(int64(time.Since(s.epoch) + shutFor))
	}
	if !s.turningAway.TryAcquire(1) {
		c.SetDeadline(time.Now()) // TLS's farewell must not wait for a write
		c.Close()
		return
	}
	go func() {
		defer s.turningAway.Release(1)
		defer c.Close()
		c.SetDeadline(time.Now().Add(lingerTime))
		if c.Opening == frame.ClientMagic {
			c.Write(frame.Farewell.Append(nil, frame.Bytes(tooManyConnections)))
		} else {
			frames := http2.NewFramer(c, nil)
			frames.WriteSettings()
			frames.WriteGoAway(0, http2.ErrCodeEnhanceYourCalm, []byte(tooManyConnections))
		}
		io.CopyN(io.Discard, c, readBuffer) // closing first would reset the connection, and destroy the reason
	}()
}
