package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/storage/backup"
)

// restoreJSON is the result of "seam restore".
type restoreJSON struct {
	Cluster        string `json:"cluster"`
	FromCluster    string `json:"from_cluster"`
	Timestamp      stamp  `json:"timestamp"`
	Keys           uint64 `json:"keys"`
	RequestRecords uint64 `json:"request_records"`
	Bytes          int64  `json:"bytes"`
	openJSON
}

// openJSON says whom a restored cluster serves, and where it takes no new request ID.
type openJSON struct {
	Open     bool       `json:"open"`
	Doubtful []spanJSON `json:"doubtful"`
}

func newRestore() *cobra.Command {
	var from string
	var oldIsGone bool
	cmd := leaderCommand(&cobra.Command{
		Use:   "restore",
		Short: "Load the files of a salvage into a new, empty cluster",
		Long: `Load the files that "seam salvage" wrote into a cluster that is initialized and empty.
It may have any number of nodes. Each must see the folder at the same path.

The files are checked first. The cluster is closed to clients while it loads, and
then serves only administrators until "seam open". If the command is interrupted,
run it again. See docs/salvage.md.`,
		Example: "  seam restore --from /mnt/shared/salvage",
	}, 0, func(ctx context.Context, s *session, send restore.Send, _ [][]byte) error {
		from, err := backup.Locate(from)
		if err != nil {
			return invalid(fmt.Errorf("--from: %w", err))
		}
		loaders, err := s.admin.FindLoaders(ctx, from)
		if err != nil {
			return err
		}
		if err := restore.CheckApart(loaders.Manifest.Salvage, loaders.Addresses, loaders.Authorities); err != nil && !oldIsGone {
			return fmt.Errorf("%w, or see --old-nodes-are-gone", err)
		}
		return s.restore(ctx, send, loaders)
	})
	cmd.Flags().StringVar(&from, "from", "", "the `DIR` with the files")
	// --old-nodes-are-gone spares clients a new configuration. It is off by default, since old nodes that came back could
	// serve them old data. Give it once every old disk is destroyed or ended. No gain was measured (journal/restore.md).
	cmd.Flags().BoolVar(&oldIsGone, "old-nodes-are-gone", false, "allow the old cluster's certificate authority or addresses, as none of its disks can ever serve again")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagDirname("from"), cmd.Flags().MarkHidden("escaped")))
	return cmd
}

// leaderCommand is a command that talks to the ranges' leaders, and outwaits their changes.
func leaderCommand(cmd *cobra.Command, timeout time.Duration, run func(context.Context, *session, restore.Send, [][]byte) error) *cobra.Command {
	return keyCommand(cmd, timeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		// Nodes that are still busy with an interrupted load turn a new client away, but say that they are there.
		if _, err := s.admin.Status(ctx); err != nil {
			return err
		}
		return run(ctx, s, func(ctx context.Context, req *seampb.Request) (*seampb.Response, error) {
			ctx, cancel := context.WithTimeout(ctx, admin.RestorePatience)
			defer cancel()
			return c.AskLeader(ctx, req)
		}, args)
	})
}

func (s *session) restore(ctx context.Context, send restore.Send, loaders *admin.Loaders) error {
	m, steps := loaders.Manifest, s.steps()
	err := restore.Run(ctx, restore.Config{
		Manifest: m, Send: send, Files: loaders, Parallel: loaders.Parallel(), Prepare: loaders.Prepare, Progress: steps.update,
		Now: time.Now().UnixNano(),
	})
	steps.bar.clear()
	if ctx.Err() != nil && err != nil || client.IsRetryable(err) || admin.MayPass(err) {
		return fmt.Errorf("%w; run the command again to go on", err)
	} else if err != nil {
		return err
	}
	result := restoreJSON{Cluster: loaders.Cluster, FromCluster: m.Cluster, Timestamp: stamp(m.Latest())}
	for _, span := range m.Spans {
		result.Keys, result.RequestRecords, result.Bytes = result.Keys+span.Versions, result.RequestRecords+span.Records, result.Bytes+span.PlainBytes()
	}
	if result.openJSON, err = describeOpening(ctx, send); err != nil {
		return err
	}
	return s.print(result, "Restored %s and %s (%s) from cluster %s.\n%s", plural(result.Keys, "key"), plural(result.RequestRecords, "request ID"),
		humanize.IBytes(uint64(result.Bytes)), m.Cluster, result.advice())
}

// steps shows a long command's progress: as a bar on a terminal, and otherwise as a line now and then.
type steps struct {
	s       *session
	bar     *progress
	printed time.Time
}

func (s *session) steps() *steps { return &steps{s, s.progress(""), time.Now()} }

func (p *steps) update(step string, done, total int) {
	const lineEvery = 10 * time.Second
	p.bar.what = step
	if p.bar.update(done, total-done); p.bar.w == nil && time.Since(p.printed) >= lineEvery {
		p.printed = time.Now()
		fmt.Fprintf(p.s.err, "%s: %d/%d\n", step, done, total)
	}
}

func newOpen() *cobra.Command {
	const rangesAtOnce = 32
	cmd := leaderCommand(&cobra.Command{
		Use:   "open",
		Short: "Let clients into a cluster that was restored from a salvage",
		Long: `Let clients into a cluster that was restored from a salvage. This cannot be undone.

Until then only seam's own commands are served, and with TLS only with an admin
certificate. Use them to correct what "seam doubt report" names. See docs/salvage.md.`,
	}, 0, func(ctx context.Context, s *session, send restore.Send, _ [][]byte) error {
		if err := send.Open(ctx, rangesAtOnce); err != nil {
			return err
		}
		result, err := describeOpening(ctx, send)
		if err != nil {
			return err
		}
		return s.print(result, "%s", result.advice())
	})
	cobra.CheckErr(cmd.Flags().MarkHidden("escaped"))
	return cmd
}

func describeOpening(ctx context.Context, send restore.Send) (openJSON, error) {
	ranges, err := send.Look(ctx, keys.Span{})
	result := openJSON{Open: true, Doubtful: describeSpans(restore.Doubtful(ranges))}
	for _, r := range ranges {
		result.Open = result.Open && !r.Phase().Closed()
	}
	return result, err
}

func (o openJSON) advice() string {
	text := "The cluster is open."
	if !o.Open {
		text = `The cluster serves only administrators. Read "seam doubt report", correct what it names, and run "seam open".`
	}
	if len(o.Doubtful) > 0 {
		text += fmt.Sprintf("\nIn %s, new request IDs get \"outcome unknown\" until you clear the doubt: see \"seam doubt list\".", plural(len(o.Doubtful), "span"))
	}
	return text
}
