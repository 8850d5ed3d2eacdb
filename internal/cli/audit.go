package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/ops/admin"
)

type auditJSON struct {
	Time      time.Time `json:"time"`
	Timestamp stamp     `json:"timestamp"`
	By        string    `json:"by"`
	From      string    `json:"from"`
	Node      string    `json:"node"`
	Action    string    `json:"action"`
	Detail    string    `json:"detail"`
}

func newAudit() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "audit",
		Short: "List who changed the cluster or deleted a span, and when",
		Long: `List the latest administrative changes and span deletes, oldest first, with the name in the
caller's certificate and its address. The cluster keeps this list, so it outlasts restarts.`,
	}, requestTimeout, func(ctx context.Context, s *session, _ []string) error {
		trail, err := admin.System(ctx, s.admin, seampb.SystemClient.AuditTrail, &seampb.AuditTrailRequest{})
		if err != nil {
			return err
		}
		if len(trail.Silent) > 0 {
			fmt.Fprintf(s.err, "warning: the trail may lack its latest entries, since no answer came from %s\n", strings.Join(trail.Silent, ", "))
		}
		if trail.Unwritten != "" {
			fmt.Fprintf(s.err, "warning: the trail lacks its latest entries, which wait on the nodes, since %s\n", trail.Unwritten)
		}
		entries := []auditJSON{}
		for _, e := range trail.Entries {
			entries = append(entries, auditJSON{time.Unix(0, e.Time), stamp(e.Time), e.By, e.From, e.Node, e.Action, e.Detail})
		}
		if s.json {
			return printJSON(s.out, entries)
		}
		t := newTable(s.out, "TIME", "BY", "FROM", "ACTION", "DETAIL")
		for _, e := range entries {
			t.row(e.Time.Format(time.RFC3339), e.By, e.From, e.Action, e.Detail)
		}
		return t.Flush()
	})
}
