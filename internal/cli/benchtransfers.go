package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ledger/transfers"
)

const transfersHelp = `Open accounts, move money between them, and check every answer.

Each transfer is one transaction of three legs in different ranges: a debit that
may not overdraw, a credit, and a journal entry. At the end the journal must hold
exactly the transfers that were paid, and their replay must give every balance,
every decline, and every read and audit that was made on the way. A wrong answer
makes the command fail. A failed request counts as an error, and does not.

Latency counts from when a transfer was scheduled. The driver remembers each
transfer, in about 200 bytes. Each run writes under transfers/SEED/, with the seed
in hexadecimal, and leaves its data there.`

var transferAPIs = []string{"native", "grpc", "http"}

func newTransfers() *cobra.Command {
	cfg, bank := transfers.Default(), &transfers.Seam{}
	var (
		clients, batch int
		api            string
		timeout        time.Duration
	)
	cmd := clientCommand(&cobra.Command{
		Use:     "transfers",
		Short:   "Run double-entry transfers across ranges, and check every answer",
		Long:    transfersHelp,
		Example: "  seam bench transfers --accounts 1000000 --ranges 1000 --rate 30000\n  seam bench transfers --skew 0 --house --rate 0",
	}, 0, func(ctx context.Context, s *session, _ []string) error {
		switch err := cfg.Validate(); {
		case err != nil:
			return invalid(err)
		case !slices.Contains([]transfers.IDs{transfers.JournalIDs, transfers.UnrelatedIDs, transfers.NoIDs}, bank.IDs):
			return invalid(fmt.Errorf("--request-ids is journal, unrelated or none, not %q", bank.IDs))
		case bank.Ranges < 1 || bank.JournalRanges < 1 || bank.JournalRanges > 10_000 || clients < 1:
			return invalid(errors.New("there must be a client, a range of accounts, and from 1 to 10,000 of the journal"))
		case !slices.Contains(transferAPIs, api):
			return invalid(fmt.Errorf("--api is native, grpc or http, not %q", api))
		case api == "http" && bank.IDs == transfers.NoIDs:
			return invalid(errors.New("--api http needs request IDs"))
		case api != "native" && cfg.Statements:
			return invalid(errors.New("--statements needs --api native"))
		case batch < 1 || batch > 1000 || batch > 1 && api == "native":
			return invalid(errors.New("--batch is from 1 to 1,000, and is for --api grpc or http"))
		case cfg.Seed == 0:
			cfg.Seed = newSeed()
		}
		if api != "native" {
			status, err := s.admin.Status(ctx)
			if err == nil {
				bank.API, err = transfers.DialAPI(status.Nodes, api == "http", s.tls, batch, timeout)
			}
			if err != nil {
				return err
			}
			defer bank.API.Close()
		}
		defer relaxCollector()()
		cfg.Progress = showTransfers(s.err)
		report, err := runTransfers(ctx, cfg, bank, clients, client.Config{Endpoints: s.endpoints, TLS: s.tls, Insecure: s.insecure, Timeout: timeout})
		if report == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		return errors.Join(printTransfers(s.out, report, s.json), err)
	})
	f := cmd.Flags()
	addTransfersFlags(f, &cfg)
	f.IntVar(&bank.Ranges, "ranges", 100, "split the accounts into this many ranges")
	f.IntVar(&bank.JournalRanges, "journal-ranges", 24, "spread the journal's entries over this many ranges")
	f.StringVar((*string)(&bank.IDs), "request-ids", string(transfers.JournalIDs), "journal: a transfer's ID is its entry's key; unrelated, which costs a fourth leg; or none")
	suggest(cmd, "request-ids", string(transfers.JournalIDs), string(transfers.UnrelatedIDs), string(transfers.NoIDs))
	f.StringVar(&api, "api", "native", "send the transfers through the Go client (native), or to each node in turn by grpc or http, with no retry")
	suggest(cmd, "api", transferAPIs...)
	f.IntVar(&batch, "batch", 1, "with grpc or http, how many transfers may wait a millisecond to share a call")
	f.IntVar(&clients, "clients", 1, "how many clients share the traffic")
	f.DurationVar(&timeout, "request-timeout", 10*time.Second, "how long a request is retried")
	return cmd
}

func addTransfersFlags(f *pflag.FlagSet, c *transfers.Config) {
	f.SortFlags = false
	// The fields of transfers.Config explain the flags that are off by default.
	f.IntVar(&c.Accounts, "accounts", c.Accounts, "how many accounts to open")
	f.Float64Var(&c.Skew, "skew", c.Skew, "the exponent of the accounts' Zipf distribution; 0 is uniform")
	f.BoolVar(&c.House, "house", c.House, "make one house account a side of every transfer")
	f.BoolVar(&c.Fee, "fee", c.Fee, "have each payer also pay 1 to the house account")
	f.BoolVar(&c.Statements, "statements", c.Statements, "write a statement line for each side, with its sequence number and balance")
	f.Float64Var(&c.Rate, "rate", c.Rate, "transfers a second; 0 is a closed loop")
	f.IntVar(&c.Concurrency, "concurrency", c.Concurrency, "transfers in flight in a closed loop")
	f.Float64Var(&c.ReadRate, "read-rate", c.ReadRate, "current reads of a balance each second, with the same skew")
	f.DurationVar(&c.AuditEvery, "audit-every", c.AuditEvery, "read all the balances at one timestamp this often; 0 is only at the end")
	f.DurationVar(&c.Duration, "duration", c.Duration, "how long to measure")
	f.DurationVar(&c.WarmUp, "warm-up", c.WarmUp, "how long to send traffic before that")
	f.DurationVar(&c.Settle, "settle", c.Settle, "how long to wait after loading, for a new cluster to balance")
	f.Uint64Var(&c.Seed, "seed", 0, "determines the choices; each run on a cluster needs a new one (default random)")
}

func runTransfers(ctx context.Context, cfg transfers.Config, bank *transfers.Seam, clients int, reach client.Config) (*transfers.Report, error) {
	bank.Prefix = fmt.Sprintf("transfers/%x/", cfg.Seed)
	for range clients {
		c, err := client.New(reach)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		if err := c.Connect(ctx); err != nil {
			return nil, err
		}
		bank.Clients = append(bank.Clients, c)
	}
	return transfers.Run(ctx, cfg, bank)
}

// showTransfers prints a line as each phase begins and every five seconds, which starts with
// the name of the phase and has the latency of the worst second since the last.
func showTransfers(w io.Writer) func(transfers.Progress) {
	var (
		last  transfers.Progress
		worst float64
	)
	return func(p transfers.Progress) {
		if worst = max(worst, p.P99); p.Phase == last.Phase && (p.Elapsed-last.Elapsed).Round(time.Second) < 5*time.Second {
			return
		}
		if p.Phase == transfers.Running {
			fmt.Fprintf(w, "%-9s %v  %s transfers/s  p99 %.1f ms  %d failed\n", p.Phase, p.Elapsed.Round(time.Second), whole(p.PerSecond), worst, p.Errors)
		} else {
			fmt.Fprintln(w, p.Phase)
		}
		last, worst = p, 0
	}
}

// printTransfers fails if the report has wrong answers.
func printTransfers(w io.Writer, r *transfers.Report, asJSON bool) (err error) {
	if asJSON {
		err = printJSON(w, r)
	} else {
		describeTransfers(w, r)
	}
	if r.WrongAnswers > 0 {
		return fmt.Errorf("%s, such as: %s", plural(uint64(r.WrongAnswers), "wrong answer"), strings.Join(r.Wrong[:1], ""))
	}
	return err
}

func describeTransfers(w io.Writer, r *transfers.Report) {
	t := newTable(w, "LATENCY (ms)", "P50", "P99", "P99.9", "MAX", "REQUESTS")
	row := func(name string, l transfers.Latency) {
		ms := func(v float64) string { return fmt.Sprintf("%.2f", v) }
		t.row(name, ms(l.P50), ms(l.P99), ms(l.P999), ms(l.Max), whole(l.Count))
	}
	if row("transfer", r.Transfer); r.Read.Count > 0 {
		row("read", r.Read)
	}
	if r.Decline.Count > 0 {
		row("decline", r.Decline)
	}
	t.Flush()
	fmt.Fprintf(w, "\n%s transfers/s for %v. In all %s were paid and %s declined, with %s.\n", whole(r.PerSecond),
		time.Duration(r.Seconds*float64(time.Second)), whole(r.Paid), whole(r.Declined), plural(uint64(r.Errors), "error"))
	fmt.Fprintf(w, "%s, in the traffic, the journal and %s of every balance.\n", plural(uint64(r.WrongAnswers), "wrong answer"), plural(r.Audits, "audit"))
	for _, text := range r.Failures {
		fmt.Fprintln(w, "  failed:", text)
	}
	for _, text := range r.Wrong {
		fmt.Fprintln(w, "  WRONG:", text)
	}
}
