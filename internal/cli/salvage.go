package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/kv/salvage"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

func newSalvage() *cobra.Command {
	var to string
	var yes bool
	var cmd *cobra.Command
	cmd = clientCommand(&cobra.Command{
		Use:   "salvage",
		Short: "End a cluster that has lost a majority, and write what survives to files",
		Long: `End the cluster for good, and write what its running nodes hold to files, which
"seam restore" loads into a new cluster. If a missing disk may still be found,
start its node instead: the cluster goes on, and nothing is lost.

Start every node that has a disk first. Without --yes the command shows which spans
may have lost writes, and changes nothing unless you agree. The folder must be one
that all the nodes share. If the command is interrupted, run it again.
See docs/salvage.md.`,
		Example: "  seam salvage --to /mnt/shared/salvage\n  seam salvage --to /mnt/shared/salvage --yes --json > report.json",
	}, 0, func(ctx context.Context, s *session, _ []string) error {
		to, err := place.Parse(to)
		if err != nil {
			return invalid(fmt.Errorf("--to: %w", err))
		}
		encryption, err := encryptionOf(cmd)
		identities, errIdentities := identitiesOf(cmd)
		if err := errors.Join(err, errIdentities); err != nil {
			return err
		}
		run, err := s.admin.FindSurvivors(ctx, to)
		if err != nil {
			return err
		}
		run.Encryption, run.Identities = encryption, identities
		if earlier, err := run.Probe(ctx); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		} else if earlier != nil {
			return s.repeatSalvage(run, earlier, to)
		}
		if !yes {
			if agreed, err := s.offerSalvage(ctx, run, cmd.InOrStdin()); !agreed {
				return err
			}
			if run, err = s.admin.FindSurvivors(ctx, to); err != nil { // the answer may have taken long
				return err
			}
			run.Encryption = encryption
		}
		if err := run.CheckPlan(ctx); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		report, err := s.salvage(ctx, run)
		if err != nil {
			return fmt.Errorf("%w; the cluster may have ended, so run the command again", err)
		}
		return s.printSalvage(report, to)
	})
	cmd.Flags().StringVar(&to, "to", "", "the `DIR` for the files, which every node must see at this path, or s3://BUCKET/PREFIX")
	addEncryptTo(cmd)
	addIdentityForNodes(cmd)
	cmd.Flags().BoolVar(&yes, "yes", false, "end the cluster without asking")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("to"), cmd.MarkFlagDirname("to")))
	return cmd
}

// offerSalvage shows the plan, and asks for the operator's word if there is a terminal.
func (s *session) offerSalvage(ctx context.Context, run *admin.Salvage, in io.Reader) (agreed bool, _ error) {
	if err := run.NotePlan(ctx); err != nil {
		return false, fmt.Errorf("nothing was changed: %w", err)
	}
	plan, err := describeSalvage(run, salvage.Forecast(run.Survivors, nil))
	if err != nil {
		return false, fmt.Errorf("nothing was changed: %w", err)
	}
	if !s.json {
		plan.write(s.out)
	}
	if s.json || !isTerminal(in) {
		return false, s.print(plan, "Nothing was changed. Add --yes to end the cluster for good, and write the files.")
	}
	fmt.Fprint(s.out, `Type "salvage" to end the cluster for good, and write the files: `)
	if line, _ := bufio.NewReader(in).ReadString('\n'); strings.TrimSpace(line) != "salvage" {
		return false, errors.New("nothing was changed")
	}
	return true, nil
}

func (s *session) salvage(ctx context.Context, run *admin.Salvage) (report salvageJSON, _ error) {
	if err := run.End(ctx); err != nil {
		return report, err
	}
	bar := s.progress("")
	defer bar.clear()
	result, err := run.Export(ctx, func(pass string, done, left int) {
		bar.what = pass
		bar.update(done, left)
	})
	if err != nil {
		return report, err
	}
	if report, err = describeSalvage(run, result); err != nil {
		return report, err
	}
	report.Done = true
	encoded, err := json.Marshal(report)
	if err != nil {
		return report, err
	}
	return report, run.Finish(ctx, result, encoded)
}

// repeatSalvage shows the report of a salvage that has finished, unless another would have more to go by.
func (s *session) repeatSalvage(run *admin.Salvage, earlier *backup.Manifest, to string) error {
	var report salvageJSON
	if earlier.Cluster != run.Cluster || json.Unmarshal(earlier.Salvage.GetReport(), &report) != nil {
		return fmt.Errorf("nothing was changed: %s holds a backup or another cluster's salvage, so choose another folder", to)
	}
	for _, v := range run.Survivors {
		if !v.Ended || !slices.ContainsFunc(report.Nodes, func(n survivorJSON) bool { return n.ID == v.Store }) {
			return fmt.Errorf("nothing was changed: %s holds a salvage that was made without %s, so choose another folder", to, run.Addrs[v.Store])
		}
	}
	for _, n := range report.Nodes {
		if boot := run.Boot(n.ID); n.DamagedIn != 0 && boot != 0 && boot != n.DamagedIn {
			return fmt.Errorf("nothing was changed: %s holds a salvage that met damage on %s, which may since have been mended, so choose another folder", to, n.Addr)
		}
	}
	return s.printSalvage(report, to)
}

func (s *session) printSalvage(report salvageJSON, to string) error {
	if !s.json {
		report.write(s.out)
	}
	return s.printApplied(report, "The cluster has ended. Keep its folders, found a new cluster, and run: seam restore --from %s", shellQuote(to))
}
