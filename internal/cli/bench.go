package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seamkv/seam/internal/base/gcpace"
	"github.com/seamkv/seam/internal/ledger"
)

const ledgerHelp = `Load a payments ledger, send it traffic, and check every answer.

There are 3 writes to 8 reads, with values of 100 to 250 bytes. The writes insert
journal entries, and put, swap and add on accounts. Half of the reads are current,
and half are follower reads of the past. At the end every key is read back. A wrong
answer makes the command fail. A failed request of any kind counts as an error,
and does not.

The old journal is a backlog that is loaded with the accounts, because a run is
too short for its own entries to grow old. With --archive each of its spans gets
a range, and they are scanned and deleted in turn, so that those ranges merge.
Archival deletes as many entries as --rate inserts; in a closed loop, set
--span-entries for that.

Latency counts from when a request was scheduled, and a failed request counts as
taking the whole --request-timeout.

Each run writes under ledger/SEED/, with the seed in hexadecimal, and leaves its
data there. With --reuse and the same --seed, --accounts and --shards, a later run
reads those accounts instead of loading them, and checks its answers from there on.

To drive from several machines, give each the same flags, among them --seed,
--shards and --json, and its own --shard. They start together, and rates and
counts are their totals. Then combine their output with "seam bench merge".`

func newBench() *cobra.Command {
	return group("bench", "Measure a cluster, and check its answers", []*cobra.Command{newLedger(), newTransfers(), newBenchMerge()})
}

func newLedger() *cobra.Command {
	cfg, api, clients := ledger.Default(), "native", 0
	var eachSecond bool
	var profile string
	cmd := clientCommand(&cobra.Command{
		Use:     "ledger",
		Short:   "Run a payments ledger's traffic, and check every answer",
		Long:    ledgerHelp,
		Example: "  seam bench ledger --accounts 1000000 --ranges 100 --rate 50000 --duration 1m --archive",
	}, 0, func(ctx context.Context, s *session, _ []string) error {
		switch err := cfg.Validate(); {
		case err != nil:
			return invalid(err)
		case api != "native" && api != "etcd":
			return invalid(fmt.Errorf("--api is native or etcd, not %q", api))
		case cfg.Seed == 0 && cfg.Shards > 1:
			return invalid(errors.New("shards need a --seed in common"))
		case cfg.Seed == 0 && cfg.Reuse:
			return invalid(errors.New("--reuse needs a --seed"))
		case cfg.Seed == 0:
			cfg.Seed = newSeed()
		}
		defer relaxCollector()()
		if cfg.Progress = showProgress(s.err); eachSecond {
			cfg.Progress = showSeconds(s.err)
		}
		if profile != "" {
			cfg.Progress = profileTraffic(profile, cfg.Progress, s.err)
		}
		report, err := ledger.Target{Endpoints: s.endpoints, TLS: s.tls, Etcd: api == "etcd", Clients: clients}.Run(ctx, cfg)
		if isTerminal(s.err) {
			fmt.Fprint(s.err, "\r\x1b[K")
		}
		if report == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		return errors.Join(printReport(s.out, report, s.json), err)
	})
	addLedgerFlags(cmd.Flags(), &cfg)
	cmd.Flags().StringVar(&api, "api", api, "native, or etcd, which also works against etcd itself")
	suggest(cmd, "api", "native", "etcd")
	cmd.Flags().IntVar(&clients, "clients", 0, "how many native clients share the traffic (default: by the rate)")
	cmd.Flags().BoolVar(&eachSecond, "each-second", false, "in place of the progress, print each second's Unix time, requests, and p99 in ms of writes, current reads, follower reads and the driver's own lag")
	cmd.Flags().StringVar(&profile, "profile", "", "write the driver's own profiles of the traffic to `NAME`.cpu and NAME.allocs")
	return cmd
}

// profileTraffic follows a run's phases, to profile its traffic alone. A failure does not spoil the run.
func profileTraffic(name string, show func(ledger.Progress), complaints io.Writer) func(ledger.Progress) {
	var cpu bytes.Buffer
	var last ledger.Phase
	rate := runtime.MemProfileRate
	runtime.MemProfileRate = 0
	return func(p ledger.Progress) {
		var err error
		switch show(p); {
		case p.Phase == last:
		case p.Phase == ledger.Running:
			runtime.MemProfileRate, err = rate, pprof.StartCPUProfile(&cpu)
		case last == ledger.Running:
			pprof.StopCPUProfile()
			runtime.GC()
			var allocs bytes.Buffer
			err = errors.Join(pprof.Lookup("allocs").WriteTo(&allocs, 0),
				os.WriteFile(name+".cpu", cpu.Bytes(), 0o644), os.WriteFile(name+".allocs", allocs.Bytes(), 0o644))
		}
		if last = p.Phase; err != nil {
			fmt.Fprintln(complaints, "no profile:", err)
		}
	}
}

func addLedgerFlags(f *pflag.FlagSet, c *ledger.Config) {
	f.SortFlags = false
	// The fields of ledger.Config explain the flags that are off by default.
	f.Int64Var(&c.Accounts, "accounts", c.Accounts, "how many accounts to load")
	f.IntVar(&c.Ranges, "ranges", c.Ranges, "split the accounts into this many ranges while loading")
	f.Float64Var(&c.Rate, "rate", c.Rate, "requests a second; 0 is a closed loop")
	f.IntVar(&c.Concurrency, "concurrency", c.Concurrency, "requests that this driver keeps in flight in a closed loop")
	f.DurationVar(&c.Duration, "duration", c.Duration, "how long to send traffic")
	f.DurationVar(&c.Settle, "settle", c.Settle, "how long to wait after loading, for a new cluster to balance")
	f.DurationVar(&c.Timeout, "request-timeout", c.Timeout, "how long a request is retried")
	f.Float64Var(&c.Skew, "skew", c.Skew, "the exponent of the accounts' Zipf distribution; 0 is uniform")
	f.Float64Var(&c.House, "house", c.House, "the fraction of writes that add to the one house account")
	f.Float64Var(&c.HotRate, "hot-rate", c.HotRate, "adds a second to the house account on top of --rate, measured apart")
	f.BoolVar(&c.RequestIDs, "request-ids", c.RequestIDs, "give every write a request ID; the house account's are dated")
	f.BoolVar(&c.Feed, "feed", c.Feed, "follow the traffic with a feed, check it, and report its delay")
	f.Float64Var(&c.Large, "large", c.Large, "the fraction of the values that have 1 to 64 KiB")
	f.Float64Var(&c.Tail, "tail", c.Tail, "the fraction of the journal's entries that go to one moving tail (default a quarter)")
	f.Float64Var(&c.Burst, "burst", c.Burst, "send the first tenth of each second at this many times the rate of the rest; --rate stays the mean")
	f.Float64Var(&c.ReshapeRate, "reshape-rate", c.ReshapeRate, "splits and merges a second among the accounts, and most of them at busy ones")
	f.DurationVar(&c.MinAge, "min-age", c.MinAge, "the least age of a follower read")
	f.DurationVar(&c.MaxAge, "max-age", c.MaxAge, "the greatest age of a follower read")
	f.BoolVar(&c.Archive, "archive", c.Archive, "archive old journal spans, each of which is given a range")
	f.Float64Var(&c.ArchiveRate, "archive-rate", c.ArchiveRate, "spans archived a second")
	f.IntVar(&c.SpanEntries, "span-entries", c.SpanEntries, "entries in an old span, of about 220 bytes each (default: enough to keep pace with the inserts)")
	f.DurationVar(&c.MergeAfter, "ask-merge-after", c.MergeAfter, "ask to merge an emptied range that is still there after this long; 0 is never")
	f.Uint64Var(&c.Seed, "seed", 0, "determines the data; each run on a cluster needs a new one, or --reuse (default random)")
	f.BoolVar(&c.Reuse, "reuse", c.Reuse, "go on with the accounts that an earlier run of this seed has loaded, if any")
	f.DurationVar(&c.Period, "period", c.Period, "with --json, also report the latencies of each period of this length")
	f.IntVar(&c.Shards, "shards", c.Shards, "how many drivers share the run")
	f.IntVar(&c.Shard, "shard", c.Shard, "which of them this is, from 0")
}

func newSeed() uint64 { return 1<<36 + rand.Uint64N(15<<36) } // ten hexadecimal digits

// relaxCollector makes the driver's own collections rare, as they would show in the latencies.
func relaxCollector() (undo func()) {
	ctx, undo := context.WithCancel(context.Background())
	go gcpace.Run(ctx, 2<<30)
	return undo
}

func newBenchMerge() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the JSON reports of a run's shards, and check the house account",
		Args:  usageArgs,
		RunE: func(cmd *cobra.Command, files []string) error {
			reports := make([]*ledger.Report, len(files))
			for i, file := range files {
				text, err := os.ReadFile(file)
				if err != nil {
					return invalid(err)
				}
				reports[i] = new(ledger.Report)
				if err := json.Unmarshal(text, reports[i]); err != nil {
					return invalid(fmt.Errorf("%s is no report: %w", file, err))
				}
			}
			sum, err := ledger.Merge(reports)
			if err != nil {
				return invalid(err)
			}
			return printReport(cmd.OutOrStdout(), sum, asJSON)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// showProgress redraws one line on a terminal. Elsewhere it prints a line as each
// phase begins and every five seconds, which starts with the name of the phase
// and has the latencies of the worst second since the last.
func showProgress(w io.Writer) func(ledger.Progress) {
	var (
		last        ledger.Progress
		write, read time.Duration
	)
	return func(p ledger.Progress) {
		write, read = max(write, p.WriteP99), max(read, p.ReadP99)
		switch {
		case isTerminal(w):
			fmt.Fprintf(w, "\r\x1b[?7l%-9s %s %s\x1b[K\x1b[?7h", p.Phase, bar(p.Fraction, 10), describeProgress(p))
		case p.Phase != last.Phase || (p.Elapsed-last.Elapsed).Round(time.Second) >= 5*time.Second:
			p.WriteP99, p.ReadP99, write, read = write, read, 0, 0
			fmt.Fprintf(w, "%-9s %3.0f%%  %s\n", p.Phase, 100*p.Fraction, describeProgress(p))
			last = p
		}
	}
}

// showSeconds prints a line of numbers for each second of traffic.
func showSeconds(w io.Writer) func(ledger.Progress) {
	return func(p ledger.Progress) {
		if p.Phase == ledger.Running && p.Elapsed > time.Second/2 {
			fmt.Fprintf(w, "%.1f %.0f %.2f %.2f %.2f %.2f\n", float64(time.Now().UnixMilli())/1000, p.PerSecond,
				millis(p.WriteP99), millis(p.ReadP99), millis(p.FollowerReadP99), millis(p.LagP99))
		}
	}
}

func bar(fraction float64, width int) string {
	full := min(width, int(fraction*float64(width)+0.5))
	return strings.Repeat("█", full) + strings.Repeat("░", width-full)
}

func describeProgress(p ledger.Progress) string {
	text := p.Elapsed.Round(time.Second).String()
	switch {
	case p.Phase == ledger.Waiting || p.Elapsed < 100*time.Millisecond:
	case p.Phase != ledger.Running:
		text += fmt.Sprintf("  %s keys/s", whole(p.PerSecond))
	default:
		text += fmt.Sprintf("  %s ops/s  p99 write %.1f read %.1f ms  %d failed  %d wrong",
			whole(p.PerSecond), millis(p.WriteP99), millis(p.ReadP99), p.Errors, p.Wrong)
		if p.Ranges > 0 {
			text += "  " + plural(p.Ranges, "range")
		}
	}
	return text
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

func whole[N int64 | float64](n N) string { return humanize.Comma(int64(n)) }

// printReport fails if the report has wrong answers.
func printReport(w io.Writer, r *ledger.Report, asJSON bool) (err error) {
	if asJSON {
		err = printJSON(w, r)
	} else {
		describeReport(w, r)
	}
	if r.WrongAnswers > 0 {
		return fmt.Errorf("%s, such as %s", plural(uint64(r.WrongAnswers), "wrong answer"), strings.Join(r.Wrong[:min(1, len(r.Wrong))], ""))
	}
	return err
}

func describeReport(w io.Writer, r *ledger.Report) {
	t := newTable(w, "LATENCY (ms)", "P50", "P99", "P99.9", "MAX", "REQUESTS", "FAILED")
	row := func(name string, l ledger.Latency) {
		ms := func(v float64) string { return fmt.Sprintf("%.2f", v) }
		t.row(name, ms(l.P50), ms(l.P99), ms(l.P999), ms(l.Max), whole(l.Count), whole(l.Errors))
	}
	row("write", r.Write)
	row("read", r.Read)
	row("follower read", r.FollowerRead)
	if r.HotAdd.Count > 0 {
		row("add to the hot key", r.HotAdd)
	}
	if r.Feeds != nil {
		row("feed of all keys", r.Feeds.All)
		row("feed of the house account", r.Feeds.House)
	}
	row("driver's own lag", r.SendLag)
	t.Flush()

	fmt.Fprintf(w, "\n%s ops/s for %v, with %s. Of follower reads, %.3f%% were answered", whole(r.OpsPerSecond),
		time.Duration(r.Seconds*float64(time.Second)), plural(uint64(r.Errors), "error"), 100*r.FollowerReadsAnswered)
	if share := r.FollowerReadsByFollowers; share != nil {
		fmt.Fprintf(w, ", and %.3f%% by followers", 100**share)
	}
	fmt.Fprintf(w, ".\n%s archived, %s", plural(uint64(r.ArchivedSpans), "span"), plural(r.Merges, "merge"))
	if r.MergesAsked > 0 {
		fmt.Fprintf(w, " (%d asked for)", r.MergesAsked)
	}
	if r.Reshapes > 0 {
		fmt.Fprintf(w, ", %s splits and merges among the accounts", whole(r.Reshapes))
	}
	if r.Ranges > 0 {
		fmt.Fprintf(w, ", %s left", plural(r.Ranges, "range"))
	}
	fmt.Fprintf(w, ".\n%s, in the traffic and in %s read back from %s.\n",
		plural(uint64(r.WrongAnswers), "wrong answer"), plural(uint64(r.VerifiedKeys), "key"), r.Prefix)
	if served := r.OpsPerSecond * r.Seconds; served > 0 {
		fmt.Fprintf(w, "The driver used %.1f µs of CPU and allocated %.0f bytes for a request.\n",
			r.Driver.CPUSeconds*1e6/served, float64(r.Driver.AllocatedBytes)/served)
	}
	for _, text := range r.Failures {
		fmt.Fprintln(w, "  failed:", text)
	}
	for _, text := range r.Wrong {
		fmt.Fprintln(w, "  WRONG:", text)
	}
}
