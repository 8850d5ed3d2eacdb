//go:build knownbugs

package systemapi_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/knownbug"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

func TestFirstTrailAfterALostDiskHasItsEntries(t *testing.T) {
	if knownbug.Shows(t, "audit-entry-comes-late") { // unless the node writes to the trail just then
		return
	}
	c := testcluster.Start(t, testcluster.Config{})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints()}), t.Context()
	leader := slices.Index(c.Endpoints(), must(kv.Describe(ctx, nil)).Leader.Addr)
	must(kv.DeleteSpan(ctx, []byte("a"), []byte("b")))
	c.Kill(leader)
	c.Wipe(leader)
	var trail *seampb.AuditTrailResponse
	eventually(t, "another node gives the trail", func() bool {
		trail, _ = seampb.NewSystemClient(c.Conn((leader+1)%3)).AuditTrail(ctx, &seampb.AuditTrailRequest{})
		return trail != nil
	})
	if !slices.ContainsFunc(trail.Entries, func(e *seampb.AuditEntry) bool { return strings.Contains(e.Detail, `["a", "b")`) }) {
		t.Errorf("the trail lacks the delete: %v", trail.Entries)
	}
}
