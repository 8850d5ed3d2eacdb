package cli

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/internal/base/sleep"
	versions "github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/ops/admin"
)

func newInit() *cobra.Command {
	var force bool
	cmd := clientCommand(&cobra.Command{
		Use:   "init",
		Short: "Create a cluster, once",
		Long: `Create a cluster of the nodes that have joined each other, and return when it
accepts writes. It waits for nodes that are still starting, for most of --timeout.
It fails harmlessly on a node that is in a cluster or can see one.

A node in --join that does not answer may be a stopped or cut-off member of a
cluster. So all must answer that they are in none. --force is your word that the
nodes which answer are all that hold data. It changes nothing in a cluster that
exists: for one that has lost a majority, see "seam salvage".`,
	}, 30*time.Second, func(ctx context.Context, s *session, _ []string) error {
		r, err := s.admin.Init(ctx, force)
		for admin.Code(err) == codes.Unavailable && sleep.For(ctx, 100*time.Millisecond) {
			if again, newer := s.admin.Init(ctx, force); ctx.Err() == nil {
				r, err = again, newer
			}
		}
		if admin.Code(err) == codes.FailedPrecondition {
			return fmt.Errorf("%w; if you are sure that they are not, use --force", err)
		} else if err != nil {
			return err
		}
		text := fmt.Sprintf("Cluster %s is ready, with %s.", r.Cluster, plural(r.Nodes, "node"))
		if len(r.Missing) > 0 {
			text += fmt.Sprintf("\nThere was no answer from %s. A node joins when it starts, unless it has another cluster's data.", strings.Join(r.Missing, ", "))
		}
		return s.printApplied(map[string]any{"cluster": r.Cluster, "nodes": r.Nodes, "missing": append([]string{}, r.Missing...)}, "%s", text)
	})
	cmd.Flags().BoolVar(&force, "force", false, "create a cluster even if some --join nodes do not answer, another cluster knows their addresses, or their clocks are behind")
	return cmd
}

func newVersion() *cobra.Command {
	var s session
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print the program's version",
		Args:  usageArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s.out = cmd.OutOrStdout()
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return s.print(map[string]string{"version": version(), "go": runtime.Version(), "platform": platform},
				"seam %s (%s, %s)", version(), runtime.Version(), platform)
		},
	}
	cmd.Flags().BoolVar(&s.json, "json", false, "print JSON")
	return cmd
}

// release is set by "make release".
var release string

// version is the tag that the program was built from, or else the release's number and, if its build could tell, the commit.
func version() string {
	if release != "" {
		return release
	}
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return versions.Release
	} else if tag := info.Main.Version; strings.HasPrefix(tag, "v") && !strings.Contains(tag, "-") { // or Go has made it up
		return tag
	}
	for _, s := range info.Settings {
		if s.Key == "vcs.revision" {
			return fmt.Sprintf("%s-%.8s", versions.Release, s.Value)
		}
	}
	return versions.Release
}
