package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
)

type pinJSON struct {
	Name      string    `json:"name"`
	Timestamp stamp     `json:"timestamp"`
	Expires   time.Time `json:"expires"`
	By        string    `json:"by,omitempty"`
}

func describePins(pins ...*seampb.Pin) []pinJSON {
	list := []pinJSON{}
	for _, p := range pins {
		list = append(list, pinJSON{p.Name, stamp(p.Timestamp), time.Unix(0, p.Expires), p.By})
	}
	return list
}

func newPin() *cobra.Command {
	list := clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the pins, oldest first",
	}, requestTimeout, func(ctx context.Context, s *session, _ []string) error {
		pins, err := admin.System(ctx, s.admin, seampb.SystemClient.ListPins, &seampb.ListPinsRequest{})
		if err != nil {
			return err
		}
		if s.json {
			return printJSON(s.out, describePins(pins.Pins...))
		}
		t := newTable(s.out, "NAME", "TIMESTAMP", "TIME", "EXPIRES", "BY")
		for _, p := range describePins(pins.Pins...) {
			t.row(p.Name, p.Timestamp, time.Unix(0, int64(p.Timestamp)).Format(time.RFC3339), p.Expires.Format(time.RFC3339), p.By)
		}
		return t.Flush()
	})
	drop := clientCommand(&cobra.Command{
		Use:   "drop NAME",
		Short: "End a pin, so that its history can be collected",
	}, requestTimeout, func(ctx context.Context, s *session, args []string) error {
		if _, err := admin.System(ctx, s.admin, seampb.SystemClient.DropPin, &seampb.DropPinRequest{Nonce: nonce(), Name: args[0]}); err != nil {
			return withExitCode(err)
		}
		return s.printApplied(map[string]string{"dropped": args[0]}, "Dropped %s.", args[0])
	})
	return group("pin", "Keep history for longer than history.keep", []*cobra.Command{newPinCreate(), list, drop})
}

func newPinCreate() *cobra.Command {
	var (
		ttl time.Duration
		at  moment
	)
	cmd := clientCommand(&cobra.Command{
		Use:   "create NAME",
		Short: "Keep the present state readable, and print its timestamp",
		Long: `Keep the present state of every key readable, and print its timestamp. Reads at that
timestamp, or any later one, are served until the pin expires or is dropped. Meanwhile
nothing that is overwritten or deleted frees any disk space.`,
		Example: `  seam scan acct/ acct0 --at $(seam pin create reconciliation --ttl 2h)
  seam pin create before-the-mistake --at -90s`,
	}, time.Minute, func(ctx context.Context, s *session, args []string) error {
		req := &seampb.CreatePinRequest{Nonce: nonce(), Name: args[0], Ttl: int64(ttl), At: at.timestamp + int64(at.offset)}
		pin, err := admin.System(ctx, s.admin, seampb.SystemClient.CreatePin, req)
		if err != nil {
			return withExitCode(err)
		}
		return s.printApplied(describePins(pin)[0], "%d", pin.Timestamp)
	})
	cmd.Flags().DurationVar(&ttl, "ttl", time.Hour, "how long the pin lasts, up to 24h")
	cmd.Flags().Var(&at, "at", "pin the past: a timestamp, a time ago such as -90s, or an RFC 3339 time")
	return cmd
}

// systemJSON is the part of status that is about settings and pins.
type systemJSON struct {
	Settings []settingJSON `json:"settings,omitempty"`
	Policies []policyJSON  `json:"policies,omitempty"`
	Pins     []pinJSON     `json:"pins,omitempty"`
	Cursors  []cursorJSON  `json:"cursors,omitempty"`
	Backups  []backupJSON  `json:"backups,omitempty"`
	Standby  *standbyJSON  `json:"standby,omitempty"`
	// Successors and LaggingFeeds have a sentence for each.
	Successors   []string `json:"successors,omitempty"`
	LaggingFeeds []string `json:"lagging_feeds,omitempty"`
	// HistoryBytes is about how much of all the live nodes' replicas is old versions.
	HistoryBytes int64 `json:"history_bytes"`
	// SystemStale is set if the node that answered cannot read the settings and pins just now.
	SystemStale bool `json:"system_stale,omitempty"`
	now         int64
}

func describeSystem(r *seampb.StatusResponse) systemJSON {
	s := systemJSON{Settings: notableSettings(r), Policies: describePolicies(r.System.GetPolicies()), Pins: describePins(r.System.GetPins()...), SystemStale: r.System.GetStale()}
	s.LaggingFeeds, s.now = admin.LaggingFeeds(r), cmp.Or(r.Now, time.Now().UnixNano())
	s.Standby, s.Successors = describeStandby(r.System.GetStandby(), s.now), admin.Successors(r)
	for _, j := range r.System.GetBackups() {
		s.Backups = append(s.Backups, describeBackup(j))
	}
	for _, c := range r.System.GetCursors() {
		s.Cursors = append(s.Cursors, describeCursor(client.Cursor{Name: c.Name, Start: c.Start, End: c.End, Timestamp: c.Timestamp, TTL: time.Duration(c.Ttl), By: c.By}))
	}
	for _, n := range r.Nodes {
		s.HistoryBytes += n.HistoryBytes
	}
	return s
}

func (s systemJSON) writeSystem(w io.Writer) {
	for _, setting := range s.Settings {
		setting.writeOverrides(w)
	}
	if len(s.Policies) > 0 {
		fmt.Fprintf(w, "Policies apply to %s, which \"seam policy list\" shows.\n", plural(len(s.Policies), "span"))
	}
	for _, b := range s.Backups {
		b.writeStatus(w, s.now)
	}
	s.Standby.writeStatus(w)
	for _, line := range slices.Concat(s.Successors, s.LaggingFeeds) {
		fmt.Fprintln(w, line)
	}
	if len(s.Pins) > 0 {
		oldest := s.Pins[0]
		fmt.Fprintf(w, "%s, the oldest %q, until %s. The nodes keep %s of history, back to %s.\n", plural(len(s.Pins), "pin"), oldest.Name,
			oldest.Expires.Format(time.RFC3339), humanize.IBytes(uint64(s.HistoryBytes)), time.Unix(0, int64(oldest.Timestamp)).Format(time.RFC3339))
	}
	if len(s.Cursors) > 0 {
		oldest := s.Cursors[0]
		fmt.Fprintf(w, "%s. The furthest behind is %q, by %v. The nodes keep %s of history.\n", plural(len(s.Cursors), "cursor"), oldest.Name,
			time.Duration(max(s.now-int64(oldest.Timestamp), 0)).Round(time.Second), humanize.IBytes(uint64(s.HistoryBytes)))
	}
	if s.SystemStale {
		fmt.Fprintln(w, "The node that answered cannot read the settings and pins from the first range. Until it can, it collects no newer history.")
	}
}
