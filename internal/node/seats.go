package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/preauth"
	"github.com/seamkv/seam/internal/serve/server"
)

var errNoSeat = errors.New("the node has too many connections")

// seats holds the connections of the HTTP port to the same limits as those of the main port: each that shows a
// certificate, and each that calls the API of an insecure node. The others keep their places at the listener, which bounds them.
type seats struct {
	server *server.Server
	byConn sync.Map
}

// A seat belongs to its connection's goroutine.
type seat struct {
	conn  net.Conn
	ctx   context.Context // nil until it has a place
	leave func()
}

type seatKey struct{}

func (ss *seats) open(ctx context.Context, conn net.Conn) context.Context {
	s := &seat{conn: conn}
	ss.byConn.Store(conn, s)
	if secure, ok := conn.(*tls.Conn); ok {
		state := secure.ConnectionState()
		if s.conn = secure.NetConn(); certs.RoleOf(&state) != "" && !ss.take(s, &state) {
			s.conn.Close()
		}
	}
	return context.WithValue(ctx, seatKey{}, s)
}

func (ss *seats) take(s *seat, state *tls.ConnectionState) bool {
	if s.ctx, s.leave = ss.server.Seat(s.conn.RemoteAddr(), state); s.ctx != nil {
		context.AfterFunc(s.ctx, func() { s.conn.Close() })
	}
	return s.ctx != nil
}

// of returns the context of the calls of a request's connection.
func (ss *seats) of(r *http.Request) (context.Context, error) {
	s := r.Context().Value(seatKey{}).(*seat)
	if s.ctx == nil {
		if r.TLS != nil || !ss.take(s, nil) {
			return nil, errNoSeat
		}
		s.conn.(*preauth.Conn).Admit()
	}
	return s.ctx, nil
}

func (ss *seats) close(conn net.Conn, change http.ConnState) {
	if change != http.StateClosed {
		return
	}
	if s, _ := ss.byConn.LoadAndDelete(conn); s.(*seat).ctx != nil {
		s.(*seat).leave()
	}
}

// screen ends the connection of a caller in doubt, unless Grant.Screen allows both its request and the answer.
func screen(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s := r.Context().Value(seatKey{}).(*seat); s.ctx != nil && certs.GrantIn(s.ctx).InDoubt() {
			if w = (screenedWriter{w, s}); s.screen() != nil {
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

func (s *seat) screen() error {
	err := certs.GrantIn(s.ctx).Screen(s.ctx)
	if err != nil {
		s.conn.Close()
	}
	return err
}

type screenedWriter struct {
	http.ResponseWriter
	seat *seat
}

func (w screenedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w screenedWriter) Write(p []byte) (int, error) {
	if err := w.seat.screen(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}
