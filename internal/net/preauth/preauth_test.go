package preauth

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/socket"
)

const waitTimeout = 20 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// echo serves TLS in so many places. It returns the configuration of a client with a certificate.
func echo(t *testing.T, places int) (*Listener, *tls.Config) {
	dir := t.TempDir()
	must(0, certs.Generate(dir, nil))
	l := must(Listen("127.0.0.1:0"))
	l.places = places
	secure := l.TLS(must(certs.Load(dir, certs.Node)).Server(tls.VerifyClientCertIfGiven), time.Hour, func(net.Addr, error) {})
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := secure.Accept(); err == nil; conn, err = secure.Accept() {
			go func() { io.Copy(conn, conn); conn.Close() }()
		}
	}()
	config := must(certs.ClientTLS(dir))
	config.ServerName = "localhost"
	return l, config
}

func dial(t *testing.T, l *Listener, from string) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", l.Addr().String())
	if err != nil {
		t.Skip(err) // not every system has all of 127/8
	}
	conn.SetDeadline(time.Now().Add(waitTimeout))
	t.Cleanup(func() { conn.Close() })
	return conn
}

func roundTrip(conn net.Conn) error {
	_, err := conn.Write([]byte{1})
	if err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return err
}

func TestStrangersMakeRoom(t *testing.T) {
	const places, strangers = 8, 40
	l, certified := echo(t, places)
	established, distant := tls.Client(dial(t, l, "127.0.0.1"), certified), dial(t, l, "127.0.0.2")
	must(0, roundTrip(established))
	for i := range strangers {
		if conn := dial(t, l, "127.0.0.1"); i%2 == 0 { // the others say nothing at all
			go roundTrip(tls.Client(conn, &tls.Config{InsecureSkipVerify: true}))
		}
	}
	for name, conn := range map[string]net.Conn{
		"a new client": tls.Client(dial(t, l, "127.0.0.3"), certified), "an established client": established,
	} {
		if err := roundTrip(conn); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := roundTrip(tls.Client(distant, certified)); err != nil {
		t.Errorf("a slow client at another address: %v", err)
	}
	if kept := strangers - int(l.Evicted()); kept > places {
		t.Errorf("%d strangers were kept, in %d places", kept, places)
	}
}

// A farConn is a client's connection, on which every answer is later than the grace.
type farConn struct {
	net.Conn
	asked bool
}

func (d *farConn) Write(p []byte) (int, error) {
	d.asked = true
	return d.Conn.Write(p)
}

func (d *farConn) Read(p []byte) (int, error) {
	n, err := d.Conn.Read(p)
	if d.asked {
		d.asked = false
		time.Sleep(2 * grace)
	}
	return n, err
}

func TestDistantClientGetsThroughAFloodAtItsOwnAddress(t *testing.T) {
	t.Parallel()
	const places = 16
	l, certified := echo(t, places)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var callers sync.WaitGroup
	keep := func(use func(net.Conn)) {
		for ctx.Err() == nil {
			if conn, err := new(net.Dialer).DialContext(ctx, "tcp", l.Addr().String()); err == nil {
				stop := context.AfterFunc(ctx, func() { conn.Close() })
				use(conn)
				stop()
				conn.Close()
			}
		}
	}
	for range 2 * places {
		callers.Go(func() { keep(func(conn net.Conn) { io.Copy(io.Discard, conn) }) })
	}
	for l.Evicted() == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	var served atomic.Bool
	for range places {
		callers.Go(func() {
			keep(func(conn net.Conn) {
				if roundTrip(tls.Client(&farConn{Conn: conn}, certified)) == nil {
					served.Store(true)
					cancel()
				}
			})
		})
	}
	if callers.Wait(); !served.Load() {
		t.Errorf("no handshake got through, and %d connections were closed", l.Evicted())
	}
}

func TestHandshakeIsBounded(t *testing.T) {
	l, _ := echo(t, 8)
	conn := dial(t, l, "127.0.0.1")
	// Three full records of a hello that says it has 60 KiB.
	record := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xf0, 0}, make([]byte, 1<<14-4)...)
	conn.Write(bytes.Repeat(record, 3))
	var timeout net.Error
	if _, err := io.Copy(io.Discard, conn); errors.As(err, &timeout) && timeout.Timeout() {
		t.Error("the listener waits for the rest")
	}
}

// takeEveryTurn stands for handshakes that are computing.
func takeEveryTurn(l *Listener) {
	for range cap(l.turns) {
		l.turns <- struct{}{}
	}
}

func TestHandshakeThatGetsNoTurnEndsByItsDeadline(t *testing.T) {
	l := must(Listen("127.0.0.1:0"))
	defer l.Close()
	takeEveryTurn(l)
	dial(t, l, "127.0.0.1").Write([]byte{22})
	conn := must(l.Accept()).(*Conn)
	defer conn.Close()
	if _, err := conn.Handshake(new(tls.Config), time.Now().Add(100*time.Millisecond)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the handshake ended with %v", err)
	}
}

func TestHelloOfACallerThatHasLeftIsNotAnswered(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	l := must(Listen("127.0.0.1:0"))
	defer l.Close()
	caller := dial(t, l, "127.0.0.1")
	caller.SetReadDeadline(time.Now())
	tls.Client(caller, &tls.Config{ServerName: "localhost"}).Handshake()
	caller.Close()
	conn := must(l.Accept()).(*Conn)
	defer conn.Close()
	for deadline := time.Now().Add(waitTimeout); !socket.HungUp(conn) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	conn.Handshake(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		t.Error("the hello was taken up")
		return nil, nil
	}}, time.Now().Add(waitTimeout))
}

func TestSourcesTakeTurnsInRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Listener{turns: make(chan struct{}, 1)}
		crowd, other := &source{line: make(chan struct{}, 1)}, &source{line: make(chan struct{}, 1)}
		takeEveryTurn(l)
		var served []*source
		for _, s := range append(slices.Repeat([]*source{crowd}, 50), other) {
			go func() {
				c := &Conn{listener: l, source: s, handshake: t.Context()}
				c.awaitTurn()
				served = append(served, s)
				c.endTurn()
			}()
			synctest.Wait()
		}
		<-l.turns
		synctest.Wait()
		if ahead := slices.Index(served, other); ahead != 1 {
			t.Errorf("%d handshakes of a crowd went before another source's", ahead)
		}
	})
}
