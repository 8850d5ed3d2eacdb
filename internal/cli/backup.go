package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/storage/place"
)

const (
	// defaultBackupPin lets hourly backups copy only changes. A day's history would cost more than a full backup saves.
	defaultBackupPin = 2 * time.Hour
	watchEvery       = 100 * time.Millisecond
	// watchWithin ends the wait for a node that has stopped, so that another is asked.
	watchWithin = 3 * time.Second
)

// backupJSON is the result of "seam backup", and a job in "seam status".
type backupJSON struct {
	To string `json:"to"`
	// Timestamp is the latest time that the place can restore, and Bytes what it took to get there from the backup before.
	Timestamp stamp  `json:"timestamp"`
	Bytes     int64  `json:"bytes"`
	Full      bool   `json:"full"`
	Following bool   `json:"following"`
	Running   bool   `json:"running"`
	Owner     string `json:"owner,omitempty"`
	Error     string `json:"error,omitempty"`
	// UnchangedThrough is a later time up to which nothing has been written since.
	UnchangedThrough stamp `json:"unchanged_through,omitempty"`
	// PartialThrough is a later time up to which it has the ranges that answer.
	PartialThrough stamp `json:"partial_through,omitempty"`
	// Recipients are those to which its new files are encrypted.
	Encrypted  bool     `json:"encrypted"`
	Recipients []string `json:"recipients,omitempty"`
}

func describeBackup(j *seampb.BackupJob) backupJSON {
	b := backupJSON{j.To, stamp(j.Latest), j.LatestBytes, j.Latest != 0 && j.Latest == j.LatestFull, j.Follow, j.Active(), "", j.Error, 0, stamp(j.Ahead),
		j.Encryption != nil, j.Encryption.GetRecipients()}
	if j.Covered() > j.Latest {
		b.UnchangedThrough = stamp(j.Covered())
	}
	if b.Running {
		b.Owner = j.Owner
	}
	return b
}

func clockTime(ts int64) string { return time.Unix(0, ts).Format(time.RFC3339) }

// writeStatus takes the cluster's clock, which may be far ahead of this machine's.
func (b backupJSON) writeStatus(w io.Writer, now int64) {
	text := "has not finished"
	if b.Timestamp != 0 {
		text = fmt.Sprintf("is %v old", time.Duration(max(now-int64(max(b.Timestamp, b.UnchangedThrough)), 0)).Round(time.Second))
	}
	if b.Following {
		text += ", and follows the cluster"
	} else if b.Running {
		text += ", and is being written"
	}
	if fmt.Fprintf(w, "The backup to %s %s.\n", b.To, text); b.Error != "" {
		fmt.Fprintf(w, "BACKUP FAILING: %s\n", b.Error)
	}
}

func newBackup() *cobra.Command {
	var (
		req    seampb.StartBackupRequest
		pin    time.Duration
		detach bool
		cmd    *cobra.Command
	)
	cmd = clientCommand(&cobra.Command{
		Use:   "backup",
		Short: "Back up a running cluster to a folder or to S3",
		Long: `Back up a running cluster, as it was at one timestamp, with its request IDs and settings.
The nodes write the files, so each must see the folder at the same path, or have
credentials for S3. They go on if this command or one of them is stopped.

Run again to the same place within --pin, it adds only what has changed, and any time
in between can be restored. With --follow the cluster does that every few seconds,
until "seam backup stop". See docs/backup.md.`,
		Example: "  seam backup --to /mnt/shared/ledger\n  seam backup --to s3://backups/ledger --follow --detach",
	}, 0, func(ctx context.Context, s *session, _ []string) (err error) {
		if req.To, err = place.Parse(req.To); err != nil {
			return invalid(fmt.Errorf("--to: %w", err))
		}
		if req.Encryption, err = encryptionOf(cmd); err != nil {
			return err
		}
		req.Nonce, req.Pin, req.Full = nonce(), int64(pin), req.Full || pin == 0 && !req.Follow
		return s.backup(ctx, &req, detach)
	})
	f := cmd.Flags()
	f.StringVar(&req.To, "to", "", "the `DIR` for the files, or s3://BUCKET/PREFIX")
	addEncryptTo(cmd)
	f.DurationVar(&pin, "pin", defaultBackupPin, "how long to keep history, so that the next backup need copy only changes; deletes free no space meanwhile; with 0 each backup is full")
	// --follow bounds what a disaster loses to seconds. It is off by default, as it writes files until it is stopped. Give it in production.
	// --full lets older files be pruned, and is off as it copies everything. --detach is for scripts (journal/decisions/backups.md).
	f.BoolVar(&req.Follow, "follow", false, "keep adding what changes, and print each new timestamp")
	f.BoolVar(&req.Full, "full", false, "also write a full backup, so that older files can be pruned")
	f.BoolVar(&detach, "detach", false, "with --follow: return once the first backup is done")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("to"), cmd.MarkFlagDirname("to")))
	cmd.AddCommand(newBackupList(), newBackupVerify(), newBackupPrune(), newBackupStop())
	return cmd
}

func (s *session) backup(ctx context.Context, req *seampb.StartBackupRequest, detach bool) error {
	nodes, err := s.admin.Widen(ctx)
	if err != nil {
		return err
	}
	defer nodes.Close()
	var jobs *seampb.BackupJobs
	guarded := req.CloneVT()
	guarded.To = req.Encryption.Guard(req.To)
	for began := time.Now(); ; {
		jobs, err = admin.Backups(ctx, nodes, seampb.BackupsClient.StartBackup, guarded)
		if !admin.MayPass(err) || time.Since(began) > requestTimeout || !sleep.For(ctx, watchEvery) {
			break
		}
	}
	if req.Encryption != nil && admin.Code(err) == codes.InvalidArgument && strings.Contains(err.Error(), "absolute path") {
		return errors.New(`a node of an earlier release cannot encrypt, so upgrade every node, and run "seam upgrade"`)
	} else if err != nil {
		return withExitCode(err)
	}
	if jobs.FoundEmpty {
		fmt.Fprintln(s.err, "warning: the cluster has backed up to this place before, and a node finds it empty; unless it was emptied on purpose, check that it is mounted")
	}
	req.To = cmp.Or(jobs.Started, req.To)
	asked, w := jobs.To(req.To), backupWatch{session: s, nodes: nodes, to: req.To, steps: s.steps()}
	// The recipients that are printed can restore the time that is. So the full backup for a new one is awaited, whoever has named it.
	done := func(j *seampb.BackupJob) bool {
		if !slices.Equal(j.Encryption.GetRecipients(), asked.GetEncryption().GetRecipients()) {
			asked = j
		}
		return j.Latest >= asked.GetWanted() && (!req.Full && j.Encryption == nil || j.LatestFull >= asked.GetWantedFull())
	}
	j, err := w.until(ctx, done)
	if err == nil && req.Pin > 0 && j.Pin == 0 {
		fmt.Fprintf(s.err, "warning: this backup leaves no pin, as %d other places have one, so the next may be full\n", system.MaxBackups)
	}
	for err == nil {
		if err = s.printBackup(j, req.Follow && detach); err != nil || !req.Follow || detach {
			return err
		}
		printed := j.Latest
		if j, err = w.until(ctx, func(j *seampb.BackupJob) bool { return j.Latest > printed && done(j) }); errors.Is(err, errStopped) {
			return nil
		} else if ctx.Err() != nil {
			fmt.Fprintf(s.err, "The cluster goes on following. To end that, run: seam backup stop %s\n", shellQuote(req.To))
			return nil
		}
	}
	return err
}

func (s *session) printBackup(j *seampb.BackupJob, detaching bool) error {
	b, what := describeBackup(j), "what had changed"
	if b.Full {
		what = "everything"
	}
	text := fmt.Sprintf("Backed up %s (%s), through %d (%s).", what, humanize.IBytes(uint64(b.Bytes)), j.Latest, clockTime(j.Latest))
	if b.Encrypted {
		text += fmt.Sprintf(" It is encrypted to %s.", plural(len(b.Recipients), "recipient"))
	}
	if detaching {
		text += "\nThe cluster goes on adding the changes, until \"seam backup stop\"."
	} else if !j.Follow && j.Pin > 0 {
		text += fmt.Sprintf("\nHistory is pinned until %s, so that another backup to this place need copy only changes.", clockTime(j.Progressed+j.Pin))
	}
	return s.printApplied(b, "%s", text)
}

var errStopped = errors.New(`the backup was ended by "seam backup stop"`)

// A backupWatch shows a job's progress and its troubles.
type backupWatch struct {
	*session
	nodes   *admin.Client
	to      string
	steps   *stages
	trouble string
}

func (w *backupWatch) until(ctx context.Context, done func(*seampb.BackupJob) bool) (*seampb.BackupJob, error) {
	defer w.steps.bar.clear()
	for answered := time.Now(); sleep.For(ctx, watchEvery); {
		asking, cancel := context.WithTimeout(ctx, watchWithin)
		jobs, err := admin.Backups(asking, w.nodes, seampb.BackupsClient.ListBackups, &seampb.ListBackupsRequest{})
		cancel()
		switch j := jobs.To(w.to); {
		case err != nil && ctx.Err() == nil && (!admin.MayPass(err) || time.Since(answered) > admin.RestorePatience):
			return nil, fmt.Errorf(`%w; the backup may go on, which "seam status" shows`, err)
		case err != nil:
		case j == nil:
			return nil, errStopped
		case done(j):
			return j, nil
		case j.Failed:
			return nil, fmt.Errorf(`cannot back up to %s: %s; run the command again to go on, or "seam backup stop" to drop its pin`, w.to, j.Error)
		default:
			answered = time.Now()
			w.show(j)
		}
	}
	return nil, errors.New(`the nodes go on with the backup, which "seam status" shows`)
}

func (w *backupWatch) show(j *seampb.BackupJob) {
	if j.Error != w.trouble && j.Error != "" {
		w.steps.bar.clear()
		fmt.Fprintln(w.err, "waiting, since:", j.Error)
	}
	if w.trouble = j.Error; len(j.Rounds()) > 0 && j.Rounds()[0].Total > 0 && (j.Full != nil || j.Wanted > j.Latest) {
		r := j.Rounds()[0]
		w.steps.update("backing up, "+humanize.IBytes(uint64(r.Bytes)), int(r.Done), int(r.Total))
	}
}

func newBackupStop() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "stop PLACE",
		Short: "Stop backing up to a place, and drop its pin",
		Long:  "Stop backing up to a place, and drop its pin. The files stay. The next backup there is a full one.",
	}, requestTimeout, func(ctx context.Context, s *session, args []string) error {
		to, err := place.Parse(args[0])
		if err != nil {
			return invalid(err)
		}
		if _, err := admin.Backups(ctx, s.admin, seampb.BackupsClient.StopBackup, &seampb.StopBackupRequest{Nonce: nonce(), To: to}); err != nil {
			return withExitCode(err)
		}
		return s.printApplied(map[string]string{"stopped": to}, "Stopped the backup to %s.", to)
	})
}
