// Package proxytest is a TCP proxy that can turn into a black hole.
package proxytest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// Proxy forwards a loopback port to one address, until its test ends.
type Proxy struct {
	listener net.Listener
	target   atomic.Pointer[string]
	// era is odd while the proxy is cut. A connection works only in the era of its birth.
	era atomic.Int64
}

// Start starts a proxy for target, which may be set later.
func Start(t testing.TB, target string) *Proxy {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	p := &Proxy{listener: listener}
	p.SetTarget(target)
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			wg.Go(func() { p.serve(t.Context(), conn) })
		}
	})
	t.Cleanup(func() { listener.Close(); wg.Wait() })
	return p
}

// Addr returns the proxy's own address.
func (p *Proxy) Addr() string { return p.listener.Addr().String() }

// SetTarget says where new connections go.
func (p *Proxy) SetTarget(addr string) { p.target.Store(&addr) }

// Cut silently discards all traffic, for good on the connections that it touches.
func (p *Proxy) Cut() { p.era.Or(1) }

// Heal forwards new connections again.
func (p *Proxy) Heal() { p.era.Add(p.era.Load() & 1) }

func (p *Proxy) serve(ctx context.Context, near net.Conn) {
	defer near.Close()
	defer context.AfterFunc(ctx, func() { near.Close() })()
	era := p.era.Load()
	far, err := net.Dial("tcp", *p.target.Load())
	if err != nil {
		return
	}
	var back sync.WaitGroup
	defer back.Wait()
	defer far.Close()
	working := func() bool { return era%2 == 0 && p.era.Load() == era }
	back.Go(func() {
		if forward(near, far, working); working() {
			near.Close()
		}
	})
	forward(far, near, working)
}

func forward(to, from net.Conn, working func() bool) {
	buf := make([]byte, 32<<10)
	for {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		if working() {
			to.Write(buf[:n])
		}
	}
}
