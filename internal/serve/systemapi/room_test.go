package systemapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/node"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// fill leaves a few bytes of some room. A filler is itself too large if the node has written a record since the room was measured.
func fill(t *testing.T, c *testcluster.Cluster, room int) {
	kv := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true})
	eventually(t, "the filler is stored", func() bool {
		ask := &seampb.SystemOp{Prefixes: []string{""}}
		used := system.Records(must(kv.System(t.Context(), ask))).Bytes()
		ask.Update = &seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{{Key: "filler", Value: make([]byte, room-used-50)}}}
		return system.Records(must(kv.System(t.Context(), ask))).Get("filler") != nil
	})
}

func TestRecordsMayTakeMoreThanBeforeVersionFive(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Config{Nodes: 1}), t.TempDir()
	seam(t, c, 0, "put", "jrnl/1", "entry")
	fill(t, c, system.Room(version.Four))
	seam(t, c, 0, "del-range", "--prefix", "jrnl/")
	seam(t, c, 0, "backup", "--to", dir)
	expect(t, seam(t, c, 0, "audit"), "jrnl/", dir)
}

func TestEntryThatFindsNoRoomWaitsAndIsReported(t *testing.T) {
	t.Parallel()
	most := int64(version.Four)
	c := testcluster.Start(t, testcluster.Config{Nodes: 1, Prepare: func(_ int, cfg *node.Config) { cfg.Settings.NodeMaxVersion = most }})
	seam(t, c, 0, "put", "jrnl/1", "entry")
	seam(t, c, 0, "audit")
	fill(t, c, system.Room(version.Four))
	seam(t, c, 0, "del-range", "--prefix", "jrnl/")
	expect(t, seam(t, c, 0, "audit"), "warning: the trail lacks", "would take over 256 KiB", "seam upgrade", "ACTION")
	expect(t, seam(t, c, 1, "pin", "create", strings.Repeat("n", 100)), "would take over 256 KiB")
	expect(t, seam(t, c, 0, "events"), "the system keyspace is full")

	most = settings.Default().NodeMaxVersion
	c.Restart(0)
	c.WaitHealthy()
	seam(t, c, 0, "upgrade")
	eventually(t, "the entry is in the trail", func() bool {
		trail, _ := seampb.NewSystemClient(c.Conn(0)).AuditTrail(t.Context(), &seampb.AuditTrailRequest{})
		return strings.Contains(fmt.Sprint(trail), "jrnl/")
	})
}
