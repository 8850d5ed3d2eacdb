package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seamkv/seam/internal/net/socket"
)

// dialTimeout covers connecting, TLS and the hellos, but for any patience.
const dialTimeout = 3 * time.Second

// Endpoint is one store's presence on a port. Outside the greeting lane it talks
// only to stores of its own cluster that its gate admits.
type Endpoint struct {
	// unanswered counts, by store, the hellos that Redial has sent since one was answered.
	unanswered sync.Map

	port    *Port
	store   uint64
	addr    string
	process uint64

	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup

	mu       sync.RWMutex
	cluster  string
	handlers map[Lane]func(*Conn)
	packets  func([]byte)
	seal     *seal
	addrs    map[uint64]string
	gate     Gate
	admitted map[*Conn]bool
	resolved map[string]*resolution
}

// Attach makes the port answer for a store, which others reach at addr.
func (p *Port) Attach(store uint64, addr string) *Endpoint {
	e := &Endpoint{
		port: p, store: store, addr: addr, process: rand.Uint64(),
		handlers: map[Lane]func(*Conn){},
		addrs:    map[uint64]string{store: addr},
		admitted: map[*Conn]bool{},
		resolved: map[string]*resolution{},
	}
	e.ctx, e.cancel = context.WithCancel(p.ctx)
	p.endpoint.Store(e)
	return e
}

// Close drops every connection, and returns when every handler has.
func (e *Endpoint) Close() {
	e.port.endpoint.CompareAndSwap(e, nil)
	e.mu.Lock()
	e.cancel()
	e.mu.Unlock()
	e.wg.Wait()
}

// spawn runs fn in a goroutine that Close waits for, unless it is too late.
func (e *Endpoint) spawn(fn func()) bool {
	e.mu.RLock()
	defer e.mu.RUnlock()
	if e.ctx.Err() != nil {
		return false
	}
	e.wg.Go(fn)
	return true
}

// Store returns the ID of the endpoint's store.
func (e *Endpoint) Store() uint64 { return e.store }

// Addr returns the advertised address.
func (e *Endpoint) Addr() string { return e.addr }

// ListenAddr returns the address that the port is bound to.
func (e *Endpoint) ListenAddr() string { return e.port.Addr().String() }

// SetCluster opens the lanes to the stores of a cluster.
func (e *Endpoint) SetCluster(id string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.cluster = id
}

// Handle serves a lane. Each connection gets a goroutine, and is closed when
// handler returns.
func (e *Endpoint) Handle(lane Lane, handler func(*Conn)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.handlers[lane] = handler
}

// SetAddrOf says where a store is. Hellos do so too, and the last word counts.
func (e *Endpoint) SetAddrOf(store uint64, addr string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.addrs[store] = addr
}

// AddrOf returns where a store is, or "".
func (e *Endpoint) AddrOf(store uint64) string {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.addrs[store]
}

func (e *Endpoint) patience() time.Duration {
	e.mu.RLock()
	defer e.mu.RUnlock()
	return socket.Patience(len(e.addrs))
}

func (e *Endpoint) hello(lane Lane) *Hello {
	e.mu.RLock()
	hello, gate := &Hello{Lane: lane, Cluster: e.cluster, Store: e.store, Addr: e.addr, Process: e.process}, e.gate
	e.mu.RUnlock()
	hello.RevocationSum = e.revocationSum(lane)
	if gate != nil {
		hello.Credentials = gate.Credentials()
	}
	return hello
}

// accept answers the hello of a connection whose magic has been read.
func (e *Endpoint) accept(c *Conn) error {
	var err error
	if c.Peer, err = readHello(c); err != nil {
		if errors.As(err, new(versionError)) {
			writeHello(c, new(Hello)) // so that the peer can report our version
			e.port.refusals.Do(func() { e.port.log.Warn("refused a peer", "from", c.RemoteAddr(), "err", err) })
		}
		return err
	}
	if e.ctx.Err() != nil { // a hello would tell a peer that redials after the hang-up that the store lives
		return net.ErrClosed
	}
	e.mu.RLock()
	handler := e.handlers[c.Peer.Lane]
	e.mu.RUnlock()
	reply := e.hello(c.Peer.Lane)
	if err = e.admit(c.Peer.Lane, c); err == nil && handler == nil {
		err = fmt.Errorf("nothing serves lane %v", c.Peer.Lane)
	}
	if err != nil {
		reply.Refusal = err.Error()
	}
	err = errors.Join(err, writeHello(c, reply))
	if err == nil {
		err = e.shareRevocations(c, reply, false)
	}
	if err != nil {
		e.release(c)
		return err
	}
	e.hold(c, reply)
	if !e.spawn(func() { defer c.Close(); handler(c) }) {
		return net.ErrClosed
	}
	return nil
}

// hold ends a connection's opening, and ties its life to the endpoint's.
func (e *Endpoint) hold(c *Conn, own *Hello) {
	c.raw.SetDeadline(time.Time{})
	stop := context.AfterFunc(e.ctx, func() { c.raw.Close() })
	unwatch := func() {}
	if secure, ok := c.Conn.(*tls.Conn); ok {
		unwatch = e.port.certs.Watch(new(secure.ConnectionState()), c.evict)
	}
	keep := e.renewForRevocations(c, own)
	c.forget = func() { stop(); unwatch(); keep(); e.release(c) }
}

// Dial connects to a store at addr, or to whichever is there if store is 0.
func (e *Endpoint) Dial(ctx context.Context, lane Lane, store uint64, addr string) (*Conn, error) {
	return e.dial(ctx, lane, store, addr, func() {})
}

// dial calls reached once TCP has connected, and only the hellos are left.
func (e *Endpoint) dial(ctx context.Context, lane Lane, store uint64, addr string, reached func()) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+e.patience())
	defer cancel()
	raw, err := socket.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	reached()
	out := socket.Wrap(raw)
	c := &Conn{Conn: out, raw: raw, out: out}
	if e.port.certs != nil {
		c.Conn = tls.Client(out, e.port.certs.Peer())
	}
	keep := context.AfterFunc(ctx, func() { raw.Close() })
	hello := e.hello(lane)
	hello.To = store
	err = e.introduce(c, hello)
	if !keep() {
		err = ctx.Err()
	}
	if err != nil {
		raw.Close()
		e.release(c)
		return nil, fmt.Errorf("dial %s: %w", addr, err)
	}
	e.hold(c, hello)
	return c, nil
}

func (e *Endpoint) introduce(c *Conn, hello *Hello) (err error) {
	if err := writeHello(c, hello); err != nil {
		return err
	}
	head := make([]byte, len(magic))
	if _, err := io.ReadFull(c, head); err != nil {
		return fmt.Errorf("no hello (are both ends secure, or both insecure?): %w", err)
	}
	if string(head) != magic {
		return errors.New("not a Seam node")
	}
	if c.Peer, err = readHello(c); err != nil {
		return err
	}
	if c.Peer.Refusal != "" {
		return errors.New("refused: " + c.Peer.Refusal)
	}
	if err := e.admit(hello.Lane, c); err != nil {
		return err
	}
	return e.shareRevocations(c, hello, true)
}

// Redial connects to a store at whichever address where gives for it. While no attempt has ended it
// starts another every so often, since TCP would wait a second and more to
// repeat a lost SYN. The first to end decides.
//
// An attempt that TCP has connected waits twice as long as the last for its hello, until the store answers one. That peer
// is more likely slow or paused than out of reach. It, or a proxy before it, keeps a socket for each until it gets to them.
// Of attempts that were under way together, only the first to connect shakes hands. See journal/decisions/handshakes.md.
func (e *Endpoint) Redial(ctx context.Context, lane Lane, store uint64, where func(store uint64) string) (*Conn, error) {
	const stagger, maxDoublings = 150 * time.Millisecond, 5
	type outcome struct {
		conn *Conn
		err  error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	count, _ := e.unanswered.LoadOrStore(store, new(atomic.Int64))
	unanswered := count.(*atomic.Int64)
	var connected atomic.Int64
	next, patience := time.NewTimer(stagger), e.patience()
	for {
		addr := where(store)
		if addr == "" {
			return nil, fmt.Errorf("no address is known for store %d", store)
		}
		next.Reset(stagger + patience/4)
		before := connected.Load()
		attempts.Go(func() {
			ctx, abandon := context.WithCancel(ctx)
			defer abandon()
			conn, err := e.dial(ctx, lane, store, addr, func() {
				if connected.CompareAndSwap(before, before+1) {
					next.Reset(patience + stagger<<min(unanswered.Add(1), maxDoublings))
				} else { // no SYN was lost: the network is slow, and one handshake is enough
					abandon()
				}
			})
			if err != nil && ctx.Err() != nil {
				return
			}
			if !errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
				e.unanswered.Delete(store)
			}
			select {
			case outcomes <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		})
		select {
		case first := <-outcomes:
			return first.conn, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-next.C:
		}
	}
}
