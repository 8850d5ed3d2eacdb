package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ledger/transfers"
)

// moveMoney is the demo's second part: transfers between ranges, while a node dies and returns.
func (d *demo) moveMoney(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cfg, bank := transfers.Default(), &transfers.Seam{Ranges: 10, JournalRanges: 2, IDs: transfers.JournalIDs}
	cfg.Seed, cfg.Accounts, cfg.Rate = newSeed(), int(min(max(d.cfg.Accounts, 2), 10_000)), d.cfg.Rate/4
	cfg.WarmUp, cfg.Duration, cfg.AuditEvery = 0, d.cfg.Duration/2, 100*time.Millisecond
	fmt.Fprintf(d.out, `
Now for transfers. %s accounts in %d ranges hold %s in all, with the house's.
Each transfer is a debit, a credit and a journal entry, all or nothing. Again and again,
an audit adds up every balance at one timestamp.

TIME  TRANSFERS/S       P99  FAILED  AUDITS     LATEST TIMESTAMP  MONEY THERE
`, whole(int64(cfg.Accounts)), bank.Ranges, whole(cfg.Money()))
	victim, killed, revived := d.cluster.Node(1), false, false
	cfg.Progress = func(p transfers.Progress) {
		if p.Audits > 0 {
			fmt.Fprintf(d.out, "%3.0fs %12s %6.1f ms %7d %7d %20d  %s\n", p.Elapsed.Seconds(), whole(p.PerSecond), p.P99, p.Errors, p.Audits, p.At, whole(p.Money))
		}
		switch running := p.Phase == transfers.Running; {
		case running && !killed && p.Elapsed >= cfg.Duration/4:
			killed = true
			fmt.Fprintf(d.out, "\nKilling %s in the middle of its transfers.\n\n", victim)
			victim.Kill()
		case killed && !revived && (!running || p.Elapsed >= cfg.Duration*3/5):
			revived = true
			fmt.Fprintf(d.out, "\nRestarting %s.\n\n", victim)
			if err := victim.Start(ctx); err != nil {
				cancel(err)
			}
		}
	}
	report, err := runTransfers(ctx, cfg, bank, 1, client.Config{Endpoints: d.cluster.Endpoints(), Insecure: true})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if report == nil {
		return err
	}
	fmt.Fprintln(d.out)
	if err := errors.Join(printTransfers(d.out, report, false), err); err != nil {
		return err
	}
	fmt.Fprintf(d.out, "The books balanced at all %s, and each balance was what the journal makes it.\n", plural(report.Audits, "timestamp"))
	return nil
}
