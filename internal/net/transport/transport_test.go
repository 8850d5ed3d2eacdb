package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/net/frame"
	"github.com/seamkv/seam/internal/net/transport/proxytest"
)

const waitTimeout = 20 * time.Second

func attach(t testing.TB, store uint64, addr string, source *certs.Source) *Endpoint {
	t.Helper()
	p, err := Listen(addr, source, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	e := p.Attach(store, p.Addr().String())
	e.SetCluster("test")
	t.Cleanup(func() { e.Close(); p.Close() })
	return e
}

// peer is an endpoint with one lane, whose frames go to got.
type peer struct {
	*Endpoint
	*Links
	got chan string
}

func newPeer(t testing.TB, store uint64, idle time.Duration) *peer {
	p := &peer{Endpoint: attach(t, store, "127.0.0.1:0", nil), got: make(chan string, 1<<16)}
	p.Links = p.NewLinks(Lane_STORE, idle, func(_ uint64, frame []byte) error {
		p.got <- string(frame)
		return nil
	})
	return p
}

func pair(t testing.TB, idle time.Duration) (a, b *peer) {
	a, b = newPeer(t, 1, idle), newPeer(t, 2, idle)
	a.SetAddrOf(2, b.Addr())
	return a, b
}

func next[T any](t testing.TB, from chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(waitTimeout):
		t.Fatal("nothing arrived")
	}
	return v
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// insist sends text until it arrives.
func insist(t *testing.T, from, to *peer, text string) {
	t.Helper()
	eventually(t, text, func() bool {
		from.Send(to.Store(), frame.Bytes(text))
		for len(to.got) > 0 {
			if <-to.got == text {
				return true
			}
		}
		return false
	})
}

func TestFramesArriveInOrderAndTeachTheWayBack(t *testing.T) {
	a, b := pair(t, time.Minute)
	var want []string
	for i := range 500 {
		want = append(want, strings.Repeat(string(rune('a'+i%26)), i*i%9000+i/499*3*readBuffer))
		a.Send(2, frame.Bytes(want[i]))
	}
	for i := range want {
		if got := next(t, b.got); got != want[i] {
			t.Fatalf("frame %d has %d bytes, want %d", i, len(got), len(want[i]))
		}
	}
	b.Send(1, frame.Bytes("back"))
	next(t, a.got)
}

// Hundreds of links that each sent a slow peer twenty hellos kept a busy cluster from ever connecting.
func TestPeerThatIsSlowToAnswerGetsFewHellos(t *testing.T) {
	t.Parallel()
	slow, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer slow.Close()
	var hellos atomic.Int64
	go func() {
		for conn, err := slow.Accept(); err == nil; conn, err = slow.Accept() {
			defer conn.Close()
			if n, _ := conn.Read(make([]byte, 1)); n > 0 {
				hellos.Add(1)
			}
		}
	}()
	a := attach(t, 1, "127.0.0.1:0", nil)
	a.SetAddrOf(2, slow.Addr().String())
	began := time.Now()
	if _, err := a.Redial(t.Context(), Lane_STORE, 2, a.AddrOf); err == nil {
		t.Fatal("it connected to a peer that never answered")
	}
	if n, took := hellos.Load(), time.Since(began); n > int64(took/(250*time.Millisecond)) {
		t.Errorf("it was sent %d hellos in %v", n, took)
	}
	before := hellos.Load()
	for range 2 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		a.Redial(ctx, Lane_STORE, 2, a.AddrOf)
		cancel()
	}
	if n := hellos.Load() - before; n > 2 {
		t.Errorf("two later dials of a second each sent it %d more", n)
	}
}

func TestBlackHoledConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	a, b := pair(t, time.Minute)
	proxy := proxytest.Start(t, b.Addr())
	b.addr = proxy.Addr()
	a.SetAddrOf(2, proxy.Addr())
	insist(t, a, b, "before")
	proxy.Cut()
	eventually(t, "a redial", func() bool {
		a.Send(2, frame.Bytes("lost"))
		return a.Stats().Dials > 1
	})
	proxy.Heal() // connections that were cut stay dead
	insist(t, a, b, "after")
}

// sharing returns two peers that write on one connection, and a proxy in front of each.
func sharing(t *testing.T) (a, b *peer, toA, toB *proxytest.Proxy) {
	a, b = pair(t, time.Minute)
	toA, toB = proxytest.Start(t, a.Addr()), proxytest.Start(t, b.Addr())
	a.addr, b.addr = toA.Addr(), toB.Addr()
	a.SetAddrOf(2, b.addr)
	insist(t, a, b, "there")
	insist(t, b, a, "back")
	eventually(t, "the connection to be borrowed", func() bool { return b.borrows(1) })
	return a, b, toA, toB
}

func (p *peer) borrows(store uint64) bool {
	l := p.linkTo(store)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.way() != nil && l.way() == l.borrowed
}

func TestPeerThatCannotBeDialedIsNotWrittenTo(t *testing.T) {
	t.Parallel()
	a, b, toA, _ := sharing(t)
	toA.Cut()
	eventually(t, "the borrowing to end", func() bool {
		a.Send(2, frame.Bytes("there"))
		b.Send(1, frame.Bytes("back"))
		return !b.borrows(1)
	})
	insist(t, a, b, "still there")
	toA.Heal()
	insist(t, b, a, "after")
}

func TestBorrowedConnectionThatDiesIsLeft(t *testing.T) {
	t.Parallel()
	a, b, _, toB := sharing(t)
	toB.Cut()
	insist(t, b, a, "by its own")
}

func TestConnectionOfAnotherCopyIsNotBorrowed(t *testing.T) {
	a, b, _, _ := sharing(t)
	clone := newPeer(t, 1, time.Minute)
	clone.addr = a.addr
	clone.SetAddrOf(2, b.addr)
	insist(t, clone, b, "from the clone")
	insist(t, b, a, "for the original")
}

func TestIdleConnectionClosesAndReopens(t *testing.T) {
	t.Parallel()
	a, b := pair(t, 300*time.Millisecond)
	for _, text := range []string{"first", "second"} {
		a.Send(2, frame.Bytes(text))
		if got := next(t, b.got); got != text {
			t.Fatalf("got %q", got)
		}
		eventually(t, "the connection to close", func() bool { return a.Stats().Connections == 0 })
	}
}

func TestMovedPeerIsFound(t *testing.T) {
	a, b := pair(t, time.Minute)
	insist(t, a, b, "before")
	b.Close()
	b = newPeer(t, 2, time.Minute)
	b.SetAddrOf(1, a.Addr())
	insist(t, b, a, "I have moved")
	insist(t, a, b, "after")
}

func TestBacklogIsBounded(t *testing.T) {
	a, b := pair(t, time.Minute)
	proxy := proxytest.Start(t, b.Addr())
	proxy.Cut()
	a.SetAddrOf(2, proxy.Addr())
	for range 3 * maxQueued >> 20 {
		a.Send(2, make(frame.Bytes, 1<<20))
	}
	if dropped := a.Stats().DroppedBytes; dropped < maxQueued {
		t.Errorf("dropped only %d bytes", dropped)
	}
}

// A fakeStore is patient, so that a busy machine costs its tests no connection.
type fakeStore struct {
	receive func(*wire.Batch)
	refused chan uint64
}

func (f fakeStore) Receive(b *wire.Batch)    { f.receive(b) }
func (fakeStore) Slack(uint64) time.Duration { return waitTimeout }

func (f fakeStore) Refused(store uint64) {
	select {
	case f.refused <- store:
	default:
	}
}

func TestStoreIsToldOfRefusals(t *testing.T) {
	for name, die := range map[string]func(*Endpoint){
		"nothing listens": func(e *Endpoint) { e.port.Close(); e.Close() },
		"it is closing":   func(e *Endpoint) { e.cancel() },
		"it hangs up":     (*Endpoint).Close,
	} {
		t.Run(name, func(t *testing.T) {
			a, b := attach(t, 1, "127.0.0.1:0", nil), attach(t, 2, "127.0.0.1:0", nil)
			a.SetAddrOf(2, b.Addr())
			st := fakeStore{refused: make(chan uint64, 1)}
			network := NewNetwork(a, st)
			got := make(chan *wire.Batch)
			NewNetwork(b, fakeStore{receive: func(batch *wire.Batch) { got <- batch.CloneVT() }})
			network.Send(&wire.Batch{From: 1, To: 2})
			next(t, got)
			die(b)
			if store := next(t, st.refused); store != 2 {
				t.Errorf("told of store %d", store)
			}
		})
	}
}

func TestBulkDoesNotHoldUpTheRest(t *testing.T) {
	a, b := attach(t, 1, "127.0.0.1:0", nil), attach(t, 2, "127.0.0.1:0", nil)
	a.SetAddrOf(2, b.Addr())
	got := make(chan *wire.Batch, 2)
	NewNetwork(b, fakeStore{receive: func(batch *wire.Batch) {
		if got <- batch.CloneVT(); batch.Bulk {
			<-t.Context().Done()
		}
	}})
	network := NewNetwork(a, fakeStore{})
	network.Send(&wire.Batch{From: 1, To: 2, Bulk: true})
	next(t, got)
	network.Send(&wire.Batch{From: 1, To: 2})
	if next(t, got).Bulk {
		t.Error("a batch arrived twice")
	}
}

type closedGate struct{}

func (closedGate) Credentials() []byte       { return nil }
func (closedGate) Shuns(_, _, _ uint64) bool { return true }
func (closedGate) Admit(*Hello) error        { return errors.New("it was declared gone") }

func TestHelloIsChecked(t *testing.T) {
	a, b := pair(t, time.Minute)
	b.Handle(Lane_GREETING, func(*Conn) {})
	refused := func(want string, lane Lane, store uint64) {
		t.Helper()
		if _, err := a.Dial(t.Context(), lane, store, b.Addr()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refused("is store 2, not 3", Lane_STORE, 3)
	refused("nothing serves", Lane_NEWS, 2)
	b.SetGate(closedGate{})
	refused("declared gone", Lane_STORE, 2)
	a.SetCluster("other")
	refused(`in "other"`, Lane_STORE, 2)
	a.SetCluster("")
	b.SetCluster("")
	refused("in cluster", Lane_STORE, 2)
	if _, err := a.Dial(t.Context(), Lane_GREETING, 0, b.Addr()); err != nil {
		t.Errorf("greeting: %v", err)
	}
}

func TestNonsenseEndsOnlyItsConnection(t *testing.T) {
	a, b := pair(t, time.Minute)
	var hello bytes.Buffer
	writeHello(&hello, &Hello{Lane: Lane_STORE, Cluster: "test", Store: 9})
	opened := hello.String()[:len(magic)+1]
	header := func(size int) string {
		return string(frame.Append(nil, make(frame.Bytes, size), size)[:frame.HeaderSize])
	}
	for name, opening := range map[string]string{
		"a newer version":    magic + "\x03",
		"an oversized hello": opened + header(maxHello+1),
		"a malformed hello":  opened + string(frame.Append(nil, frame.Bytes{0xff}, 1)),
		"an oversized frame": hello.String() + header(maxFrame+1),
	} {
		conn, err := net.Dial("tcp", b.Addr())
		if err != nil {
			t.Fatal(err)
		}
		conn.SetDeadline(time.Now().Add(waitTimeout))
		conn.Write([]byte(opening))
		if _, err := io.ReadAll(conn); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		conn.Close()
	}
	insist(t, a, b, "still here")
}

func TestAnyFlippedBitEndsTheConnection(t *testing.T) {
	a, b := pair(t, time.Minute)
	flips := int64(0)
	for _, size := range []int{3, 2 * readBuffer} {
		for at := range frame.HeaderSize + 3 {
			conn, err := a.Dial(t.Context(), Lane_STORE, 2, b.Addr())
			if err != nil {
				t.Fatal(err)
			}
			sent := dataFrame.Append(nil, make(frame.Bytes, size-1)) // which only a checksum can tell from a good one
			sent[at] ^= 1 << (at % 8)
			conn.SetDeadline(time.Now().Add(waitTimeout))
			conn.Write(sent)
			io.Copy(io.Discard, conn)
			conn.Close()
			if flips++; b.Stats().BadFrames != flips || len(b.got) > 0 {
				t.Fatalf("byte %d of a frame of %d was not noticed", at, size)
			}
		}
	}
	insist(t, a, b, "still here")
}

func TestOnlyNodeCertificatesMakePeers(t *testing.T) {
	load := func(dir string, role certs.Role) *certs.Source {
		source, err := certs.Load(dir, role)
		if err != nil {
			t.Fatal(err)
		}
		return source
	}
	ours, theirs := t.TempDir(), t.TempDir()
	if err := errors.Join(certs.Generate(ours, nil), certs.Generate(theirs, nil)); err != nil {
		t.Fatal(err)
	}
	server := attach(t, 1, "127.0.0.1:0", load(ours, certs.Node))
	server.Handle(Lane_STORE, func(*Conn) {})
	server.Handle(Lane_GREETING, func(*Conn) {})
	for name, source := range map[string]*certs.Source{
		"node": load(ours, certs.Node), "admin": load(ours, certs.Admin), "client": load(ours, certs.Client),
		"foreign node": load(theirs, certs.Node), "plain text": nil,
	} {
		for _, lane := range []Lane{Lane_GREETING, Lane_STORE} {
			_, err := attach(t, 2, "127.0.0.1:0", source).Dial(t.Context(), lane, 1, server.Addr())
			if (err == nil) != (name == "node") {
				t.Errorf("%s on %v: %v", name, lane, err)
			}
		}
	}
}

func TestPacketsStayInTheirCluster(t *testing.T) {
	a, b := pair(t, time.Minute)
	b.HandlePackets([]byte("ours"), func(packet []byte) { b.got <- string(packet) })
	_, port, _ := net.SplitHostPort(b.Addr())
	a.HandlePackets([]byte("else"), func([]byte) {})
	a.SendPacket(2, b.Addr(), []byte("foreign"))
	a.HandlePackets([]byte("ours"), func([]byte) {})
	eventually(t, "the name to resolve", func() bool { return a.SendPacket(2, "localhost:"+port, []byte("ours")) })
	if got := next(t, b.got); got != "ours" {
		t.Errorf("got %q", got)
	}
}

func TestPacketsCannotBeAlteredOrRepeated(t *testing.T) {
	sender, receiver := newSeal([]byte("key")), newSeal([]byte("key"))
	expect := func(what string, packet []byte, want bool) {
		t.Helper()
		if body, ok := receiver.open(2, packet); ok != want || ok && string(body) != "body" {
			t.Errorf("%s: %q, %t", what, body, ok)
		}
	}
	wrap := func() []byte { return sender.wrap(2, []byte("body")) }
	late, first, second := wrap(), wrap(), wrap()
	for bit := range 8 * len(first) {
		altered := bytes.Clone(first)
		altered[bit/8] ^= 1 << (bit % 8)
		expect("altered", altered, false)
		expect("cut short", first[:bit/8], false)
	}
	expect("another store's", sender.wrap(3, []byte("body")), false)
	expect("intact", second, true)
	expect("overtaken", first, true)
	expect("repeated", first, false)
	expect("repeated", second, false)
	for range 64 {
		expect("intact", wrap(), true)
	}
	expect("too late to tell", late, false)
}

func FuzzOpening(f *testing.F) {
	var hello bytes.Buffer
	writeHello(&hello, &Hello{Lane: Lane_BULK, Cluster: "c", Store: 1, Addr: "a:1"})
	f.Add(frame.Append(hello.Bytes()[len(magic):], frame.Bytes("a frame longer than the buffer"), 30))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := bytes.NewReader(data)
		if _, err := readHello(r); err != nil {
			return
		}
		rest := data[len(data)-r.Len():]
		for frames := bufio.NewReaderSize(r, 16); ; {
			body, err := frame.Read(frames, 1<<10)
			if err != nil {
				return
			}
			var whole bool
			if rest, whole = bytes.CutPrefix(rest, frame.Append(nil, frame.Bytes(body), len(body))); !whole {
				t.Fatalf("read a frame that was not sent: %q", body)
			}
		}
	})
}
