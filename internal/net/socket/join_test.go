package socket

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"testing"
)

// held keeps what is written, once it is told to.
type held struct {
	net.Conn
	bytes *bytes.Buffer
}

func (h *held) Write(p []byte) (int, error) {
	if h.bytes != nil {
		return h.bytes.Write(p)
	}
	return h.Conn.Write(p)
}

// joinedPair returns a joined reader, and its far end both over TLS and under it.
func joinedPair(t *testing.T) (near net.Conn, secure *tls.Conn, far *held) {
	public, private, _ := ed25519.GenerateKey(nil)
	cert, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
	if err != nil {
		t.Fatal(err)
	}
	c, raw := eagerPair(t)
	far = &held{Conn: raw}
	server := tls.Server(c, &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}}})
	secure = tls.Client(far, &tls.Config{InsecureSkipVerify: true})
	shaken := make(chan error)
	go func() { shaken <- secure.Handshake() }()
	if own, other := server.Handshake(), <-shaken; own != nil || other != nil {
		t.Fatal(own, other)
	}
	return c.Join(server), secure, far
}

func TestJoinGivesAllWholeRecordsAndWaitsForNoMore(t *testing.T) {
	near, secure, far := joinedPair(t)
	far.bytes = new(bytes.Buffer)
	for _, record := range []string{"one ", "two ", "three"} {
		io.WriteString(secure, record)
	}
	buf := make([]byte, 100)
	for _, want := range []string{"one two ", "three"} {
		far.Conn.Write(far.bytes.Next(max(far.bytes.Len()-1, 1))) // the last record lacks a byte at first
		if n, err := near.Read(buf); err != nil || string(buf[:n]) != want {
			t.Fatalf("read %q, %v, and not %q", buf[:n], err, want)
		}
	}
}

func TestJoinLosesNothingBeforeTheEnd(t *testing.T) {
	near, secure, _ := joinedPair(t)
	want := make([]byte, 4<<20)
	rand.Read(want)
	go func() {
		for rest, size := want, 1; len(rest) > 0; size = size*7%20_011 + 1 {
			n, err := secure.Write(rest[:min(size, len(rest))])
			if err != nil {
				t.Error(err)
				break
			}
			rest = rest[n:]
		}
		secure.Close()
	}()
	if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, want) {
		t.Errorf("read %d bytes of %d, or others: %v", len(got), len(want), err)
	}
}
