package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

type eventJSON struct {
	Time    time.Time `json:"time"`
	Level   string    `json:"level"`
	Message string    `json:"message"`
	Detail  string    `json:"detail"`
	Nodes   []string  `json:"nodes"`
}

func newEvents() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "events",
		Short: "List what the nodes have lately logged",
		Long: `List what the live nodes have lately logged, oldest first: nodes that fell silent,
ranges that could not serve, and who changed what. A node forgets when it restarts.`,
	}, requestTimeout, func(ctx context.Context, s *session, _ []string) error {
		history, err := s.admin.History(ctx)
		if err != nil {
			return err
		}
		if len(history.Silent) > 0 {
			fmt.Fprintf(s.err, "seam: these nodes did not answer, so their events are left out: %s\n", strings.Join(history.Silent, ", "))
		}
		events := []eventJSON{}
		for _, e := range history.Events {
			events = append(events, eventJSON{time.Unix(0, e.Time), e.Level, e.Message, e.Detail, e.Nodes})
		}
		if s.json {
			return printJSON(s.out, events)
		}
		t := newTable(s.out)
		for _, e := range events {
			from := e.Nodes[0]
			if len(e.Nodes) > 1 {
				from = plural(len(e.Nodes), "node")
			}
			t.row(e.Time.Format(time.DateTime), e.Level, from, fmt.Sprintf("%s  %s", e.Message, e.Detail))
		}
		return t.Flush()
	})
}
