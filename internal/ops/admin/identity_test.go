package admin

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/ops/restore"
)

func TestIdentityLeavesTheMachineInClearOnlyIfAsked(t *testing.T) {
	const here, there = "127.0.0.1:7400", "192.0.2.1:7400"
	for name, c := range map[string]struct {
		endpoint, node string
		config         *tls.Config
		asked, sent    bool
	}{
		"on this machine":          {endpoint: "localhost:7400", node: here, sent: true},
		"to another":               {endpoint: here, node: there},
		"by way of another":        {endpoint: there, node: here},
		"to another, with TLS":     {endpoint: there, node: there, config: new(tls.Config), sent: true},
		"to another, as was asked": {endpoint: there, node: there, asked: true, sent: true},
	} {
		client := New([]string{c.endpoint}, c.config).Through(func(context.Context, string) (net.Conn, error) { return nil, errors.New("no network") })
		defer client.Close()
		if c.asked {
			client.SendIdentitiesInClear()
		}
		conn, err := client.Conn(c.node)
		if err != nil {
			t.Fatal(err)
		}
		_, errRestore := restore.NewRestoreClient(conn).Describe(t.Context(), &restore.Request{Identities: []string{"secret"}})
		_, errSalvage := salvage.NewSalvageClient(conn).Probe(t.Context(), &salvage.ProbeRequest{Identities: []string{"secret"}})
		_, errWithout := restore.NewRestoreClient(conn).Describe(t.Context(), new(restore.Request))
		for _, err := range []error{errRestore, errSalvage} {
			if refused := strings.Contains(err.Error(), "--identity-in-clear") && !MayPass(err); refused == c.sent {
				t.Errorf("%s: %v", name, err)
			}
		}
		if !MayPass(errWithout) {
			t.Errorf("%s, with no identity: %v", name, errWithout)
		}
	}
}
