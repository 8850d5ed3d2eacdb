//go:build system

package chaos

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

// The survivor lacks the last 20 s, and its machine, on which the new cluster is founded too, has a slow clock.
func TestRestoreRefusesTheLostPastWhateverTheClock(t *testing.T) {
	t.Parallel()
	program, err := buildWithSkew(t.Context(), t.TempDir())
	succeed(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	found := func(nodes int, skew time.Duration) (*local.Cluster, *goAPI) {
		c, err := local.Launch(ctx, local.Config{Binary: program, Dir: t.TempDir(), Nodes: nodes, Prepare: func(n *local.Node, cmd *exec.Cmd) {
			cmd.Env = append(cmd.Environ(), skewVariable+"="+skewFile(n))
		}})
		succeed(t, err)
		t.Cleanup(func() { c.Close() })
		succeed(t, setSkew(c.Node(nodes-1), skew), c.Node(nodes-1).Restart(ctx))
		_, err = c.Run(ctx, "init")
		succeed(t, err, c.WaitReplicated(ctx))
		db, err := dialGo(c.Endpoints(), nil)
		succeed(t, err)
		t.Cleanup(func() { db.Close() })
		return c, db
	}
	old, before := found(3, -time.Hour)
	key, survivor, files := []byte("k"), old.Node(2), t.TempDir()
	_, err = before.Put(ctx, key, []byte("old"))
	succeed(t, err)
	time.Sleep(time.Second)

	survivor.Kill()
	time.Sleep(20 * time.Second)
	acknowledged, err := before.Put(ctx, key, []byte("acknowledged"))
	succeed(t, err)
	old.Node(0).Kill()
	old.Node(1).Kill()
	succeed(t, survivor.Start(ctx))
	_, err = old.Run(ctx, "salvage", "--yes", "--to", files)
	succeed(t, err)

	for _, skew := range []time.Duration{-40 * time.Second, -time.Hour} {
		restored, after := found(1, skew)
		out, err := restored.Run(ctx, "restore", "--from", files)
		if err != nil && skew == -time.Hour && strings.Contains(fmt.Sprint(string(out), err), "set the wrong one") {
			continue
		}
		_, unopened := restored.Run(ctx, "open")
		succeed(t, err, unopened)
		next, err := after.Put(ctx, key, []byte("later"))
		if succeed(t, err); next.Timestamp <= acknowledged.Timestamp {
			t.Errorf("the key's next version is %v before the one that was acknowledged", time.Duration(acknowledged.Timestamp-next.Timestamp))
		}
		if got, err := after.Get(ctx, key, client.At(acknowledged.Timestamp)); !errors.Is(err, client.ErrTooOld) {
			t.Errorf("at the time of the write that is lost, the key is %q: %v", got.Value, err)
		}
	}
}

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}
