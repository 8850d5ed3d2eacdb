package systemapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/testing/testcluster"
)

// The loss comes sooner than the node writes to the trail.
func TestLostDiskLosesNoEntry(t *testing.T) {
	t.Parallel()
	for want, act := range map[string]func(*testing.T, *client.Client){
		`span delete ["a", "b")`: func(t *testing.T, kv *client.Client) { must(kv.DeleteSpan(t.Context(), []byte("a"), []byte("b"))) },
		`range split "m"`:        func(t *testing.T, kv *client.Client) { must(0, kv.Split(t.Context(), []byte("m"))) },
	} {
		for _, othersCrash := range []bool{false, true} {
			t.Run(fmt.Sprint(want, othersCrash), func(t *testing.T) {
				t.Parallel()
				c := testcluster.Start(t, testcluster.Config{})
				kv := connect(t, client.Config{Endpoints: c.Endpoints()})
				lost := slices.Index(c.Endpoints(), must(kv.Describe(t.Context(), nil)).Leader.Addr)
				act(t, kv)
				c.Kill(lost)
				c.Wipe(lost)
				for i := range 3 {
					if othersCrash && i != lost {
						c.Kill(i)
						c.Restart(i)
					}
				}
				eventually(t, "another node gives the entry", func() bool {
					trail, _ := seampb.NewSystemClient(c.Conn((lost+1)%3)).AuditTrail(t.Context(), &seampb.AuditTrailRequest{})
					return slices.ContainsFunc(trail.GetEntries(), func(e *seampb.AuditEntry) bool { return strings.HasPrefix(e.Action+" "+e.Detail, want) })
				})
			})
		}
	}
}
