package chaos

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// outside stands for a caller that is not a node. Clients always get through,
// so that a node which is cut off from its peers can still answer wrongly.
const outside = -1

// retransmission is how long a TCP stream stalls when it loses a packet.
const retransmission = 200 * time.Millisecond

// link is the condition of the traffic in one direction between two nodes.
type link struct {
	cut bool
	// passesUDP exempts datagrams from the cut.
	passesUDP bool
	delay     time.Duration // the most; each packet takes from half to all of it
	loss      float64
	// garble is bytes that are changed by XOR with mask, wherever a stream carries them.
	garble, mask string
}

const (
	oneBit = "\x01"
	// blindSpot is the polynomial of CRC32C, so no such checksum sees that change.
	blindSpot = "\xf1\x76\xec\x05\x01"
)

func (l link) latency() time.Duration { return l.delay/2 + rand.N(l.delay/2+1) }

// network carries all traffic between nodes, through a proxy at each node's
// advertised address. It needs no privileges.
type network struct {
	ctx   context.Context
	close context.CancelFunc
	// harmed counts the packets that were held, delayed or lost.
	harmed atomic.Int64
	// dropped counts the times that a proxy could not take or pass on a connection, for no fault that was dealt.
	dropped      atomic.Int64
	socketOwners socketOwners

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

// link returns a link's condition, and a channel that closes when it may have
// changed. Finding a link's ends can be slow, so a sound network does not ask.
func (n *network) link(ends func() (from, to int)) (l link, changed <-chan struct{}) {
	n.mu.Lock()
	links, changed := n.links, n.changed
	n.mu.Unlock()
	if links == nil {
		return l, changed
	}
	if from, to := ends(); from != outside && to != outside && from != to {
		l = links(from, to)
	}
	if l != (link{}) {
		n.harmed.Add(1)
	}
	return l, changed
}

func (n *network) all() []*proxy {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.proxies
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
		proxies := n.all()
		i := slices.IndexFunc(proxies, func(p *proxy) bool { return p.target.Port() == source.Port() })
		if err != nil || i < 0 {
			continue
		}
		from := proxies[i]
		if l, _ := n.link(func() (int, int) { return from.index, to.index }); (!l.cut || l.passesUDP) && rand.Float64() >= l.loss {
			packet := slices.Clone(buf[:size])
			time.AfterFunc(l.latency(), func() { from.udp.WriteToUDPAddrPort(packet, to.target) })
		}
	}
}

func (n *network) accept(to *proxy) {
	for {
		switch conn, err := to.tcp.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // out of descriptors, which must not cut the node off for good
			n.dropped.Add(1)
			time.Sleep(10 * time.Millisecond)
		default:
			go n.relayStream(conn, to)
		}
	}
}

// keptUp fails if the proxies ever ran out of descriptors, as they do when nodes open too many connections.
func (n *network) keptUp() error {
	dropped := n.dropped.Load()
	return expect(dropped == 0, "the proxies failed %d times to take a connection; the nodes may open too many", dropped)
}

func (n *network) relayStream(caller net.Conn, to *proxy) {
	defer caller.Close()
	callee, err := net.Dial("tcp", to.target.String())
	if err != nil {
		if errors.Is(err, syscall.EMFILE) {
			n.dropped.Add(1)
		}
		return
	}
	defer callee.Close()
	n.mu.Lock()
	ctx, hangUp := context.WithCancel(n.era)
	n.mu.Unlock()
	defer hangUp()
	accepted := time.Now()
	from := sync.OnceValue(func() int {
		index, known := n.identify(caller, accepted)
		if !known {
			hangUp()
		}
		return index
	})
	go func() { n.pump(ctx, caller, callee, func() (int, int) { return from(), to.index }); hangUp() }()
	go func() { n.pump(ctx, callee, caller, func() (int, int) { return to.index, from() }); hangUp() }()
	<-ctx.Done()
}

// pump copies one direction of a stream. As with TCP, what is sent over a cut
// link arrives when it heals, however late, and so does the end of the stream.
// Loss shows as a stall, and now and then as a broken connection.
func (n *network) pump(ctx context.Context, src, dst net.Conn, ends func() (from, to int)) {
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
		l, changed := n.link(ends)
		for ; l.cut; l, changed = n.link(ends) {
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
		if i := bytes.Index(c.data, []byte(l.garble)); i >= 0 && l.garble != "" {
			subtle.XORBytes(c.data[i:], c.data[i:], []byte(l.mask))
		}
		time.Sleep(time.Until(due))
		if _, err := dst.Write(c.data); err != nil || len(c.data) == 0 || luck < l.loss/20 {
			return
		}
	}
}
