package rpc

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/seamkv/seam/internal/net/socket"
)

func TestSheddingNeedsProofAndEnds(t *testing.T) {
	var s Shedder
	now := time.Now()
	admit := func(now time.Time, waited, timeout time.Duration) bool {
		if s.refuses(now, timeout, queue{waited: waited, behind: timeout / 2}) {
			return false
		}
		s.begin()
		return true
	}
	for range 10_000 {
		if !admit(now, time.Second/2, time.Second) {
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
	if !s.refuses(now, time.Minute, queue{unsent: 1 << 20}) {
		t.Error("responses that wait for a window did not count")
	}
	if !admit(now.Add(sheddingLasts), 0, time.Second) {
		t.Error("the shedding went on")
	}
}

// A failover makes many calls late, and those of a range that it has lost stay open.
func TestOpenCallsKeepSheddingUpOnlyWhileOthersAreSlow(t *testing.T) {
	for took, want := range map[time.Duration]bool{time.Millisecond: false, time.Second / workShare: true} {
		s, now, refused := Shedder{open: 10_000}, time.Now(), false
		for range lateCalls {
			s.end(now, 0, time.Second, true)
		}
		for range 100 {
			now = now.Add(sheddingLasts / 20)
			refused = s.refuses(now, time.Second, queue{})
			s.end(now, time.Second-took, time.Second, true)
		}
		if refused != want {
			t.Errorf("where calls take %v, refused is %v", took, refused)
		}
	}
}

// A failover has begun the shedding. The calls that are open wait for a lost range, and the node is idle.
func TestCallsThatWaitForALostRangeHaveNoOthersRefused(t *testing.T) {
	f := newFixture(t)
	f.shedder.until, f.shedder.since, f.shedder.open = time.Now().Add(time.Hour), time.Now().Add(time.Hour), minOpen-1
	p := f.peer()
	call := func(id uint32, method string) {
		p.open(id, method, "grpc-timeout", "1H")
		p.WriteData(id, true, message(""))
	}
	call(1, "Hold")
	waiting := <-f.held
	call(3, "Inline")
	p.skipTo("3 status 8")
	Excuse(waiting)
	Excuse(waiting)
	call(5, "Inline")
	p.skipTo("5 status 0")
	waiting.Reply([]byte{}, nil)
	p.skipTo("1 status 0")
	f.shedder.mu.Lock()
	defer f.shedder.mu.Unlock()
	if f.shedder.open != minOpen-1 {
		t.Errorf("%d calls count as open", f.shedder.open)
	}
}

func TestLongQueueIsProofOnceItsPaceIsKnown(t *testing.T) {
	for waited, want := range map[time.Duration]bool{time.Second / paceShare: false, time.Second / 3: true} {
		var s Shedder
		now, refused := time.Now(), false
		for range lateCalls {
			refused = s.refuses(now, time.Second, queue{waited: waited, behind: time.Second})
		}
		if refused != want || s.shedding.Load() != want {
			t.Errorf("after a wait of %v, refused is %v", waited, refused)
		}
	}
	began := time.Now()
	in := intake{fellBehind: began, taken: 100, size: 300}
	if got := in.remaining(began.Add(time.Second)); got != 3*time.Second {
		t.Errorf("three times as much would take %v", got)
	}
}

func TestRateOutlastsAPause(t *testing.T) {
	now := time.Now()
	s := Shedder{since: now, rate: 10_000, open: 1000, until: now.Add(sheddingLasts)}
	if s.refuses(now.Add(rateMemory), time.Second, queue{}) {
		t.Error("half a second without endings closed the door")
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

func TestRefusedRequestIsSkippedOrReset(t *testing.T) {
	f := newFixture(t)
	f.shedder.until, f.shedder.open = time.Now().Add(time.Hour), minOpen
	p := f.peer()
	var whole bytes.Buffer
	together := &peer{Framer: http2.NewFramer(&whole, nil)}
	together.open(1, "Inline", "grpc-timeout", "1H")
	together.WriteData(1, true, message("unwanted"))
	p.nc.Write(whole.Bytes())
	p.open(3, "Inline", "grpc-timeout", "1H")
	for limit := uint32(0); limit <= maxStreams; { // it is lifted before the first refusal
		if settings, ok := must(p.ReadFrame()).(*http2.SettingsFrame); ok {
			limit, _ = settings.Value(http2.SettingMaxConcurrentStreams)
		}
	}
	p.expect("1 status 8, 3 status 8, 3 NO_ERROR")
	p.call(5, "Inline", "")
	p.expect("5 data 5, 5 status 0")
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
