package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"time"
)

// resolveEvery is how long a host name's address is used before it is looked up again.
const resolveEvery = 10 * time.Second

// resolution is the last answer about one address. The endpoint's lock guards it.
type resolution struct {
	addr  netip.AddrPort
	asked time.Time
}

// HandlePackets passes UDP packets from the holders of key to handler, which may
// keep them and must not block. They are authenticated, but not encrypted.
func (e *Endpoint) HandlePackets(key []byte, handler func([]byte)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.seal, e.packets = newSeal(key), handler
}

// SendPacket sends a UDP packet to a store, and reports whether it left. It does not
// wait for a host name to be looked up. HandlePackets must come first.
func (e *Endpoint) SendPacket(store uint64, addr string, packet []byte) bool {
	if e.port.udp == nil {
		return false
	}
	to := e.resolve(addr)
	if !to.IsValid() {
		return false
	}
	e.mu.RLock()
	seal := e.seal
	e.mu.RUnlock()
	_, err := e.port.udp.WriteToUDPAddrPort(seal.wrap(store, packet), to)
	return err == nil
}

func (e *Endpoint) resolve(addr string) netip.AddrPort {
	if literal, err := netip.ParseAddrPort(addr); err == nil {
		return literal
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	r := e.resolved[addr]
	if r == nil {
		r = new(resolution)
		e.resolved[addr] = r
	}
	if time.Since(r.asked) > resolveEvery {
		r.asked = time.Now()
		go func() { // not waited for: a lookup cannot be interrupted, and touches only r
			if found, err := net.ResolveUDPAddr("udp", addr); err == nil {
				e.mu.Lock()
				defer e.mu.Unlock()
				r.addr = netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port())
			}
		}()
	}
	return r.addr
}

func (p *Port) readPackets() {
	buf := make([]byte, 64<<10)
	for {
		n, _, err := p.udp.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if e := p.endpoint.Load(); e != nil && err == nil {
			e.receivePacket(buf[:n])
		}
	}
}

func (e *Endpoint) receivePacket(packet []byte) {
	e.mu.RLock()
	seal, handler := e.seal, e.packets
	e.mu.RUnlock()
	if seal == nil {
		return
	}
	if body, ours := seal.open(e.store, packet); ours {
		handler(bytes.Clone(body))
	}
}
