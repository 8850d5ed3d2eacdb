package local_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/seamkv/seam/internal/ops/local"
	"github.com/seamkv/seam/internal/ops/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// One node has no peers to correct it, so it shows exactly what its folder holds.
func TestCopyRestoreAndWipe(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := localtest.Start(t, local.Config{Nodes: 1})
	n := c.Node(0)
	add := func(want string) {
		t.Helper()
		must(t, n.WaitReady(ctx))
		if out, err := c.Run(ctx, "add", "n", "1"); err != nil || strings.TrimSpace(string(out)) != want {
			t.Fatalf("got %s, %v; want %s", out, err, want)
		}
	}
	add("1")
	if _, err := n.Copy(); err == nil {
		t.Error("a running node was copied")
	}
	must(t, n.Stop(ctx))
	backup, err := n.Copy()
	must(t, err)
	must(t, n.Start(ctx))
	add("2")
	must(t, n.Restart(ctx))
	add("3")

	n.Kill()
	must(t, n.Restore(backup))
	must(t, n.ForgetSyncCounter())
	must(t, n.Start(ctx))
	for deadline := time.Now().Add(time.Minute); ; { // a lone node's copy does not serve
		if out, _ := c.Run(ctx, "status"); strings.Contains(string(out), "is a copy") {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the node does not run on the copy: %s", out)
		}
	}

	n.Kill()
	must(t, n.Wipe())
	must(t, n.Start(ctx))
	_, err = c.Run(ctx, "init")
	must(t, err)
	add("1")
}

func TestCrashesAreReported(t *testing.T) {
	t.Parallel()
	heard := make(chan *local.Node, 2)
	c, err := local.Launch(t.Context(), local.Config{Binary: localtest.Binary(t), Nodes: 2,
		OnCrash: func(n *local.Node, _ error) { heard <- n }})
	must(t, err)
	defer c.Close()
	c.Node(0).Pause()
	c.Node(0).Kill()
	must(t, c.Crashes())
	must(t, syscall.Kill(c.Node(1).PID(), syscall.SIGKILL))
	if n := <-heard; n != c.Node(1) || c.Crashes() == nil {
		t.Errorf("heard of %v, and the crashes are %v", n, c.Crashes())
	}
}

func TestFailedStartSaysWhy(t *testing.T) {
	t.Parallel()
	_, err := local.Start(t.Context(), local.Config{Binary: localtest.Binary(t), Nodes: 3, Settings: []string{"colour=blue"}})
	if err == nil || !strings.Contains(err.Error(), "unknown setting") {
		t.Errorf("got %v", err)
	}
}
