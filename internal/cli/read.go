package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/keys"
)

type itemJSON struct {
	Key   string `json:"key"`
	Value string `json:"value"`
	// Timestamp is when this version was written.
	Timestamp int64 `json:"timestamp"`
	Created   int64 `json:"created"`
	Version   int64 `json:"version"`
}

func describeItem(key []byte, item client.Item) itemJSON {
	return itemJSON{keys.Escape(key), keys.Escape(item.Value), item.Modified, item.Created, item.Version}
}

// A moment is the value of --at. The zero moment is the present.
type moment struct {
	text      string
	timestamp int64
	offset    time.Duration // from the cluster's clock, if there is no timestamp
}

func addAtFlag(cmd *cobra.Command) *moment {
	m := new(moment)
	cmd.Flags().Var(m, "at", "read the past, at a timestamp, a time ago such as -2s, or an RFC 3339 time")
	return m
}

func (m *moment) String() string { return m.text }
func (m *moment) Type() string   { return "WHEN" }

func (m *moment) Set(text string) error {
	*m = moment{text: text}
	if ts, err := strconv.ParseInt(text, 10, 64); err == nil && ts > 0 {
		m.timestamp = ts
	} else if d, err := time.ParseDuration(text); err == nil && text[0] == '-' {
		m.offset = d
	} else if t, err := time.Parse(time.RFC3339Nano, text); err == nil && t.Year() >= 1971 && t.Year() < 2262 {
		m.timestamp = t.UnixNano()
	} else {
		return errors.New("give a timestamp, a time ago such as -2s, or a time such as 2030-01-02T15:04:05Z")
	}
	return nil
}

func (m *moment) options(c *client.Client) []client.ReadOption {
	switch {
	case m.text == "":
		return nil
	case m.timestamp != 0:
		return []client.ReadOption{client.At(m.timestamp)}
	}
	return []client.ReadOption{client.At(max(1, c.Now()+int64(m.offset)))}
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
END is that end of the keyspace.`,
		Example: "  seam scan account/ account0\n  seam scan '' '' --limit 10",
	}
	at := addAtFlag(cmd)
	limit := cmd.Flags().Uint32("limit", 0, "print at most `N` keys")
	keysOnly := cmd.Flags().Bool("keys-only", false, "leave out the values")
	count := cmd.Flags().Bool("count", false, "print only how many keys there are")
	cmd.MarkFlagsMutuallyExclusive("count", "limit")
	return dataCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		options := at.options(c)
		if *count {
			n, ts, err := c.Count(ctx, args[0], args[1], options...)
			if err != nil {
				return err
			}
			return s.print(map[string]int64{"count": n, "timestamp": ts}, "%d", n)
		}
		if *keysOnly {
			options = append(options, client.KeysOnly())
		}
		items := c.Iterate(ctx, args[0], args[1], append(options, client.Limit(int(*limit)))...)
		out := bufio.NewWriter(s.out)
		defer out.Flush()
		if s.json {
			return writeItemsJSON(out, items)
		}
		return writeItems(out, items, *keysOnly)
	})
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
func writeItemsJSON(w *bufio.Writer, items iter.Seq2[client.Item, error]) error {
	separator, end := "[", "[]\n"
	for item, err := range items {
		if err != nil {
			return err
		}
		w.WriteString(separator)
		if err := printJSON(w, describeItem(item.Key, item)); err != nil {
			return err
		}
		separator, end = ",", "]\n"
	}
	w.WriteString(end)
	return w.Flush()
}
