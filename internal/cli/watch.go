package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/rows"
)

// idleCheckpointEvery is how often a checkpoint is printed while nothing changes.
const idleCheckpointEvery = time.Second

func newWatch() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch START END",
		Short: "Print every change to the keys from START up to END, until interrupted",
		Long: `Print every change to the keys from START up to but not including END, once and in order
of timestamp. An empty START or END is that end of the keyspace. A span delete is a
deletion of each key that had a value. The command waits out any failure of nodes.

A checkpoint says that all changes through its timestamp have been printed, so no
transaction is half there. The first line is one. Each ends with a position, which also
names the cluster. To go on later, give the last position as --from, and drop any lines
that came after it. That works for history.keep, or as far back as a cursor or a pin keeps it.
Any other cluster, such as one that was restored from this one's backup, refuses it.

With --cursor, and no START or END, it prints that cursor's keys from its timestamp on. It does
not advance the cursor.

With --json, keys and values are spelled as "seam export" spells them: as text, or in
"key_base64" and "value_base64" if they are not UTF-8. Without it, unprintable bytes are \xNN.`,
		Example: "  seam watch --prefix acct/\n  seam watch --cursor warehouse --json\n  seam watch '' '' --from -1m --json",
	}
	from := new(feedStart)
	cmd.Flags().Var(from, "from", "resume from a position, or begin after a timestamp, a time ago such as -2s, or an RFC 3339 time (default now)")
	var bounds spanArgs
	name := cmd.Flags().String("cursor", "", "watch the keys of the cursor with this `NAME`, from its timestamp")
	bounds.takeSpan(dataCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		options, out := client.WatchOptions{Position: from.position, After: from.resolve(c.Now())}, changePrinter{Writer: bufio.NewWriterSize(s.out, 256<<10), json: s.json}
		var span keys.Span
		if !s.given("cursor") {
			span = bounds.span(args)
		} else if cursor, err := c.Cursor(ctx, *name); err != nil {
			return cursorError(err)
		} else if span.Start, span.End = cursor.Start, cursor.End; !s.given("from") {
			options.Position = cursor.Position
		}
		for batch, err := range c.Watch(ctx, span.Start, span.End, options) {
			switch {
			case err == nil:
				err = out.print(batch)
			case errors.Is(ctx.Err(), context.Canceled):
				return nil
			case errors.Is(err, client.ErrOtherCluster):
				err = fmt.Errorf("%w; check --endpoints, or after a restore, copy the keys again", err)
			case errors.Is(err, client.ErrTooOld):
				err = fmt.Errorf(`%w; scan the keys again, and use "seam cursor create" to keep more history`, err)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}))
	checkSpan := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if !cmd.Flags().Changed("cursor") {
			return checkSpan(cmd, args)
		} else if len(args) > 0 || bounds.prefix {
			return errors.New("a cursor has its own keys, so give no others")
		}
		return nil
	}
	return cmd
}

// A feedStart is the value of --from: a position, or else a moment.
type feedStart struct {
	moment
	position string
}

func (f *feedStart) Set(text string) error {
	if !strings.Contains(text, "@") {
		return f.moment.Set(text)
	}
	f.position = strings.Trim(strings.TrimSpace(text), `"`) // jq prints the quotes unless it is given -r
	_, err := client.ParsePosition(f.position)
	return err
}

type changePrinter struct {
	*bufio.Writer
	json bool
	// checkpoint is the last one printed, or 0 if changes have followed it.
	checkpoint int64
}

// print leaves any error in writing for Flush to return.
func (p *changePrinter) print(batch client.ChangeBatch) error {
	for _, c := range batch.Changes {
		switch p.checkpoint = 0; {
		case p.json:
			p.Write(rows.AppendChange(p.AvailableBuffer(), c))
		case c.Archived:
			fmt.Fprintf(p, "%d\tarchive\t%s\n", c.Modified, keys.Escape(c.Key))
		case c.Deleted:
			fmt.Fprintf(p, "%d\tdelete\t%s\n", c.Modified, keys.Escape(c.Key))
		default:
			fmt.Fprintf(p, "%d\tput\t%s\t%s\n", c.Modified, keys.Escape(c.Key), keys.Escape(c.Value))
		}
	}
	if batch.Checkpoint != 0 && (p.checkpoint == 0 || batch.Checkpoint-p.checkpoint >= int64(idleCheckpointEvery)) {
		if p.checkpoint = batch.Checkpoint; p.json {
			fmt.Fprintf(p, `{"checkpoint":"%d","position":%q}`+"\n", p.checkpoint, batch.Position)
		} else {
			fmt.Fprintf(p, "%d\tcheckpoint\t%s\n", p.checkpoint, batch.Position)
		}
	}
	return p.Flush()
}
