package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/ops/admin"
)

func newRangeRecover() *cobra.Command {
	var yes, dryRun, allowEmpty bool
	var cmd *cobra.Command
	cmd = clientCommand(&cobra.Command{
		Use:   "recover [NODE...]",
		Short: "Rebuild the ranges that lost their majority with some nodes; may lose writes",
		Long: `Declare that the nodes' disks are lost for good, and rebuild every range that then
has no majority from the best replica that is left. Every other node must be up.

This can lose acknowledged writes, and cannot be undone: a disk that turns up later
refuses to run. If one may still be found, start its node instead, and nothing is lost.
Every other node restarts its store, so all ranges pause for a moment.
It shows which keys can lose writes and which transactions may not stay whole, and
asks first. It stops if it would lose more. If it is interrupted, keep what it
showed, and run it again. See "Two disks are lost" in docs/operations.md.`,
	}, 0, func(ctx context.Context, s *session, args []string) error {
		lost, err := s.findLost(ctx, args)
		if err != nil {
			return err
		}
		plan, status, err := s.admin.PlanRecovery(ctx, lost)
		if err != nil {
			if dryRun && !s.json {
				s.previewWithReplaced(ctx, lost)
			}
			return err
		}
		report := describeRecovery(plan, status, lost)
		if !s.json {
			report.write(s.out)
		}
		switch span, empty := plan.Empty(); {
		case dryRun:
			return s.print(report, "Nothing was changed.")
		case empty && !allowEmpty:
			return fmt.Errorf("no replica is left of %v: add --allow-empty to start it empty", span)
		case !yes && (s.json || !s.agrees(cmd.InOrStdin())):
			return errors.New(`nothing was changed: type "recover" when asked, or add --yes`)
		}
		if err := s.admin.Recover(ctx, lost, plan); err != nil {
			if s.json { // the next run will not show what this one has rebuilt
				return errors.Join(err, printJSON(s.out, report))
			}
			return err
		}
		report.Done = true
		return s.print(report, `Every range serves. Those that were rebuilt gain replicas as nodes allow: watch "seam status".`)
	})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only show what would be rebuilt")
	// --yes lets a script recover. It is off by default, as a recovery may lose writes and cannot be undone. Give it
	// only after reading a --dry-run. No gain was measured. journal/rebuilding-a-range.md is about the command, and
	// not this flag.
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	// --allow-empty lets such a span serve again. It is off by default, as it would erase a span that only seems lost.
	// Give it once the data is known to be gone. No gain was measured (journal/rebuilding-a-range.md).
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

// previewWithReplaced shows the plan as it would be if the stores that were wiped or set aside were named too.
// Only an operator can give those up, and should first see what that would cost.
func (s *session) previewWithReplaced(ctx context.Context, lost []uint64) {
	status, err := s.admin.Status(ctx)
	if err != nil {
		return
	}
	var replaced []uint64
	for _, n := range slices.Concat(status.Nodes, status.Departed) {
		if n.Displaced && !slices.Contains(lost, n.Store) {
			replaced = append(replaced, n.Store)
		}
	}
	if len(replaced) == 0 {
		return
	}
	lost = slices.Concat(lost, replaced)
	if plan, status, err := s.admin.PlanRecovery(ctx, lost); err == nil {
		fmt.Fprintf(s.out, "New stores have taken the places of %v. If you name those too, this is the plan.\n", replaced)
		describeRecovery(plan, status, lost).write(s.out)
	}
}

func (s *session) agrees(in io.Reader) bool {
	fmt.Fprint(s.out, `Type "recover" to go on: `)
	line, _ := bufio.NewReader(in).ReadString('\n')
	return strings.TrimSpace(line) == "recover"
}
