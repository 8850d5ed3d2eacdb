package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
)

func TestPlainTextMustBeAskedFor(t *testing.T) {
	const refused, plain, handshake = 0, 'S', 0x16 // the first bytes of Seam's greeting, and of TLS's
	for _, c := range []struct {
		certificates, insecure bool
		environment            string
		want                   byte
	}{
		{false, false, "", refused}, {false, false, "0", refused}, {false, false, "yes", refused},
		{false, true, "", plain}, {false, true, "0", plain}, {false, false, "1", plain},
		{true, false, "", handshake}, {true, true, "", handshake}, {true, false, "1", handshake}, {true, false, "yes", handshake},
	} {
		t.Setenv("SEAM_INSECURE", c.environment)
		near, far := net.Pipe()
		config := Config{Endpoints: []string{"node:1"}, Insecure: c.insecure, Dial: func(context.Context, string) (net.Conn, error) { return near, nil }}
		if c.certificates {
			config.TLS = new(tls.Config)
		}
		var first [1]byte
		kv, err := New(config)
		if err == nil {
			go kv.Connect(t.Context())
			_, err = far.Read(first[:])
			kv.Close()
		}
		if far.Close(); first[0] != c.want || errors.Is(err, ErrInvalid) != (c.want == refused) {
			t.Errorf("%+v: the first byte is %#x, and the error %v", c, first[0], err)
		}
	}
}
