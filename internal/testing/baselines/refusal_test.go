//go:build system

package baselines

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFirstReleaseIsRefusedAndToldWhy(t *testing.T) {
	if exec.Command("git", "cat-file", "-e", "9dd52c34^{commit}").Run() != nil {
		t.Skip("this clone lacks the commit, so its program cannot be built")
	}
	old, dir := t.TempDir(), t.TempDir()
	shell(t, "../../..", `git archive 9dd52c34 | tar -x -C "$TO" && go -C "$TO" build -o seam ./cmd/seam`, "TO="+old)
	want := unpack(t, "9dd52c34/killed", vfs.Default, dir)
	c := start(t, nil, dir, forever)
	c.WaitHealthy()
	refused := func(args, why string) {
		t.Helper()
		if out := shell(t, dir, `! timeout 10 "$OLD/seam" --insecure `+args, "OLD="+old); !strings.Contains(out, why) {
			t.Errorf("seam %s: %s", args, out)
		}
	}
	const node = "start --listen 127.0.0.1:0 --sync-counter-dir= --data "
	refused("get account/1 --timeout 2s --endpoints "+c.Endpoints()[0], "rebuild the program")
	refused(node+"joining --join "+c.Endpoints()[0], "the peer speaks protocol version")

	c.Kill(2)
	const sums = "find node2 -type f | sort | xargs sha256sum"
	before := shell(t, dir, sums)
	if refused(node+"node2", "newer format"); shell(t, dir, sums) != before {
		t.Error("the old program changed the folder")
	}
	c.Restart(2)
	c.WaitHealthy()
	want.verify(t, c.Endpoints())
}
