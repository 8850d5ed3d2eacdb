package chaos

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

// pair is a network in which this process is node 0, and node 1 only listens.
type pair struct {
	*network
	udp   [2]net.PacketConn
	tcp   net.Listener
	proxy [2]string
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newPair(t *testing.T) *pair {
	if !canPartition() {
		t.Skip("the proxies cannot tell nodes apart on this system")
	}
	p := &pair{network: newNetwork(), tcp: must(net.Listen("tcp", "127.0.0.1:0"))}
	p.udp = [2]net.PacketConn{must(net.ListenPacket("udp", "127.0.0.1:0")), must(net.ListenPacket("udp", p.tcp.Addr().String()))}
	p.proxy[0] = must(p.attach(p.udp[0].LocalAddr().String(), os.Getpid))
	p.proxy[1] = must(p.attach(p.tcp.Addr().String(), func() int { return 0 }))
	t.Cleanup(func() { p.close(); p.tcp.Close(); p.udp[0].Close(); p.udp[1].Close() })
	return p
}

func (p *pair) muteFirst() { p.set(func(from, _ int) link { return link{cut: from == 0} }) }

func expectRead(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func TestAOneWayCutHoldsAStreamUntilItHeals(t *testing.T) {
	p := newPair(t)
	p.muteFirst()
	caller := must(net.Dial("tcp", p.proxy[1]))
	defer caller.Close()
	callee := must(p.tcp.Accept())
	defer callee.Close()
	must(io.WriteString(caller, "ping"))
	must(io.WriteString(callee, "pong"))
	expectRead(t, caller, "pong")
	callee.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := callee.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read across the cut ended with %v", err)
	}
	p.set(nil)
	expectRead(t, callee, "ping")
}

func TestACutLosesDatagramsAndRepliesUseTheProxies(t *testing.T) {
	p := newPair(t)
	to := must(net.ResolveUDPAddr("udp", p.proxy[1]))
	p.muteFirst()
	must(p.udp[0].WriteTo([]byte("lost"), to))
	for p.harmed.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	p.set(nil)
	must(p.udp[0].WriteTo([]byte("kept"), to))
	buf := make([]byte, 16)
	n, from, err := p.udp[1].ReadFrom(buf)
	if err != nil || string(buf[:n]) != "kept" || from.String() != p.proxy[0] {
		t.Errorf("got %q from %v, %v; want the second datagram from %s", buf[:n], from, err, p.proxy[0])
	}
}

// failing is a listener that gives each of some errors in turn.
type failing struct {
	net.Listener
	errs []error
}

func (f *failing) Accept() (_ net.Conn, err error) {
	err, f.errs = f.errs[0], f.errs[1:]
	return nil, err
}

func TestProxyOutOfDescriptorsGoesOnAndFailsTheRun(t *testing.T) {
	n, listener := newNetwork(), &failing{errs: []error{syscall.EMFILE, net.ErrClosed}}
	defer n.close()
	if n.accept(&proxy{tcp: listener}); len(listener.errs) > 0 || n.keptUp() == nil {
		t.Errorf("it stopped before %v, and reports %v", listener.errs, n.keptUp())
	}
}
