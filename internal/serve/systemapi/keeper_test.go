package systemapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
				kv := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true})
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

func TestFirstTrailAfterALostDiskHasItsEntries(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	kv, ctx := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true}), t.Context()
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

func readTrail(t *testing.T, c *testcluster.Cluster, node int) (lines string, silent []string) {
	var trail *seampb.AuditTrailResponse
	eventually(t, "the node gives the trail", func() bool {
		trail, _ = seampb.NewSystemClient(c.Conn(node)).AuditTrail(t.Context(), &seampb.AuditTrailRequest{})
		return trail != nil
	})
	for _, e := range trail.Entries {
		lines += fmt.Sprintln(e.Action, e.Detail)
	}
	return lines, trail.Silent
}

func TestTrailHasWhatOtherNodesHaveJustAnsweredOrNamesThem(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	kv := connect(t, client.Config{Endpoints: c.Endpoints(), Insecure: true})
	for i := range 12 {
		must(kv.DeleteSpan(t.Context(), fmt.Append(nil, i), []byte("z")))
		if lines, silent := readTrail(t, c, i%3); len(silent) == 0 && !strings.Contains(lines, fmt.Sprintf(`["%d", "z")`, i)) {
			t.Fatalf("delete %d is not in:\n%s", i, lines)
		}
	}
	lost := c.Endpoints()[2]
	c.Kill(2)
	if _, silent := readTrail(t, c, 0); !slices.Contains(silent, lost) {
		t.Errorf("the silent nodes are %v", silent)
	}
}

func TestActionIsRefusedIfNoOtherNodeCanSaveItsEntry(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	c.WaitHealthy()
	store := must(c.Admin(0).Status(t.Context(), &seampb.StatusRequest{})).Nodes[0].Store
	c.Kill(1)
	c.Kill(2)
	if _, err := c.Admin(0).Remove(t.Context(), &seampb.RemoveRequest{Store: store}); status.Code(err) != codes.Unavailable {
		t.Fatalf("the removal ends in %v", err)
	}
	c.Restart(1)
	if lines, _ := readTrail(t, c, 0); strings.Contains(lines, "remove") || strings.Count(lines, "init") != 1 {
		t.Errorf("the trail has:\n%s", lines)
	}
}
