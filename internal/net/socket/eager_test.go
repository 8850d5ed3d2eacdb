package socket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"
)

func eagerPair(t *testing.T) (*Conn, net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, err := Dial(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	far, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	c := Wrap(near)
	c.MakeEager()
	return c, far
}

func TestEagerWritesNeverWaitAndKeepTheirOrder(t *testing.T) {
	c, far := eagerPair(t)
	want := make([]byte, 48<<20)
	rand.Read(want)
	write := func(rest []byte) {
		for size := 1; len(rest) > 0; size = size*7%100_003 + 1 {
			n, err := c.Write(rest[:min(size, len(rest))])
			if err != nil {
				t.Error(err)
				return
			}
			rest = rest[n:]
		}
	}
	if write(want[:32<<20]); c.Unsent() == 0 {
		t.Fatal("the kernel took everything, though nobody reads")
	}
	go write(want[32<<20:])
	got := make([]byte, len(want))
	if _, err := io.ReadFull(far, got); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("other bytes arrived: %v", err)
	}
}

func TestEagerWriteReportsAnEarlierFailure(t *testing.T) {
	c, far := eagerPair(t)
	far.Close()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, err := c.Write([]byte("x")); err != nil {
			return
		}
	}
	t.Error("writes to a closed connection go on succeeding")
}
