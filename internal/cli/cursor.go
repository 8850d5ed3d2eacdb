package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

type cursorJSON struct {
	Name      string    `json:"name"`
	Start     string    `json:"start"`
	End       string    `json:"end"`
	Timestamp stamp     `json:"timestamp"`
	Position  string    `json:"position,omitempty"`
	Expires   time.Time `json:"expires"`
	By        string    `json:"by,omitempty"`
	New       bool      `json:"new"`
}

func describeCursor(c client.Cursor) cursorJSON {
	return cursorJSON{c.Name, keys.Escape(c.Start), keys.Escape(c.End), stamp(c.Timestamp), c.Position, time.Unix(0, c.Timestamp).Add(c.TTL), c.By, c.New}
}

func cursorError(err error) error {
	if errors.Is(err, client.ErrNoCursor) {
		return exitError{exitNo, err}
	}
	return err
}

func newCursor() *cobra.Command {
	advance := dataCommand(&cobra.Command{
		Use:   "advance NAME POSITION",
		Short: "Give up a cursor's history before a position or a timestamp",
		Long: `Move a cursor on to a position or a checkpoint that "seam watch" has printed, once the changes
through there are saved. Its history before that can then be collected. It never goes back.`,
	}, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		cursor, err := c.AdvanceCursor(ctx, string(args[0]), strings.Trim(strings.TrimSpace(string(args[1])), `"`))
		if err != nil {
			return cursorError(err)
		}
		return s.printApplied(describeCursor(cursor), "%d", cursor.Timestamp)
	})
	list := dataCommand(&cobra.Command{
		Use:   "list",
		Short: "List the cursors, the furthest behind first",
	}, requestTimeout, func(ctx context.Context, s *session, c *client.Client, _ [][]byte) error {
		cursors, err := c.Cursors(ctx)
		if err != nil {
			return err
		}
		described := []cursorJSON{}
		for _, cursor := range cursors {
			described = append(described, describeCursor(cursor))
		}
		if s.json {
			return printJSON(s.out, described)
		}
		t := newTable(s.out, "NAME", "START", "END", "TIMESTAMP", "TIME", "EXPIRES", "BY")
		for _, d := range described {
			t.row(d.Name, d.Start, d.End, d.Timestamp, clockTime(int64(d.Timestamp)), d.Expires.Format(time.RFC3339), d.By)
		}
		return t.Flush()
	})
	drop := dataCommand(&cobra.Command{
		Use:   "drop NAME",
		Short: "End a cursor, so that its history can be collected",
	}, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		if err := c.DropCursor(ctx, string(args[0])); err != nil {
			return cursorError(err)
		}
		return s.printApplied(map[string]string{"dropped": string(args[0])}, "Dropped %s.", args[0])
	})
	return group("cursor", "Keep a prefix's history for the reader of a feed", []*cobra.Command{newCursorCreate(), advance, list, drop})
}

func newCursorCreate() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Keep a prefix's history from now on, and print that timestamp",
		Long: `Keep the history of a prefix from now on, and print that timestamp. "seam watch --cursor" begins
there, and reads of the prefix at any time since are served. Advance the cursor as you save
the changes. It ends if it falls --ttl behind, or keeps more than cursor.max-bytes. Any
certificate that may read the prefix will do.

If you have that cursor already, it stays where it is, and takes any new --ttl. One that
has ended at a limit is refused until you drop it, since its reader has missed changes.
With --json, "new" is true until a cursor is first advanced, and its reader then needs a copy.`,
		Example: "  seam export --prefix jrnl/ --at $(seam cursor create warehouse --prefix jrnl/) > copy.jsonl\n  seam watch --cursor warehouse --json",
	}
	ttl := cmd.Flags().Duration("ttl", 0, "how far behind the cursor may fall, up to 168h; a new one has 48h")
	cmd.Flags().String("prefix", "", "keep the history of the keys that begin with this `TEXT`")
	// --all is off by default, since it keeps the whole cluster's history (journal/decisions/cursors.md). Give it for a mirror of everything.
	all := cmd.Flags().Bool("all", false, "keep the history of every key, in place of --prefix")
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		prefix, err := prefixOf(cmd)
		if err != nil {
			return err
		} else if *all == (len(prefix) > 0) {
			return invalid(errors.New("give either --prefix or --all"))
		} else if *ttl == 0 && s.given("ttl") {
			return invalid(fmt.Errorf("--ttl may be from 1s to 168h, not %v", *ttl))
		}
		span := keys.Prefix(prefix)
		cursor, err := c.CreateCursor(ctx, string(args[0]), span.Start, span.End, *ttl)
		if err != nil {
			return cursorError(err)
		}
		return s.printApplied(describeCursor(cursor), "%d", cursor.Timestamp)
	})
}
