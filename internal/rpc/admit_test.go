package rpc

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/socket"
)

func TestSheddingNeedsProofAndEnds(t *testing.T) {
	var s shedder
	now := time.Now()
	admit := func(now time.Time, waited, timeout time.Duration) bool {
		if s.refuses(now, waited, timeout, 0) {
			return false
		}
		s.begin()
		return true
	}
	for range 10_000 {
		if !admit(now, time.Second/4, time.Second) {
			t.Fatal("a burst was refused")
		}
	}
	for range 5000 {
		s.end(now, 0, time.Second, false)
	}
	if !admit(now, 0, time.Second) {
		t.Fatal("failures began the shedding")
	}
	for range lateCalls {
		s.end(now, 0, time.Second, true)
	}
	now = now.Add(rateMemory)
	if admit(now, 0, time.Second) || !admit(now, 0, time.Minute) || admit(now, 25*time.Second, time.Minute) {
		t.Error("the wrong calls were refused")
	}
	if !s.refuses(now, 0, time.Minute, 1<<20) {
		t.Error("responses that wait for a window did not count")
	}
	if !admit(now.Add(sheddingLasts), 0, time.Second) {
		t.Error("the shedding went on")
	}
}

func TestLateCallsGetOthersRefused(t *testing.T) {
	p := newFixture(t).peer()
	for id := range uint32(lateCalls) {
		p.open(2*id+1, "Inline", "grpc-timeout", "1n")
		p.WriteData(2*id+1, true, message(""))
	}
	p.skipTo("127 status 8")
	p.call(129, "Inline", "with no deadline")
	p.skipTo("129 status 0")
	p.open(131, "Inline", "grpc-timeout", "1H")
	p.WriteData(131, true, message("with time to spare"))
	p.skipTo("131 status 0")
}

func TestBandwidthIsGaugedOverSomeTime(t *testing.T) {
	p, began := newFixture(t).peer(), time.Now()
	p.WritePing(false, gaugePing)
	if p.skipTo("ping \x02"); time.Since(began) < gaugeTime {
		t.Error("the ping was answered at once")
	}
}

func TestIntakeKnowsWhenBytesCame(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what a socket holds")
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	defer far.Close()
	sent := noise(5 * busyRead)
	near.Write(sent)
	near.Close()
	for socket.Unread(far) < len(sent) {
		runtime.Gosched()
	}
	in, got := &intake{nc: far}, make([]byte, len(sent))
	io.ReadFull(in, got[:busyRead])
	fetched := time.Now()
	if _, err := io.ReadFull(in, got[busyRead:]); err != nil || !bytes.Equal(got, sent) || in.arrived.After(fetched) {
		t.Errorf("the rest came %v after the first read: %v", in.arrived.Sub(fetched), err)
	}
}
