package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/ops/admin"
)

func newConfig() *cobra.Command {
	set := clientCommand(&cobra.Command{
		Use:   "set NAME=VALUE...",
		Short: "Change settings on every node, without a restart",
		Long: `Change settings on every node, without a restart. All the changes are made, or none.
A node that was started with --set for one of them keeps its own value.`,
		Example: "  seam config set history.keep=1h range.max-bytes=128MiB",
	}, requestTimeout, func(ctx context.Context, s *session, args []string) error {
		return s.changeSettings(ctx, &seampb.ChangeSettingsRequest{Nonce: nonce(), Set: args})
	})
	get := clientCommand(&cobra.Command{
		Use:   "get [NAME]",
		Short: "Show the cluster's settings, and the nodes that override them",
		Long: `Show the cluster's settings, and the nodes that override them with --set. With a NAME
it prints only the cluster's value, and names such nodes on standard error.`,
	}, requestTimeout, func(ctx context.Context, s *session, args []string) error {
		for _, name := range args {
			if _, err := new(settings.Default()).Definition(name); err != nil {
				return invalid(err)
			}
		}
		cluster, err := admin.System(ctx, s.admin, seampb.SystemClient.GetSettings, &seampb.GetSettingsRequest{})
		if err != nil {
			return err
		}
		status, err := s.admin.Status(ctx)
		if err != nil {
			return err
		}
		list := describeSettings(cluster.Assignments, status.Nodes, args)
		if len(args) == 0 {
			return s.printSettings(list)
		}
		if !s.json {
			list[0].writeOverrides(s.err)
		}
		return s.print(list[0], "%s", list[0].Value)
	})
	reset := clientCommand(&cobra.Command{
		Use:   "reset NAME...",
		Short: "Put settings back to their defaults",
	}, requestTimeout, func(ctx context.Context, s *session, args []string) error {
		return s.changeSettings(ctx, &seampb.ChangeSettingsRequest{Nonce: nonce(), Unset: args})
	})
	return group("config", "Show and change the settings of the whole cluster", []*cobra.Command{set, get, reset})
}

func nonce() uint64 { return rand.Uint64() | 1 }

// withExitCode gives a node's refusal the exit code that it calls for.
func withExitCode(err error) error {
	switch admin.Code(err) {
	case codes.InvalidArgument:
		return invalid(err)
	case codes.NotFound, codes.AlreadyExists:
		return exitError{exitNo, err}
	}
	return err
}

func (s *session) changeSettings(ctx context.Context, req *seampb.ChangeSettingsRequest) error {
	given, err := settings.Change(nil, req.Set, req.Unset)
	if err != nil {
		return invalid(err)
	}
	req.Set = given
	cluster, err := admin.System(ctx, s.admin, seampb.SystemClient.ChangeSettings, req)
	if err != nil {
		return withExitCode(err)
	}
	names := slices.Clone(req.Unset)
	for _, a := range given {
		name, _, _ := strings.Cut(a, "=")
		names = append(names, name)
	}
	return afterChange(func() error {
		if warning := warningAbout(given); warning != "" {
			fmt.Fprintln(s.err, "seam: warning:", warning)
		}
		status, err := s.admin.Status(ctx)
		if err != nil {
			return err
		}
		return s.printSettings(describeSettings(cluster.Assignments, status.Nodes, names))
	})
}

// warningAbout says what is unsafe in some assignments, if anything. They are allowed, since tests need them.
func warningAbout(assignments []string) string {
	if keep := settings.Default().Over(assignments).RequestKeep; keep < time.Minute {
		return fmt.Sprintf("request.keep is only %v, and one call may be retried for 15 s; a later repeat pays again unless its request ID has a date", keep)
	}
	return ""
}

type settingJSON struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	// Source is "cluster", "default", or "per-node" for one that only --set can change.
	Source string `json:"source"`
	// Overrides has, by address, the values of the nodes whose --set decides it.
	Overrides map[string]string `json:"overrides,omitempty"`
}

// describeSettings lists the named settings, or all if there are no names.
func describeSettings(cluster []string, nodes []*seampb.NodeStatus, names []string) (list []settingJSON) {
	inForce := map[*seampb.NodeStatus][]settings.Definition{}
	for _, n := range nodes {
		own, _ := settings.Parse(n.OwnSettings)
		inForce[n] = new(own.Over(cluster)).Definitions()
	}
	for i, d := range new(settings.Default().Over(cluster)).Definitions() {
		if len(names) > 0 && !slices.Contains(names, d.Name) {
			continue
		}
		setting := settingJSON{d.Name, d.Value(), "default", map[string]string{}}
		if _, set := settings.Lookup(cluster, d.Name); set {
			setting.Source = "cluster"
		} else if d.PerNode() {
			setting.Source = "per-node"
		}
		for n, own := range inForce {
			if _, set := settings.Lookup(n.OwnSettings, d.Name); set || own[i].Value() != d.Value() {
				setting.Overrides[n.Addr] = own[i].Value()
			}
		}
		list = append(list, setting)
	}
	return list
}

func (s *session) printSettings(list []settingJSON) error {
	if s.json {
		return printJSON(s.out, list)
	}
	t := newTable(s.out, "NAME", "VALUE", "SOURCE", "OVERRIDDEN BY --set")
	for _, setting := range list {
		t.row(setting.Name, setting.Value, setting.Source, strings.Join(setting.overrides(), ", "))
	}
	return t.Flush()
}

// overrides has a phrase for each value that nodes have of their own.
func (s settingJSON) overrides() (phrases []string) {
	byValue := map[string][]string{}
	for addr, value := range s.Overrides {
		byValue[value] = append(byValue[value], addr)
	}
	for _, value := range slices.Sorted(maps.Keys(byValue)) {
		where := byValue[value][0]
		if n := len(byValue[value]); n > 1 {
			where = plural(n, "node")
		}
		phrases = append(phrases, value+" on "+where)
	}
	return phrases
}

func (s settingJSON) writeOverrides(w io.Writer) {
	if len(s.Overrides) > 0 {
		fmt.Fprintf(w, "%s is %s for the cluster, but --set makes it %s.\n", s.Name, s.Value, strings.Join(s.overrides(), ", and "))
	}
}

// notableSettings are those that were set for the cluster, and those on which the live nodes differ.
func notableSettings(r *seampb.StatusResponse) []settingJSON {
	live := slices.DeleteFunc(slices.Clone(r.Nodes), func(n *seampb.NodeStatus) bool { return n.State != seampb.NodeStatus_LIVE })
	return slices.DeleteFunc(describeSettings(r.System.GetSettings(), live, nil), func(s settingJSON) bool {
		maps.DeleteFunc(s.Overrides, func(_, value string) bool { return value == s.Value })
		alike := len(s.Overrides) == 0 || len(s.Overrides) == len(live) && len(s.overrides()) == 1
		return s.Source == "per-node" || s.Source == "default" && alike
	})
}
