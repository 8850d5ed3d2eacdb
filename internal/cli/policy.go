package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
)

func newPolicy() *cobra.Command {
	list := clientCommand(&cobra.Command{
		Use:   "list",
		Short: "List the policies in key order",
	}, requestTimeout, func(ctx context.Context, s *session, _ []string) error {
		policies, err := admin.System(ctx, s.admin, seampb.SystemClient.ListPolicies, &seampb.ListPoliciesRequest{})
		if err != nil {
			return err
		}
		return s.printPolicies(policies)
	})
	drop := policyCommand(&cobra.Command{
		Use:   "drop START END",
		Short: "Take a span out of every policy, so that it follows the cluster's settings",
	}, func(ctx context.Context, s *session, span keys.Span) (*seampb.Policies, error) {
		return admin.System(ctx, s.admin, seampb.SystemClient.DropPolicy, &seampb.DropPolicyRequest{Nonce: nonce(), Start: span.Start, End: span.End})
	})
	return group("policy", "Give a span its own number of replicas, a zone for its leaders, or an expiry", []*cobra.Command{newPolicySet(), list, drop})
}

func newPolicySet() *cobra.Command {
	var (
		replicas uint32
		zone     string
		after    time.Duration
	)
	cmd := &cobra.Command{
		Use:   "set START END",
		Short: "Set the replicas, the leaders' zone or the expiry of the keys from START up to END",
		Long: `Set the replicas, the leaders' zone or the expiry of the keys from START up to END. An empty END
is the end of the keyspace. What no flag names stays as it is.

Ranges split at the span's bounds, and then change while they serve. Until they
have all their replicas, "seam status" counts them as under-replicated.

Keys that are there already count as written now, unless their expiry only grows. With
an expiry, an empty START needs --from-start, and an empty END --to-end, so that a
variable that was never set cannot erase everything.`,
		Example: `  seam policy set --prefix acct/ --replicas 5
  seam policy set "" "" --leader-zone us-east-1a
  seam policy set --prefix session/ --expire-after 24h`,
	}
	cmd.Flags().Uint32Var(&replicas, "replicas", 0, "the `NUMBER` of replicas, 3 or 5; 0 follows the cluster's setting")
	cmd.Flags().StringVar(&zone, "leader-zone", "", "lead from this `ZONE` while a replica there is well; \"\" is any")
	cmd.Flags().DurationVar(&after, "expire-after", 0, "delete each key once it has not been written for this long; 0 is never")
	open := addOpenBounds(cmd)
	return policyCommand(cmd, func(ctx context.Context, s *session, span keys.Span) (*seampb.Policies, error) {
		if err := open(cmd.Flags().Args()); err != nil && after != 0 {
			return nil, err
		}
		req := &seampb.SetPolicyRequest{Nonce: nonce(), Start: span.Start, End: span.End}
		if cmd.Flags().Changed("replicas") {
			req.Replicas = &replicas
		}
		if cmd.Flags().Changed("leader-zone") {
			req.LeaderZone = &zone
		}
		if cmd.Flags().Changed("expire-after") {
			req.ExpireAfter = new(int64(after))
		}
		if req.Replicas == nil && req.LeaderZone == nil && req.ExpireAfter == nil {
			return nil, invalid(errors.New("give --replicas or --leader-zone, or --expire-after"))
		}
		policies, err := admin.System(ctx, s.admin, seampb.SystemClient.SetPolicy, req)
		if err == nil && after != 0 && !slices.ContainsFunc(policies.Policies, func(p *seampb.Policy) bool { return p.ExpireAfter != 0 }) {
			return nil, errors.New(`the rest of the policy is set, but not its expiry, which needs release 0.4 on every node and then "seam upgrade"`)
		}
		return policies, err
	})
}

// policyCommand makes a change to a span, and prints all the policies.
func policyCommand(cmd *cobra.Command, change func(context.Context, *session, keys.Span) (*seampb.Policies, error)) *cobra.Command {
	var args spanArgs
	return args.takeSpan(keyCommand(cmd, requestTimeout, func(ctx context.Context, s *session, _ *client.Client, bounds [][]byte) error {
		policies, err := change(ctx, s, args.span(bounds))
		if err != nil {
			return withExitCode(err)
		}
		return afterChange(func() error { return s.printPolicies(policies) })
	}))
}

type policyJSON struct {
	Start string `json:"start"`
	End   string `json:"end"`
	// Replicas is left out if the span follows the cluster's setting.
	Replicas   uint32 `json:"replicas,omitempty"`
	LeaderZone string `json:"leader_zone,omitempty"`
	// ExpireAfter is like "24h0m0s".
	ExpireAfter string `json:"expire_after,omitempty"`
}

func describePolicies(policies []*seampb.Policy) []policyJSON {
	list := []policyJSON{}
	for _, p := range policies {
		shown := policyJSON{Start: keys.Escape(p.Start), End: keys.Escape(p.End), Replicas: p.Replicas, LeaderZone: p.LeaderZone}
		if p.ExpireAfter != 0 {
			shown.ExpireAfter = time.Duration(p.ExpireAfter).String()
		}
		list = append(list, shown)
	}
	return list
}

func (s *session) printPolicies(policies *seampb.Policies) error {
	list := describePolicies(policies.Policies)
	if s.json {
		return printJSON(s.out, list)
	}
	t := newTable(s.out, "START", "END", "REPLICAS", "LEADER ZONE", "EXPIRE AFTER")
	for _, p := range list {
		replicas := "as the cluster"
		if p.Replicas != 0 {
			replicas = fmt.Sprint(p.Replicas)
		}
		t.row(p.Start, p.End, replicas, cmp.Or(p.LeaderZone, "any"), cmp.Or(p.ExpireAfter, "never"))
	}
	return t.Flush()
}
