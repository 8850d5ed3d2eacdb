package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// outside stands for a caller that is not a node. Clients always get through,
// so that a node which is cut off from its peers can still answer wrongly.
const outside = -1

// retransmission is how long a TCP stream stalls when it loses a packet.
const retransmission = 200 * time.Millisecond

// link is the condition of the traffic in one direction between two nodes.
type link struct {
	cut   bool
	delay time.Duration // the most; each packet takes from half to all of it
	loss  float64
}

func (l link) latency() time.Duration { return l.delay/2 + rand.N(l.delay/2+1) }

// network carries all traffic between nodes, through a proxy at each node's
// advertised address. It needs no privileges.
type network struct {
	ctx   context.Context
	close context.CancelFunc
	// harmed counts the packets that were held, delayed or lost.
	harmed atomic.Int64

	mu      sync.Mutex
	proxies []*proxy
	links   func(from, to int) link
	changed chan struct{} // closed when links is replaced
	// Every stream ends with the era in which it began.
	era    context.Context
	endEra context.CancelFunc
}

type proxy struct {
	index  int
	target netip.AddrPort
	pid    func() int
	tcp    net.Listener
	udp    *net.UDPConn
}

// canPartition reports whether this system tells a proxy who is calling.
var canPartition = sync.OnceValue(func() bool {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer l.Close()
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		return false
	}
	defer conn.Close()
	socket, err := socketOf(addrPort(conn.LocalAddr()), addrPort(conn.RemoteAddr()))
	return err == nil && holdsSocket(os.Getpid(), socket)
})

func newNetwork() *network {
	n := &network{changed: make(chan struct{})}
	n.ctx, n.close = context.WithCancel(context.Background())
	n.era, n.endEra = context.WithCancel(n.ctx)
	return n
}

// attach puts a proxy in front of the next node, and returns its address.
func (n *network) attach(listen string, pid func() int) (string, error) {
	target, err := netip.ParseAddrPort(listen)
	if err != nil {
		return "", err
	}
	p := &proxy{target: target, pid: pid}
	for tries := 0; p.udp == nil; tries++ {
		if p.tcp, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			return "", err
		}
		if p.udp, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(addrPort(p.tcp.Addr()))); err != nil {
			p.tcp.Close()
			if tries == 20 {
				return "", err
			}
		}
	}
	context.AfterFunc(n.ctx, func() { p.tcp.Close(); p.udp.Close() })
	n.mu.Lock()
	p.index, n.proxies = len(n.proxies), append(n.proxies, p)
	n.mu.Unlock()
	go n.accept(p)
	go n.relayDatagrams(p)
	return p.tcp.Addr().String(), nil
}

func addrPort(a net.Addr) netip.AddrPort { return a.(*net.TCPAddr).AddrPort() }

// set replaces the condition of every link. Nil heals them all.
func (n *network) set(links func(from, to int) link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	close(n.changed)
	n.links, n.changed = links, make(chan struct{})
}

// sever breaks every stream, and drops what it was holding.
func (n *network) sever() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.endEra()
	n.era, n.endEra = context.WithCancel(n.ctx)
}

func (n *network) link(from, to int) (link, <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links == nil || from == outside || to == outside || from == to {
		return link{}, n.changed
	}
	l := n.links(from, to)
	if l != (link{}) {
		n.harmed.Add(1)
	}
	return l, n.changed
}

func (n *network) find(match func(*proxy) bool) *proxy {
	n.mu.Lock()
	proxies := n.proxies
	n.mu.Unlock()
	if i := slices.IndexFunc(proxies, match); i >= 0 {
		return proxies[i]
	}
	return nil
}

// relayDatagrams forwards each datagram from its sender's own proxy, so that
// the reply cannot go around the network.
func (n *network) relayDatagrams(to *proxy) {
	buf := make([]byte, 64<<10)
	for {
		size, source, err := to.udp.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		from := n.find(func(p *proxy) bool { return p.target.Port() == source.Port() })
		if err != nil || from == nil {
			continue
		}
		if l, _ := n.link(from.index, to.index); !l.cut && rand.Float64() >= l.loss {
			packet := slices.Clone(buf[:size])
			time.AfterFunc(l.latency(), func() { from.udp.WriteToUDPAddrPort(packet, to.target) })
		}
	}
}

func (n *network) accept(to *proxy) {
	for {
		conn, err := to.tcp.Accept()
		if err != nil {
			return
		}
		go n.relayStream(conn, to)
	}
}

func (n *network) relayStream(caller net.Conn, to *proxy) {
	defer caller.Close()
	from := outside
	socket, err := socketOf(addrPort(caller.RemoteAddr()), addrPort(caller.LocalAddr()))
	if err != nil && canPartition() {
		return // the caller has hung up
	}
	if p := n.find(func(p *proxy) bool { return holdsSocket(p.pid(), socket) }); p != nil {
		from = p.index
	}
	callee, err := net.Dial("tcp", to.target.String())
	if err != nil {
		return
	}
	defer callee.Close()
	n.mu.Lock()
	ctx, hangUp := context.WithCancel(n.era)
	n.mu.Unlock()
	defer hangUp()
	go func() { n.pump(ctx, caller, callee, from, to.index); hangUp() }()
	go func() { n.pump(ctx, callee, caller, to.index, from); hangUp() }()
	<-ctx.Done()
}

// pump copies one direction of a stream. As with TCP, what is sent over a cut
// link arrives when it heals, however late, and so does the end of the stream.
// Loss shows as a stall, and now and then as a broken connection.
func (n *network) pump(ctx context.Context, src, dst net.Conn, from, to int) {
	type chunk struct {
		data []byte
		sent time.Time
	}
	chunks := make(chan chunk, 64)
	go func() {
		buf := make([]byte, 32<<10)
		for size := 1; size > 0; {
			size, _ = src.Read(buf)
			select {
			case chunks <- chunk{slices.Clone(buf[:size]), time.Now()}:
			case <-ctx.Done():
				return
			}
		}
	}()
	for {
		var c chunk
		select {
		case c = <-chunks:
		case <-ctx.Done():
			return
		}
		l, changed := n.link(from, to)
		for ; l.cut; l, changed = n.link(from, to) {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		if ctx.Err() != nil {
			return
		}
		due, luck := c.sent.Add(l.latency()), rand.Float64()
		if luck < l.loss {
			due = due.Add(retransmission)
		}
		time.Sleep(time.Until(due))
		if _, err := dst.Write(c.data); err != nil || len(c.data) == 0 || luck < l.loss/20 {
			return
		}
	}
}
