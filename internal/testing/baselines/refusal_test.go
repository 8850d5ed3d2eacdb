//go:build system

package baselines

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	versions "github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
	"github.com/seamkv/seam/internal/testing/releases"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func program(t *testing.T, release string) string {
	program, err := releases.Build(t.Context(), release, t.TempDir())
	must(t, err)
	return program
}

func TestFirstReleaseIsRefusedAndToldWhy(t *testing.T) {
	old, dir := program(t, "0.1"), t.TempDir()
	want := unpack(t, "9dd52c34/killed", vfs.Default, dir)
	c := start(t, nil, dir, forever)
	c.WaitHealthy()
	refused := func(args, why string) {
		t.Helper()
		if out := shell(t, dir, `! timeout 10 "$OLD" --insecure `+args, "OLD="+old); !strings.Contains(out, why) {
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

// oldCluster is one of real processes that an earlier release founded, and a counter in it.
type oldCluster struct {
	*local.Cluster
	t     *testing.T
	ctx   context.Context
	total int
}

func foundWith(t *testing.T, program string) *oldCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	cluster := localtest.Start(t, local.Config{Binary: program, Nodes: 3, Settings: []string{"node.memory=256MiB"}})
	c := &oldCluster{Cluster: cluster, t: t, ctx: ctx}
	c.add()
	return c
}

func (c *oldCluster) add() {
	c.t.Helper()
	c.total++
	if out, err := c.Run(c.ctx, "add", "counter", "1", "--timeout", "1m"); err != nil || strings.TrimSpace(string(out)) != fmt.Sprint(c.total) {
		c.t.Fatalf("add %d printed %s: %v", c.total, out, err)
	}
}

// replace stops all of some nodes, and then starts them with another program.
func (c *oldCluster) replace(program string, nodes ...*local.Node) {
	for _, n := range nodes {
		must(c.t, n.Stop(c.ctx))
	}
	for _, n := range nodes {
		n.Binary = program
		must(c.t, n.Start(c.ctx))
	}
}

func (c *oldCluster) roll(program string) {
	for _, n := range c.Nodes() {
		c.replace(program, n)
		must(c.t, n.WaitReady(c.ctx))
		c.add()
	}
}

func (c *oldCluster) finish() {
	for _, n := range c.Nodes() {
		must(c.t, n.WaitReady(c.ctx))
	}
	if out, err := c.Run(c.ctx, "upgrade"); err != nil || !strings.Contains(string(out), fmt.Sprint("now at version ", versions.Newest)) {
		c.t.Errorf("seam upgrade printed %s: %v", out, err)
	}
	c.add()
}

func TestClusterOfAnOlderRelease(t *testing.T) {
	this := localtest.Binary(t)
	second, third, fourth := program(t, "0.2"), program(t, "0.3"), program(t, "0.4")

	for release, old := range map[string]string{"0.2": second, "0.3": third} {
		t.Run(release+" refuses one new node, and goes on", func(t *testing.T) {
			c := foundWith(t, old)
			c.replace(this, c.Node(2))
			for log := ""; !strings.Contains(log, "cannot run beside the earlier release at"); c.add() {
				text, err := os.ReadFile(c.Node(2).Log)
				must(t, err)
				log = string(text)
			}
			c.replace(this, c.Node(0), c.Node(1))
			c.finish()
		})
		t.Run(release+" serves while a node is left down", func(t *testing.T) {
			c := foundWith(t, old)
			must(t, c.Node(2).Stop(c.ctx))
			c.replace(this, c.Node(0), c.Node(1))
			c.add()
			c.replace(this, c.Node(2))
			c.finish()
		})
	}
	t.Run("0.2 rolls on through upgrades that were never finished", func(t *testing.T) {
		c := foundWith(t, second)
		c.roll(third)
		c.roll(fourth)
		c.roll(this)
		c.finish()
	})
}

// The command settles a salvage's locks, and an older one would misread them.
func TestOlderCommandsSalvageNothing(t *testing.T) {
	c, dir := testcluster.Start(t, testcluster.Config{}), t.TempDir()
	for _, release := range []string{"0.2", "0.3", "0.4"} {
		out := shell(t, dir, `! "$OLD" salvage --yes --insecure --to "$PWD/place" --endpoints `+c.Endpoints()[0], "OLD="+program(t, release))
		if !strings.Contains(out, "too old to salvage") {
			t.Errorf("the command of %s printed %s", release, out)
		}
	}
	seam(t, c, "", "put", "still", "serving")
}
