package cli

import (
	"bufio"
	"context"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

type itemJSON struct {
	Key string `json:"key"`
	// Value is nil if it was not read.
	Value *string `json:"value,omitempty"`
	// Timestamp is when this version was written.
	Timestamp stamp `json:"timestamp"`
	Created   stamp `json:"created"`
	Version   int64 `json:"version"`
}

func describeItem(key []byte, item client.Item) itemJSON {
	return itemJSON{keys.Escape(key), new(keys.Escape(item.Value)), stamp(item.Modified), stamp(item.Created), item.Version}
}

func addAtFlag(cmd *cobra.Command) *moment {
	m := new(moment)
	cmd.Flags().Var(m, "at", "read the past, at a timestamp, a time ago such as -2s, or an RFC 3339 time")
	return m
}

func (m *moment) options(c *client.Client) []client.ReadOption {
	if m.text == "" {
		return nil
	}
	return []client.ReadOption{client.At(m.resolve(c.Now()))}
}

func newGet() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "get KEY",
		Short:   "Print a key's value",
		Long:    "Print a key's value, exactly and with a newline after it. If there is none, exit with 3.",
		Example: "  seam get greeting\n  seam get greeting --at -2s",
	}
	at := addAtFlag(cmd)
	return dataCommand(cmd, requestTimeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		r, err := c.Get(ctx, args[0], at.options(c)...)
		if err != nil {
			return err
		}
		if !r.Found {
			return exitError{exitNo, fmt.Errorf("key %q not found", args[0])}
		}
		return s.print(describeItem(args[0], r.Item), "%s", r.Value)
	})
}

func newScan() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scan START END",
		Short: "Print the keys from START up to END, as one snapshot",
		Long: `Print the keys from START up to but not including END, as one snapshot. Each line
is a key, a tab and its value, with unprintable bytes as \xNN. An empty START or
END is that end of the keyspace.

The keys were all as they are shown at one instant while the command ran. To find
such an instant it may hold back writes to the span for some milliseconds. With
--snapshot it never does, and still shows every write that was acknowledged before
it began; but of two writes made in turn while it runs, it may show only the second.`,
		Example: "  seam scan account/ account0\n  seam scan --prefix account/\n  seam scan '' '' --limit 10\n  seam scan --prefix journal/ --reverse --limit 10",
	}
	at := addAtFlag(cmd)
	limit := cmd.Flags().Uint32("limit", 0, "print at most `N` keys; 0 is all")
	keysOnly := cmd.Flags().Bool("keys-only", false, "leave out the values")
	reverse := cmd.Flags().Bool("reverse", false, "go from the last key to the first")
	count := cmd.Flags().Bool("count", false, "print only how many keys there are")
	// --snapshot is off by default, for the reasons at client.Snapshot (journal/decisions/scans.md).
	snapshot := cmd.Flags().Bool("snapshot", false, "make a cheaper scan, which is not linearizable")
	cmd.MarkFlagsMutuallyExclusive("count", "limit")
	var bounds spanArgs
	return bounds.takeSpan(dataCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		span, options := bounds.span(args), at.options(c)
		if *snapshot {
			options = append(options, client.Snapshot())
		}
		if *count {
			n, ts, err := c.Count(ctx, span.Start, span.End, options...)
			if err != nil {
				return err
			}
			return s.print(map[string]any{"count": n, "timestamp": stamp(ts)}, "%d", n)
		}
		if *keysOnly {
			options = append(options, client.KeysOnly())
		}
		if *reverse {
			options = append(options, client.Reverse())
		}
		items := c.Iterate(ctx, span.Start, span.End, append(options, client.Limit(int(*limit)))...)
		out := bufio.NewWriter(s.out)
		defer out.Flush()
		if s.json {
			return writeItemsJSON(out, items, *keysOnly)
		}
		return writeItems(out, items, *keysOnly)
	}))
}

func writeItems(w *bufio.Writer, items iter.Seq2[client.Item, error], keysOnly bool) error {
	for item, err := range items {
		if err != nil {
			return err
		}
		line := keys.Escape(item.Key)
		if !keysOnly {
			line += "\t" + keys.Escape(item.Value)
		}
		if _, err := fmt.Fprintln(w, line); err != nil {
			return err
		}
	}
	return w.Flush()
}

// writeItemsJSON streams an array. It is left open after an error, so that no
// parser takes a part of a scan for the whole.
func writeItemsJSON(w *bufio.Writer, items iter.Seq2[client.Item, error], keysOnly bool) error {
	separator, end := "[", "[]\n"
	for item, err := range items {
		if err != nil {
			return err
		}
		w.WriteString(separator)
		described := describeItem(item.Key, item)
		if keysOnly {
			described.Value = nil
		}
		if err := encodeJSON(w, described); err != nil {
			return err
		}
		separator, end = ",", "]\n"
	}
	w.WriteString(end)
	return w.Flush()
}
