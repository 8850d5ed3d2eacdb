package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/ops/archive"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

// filesCommand is a command that reads a place itself, and so needs no cluster.
func filesCommand(cmd *cobra.Command, run func(context.Context, *session, []string) error) *cobra.Command {
	s := new(session)
	s.addFlags(cmd, 0)
	for _, unused := range []string{"endpoints", "certs", "insecure", "timeout"} {
		cobra.CheckErr(cmd.Flags().MarkHidden(unused))
	}
	cmd.Args = usageArgs
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s.out, s.err = cmd.OutOrStdout(), cmd.ErrOrStderr()
		return s.explain(cmd.Context(), run(cmd.Context(), s, args))
	}
	return cmd
}

// placeCommand is a filesCommand whose argument is a place with backups.
func placeCommand(cmd *cobra.Command, run func(context.Context, *session, backup.Bucket, backup.Timeline) error) *cobra.Command {
	return filesCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		name, err := place.Parse(args[0])
		if err != nil {
			return invalid(err)
		}
		identities, err := identitiesOf(cmd)
		if err != nil {
			return err
		}
		var timeline backup.Timeline
		var broken *backup.Break
		bucket, err := place.OpenWith(name, identities)
		if err == nil {
			timeline, broken, err = backup.ReadTimelineAndBreak(ctx, bucket)
		}
		if err != nil {
			return fmt.Errorf("cannot read %s: %w", name, err)
		} else if broken != nil && cmd.Name() == "list" { // the others fail with it
			fmt.Fprintf(s.err, "warning: %v\n", broken)
		}
		return run(ctx, s, bucket, timeline)
	})
}

func (s *session) warn(doubts []string) {
	for _, doubt := range doubts {
		fmt.Fprintln(s.err, "warning:", doubt)
	}
}

// stretchJSON is some times that can all be restored.
type stretchJSON struct {
	From stamp `json:"from"`
	To   stamp `json:"to"`
	// Full has the times of its full backups.
	Full []stamp `json:"full"`
}

// exactTime is a clock time that --at takes for the same timestamp.
func exactTime(ts stamp) string { return time.Unix(0, int64(ts)).Format(time.RFC3339Nano) }

func newBackupList() *cobra.Command {
	return placeCommand(&cobra.Command{
		Use:   "list PLACE",
		Short: "List the times that a place can restore",
	}, func(ctx context.Context, s *session, bucket backup.Bucket, timeline backup.Timeline) error {
		reach, err := backup.ReadReach(ctx, bucket, 0)
		if err != nil {
			return err
		} else if reach.Fork != 0 {
			fmt.Fprintf(s.err, "warning: %v\n", reach.Fork.Err())
		}
		list := []stretchJSON{}
		if timeline.Latest() == (backup.Name{}) {
			return s.print(list, "This is a salvage, which has no one time.")
		}
		for _, stretch := range timeline.Stretches() {
			entry := stretchJSON{From: stamp(stretch.From), To: stamp(stretch.To)}
			for _, n := range timeline {
				if n.Full() && stretch.From <= n.Timestamp && n.Timestamp <= stretch.To {
					entry.Full = append(entry.Full, stamp(n.Timestamp))
				}
			}
			list = append(list, entry)
		}
		if s.json {
			return printJSON(s.out, list)
		}
		t := newTable(s.out, "FROM", "TO", "FROM TIMESTAMP", "TO TIMESTAMP", "FULL BACKUPS")
		for _, e := range list {
			t.row(exactTime(e.From), exactTime(e.To), e.From, e.To, len(e.Full))
		}
		return t.Flush()
	})
}

func newBackupVerify() *cobra.Command {
	cmd := placeCommand(&cobra.Command{
		Use:   "verify PLACE",
		Short: "Check every byte of a place's backups",
	}, func(ctx context.Context, s *session, bucket backup.Bucket, _ backup.Timeline) error {
		steps := s.steps()
		timeline, err := backup.VerifyPlace(ctx, bucket, func(done, total int) { steps.update("checking", done, total) })
		if steps.bar.clear(); err != nil {
			return err
		}
		reach, err := backup.ReadReach(ctx, bucket, timeline.Latest().Timestamp)
		if err != nil {
			return err
		}
		s.warn(reach.Doubts)
		encrypted, err := backup.Encrypted(ctx, bucket)
		if err != nil {
			return err
		} else if !encrypted && bucket.Keys() != nil {
			fmt.Fprintln(s.err, "warning: the place is not encrypted, so the identity was not used")
		}
		result := map[string]any{"ok": true, "encrypted": encrypted, "manifests": len(timeline), "timestamp": stamp(timeline.Latest().Timestamp)}
		text := "Nothing is damaged or missing."
		if len(reach.Doubts) > 0 {
			result["doubts"], text = reach.Doubts, "Nothing is damaged, but see the warning."
		}
		if begun, err := archive.Begun(ctx, bucket); begun || err != nil {
			text += ` That leaves out the place's archive, which "seam archive cat" checks.`
		}
		return s.print(result, "Checked %s, and all the data. %s", plural(len(timeline), "manifest"), text)
	})
	addIdentity(cmd)
	return cmd
}

// pruneClock is the time from which a prune counts back. The backups vouch for it, so one wrong clock costs a minute of them at most.
func pruneClock(now time.Time, timeline backup.Timeline) int64 {
	return min(now.UnixNano(), timeline.Latest().Timestamp+int64(time.Minute))
}

func newBackupPrune() *cobra.Command {
	var before moment
	cmd := placeCommand(&cobra.Command{
		Use:   "prune PLACE",
		Short: "Delete the files that only older times need",
		Long: `Delete the files that only a restore of a time before --before could need. The latest time
always stays, and so does the full backup on which the oldest kept time rests. That is
checked first. It is safe while a backup is being written. A time ago counts from no
later than a minute after the latest backup, in case this machine's clock is wrong.`,
		Example: "  seam backup prune s3://backups/ledger --before -168h",
	}, func(ctx context.Context, s *session, bucket backup.Bucket, timeline backup.Timeline) error {
		if err := backup.DropLapsedHolds(ctx, bucket, time.Now()); err != nil {
			return err
		}
		keepFrom := before.resolve(pruneClock(time.Now(), timeline))
		deleted, err := backup.Prune(ctx, bucket, keepFrom)
		if err != nil {
			return err
		}
		if held, _ := backup.EarliestHeld(ctx, bucket); held < keepFrom {
			fmt.Fprintf(s.err, "warning: a restore or a standby still needs the files from %s on, so they stay, for up to a day after it has stopped\n", clockTime(held))
		}
		left, err := backup.ReadTimeline(ctx, bucket)
		if err != nil {
			return errors.Join(errors.New("the files were pruned"), err)
		}
		from := left[0].Timestamp
		return s.printApplied(map[string]any{"deleted": deleted, "from": stamp(from)}, "Deleted %s. The oldest time left is %d (%s).", plural(deleted, "file"), from, clockTime(from))
	})
	cmd.Flags().Var(&before, "before", "a timestamp, a time ago such as -168h, or an RFC 3339 time")
	cobra.CheckErr(cmd.MarkFlagRequired("before"))
	return cmd
}
