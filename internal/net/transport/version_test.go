package transport

import (
	"log/slog"
	"net"
	"strings"
	"testing"
)

type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	l <- string(line)
	return len(line), nil
}

func TestPeerOfAnotherVersionIsLogged(t *testing.T) {
	logged := make(logLines, 16)
	p, err := Listen("127.0.0.1:0", nil, slog.New(slog.NewTextHandler(logged, nil)))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	defer p.Attach(1, p.Addr().String()).Close()
	conn, err := net.Dial("tcp", p.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write([]byte(magic + "\x10"))
	for !strings.Contains(next(t, logged), "the peer speaks protocol version 16") {
	}
}
