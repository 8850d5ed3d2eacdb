package membership

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/transport"
)

const (
	// udpTimeout is how long a node goes without a UDP packet before it asks for TCP.
	udpTimeout = 3 * time.Second
	// packetIdle is short because probes go to every store in turn.
	packetIdle = 5 * time.Second
)

// detector runs memberlist over the node's own port.
//
// memberlist wants an IP address for each node, and an advertised address may be a
// name. So a node is called "store@address", packets go by that, and every node
// claims the same unused IP address. A packet goes by UDP, and also by TCP if its
// recipient says that it hears none.
//
// memberlist is given no key, since a malformed message can panic its decryption. The
// transport has authenticated all that it reads, and with certificates has encrypted it too.
type detector struct {
	m       *Membership
	list    *memberlist.Memberlist
	links   *transport.Links
	packets chan *memberlist.Packet
	streams chan net.Conn
	lastUDP atomic.Pointer[time.Time]
	joining atomic.Bool
}

var nowhere = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}

func (p place) name() string { return fmt.Sprintf("%d@%s", p.store, p.addr) }

func parsePlace(name string) place {
	id, addr, _ := strings.Cut(name, "@")
	store, _ := strconv.ParseUint(id, 10, 64)
	return place{store, addr}
}

// packetKey seals UDP packets, which pass no gate. It differs wherever the gate would tell two nodes apart.
func (id *Identity) packetKey() []byte {
	secret := binary.BigEndian.AppendUint64(slices.Clone(id.Key), id.History)
	for _, recovery := range id.Lineage {
		secret = binary.BigEndian.AppendUint64(secret, recovery)
	}
	key := sha256.Sum256(secret)
	return key[:]
}

func startDetector(m *Membership, key []byte) (*detector, error) {
	d := &detector{m: m, packets: make(chan *memberlist.Packet, 1024), streams: make(chan net.Conn)}
	d.lastUDP.Store(new(time.Now()))
	e := m.cfg.Endpoint
	d.links = e.NewLinks(transport.Lane_GOSSIP_PACKETS, packetIdle, func(_ uint64, frame []byte) error {
		d.deliver(append([]byte(nil), frame...))
		return nil
	})
	e.HandlePackets(key, func(packet []byte) {
		d.lastUDP.Store(new(time.Now()))
		d.deliver(packet)
	})
	e.Handle(transport.Lane_GOSSIP_STREAM, d.lend)

	// A death is known after 4 to 5 s in a small cluster. Heartbeats know sooner (Usage.Missed).
	cfg := memberlist.DefaultLANConfig()
	cfg.Name, cfg.RequireNodeNames = m.self.name(), true
	cfg.Transport, cfg.Events, cfg.Logger = d, d, log.New(d, "", 0)
	cfg.EnableCompression = false
	cfg.TCPTimeout, cfg.SuspicionMult, cfg.SuspicionMaxTimeoutMult, cfg.RetransmitMult = 3*time.Second, 3, 4, 2
	var err error
	d.list, err = memberlist.Create(cfg)
	return d, err
}

// join exchanges the whole state with one node, unless that is under way with any.
// A failure is only logged: whatever called for the exchange will call again.
func (d *detector) join(p place) {
	if d.joining.CompareAndSwap(false, true) {
		defer d.joining.Store(false)
		d.list.Join([]string{p.name() + "/" + nowhere.String()})
	}
}

func (d *detector) leave() { d.list.Leave(2 * tick) }
func (d *detector) close() { d.list.Shutdown() }

func (d *detector) needsTCP() bool { return time.Since(*d.lastUDP.Load()) > udpTimeout }

func (d *detector) deliver(packet []byte) {
	select {
	case d.packets <- &memberlist.Packet{Buf: packet, From: nowhere, Timestamp: time.Now()}:
	default:
	}
}

// lend gives memberlist a connection, and waits until it is done with it.
func (d *detector) lend(c *transport.Conn) {
	done := make(chan struct{})
	select {
	case d.streams <- lentConn{c, sync.OnceFunc(func() { close(done) })}:
	case <-d.m.ctx.Done():
	}
	select {
	case <-done:
	case <-d.m.ctx.Done():
	}
}

type lentConn struct {
	net.Conn
	giveBack func()
}

func (c lentConn) Close() error { c.giveBack(); return nil }

// Write takes memberlist's log, which is chatty about faults that are routine here.
func (d *detector) Write(line []byte) (int, error) {
	if d.m.ctx.Err() == nil {
		d.m.cfg.Logger.Debug(strings.TrimSpace(string(line)))
	}
	return len(line), nil
}

// The methods of memberlist.EventDelegate.

func (d *detector) NotifyJoin(n *memberlist.Node)  { d.m.setAlive(parsePlace(n.Name), true) }
func (d *detector) NotifyLeave(n *memberlist.Node) { d.m.setAlive(parsePlace(n.Name), false) }
func (d *detector) NotifyUpdate(*memberlist.Node)  {}

func (m *Membership) setAlive(p place, alive bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if alive {
		m.roster.alive[p] = true
		if m.cfg.Endpoint.AddrOf(p.store) == "" {
			m.cfg.Endpoint.SetAddrOf(p.store, p.addr)
		}
	} else {
		delete(m.roster.alive, p)
	}
	m.aliveHash ^= mix(p.store) // memberlist reports each change once
	m.stirredAt = time.Now()
	m.changed(urgent)
}

// compareAlive mends what rumors have missed. If our detector has stood still for
// a while, and a neighbor's differs, the two exchange everything.
func (m *Membership) compareAlive(neighbor place, theirs uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	timeout := newsIdle + time.Duration(len(m.roster.alive))*mendPause
	if theirs != m.aliveHash && time.Since(m.stirredAt) > timeout && m.ctx.Err() == nil {
		m.stirredAt = time.Now()
		m.wg.Go(func() { m.detector.Load().join(neighbor) })
	}
}

// The methods of memberlist.NodeAwareTransport.

func (d *detector) PacketCh() <-chan *memberlist.Packet { return d.packets }
func (d *detector) StreamCh() <-chan net.Conn           { return d.streams }
func (d *detector) Shutdown() error                     { return nil }

func (d *detector) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return nowhere.IP, nowhere.Port, nil
}

func (d *detector) WriteToAddress(packet []byte, to memberlist.Address) (time.Time, error) {
	p := parsePlace(to.Name)
	member, _ := d.m.View().Member(p.store)
	if sent := d.m.cfg.Endpoint.SendPacket(p.store, p.addr, packet); !sent || member.Facts.GetUsage().GetNeedsTcp() {
		d.links.Send(p.store, frame.Bytes(packet))
	}
	return time.Now(), nil
}

func (d *detector) DialAddressTimeout(to memberlist.Address, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(d.m.ctx, timeout)
	defer cancel()
	p := parsePlace(to.Name)
	c, err := d.m.cfg.Endpoint.Dial(ctx, transport.Lane_GOSSIP_STREAM, p.store, p.addr)
	if err != nil {
		return nil, err
	}
	return c, nil
}

// RequireNodeNames keeps memberlist from using these two.

func (d *detector) WriteTo([]byte, string) (time.Time, error)           { return time.Time{}, net.ErrClosed }
func (d *detector) DialTimeout(string, time.Duration) (net.Conn, error) { return nil, net.ErrClosed }
