//go:build system

package baselines

import (
	"strings"
	"testing"

	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/releases"
)

func TestAuthorityThatRelease04RevokedAfterATrialStaysRevoked(t *testing.T) {
	t.Parallel()
	old, own, contractors := program(t, releases.Previous), t.TempDir(), t.TempDir()
	must(t, certs.Generate(own, []string{"127.0.0.1"}))
	must(t, certs.Generate(contractors, nil))
	env := []string{"OWN=" + own, "THEIRS=" + contractors}
	shell(t, own, `cp "$THEIRS/ca.crt" theirs.pem && cat theirs.pem >> ca.crt && cp ca.crt "$THEIRS"`, env...)
	node := localtest.Start(t, local.Config{Binary: old, Nodes: 1, Certs: own}).Node(0)
	run := func(program string) {
		node.Binary = program
		must(t, node.Restart(t.Context()))
		must(t, node.WaitReady(t.Context()))
	}
	put := `"$SEAM" put k v --timeout 5s --certs "$THEIRS" --endpoints ` + node.Addr
	env = append(env, "SEAM="+localtest.Binary(t))

	run(localtest.Binary(t))
	shell(t, own, put, env...)
	run(old)
	// The certificate that is listed is not the one that writes.
	shell(t, own, `cat "$THEIRS/node.crt" theirs.pem > revoked.crt`, env...)
	for range 2 {
		run(localtest.Binary(t))
		if out := shell(t, own, "! "+put, env...); !strings.Contains(out, "certificate") {
			t.Error(out)
		}
	}
}
