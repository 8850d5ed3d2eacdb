package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ledger"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/audit"
	"github.com/seamkv/seam/internal/ops/local"
)

// demoSettings make merges and snapshots happen in seconds, not minutes. An old
// span is larger than range.min-bytes until it is archived.
var demoSettings = []string{"range.min-bytes=8KiB", "range.merge-after=2s", "log.max-entries=100"}

// demo is one showing of the main job.
type demo struct {
	cluster *local.Cluster
	cfg     ledger.Config
	out     io.Writer

	phase  ledger.Phase
	ranges int // the most seen
	// The last row of the table, and the worst latencies since.
	seconds     int
	write, read time.Duration
}

func newDemo() *cobra.Command {
	d := &demo{cfg: ledger.Default()}
	d.cfg.Ranges, d.cfg.Rate, d.cfg.Duration = 12, float64(min(20_000, 1500*runtime.NumCPU())), 40*time.Second
	d.cfg.Archive, d.cfg.ArchiveRate, d.cfg.SpanEntries, d.cfg.MergeAfter = true, 6, 100, 0
	var keep bool
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Show a ledger surviving archival, merges and a crash, on this machine",
		Long: `Start three nodes on this machine, load a payments ledger, and send it traffic
while archival empties ranges and they merge. Kill a node meanwhile, and bring it
back. Then check every acknowledged write, and print the latencies.

After that, move money between ranges, kill another node, and show that the books
balance at every timestamp that is read.`,
		Args: usageArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := d.cfg.Validate(); err != nil {
				return invalid(err)
			}
			ctx := cmd.Context()
			d.out = cmd.OutOrStdout()
			defer relaxCollector()()
			fmt.Fprintln(d.out, "Starting 3 nodes, each a process with its own data folder.")
			if d.cluster, err = local.Start(ctx, local.Config{Nodes: 3, Settings: demoSettings}); err != nil {
				return err
			}
			defer d.cluster.Close()
			fmt.Fprintf(d.out, "Watch the console at %s\n", d.cluster.Node(0).URL())
			if err := errors.Join(d.show(ctx), d.cluster.Crashes()); ctx.Err() != nil {
				return errors.New("interrupted")
			} else if err != nil || !keep {
				return err
			}
			return d.keepRunning(ctx)
		},
	}
	f := cmd.Flags()
	f.BoolVar(&keep, "keep-running", false, "afterwards, keep the cluster and its traffic going until Ctrl-C")
	f.Int64Var(&d.cfg.Accounts, "accounts", d.cfg.Accounts, "how many accounts to load")
	f.Float64Var(&d.cfg.Rate, "rate", d.cfg.Rate, "requests a second; the default suits this machine")
	f.DurationVar(&d.cfg.Duration, "duration", d.cfg.Duration, "how long to send the ledger's traffic; the transfers take half as long")
	return cmd
}

func (d *demo) show(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	victim := d.cluster.Node(2)
	cfg, killed, revived := d.cfg, false, false
	cfg.Seed = newSeed()
	cfg.Progress = func(p ledger.Progress) {
		d.narrate(p)
		switch running := p.Phase == ledger.Running; {
		case running && !killed && p.Fraction >= 0.25:
			killed = true
			fmt.Fprintf(d.out, "\nKilling %s without warning. Ranges go on merging without it.\n\n", victim)
			victim.Kill()
		case killed && !revived && (!running || p.Fraction >= 0.55):
			revived = true
			fmt.Fprintf(d.out, "\nRestarting %s. It holds ranges that no longer exist, and catches up by snapshots.\n\n", victim)
			if err := victim.Start(ctx); err != nil {
				cancel(err)
			}
		}
	}
	report, err := ledger.Target{Endpoints: d.cluster.Endpoints()}.Run(ctx, cfg)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if report == nil {
		return err
	}
	fmt.Fprintln(d.out, "\nThe latencies include the crash: requests to the dead node's ranges waited for new leaders.")
	fmt.Fprintln(d.out)
	if err := errors.Join(printReport(d.out, report, false), err); err != nil {
		return err
	}
	if report.Merges == 0 {
		return errors.New("no ranges merged")
	}
	if err := d.inspect(ctx, victim); err != nil {
		return err
	}
	return d.moveMoney(ctx)
}

func (d *demo) narrate(p ledger.Progress) {
	if p.Phase != d.phase {
		switch d.phase = p.Phase; p.Phase {
		case ledger.Loading:
			fmt.Fprintf(d.out, "\nLoading %s accounts, and an old journal with a range for each span.\n", whole(d.cfg.Accounts))
		case ledger.Running:
			fmt.Fprintf(d.out, "Sending traffic and checking every answer, while archival empties %.0f spans a second.\n\n", d.cfg.ArchiveRate)
			fmt.Fprintln(d.out, "TIME   OPS/S  WRITE P99  READ P99  FAILED  WRONG  RANGES")
		case ledger.Verifying:
			fmt.Fprintln(d.out, "\nReading back every key, to find every acknowledged write.")
		}
	}
	d.write, d.read = max(d.write, p.WriteP99), max(d.read, p.ReadP99)
	if seconds := int(p.Elapsed.Seconds() + 0.5); p.Phase == ledger.Running && seconds >= d.seconds+2 {
		d.seconds, d.ranges = seconds, max(d.ranges, p.Ranges, 1)
		fmt.Fprintf(d.out, "%3ds %7s %7.1f ms %6.1f ms %7d %6d %7d %s\n", seconds, whole(p.PerSecond),
			millis(d.write), millis(d.read), p.Errors, p.Wrong, p.Ranges, bar(float64(p.Ranges)/float64(d.ranges), 20))
		d.write, d.read = 0, 0
	}
}

// inspect compares the replicas, and tells how the restarted node caught up.
func (d *demo) inspect(ctx context.Context, victim *local.Node) error {
	operator := admin.New(d.cluster.Endpoints(), nil)
	defer operator.Close()
	found, err := audit.Run(ctx, operator, audit.Options{StallTimeout: 30 * time.Second})
	if err != nil {
		return err
	}
	if problems := append(found.Problems, found.Unreachable...); len(problems) > 0 {
		return fmt.Errorf("the cluster is not whole: %s", strings.Join(problems, "; "))
	}
	metrics, err := victim.Metrics(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.out, "%s installed %s, which subsumed %s of merged ranges.\n", victim,
		plural(int(metrics["seam_snapshots_applied_total"]), "snapshot"), plural(int(metrics["seam_replicas_subsumed_total"]), "replica"))
	fmt.Fprintf(d.out, "The ranges tile the keyspace, all %d replicas agree, and %d bytes of snapshots are staged.\n", found.Replicas, found.StagedBytes)
	return nil
}

// keepRunning gives the console something to show, one ledger after another.
func (d *demo) keepRunning(ctx context.Context) error {
	endpoints := d.cluster.Endpoints()
	fmt.Fprintf(d.out, `
The cluster and its traffic keep running until Ctrl-C. The console is at %s
In another terminal:

  export SEAM_ENDPOINTS=%s SEAM_INSECURE=1
  seam status
  seam range list
`, d.cluster.Node(0).URL(), strings.Join(endpoints, ","))
	c, err := client.New(client.Config{Endpoints: endpoints, Insecure: true})
	if err != nil {
		return err
	}
	defer c.Close()
	for cfg := d.cfg; ; {
		cfg.Seed = newSeed()
		var report *ledger.Report
		if _, err = c.DeleteSpan(ctx, []byte("ledger/"), []byte("ledger0")); err == nil {
			report, err = ledger.Target{Endpoints: endpoints}.Run(ctx, cfg)
		}
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil: // the user is welcome to break the cluster
			fmt.Fprintln(d.out, "The traffic stopped, and starts again:", oneLine(err))
			sleep.For(ctx, time.Second)
		case report.WrongAnswers > 0:
			return printReport(d.out, report, false)
		}
	}
}
