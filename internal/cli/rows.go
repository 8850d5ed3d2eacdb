package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/rows"
)

// filledJSON is the result of "seam import" and "seam restore --prefix".
type filledJSON struct {
	Written uint64 `json:"written"`
	// Kept counts the rows whose keys had a value already.
	Kept uint64 `json:"kept"`
	// Timestamp is the time that a restore has taken.
	Timestamp stamp `json:"timestamp,omitempty"`
}

const firstUndoFlag = "first-undo"

// --first-undo is off by default, since a second undo can make money twice. Give it if nobody has undone an old delete (journal/decisions/undo.md).
func addFirstUndoFlag(cmd *cobra.Command) {
	cmd.Flags().BoolFunc(firstUndoFlag, "undo a delete that is older than request.keep, since nobody has undone it before", func(text string) error {
		if text != "true" {
			return errors.New("it takes no value")
		}
		return nil
	})
}

// fill writes the rows that some source puts, and prints what became of them.
func (s *session) fill(c *client.Client, overwrite bool, at int64, source func(*rows.Filler) error) error {
	f, steps := &rows.Filler{Client: c, Overwrite: overwrite}, s.steps()
	if s.given(firstUndoFlag) {
		f.NoUndoBefore = c.Now()
	}
	f.Progress = func() { steps.say(plural(f.Written+f.Kept, "row") + " so far") }
	owed := false
	f.Report = func(l rows.Loss) {
		steps.bar.clear()
		fmt.Fprintf(s.err, "not back: %s had %.200q: %s\n", keys.Escape(l.Key), l.Value, l.Cause)
		if l.IsOwed() {
			owed = true
			fmt.Fprintf(s.err, "  %s\n", addCommand(l))
		} else if l.Cause == rows.MayBeBack {
			fmt.Fprintf(s.err, "  Only if that was a payment, add the value under the request ID %s, with the date %d.\n", l.RequestID(), l.Date)
		}
	}
	err := source(f)
	err = cmp.Or(f.Flush(), err)
	steps.bar.clear()
	if f.Renumbered > 0 {
		fmt.Fprintf(s.err, "warning: the sequence numbers of %s begin again, since only after \"seam upgrade\" can they be kept\n", plural(f.Renumbered, "counter"))
	}
	if errors.Is(err, rows.ErrMayBeRepeat) {
		return fmt.Errorf("%w. A second undo could bring back what was rightly deleted since. If there has been none, pass --%s", err, firstUndoFlag)
	} else if err != nil && f.Written > 0 {
		return fmt.Errorf("%w; %s had been written, and it is safe to run the command again", err, plural(f.Written, "key"))
	} else if err != nil {
		return err
	}
	text := fmt.Sprintf("Wrote %s.", plural(f.Written, "key"))
	if f.Kept > 0 {
		text += fmt.Sprintf(" Left %s that had a value already.", plural(f.Kept, "key"))
	}
	if at != 0 {
		text += fmt.Sprintf(" The backup is of %d (%s).", at, clockTime(at))
	}
	if f.Lost == 0 {
		return s.printApplied(filledJSON{f.Written, f.Kept, stamp(at)}, "%s", text)
	} else if owed {
		text += ` If a counter began again from 0, run the "seam add" below its name, which applies only once. Run none for a key that somebody has set by hand, or restored before "seam upgrade".`
	}
	return exitError{exitNo, fmt.Errorf("%s named above could not be put back. %s", plural(f.Lost, "lost value"), text)}
}

// addCommand is what gives a counter a value that it has lost, quoted for a shell.
func addCommand(l rows.Loss) string {
	if _, err := strconv.ParseInt(string(l.Value), 10, 64); err != nil {
		return fmt.Sprintf("It is too large for \"seam add\": commit a wide add of it, under the request ID %s.", l.RequestID())
	}
	key := "'" + strings.ReplaceAll(keys.Escape(l.Key), "'", `'\''`) + "'"
	return fmt.Sprintf("seam add --request-id %s --request-date %d --escaped -- %s %s", l.RequestID(), l.Date, key, l.Value)
}

func newImport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Write the keys in a file of JSON lines",
		Long: `Write the rows of a file, or of standard input if FILE is -. Each line is one object:

  {"key":"acct/17","value":"250"}

Give bytes that are not text as "key_base64" or "value_base64". Keys that have a value
keep it, unless --overwrite is given. The rows are ordinary writes, and not atomic together.

A bad row is named by its line. A file is checked before any of it is written. A pipe
may have been written up to its first bad row.

The rows of "seam export --deleted-from" undo a delete. If a lost value cannot go back,
the command names its key, and fails once it has written the rest.`,
		Example: "  seam import accounts.jsonl\n  gunzip -c accounts.jsonl.gz | seam import -",
	}
	// --overwrite is off by default, for the reasons at rows.Filler (journal/decisions/backups.md).
	overwrite := cmd.Flags().Bool("overwrite", false, "replace the values of keys that have one")
	keyCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, _ [][]byte) error {
		escaped, _ := cmd.Flags().GetBool("escaped")
		name, in := cmd.Flags().Arg(0), os.Stdin
		if name != "-" {
			file, err := os.Open(name)
			if err != nil {
				return invalid(err)
			}
			defer file.Close()
			in = file
		}
		if err := checkRows(ctx, in, escaped); ctx.Err() != nil {
			return errors.New("nothing was written")
		} else if err != nil {
			return invalid(fmt.Errorf("%s: %w; nothing was written", in.Name(), err))
		} else if err := connect(ctx, c); err != nil {
			return err
		}
		return s.fill(c, *overwrite, 0, func(f *rows.Filler) error {
			err := rows.Read(in, escaped, func(row rows.Row) error { return f.Put(ctx, row) })
			if _, bad := errors.AsType[rows.BadRow](err); bad {
				return invalid(fmt.Errorf("%s: %w", in.Name(), err))
			}
			return err
		})
	})
	cmd.Flags().Lookup("escaped").Usage = `read \xNN in the rows as a byte, as "seam scan --json" writes it`
	cmd.ValidArgsFunction = nil
	addFirstUndoFlag(cmd)
	return cmd
}

// checkRows reads a file through and goes back, unless it is a pipe or a terminal.
func checkRows(ctx context.Context, in *os.File, escaped bool) error {
	start, err := in.Seek(0, io.SeekCurrent)
	if err != nil || isTerminal(in) {
		return nil
	}
	if err := rows.Read(in, escaped, func(rows.Row) error { return ctx.Err() }); err != nil {
		return err
	}
	_, err = in.Seek(start, io.SeekStart)
	return err
}

func newExport() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export START END",
		Short: "Print the keys from START up to END as JSON lines, as one snapshot",
		Long: `Print the keys from START up to but not including END, as "seam import" reads them. An
empty START or END is that end of the keyspace. They are one snapshot, which has every
write that was acknowledged before the command began. It holds no request IDs.

With --deleted-from it prints the keys that were deleted from then up to --at, or up to
now. Each has a line for every value that it lost, so an import of them undoes the deletes.

An export that may take longer than history.keep needs a pin.`,
		Example: "  seam export --prefix acct/ > accounts.jsonl\n  seam export '' '' --at $(seam pin create export --ttl 2h) | gzip > all.jsonl.gz",
	}
	at, deleted := addAtFlag(cmd), new(moment)
	cmd.Flags().Var(deleted, "deleted-from", "print the keys that were deleted at this time or later")
	var bounds spanArgs
	return bounds.takeSpan(dataCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		span, out := bounds.span(args), bufio.NewWriterSize(s.out, 256<<10)
		var items iter.Seq2[rows.Row, error] = func(yield func(rows.Row, error) bool) {
			for item, err := range c.Iterate(ctx, span.Start, span.End, append(at.options(c), client.Snapshot())...) {
				if !yield(rows.Row{Item: item}, err) {
					return
				}
			}
		}
		if deleted.text != "" {
			// The read refuses a time to come, for which a feed would wait.
			page, err := c.Scan(ctx, span.Start, span.End, append(at.options(c), client.Snapshot(), client.ForPaging(), client.Limit(1))...)
			if err != nil {
				return err
			}
			from := deleted.resolve(c.Now())
			if from > page.Timestamp && at.text != "" {
				return invalid(errors.New("--deleted-from is later than --at"))
			}
			items = rows.Deleted(ctx, c, span, from, page.Timestamp)
		}
		for item, err := range items {
			if errors.Is(err, client.ErrTooOld) {
				err = fmt.Errorf(`%w; "seam pin create" keeps a snapshot for longer`, err)
			}
			if err == nil {
				_, err = out.Write(rows.Append(out.AvailableBuffer(), item))
			}
			if err != nil {
				return fmt.Errorf("the export is incomplete: %w", err)
			}
		}
		return out.Flush()
	}))
}
