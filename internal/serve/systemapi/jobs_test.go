package systemapi_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestOneMoreBackupKeepsTheFollowersPin(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Config{Nodes: 1}), t.TempDir()
	pin := func() time.Duration {
		return time.Duration(must(seampb.NewBackupsClient(c.Conn(0)).ListBackups(t.Context(), &seampb.ListBackupsRequest{})).To(dir).Pin)
	}
	seam(t, c, 0, "backup", "--to", dir, "--follow", "--detach", "--pin", "20h")
	if seam(t, c, 0, "backup", "--to", dir, "--full"); pin() != 20*time.Hour {
		t.Errorf("after one backup with the default pin, the job's is %v", pin())
	}
	if seam(t, c, 0, "backup", "--to", dir, "--follow", "--detach"); pin() != 20*time.Hour {
		t.Errorf("after the job was told to follow again, its pin is %v", pin())
	}
	if seam(t, c, 0, "backup", "--to", dir, "--pin", "22h"); pin() != 22*time.Hour {
		t.Errorf("the job was asked for a pin of 22h, and has %v", pin())
	}
	seam(t, c, 0, "backup", "stop", dir)
}

func TestChangeThatFindsNoRoomIsRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	fill(t, c, system.MaxBytes)
	_, err := seampb.NewSystemClient(c.Conn(0)).CreatePin(t.Context(), &seampb.CreatePinRequest{Nonce: rand.Uint64() | 1, Name: strings.Repeat("n", 100), Ttl: int64(time.Hour)})
	expect(t, fmt.Sprint(err), "would take over 1024 KiB")
}

// Following backups rewrite the record of pins between every two polls.
func TestPinExpiresThoughOthersKeepMoving(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Nodes: 1})
	kv := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true})
	seam(t, c, 0, "pin", "create", "moving")
	seam(t, c, 0, "pin", "create", "brief", "--ttl", "3s")
	eventually(t, "the brief pin has expired", func() bool {
		ask := &seampb.SystemOp{Prefixes: []string{system.PinsKey}}
		state := must(system.Decode(must(kv.System(t.Context(), ask))))
		state.Pin("moving").Expires++
		moved := state.Records.Replace(system.PinsKey, wire.Encode(&seampb.Pins{Pins: state.Pins, Horizon: state.Horizon}))
		ask.Update = &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{moved}}
		must(kv.System(t.Context(), ask))
		return state.Pin("brief") == nil
	})
}
