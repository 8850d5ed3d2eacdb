//go:build knownbugs

package certs

import (
	"testing"
	"time"

	"github.com/seamkv/seam/internal/testing/knownbug"
)

func TestExpiredCertificateIsRefusedBeforeTheFirstWordOfTheTime(t *testing.T) {
	if knownbug.Shows(t, "expired-gets-in-at-start") {
		return
	}
	dir, _ := generated(t)
	node, err := Load(dir, Node)
	if err != nil {
		t.Fatal(err)
	}
	_, early := handshake(t, node, clientOf(t, dir, Client), "localhost")
	node.NoteTime(time.Now().Add(30 * year)) // so far behind is the machine's clock
	if _, late := handshake(t, node, clientOf(t, dir, Client), "localhost"); early == nil {
		t.Errorf("it got in, and only then was told: %v", late)
	}
}
