package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

func newUpgrade() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "upgrade",
		Short: "Make a rolling upgrade final",
		Long: `Let the cluster use the formats of the release that its nodes now run.

First restart each node in turn with the new program. Until this command, any node
can go back to the old one. Afterwards the old program refuses their data folders.
It changes nothing unless every node is up and has the new program, and it is safe
to repeat. See docs/upgrading.md.`,
	}, 30*time.Second, func(ctx context.Context, s *session, _ []string) error {
		r, err := s.admin.Upgrade(ctx)
		if err != nil {
			return err
		}
		text := "The cluster is now at version %d, and cannot go back."
		if r.Previous == r.Version {
			text = "The cluster is already at version %d, the newest that its nodes can run at."
		}
		return s.printApplied(map[string]uint32{"previous": r.Previous, "version": r.Version}, text, r.Version)
	})
}

// writeUpgrade says how far an upgrade has come, if one has begun.
func (c statusJSON) writeUpgrade(w io.Writer) {
	builds, newest := map[string][]string{}, c.Version
	var behind []string
	for _, n := range c.Nodes {
		if n.State == "gone" {
			continue
		}
		if n.Build != "" {
			builds[n.Build] = append(builds[n.Build], n.Addr)
		}
		if newest = max(newest, n.NewestVersion); n.NewestVersion <= c.Version {
			behind = append(behind, n.Addr)
		}
	}
	for _, build := range slices.Sorted(maps.Keys(builds)) {
		if addrs := builds[build]; len(builds) > 1 {
			fmt.Fprintf(w, "Seam %s runs on %s: %s.\n", build, plural(len(addrs), "node"), firstFew(addrs))
		}
	}
	switch {
	case c.Version == 0 || newest == c.Version:
	case len(behind) > 0:
		fmt.Fprintf(w, "The cluster is at version %d, and stays there until %s can run at a newer one: %s.\n", c.Version, plural(len(behind), "more node"), firstFew(behind))
	default:
		fmt.Fprintf(w, "The cluster is at version %d, and its nodes can still go back. \"seam upgrade\" takes it to version %d for good. The new release's features and some of its fixes are off until then.\n", c.Version, newest)
	}
}

func firstFew(addrs []string) string {
	if len(addrs) > 3 {
		return strings.Join(addrs[:3], ", ") + " and others"
	}
	return strings.Join(addrs, ", ")
}
