package node

import (
	"net"
	"testing"
)

func TestOtherNamesForTheNodeItselfAreNoCompany(t *testing.T) {
	loopback, anywhere := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7400}, &net.TCPAddr{IP: net.IPv6zero, Port: 7400}
	for addr, want := range map[string]bool{"127.0.0.1:7400": true, "127.0.0.1:7410": false, "192.0.2.1:7400": false} {
		if leadsOnlyTo(addr, loopback) != want || leadsOnlyTo(addr, anywhere) != want {
			t.Errorf("%s: want %v", addr, want)
		}
	}
	if !leadsOnlyTo("localhost:7400", loopback) {
		t.Error("localhost is another node")
	}
}
