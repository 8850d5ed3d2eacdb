package cli

import (
	"io"
	"net"
	"strings"
	"testing"
)

func TestEmptyFlagDoesNotFallBackToTheEnvironment(t *testing.T) {
	other, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	t.Setenv("SEAM_ENDPOINTS", other.Addr().String())
	t.Setenv("SEAM_INSECURE", "1")
	for _, flag := range []string{"--endpoints", "--certs"} {
		var said strings.Builder
		if code := Main([]string{"del", "k", "--timeout", "1s", flag, ""}, io.Discard, &said); code != exitInvalid || !strings.Contains(said.String(), flag+" is empty") {
			t.Errorf("with an empty %s it exits with %d: %s", flag, code, &said)
		}
	}
}
