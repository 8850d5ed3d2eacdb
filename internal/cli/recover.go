package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/inquiry"
)

type recoveryJSON struct {
	Lost  []string   `json:"lost"`
	Spans []lossJSON `json:"spans"`
	Done  bool       `json:"done"`
}

type lossJSON struct {
	Start string `json:"start"`
	End   string `json:"end"`
	// From is the survivor's node, and empty if there is none. It holds every write up to Until.
	From      string `json:"from"`
	Until     int64  `json:"until,string"`
	LiveBytes int64  `json:"live_bytes"`
	Warning   string `json:"warning,omitempty"`
}

func newRangeRecover() *cobra.Command {
	var yes, dryRun, allowEmpty bool
	var cmd *cobra.Command
	cmd = clientCommand(&cobra.Command{
		Use:   "recover NODE...",
		Short: "Rebuild the ranges that lost their majority with some nodes; may lose writes",
		Long: `Declare that the nodes' disks are lost for good, and rebuild every range that then
has no majority from the best replica that is left. Every other node must be up.

This can lose acknowledged writes, and cannot be undone: a disk that turns up later
refuses to run. If one may still be found, start its node instead, and nothing is lost.
Every other node restarts its store, so all ranges pause for a moment.
It shows what it would do, and asks first. If it is interrupted, run it again.
See "Two disks are lost" in docs/operations.md.`,
	}, 0, func(ctx context.Context, s *session, args []string) error {
		lost, err := s.findLost(ctx, args)
		if err != nil {
			return err
		}
		plan, status, err := s.admin.PlanRecovery(ctx, lost)
		if err != nil {
			return err
		}
		report, empty := describeRecovery(plan, status, lost)
		if !s.json {
			report.write(s.out)
		}
		switch {
		case dryRun:
			return s.print(report, "Nothing was changed.")
		case len(empty) > 0 && !allowEmpty:
			return fmt.Errorf("no replica is left of %v: add --allow-empty to start it empty", empty[0])
		case !yes && (s.json || !s.agrees(cmd.InOrStdin())):
			return errors.New(`nothing was changed: type "recover" when asked, or add --yes`)
		}
		if err := s.admin.Recover(ctx, lost, empty); err != nil {
			return err
		}
		report.Done = true
		return s.print(report, `Every range serves. Those that were rebuilt gain replicas as nodes allow: watch "seam status".`)
	})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what would be rebuilt")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	cmd.Flags().BoolVar(&allowEmpty, "allow-empty", false, "start a span empty if no replica of it is left")
	return cmd
}

func (s *session) findLost(ctx context.Context, names []string) (stores []uint64, _ error) {
	status, err := s.admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		node, err := admin.FindDown(status, name)
		if err != nil {
			return nil, err
		}
		stores = append(stores, node.Store)
	}
	slices.Sort(stores)
	return slices.Compact(stores), nil
}

func (s *session) agrees(in io.Reader) bool {
	fmt.Fprint(s.out, `Type "recover" to go on: `)
	line, _ := bufio.NewReader(in).ReadString('\n')
	return strings.TrimSpace(line) == "recover"
}

func describeRecovery(plan *inquiry.Recovery, status *seampb.StatusResponse, lost []uint64) (r recoveryJSON, empty []keys.Span) {
	for _, store := range lost {
		r.Lost = append(r.Lost, admin.Addr(status, store))
	}
	r.Spans = []lossJSON{}
	for _, loss := range plan.Losses {
		span := lossJSON{Start: keys.Escape(loss.Start), End: keys.Escape(loss.End), Until: loss.Survivor.GetClosed(), LiveBytes: loss.Survivor.GetLiveBytes()}
		switch {
		case loss.Survivor == nil:
			span.Warning, empty = "ALL ITS DATA IS LOST", append(empty, loss.Span)
		case loss.Survivor.Diverged:
			span.Warning = "this replica's data was found to be wrong"
		case loss.Survivor.Disputed:
			span.Warning = "this replica's data differed from the others'"
		case loss.Stale:
			span.Warning = "this replica is known to be behind"
		}
		if loss.Survivor != nil {
			span.From = admin.Addr(status, loss.Store)
		}
		r.Spans = append(r.Spans, span)
	}
	return r, empty
}

func (r recoveryJSON) write(w io.Writer) {
	fmt.Fprintf(w, "These are declared gone for good: %s.\n", strings.Join(r.Lost, ", "))
	if len(r.Spans) == 0 {
		fmt.Fprintln(w, "Every range keeps a majority, so none is rebuilt.")
		return
	}
	t := newTable(w, "START", "END", "REBUILT FROM", "WRITES MAY BE LOST AFTER", "WARNING")
	for _, span := range r.Spans {
		until := ""
		if span.From != "" {
			until = time.Unix(0, span.Until).UTC().Format("2006-01-02T15:04:05.000Z")
		}
		t.row(span.Start, span.End, span.From, until, span.Warning)
	}
	t.Flush()
	fmt.Fprintf(w, "That is %s. ", plural(len(r.Spans), "span"))
	fmt.Fprintln(w, "Writes that were never acknowledged may appear, and reads at earlier timestamps will be refused.")
}
